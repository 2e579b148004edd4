// A version travels as a short listing of its parts, and a node fetches only the parts that it lacks. So a
// still crosses each link once, however many versions have it.
#pragma once

#include <memory>

#include "catalogue/file_key.h"
#include "show/version.h"

namespace framelock {

/// Of all the parts of one show file together.
inline constexpr std::uint64_t kMaxFileBytes = 256 << 20;

struct PartName {
  std::uint64_t hash = 0;
  std::uint64_t bytes = 0;

  auto operator<=>(const PartName&) const = default;
};

PartName name_of_part(Bytes part);

struct FileListing {
  PartName rest;  ///< The encoded ShowFile, less its stills.
  std::map<std::string, PartName> stills;

  FileKey key() const;
  std::vector<PartName> parts() const;
  bool is_within_limits() const;
};

/// A Version, with listings in place of its files.
struct VersionListing {
  ShowId show{};
  std::uint64_t number = 0;
  FileListing file;
  std::optional<FileListing> proposed;
  ShowTime applied_at{};

  std::vector<PartName> parts() const;
};

using PartBytes = std::shared_ptr<const Buffer>;
/// Holding one keeps those parts on the shelf.
using Parts = std::map<PartName, PartBytes>;

/// Finds any part that something in this node still holds.
class Shelf {
 public:
  /// Adds it to `held`.
  PartName put(Buffer bytes, Parts& held);
  FileListing put(ShowFile file, Parts& held);
  VersionListing put(const Version& version, Parts& held);
  /// Null if nothing holds it.
  PartBytes find(const PartName& name) const;

  /// These two are empty if a part is missing, or makes no sense.
  std::optional<ShowFile> assemble(const FileListing& listing) const;
  std::optional<Version> assemble(const VersionListing& listing) const;

 private:
  std::map<PartName, std::weak_ptr<const Buffer>> parts_;
};

}  // namespace framelock
