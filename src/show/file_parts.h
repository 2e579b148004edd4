// A show file as a short listing of its parts. The signature covers the listing, so a node can check it
// before it fetches any part, and can check each part as it comes.
#pragma once

#include "show/version.h"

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

struct FileListing {
  PartName rest;  ///< The encoded ShowFile, less its stills and its approval.
  std::map<std::string, PartName> stills;
  Approval approval;

  /// As digest_of the file.
  Digest digest() const;
  std::vector<PartName> parts() const;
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

}  // namespace framelock
