#pragma once

#include <map>
#include <optional>

#include "catalogue/file_key.h"
#include "time/time.h"
#include "wire/id.h"

namespace framelock {

/// A desk that is near the catalogue would overtake a far one for as long as its teams were busy. So after
/// each version, whoever lost has a moment to bring a file again, before the winner's next is taken.
/// An engineer is slower than any desk, and may share one with teams, so the plant's file goes before theirs.
class Turns {
 public:
  /// That node, `delay` away, asks for a team's file that has not been applied.
  void hear(MonoTime now, Id node, Duration delay, FileKey file, bool is_overtaken);
  /// Likewise for one that the show's key has signed.
  void hear_plant(MonoTime now, FileKey file);
  /// The catalogue's state. It may be given again and again.
  void follow(MonoTime now, std::uint64_t version, FileKey winner);
  /// Of a team's file.
  bool must_wait(MonoTime now, Id node) const;

 private:
  struct Asker {
    FileKey file{};
    Duration needs{};  ///< To fetch a version, make a file and bring that.
    MonoTime asked_at;
    bool is_owed = false;
  };

  std::map<Id, Asker> askers_;
  std::optional<Asker> plant_;
  std::uint64_t version_ = 0;
  MonoTime version_at_;
};

}  // namespace framelock
