// A version travels as a short listing of its parts, and a node fetches only the parts that it lacks. So a
// still crosses each link once, however many versions have it.
#pragma once

#include "catalogue/file_key.h"
#include "show/file_parts.h"

namespace framelock {

/// Of all the parts of one show file together: 16 stills of 16 MiB, the text, and what is pinned beside it.
inline constexpr std::uint64_t kMaxFileBytes = 288 << 20;

FileKey key_of(const FileListing& listing);
bool is_within_limits(const FileListing& listing);

/// Whether the file goes straight to the routers, as there is no catalogue to take it to.
inline bool begins_catalogue(const Approval& approval) {
  return approval.follows == 0 || approval.orders_catalogue;
}
/// No earlier version can have the file.
std::uint64_t first_version_of(const Approval& approval);

/// A Version, with listings in place of its files.
struct VersionListing {
  ShowId show{};
  std::uint64_t number = 0;
  FileListing file;
  std::optional<FileListing> proposed;
  ShowTime applied_at{};

  std::vector<PartName> parts() const;
};

// As for a file.

VersionListing take_apart(const Version& version, Parts& parts);
std::optional<Version> assemble(const VersionListing& listing, const Parts& parts);

/// Finds any part that something in this node still holds.
class Shelf {
 public:
  /// A part that is on the shelf already takes the place of its like in `held`.
  void put(Parts& held);
  /// Null if nothing holds it.
  PartBytes find(const PartName& name) const;

 private:
  std::map<PartName, std::weak_ptr<const Buffer>> parts_;
};

}  // namespace framelock
