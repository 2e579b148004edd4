// The files that have been brought to one of the catalogue's routers, on their way to its disk.
#pragma once

#include "catalogue/state.h"
#include "node/versions.h"

namespace framelock {

class Candidates {
 public:
  /// Reads those that an earlier process saved.
  Candidates(Node& node, Records& records, MonoTime now);

  /// Checks, fetches and saves the file, which must follow the node's newest version. It takes several calls.
  /// It tells `from` if the file cannot be read here.
  /// False if the file does not have the approval of the show's key.
  bool take(MonoTime now, Id from, const ApplyRequest& request);
  /// For each file that is on disk, that is still being asked for, and that this router has yet to vouch for.
  std::vector<catalogue::Entry> vouches(MonoTime now, const catalogue::State& state) const;
  /// Null unless it has all of that file.
  const FileListing* find(FileKey key) const;
  /// Lets go of those that the catalogue can no longer want.
  void tidy(MonoTime now, const catalogue::State& state);

 private:
  struct Candidate {
    FileListing listing;
    MonoTime asked_at = MonoTime::min();
    std::shared_ptr<const PartFetch> fetch;
    /// These two are set once it has all come.
    Parts held;
    std::optional<SavingRecord> save;  ///< Empty if it was read from the disk.
    /// Why this router cannot read it. It is then never saved.
    std::shared_ptr<Latest<std::string>> refusal = std::make_shared<Latest<std::string>>();
  };

  Node& node_;
  Records& records_;
  std::map<FileKey, Candidate> candidates_;
};

}  // namespace framelock
