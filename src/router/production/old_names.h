// A desk reads a command's names by the show that it has. One that is cut off does not know that it lacks a
// newer one, so the routers look.
#pragma once

#include "schedule/command.h"
#include "show/show.h"

namespace framelock {

class OldNames {
 public:
  /// Notes what `after` has renamed.
  void add(const Show& before, const Show& after);
  /// Whether a name by which the command was read had passed to something else by its press. `show` is the
  /// last that was added.
  bool mislead(const Command& command, const Show& show, Id production) const;

 private:
  struct Renaming {
    std::uint64_t version = 0;
    ShowTime applied_at;
    std::string old_name;
  };

  std::map<Id, std::vector<Renaming>> renamings_;  ///< The oldest first.
};

}  // namespace framelock
