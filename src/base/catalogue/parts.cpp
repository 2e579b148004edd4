#include "catalogue/parts.h"

#include <boost/endian/conversion.hpp>

#include "catalogue/era.h"
#include "wire/codec.h"

namespace framelock {

FileKey key_of(const FileListing& listing) {
  return FileKey{boost::endian::load_little_u64(name_of_part(encode(listing)).hash.data())};
}

bool is_within_limits(const FileListing& listing) {
  std::uint64_t bytes = 0;
  for (const PartName& name : listing.parts()) bytes += std::min(name.bytes, kMaxFileBytes + 1);
  return bytes <= kMaxFileBytes;
}

std::uint64_t first_version_of(const Approval& approval) {
  return begins_catalogue(approval) ? version_after_order(approval.follows) : approval.follows + 1;
}

std::vector<PartName> VersionListing::parts() const {
  std::vector<PartName> names = file.parts();
  if (proposed) std::ranges::copy(proposed->parts(), std::back_inserter(names));
  return names;
}

VersionListing take_apart(const Version& version, Parts& parts) {
  return {version.show, version.number, take_apart(version.file, parts),
          version.proposed ? std::optional(take_apart(*version.proposed, parts)) : std::nullopt,
          version.applied_at};
}

std::optional<Version> assemble(const VersionListing& listing, const Parts& parts) {
  auto file = assemble(listing.file, parts);
  auto proposed = listing.proposed ? assemble(*listing.proposed, parts) : std::nullopt;
  if (!file || proposed.has_value() != listing.proposed.has_value()) return std::nullopt;
  return Version{listing.show, listing.number, *std::move(file), std::move(proposed), listing.applied_at};
}

void Shelf::put(Parts& held) {
  std::erase_if(parts_, [](const auto& entry) { return entry.second.expired(); });
  for (auto& [name, part] : held) {
    if (PartBytes known = find(name)) part = std::move(known);
    parts_[name] = part;
  }
}

PartBytes Shelf::find(const PartName& name) const {
  const auto* part = lookup(parts_, name);
  return part != nullptr ? part->lock() : nullptr;
}

}  // namespace framelock
