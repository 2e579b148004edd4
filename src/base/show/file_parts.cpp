#include "show/file_parts.h"

#include <openssl/evp.h>

#include "wire/codec.h"

namespace framelock {

struct PartNamer::Hasher {
  Hasher() {
    if (!context || EVP_DigestInit(context.get(), EVP_sha256()) != 1)
      throw std::runtime_error("OpenSSL has no SHA-256");
  }

  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  std::uint64_t bytes = 0;
};

PartNamer::PartNamer() : hasher_(std::make_shared<Hasher>()) {}

void PartNamer::add(Bytes piece) {
  EVP_DigestUpdate(hasher_->context.get(), piece.data(), piece.size());
  hasher_->bytes += piece.size();
}

PartName PartNamer::finish() {
  const auto hasher = std::exchange(hasher_, std::make_shared<Hasher>());
  PartName name{.bytes = hasher->bytes};
  EVP_DigestFinal(hasher->context.get(), name.hash.data(), nullptr);
  return name;
}

PartName name_of_part(Bytes part) {
  PartNamer namer;
  namer.add(part);
  return namer.finish();
}

Digest FileListing::digest() const {
  return name_of_part(encode(FileListing{.rest = rest, .stills = stills, .unknown = unknown})).hash;
}

std::vector<PartName> FileListing::parts() const {
  std::vector<PartName> names{rest};
  if (plant) names.push_back(plant->rest);
  for (const auto& [still, name] : stills) names.push_back(name);
  return names;
}

FileListing FileListing::of_plant() const {
  if (!plant) return *this;
  return {.rest = plant->rest, .stills = stills, .approval = plant->approval, .unknown = unknown};
}

FileListing take_apart(ShowFile file, Parts& parts) {
  const auto add = [&](Buffer bytes) {
    const PartName name = name_of_part(bytes);
    parts[name] = std::make_shared<const Buffer>(std::move(bytes));
    return name;
  };
  FileListing listing{.approval = std::exchange(file.approval, {})};
  for (auto& [still, bytes] : std::exchange(file.stills, {})) listing.stills[still] = add(std::move(bytes));
  std::optional<SignedPlant> plant = std::exchange(file.plant, {});
  listing.rest = add(encode(file));
  if (plant) {
    file.pins = std::move(plant->pins);
    listing.plant = {add(encode(file)), std::move(plant->approval)};
  }
  return listing;
}

std::optional<ShowFile> assemble(const FileListing& listing, const Parts& parts) {
  const auto read = [&](const PartName& name) {
    const PartBytes* rest = lookup(parts, name);
    return rest != nullptr ? decode<ShowFile>(**rest) : std::nullopt;
  };
  auto file = read(listing.rest);
  if (!file) return std::nullopt;
  if (listing.plant) {
    auto plant = read(listing.plant->rest);
    if (!plant) return std::nullopt;
    Pins signed_pins = std::exchange(plant->pins, file->pins);
    if (plant != file) return std::nullopt;  // Only the show's key changes anything else.
    file->plant = {std::move(signed_pins), listing.plant->approval};
  }
  file->approval = listing.approval;
  for (const auto& [still, name] : listing.stills) {
    const PartBytes* part = lookup(parts, name);
    if (part == nullptr) return std::nullopt;
    file->stills[still] = **part;
  }
  return file;
}

}  // namespace framelock
