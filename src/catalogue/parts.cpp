#include "catalogue/parts.h"

#include "wire/codec.h"

namespace framelock {

PartName name_of_part(Bytes part) { return {XXH3_64bits(part.data(), part.size()), part.size()}; }

FileKey FileListing::key() const { return FileKey{name_of_part(encode(*this)).hash}; }

std::vector<PartName> FileListing::parts() const {
  std::vector<PartName> names{rest};
  for (const auto& [still, name] : stills) names.push_back(name);
  return names;
}

bool FileListing::is_within_limits() const {
  std::uint64_t bytes = 0;
  for (const PartName& name : parts()) bytes += std::min(name.bytes, kMaxFileBytes + 1);
  return bytes <= kMaxFileBytes;
}

std::vector<PartName> VersionListing::parts() const {
  std::vector<PartName> names = file.parts();
  if (proposed) std::ranges::copy(proposed->parts(), std::back_inserter(names));
  return names;
}

PartName Shelf::put(Buffer bytes, Parts& held) {
  std::erase_if(parts_, [](const auto& entry) { return entry.second.expired(); });
  const PartName name = name_of_part(bytes);
  PartBytes part = find(name);
  if (!part) parts_[name] = part = std::make_shared<const Buffer>(std::move(bytes));
  held[name] = std::move(part);
  return name;
}

FileListing Shelf::put(ShowFile file, Parts& held) {
  FileListing listing;
  for (auto& [still, bytes] : std::exchange(file.stills, {}))
    listing.stills[still] = put(std::move(bytes), held);
  listing.rest = put(encode(file), held);
  return listing;
}

VersionListing Shelf::put(const Version& version, Parts& held) {
  return {version.show, version.number, put(version.file, held),
          version.proposed ? std::optional(put(*version.proposed, held)) : std::nullopt, version.applied_at};
}

PartBytes Shelf::find(const PartName& name) const {
  const auto* part = lookup(parts_, name);
  return part != nullptr ? part->lock() : nullptr;
}

std::optional<ShowFile> Shelf::assemble(const FileListing& listing) const {
  const PartBytes rest = find(listing.rest);
  auto file = rest ? decode<ShowFile>(*rest) : std::nullopt;
  if (!file) return std::nullopt;
  for (const auto& [still, name] : listing.stills) {
    const PartBytes part = find(name);
    if (!part) return std::nullopt;
    file->stills[still] = *part;
  }
  return file;
}

std::optional<Version> Shelf::assemble(const VersionListing& listing) const {
  auto file = assemble(listing.file);
  auto proposed = listing.proposed ? assemble(*listing.proposed) : std::nullopt;
  if (!file || proposed.has_value() != listing.proposed.has_value()) return std::nullopt;
  return Version{listing.show, listing.number, *std::move(file), std::move(proposed), listing.applied_at};
}

}  // namespace framelock
