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

Digest FileListing::digest() const { return name_of_part(encode(FileListing{rest, stills})).hash; }

std::vector<PartName> FileListing::parts() const {
  std::vector<PartName> names{rest};
  for (const auto& [still, name] : stills) names.push_back(name);
  return names;
}

FileListing take_apart(ShowFile file, Parts& parts) {
  const auto add = [&](Buffer bytes) {
    const PartName name = name_of_part(bytes);
    parts[name] = std::make_shared<const Buffer>(std::move(bytes));
    return name;
  };
  FileListing listing{.approval = std::exchange(file.approval, {})};
  for (auto& [still, bytes] : std::exchange(file.stills, {})) listing.stills[still] = add(std::move(bytes));
  listing.rest = add(encode(file));
  return listing;
}

std::optional<ShowFile> assemble(const FileListing& listing, const Parts& parts) {
  const PartBytes* rest = lookup(parts, listing.rest);
  auto file = rest != nullptr ? decode<ShowFile>(**rest) : std::nullopt;
  if (!file) return std::nullopt;
  file->approval = listing.approval;
  for (const auto& [still, name] : listing.stills) {
    const PartBytes* part = lookup(parts, name);
    if (part == nullptr) return std::nullopt;
    file->stills[still] = **part;
  }
  return file;
}

}  // namespace framelock
