// A show file as a short listing of its parts. The signature covers the listing, so a node can check it
// before it fetches any part, and can check each part as it comes.
#pragma once

#include "show/changes/version.h"

namespace framelock {

struct PartName {
  Digest hash{};
  std::uint64_t bytes = 0;

  auto operator<=>(const PartName&) const = default;
};

/// Names a part that comes in pieces.
class PartNamer {
 public:
  PartNamer();
  void add(Bytes piece);
  /// It is then ready for another part.
  PartName finish();

 private:
  struct Hasher;
  std::shared_ptr<Hasher> hasher_;
};

PartName name_of_part(Bytes part);

/// As SignedPlant.
struct PlantListing {
  PartName rest;
  Approval approval;
};

struct FileListing {
  PartName rest;  ///< The encoded ShowFile, less its stills and its approval.
  std::map<std::string, PartName> stills;
  Approval approval;
  std::optional<PlantListing> plant;
  UnknownFields unknown;

  /// As digest_of the file.
  Digest digest() const;
  std::vector<PartName> parts() const;
  /// The file that the show's key signed: this one, or the one that teams have amended.
  FileListing of_plant() const;
};

using PartBytes = std::shared_ptr<const Buffer>;
using Parts = std::map<PartName, PartBytes>;

// These two copy or hash the whole file, so a control thread must not call them.

/// Adds the file's parts to `parts`.
FileListing take_apart(ShowFile file, Parts& parts);
/// Empty if a part is missing, or makes no sense.
std::optional<ShowFile> assemble(const FileListing& listing, const Parts& parts);

/// As for the whole file.
bool is_approved(const FileListing& listing, ShowId show, const PublicKey& key);
bool is_signed_by_team(const FileListing& listing, ShowId show, const std::string& team,
                       const PublicKey& key);

}  // namespace framelock
