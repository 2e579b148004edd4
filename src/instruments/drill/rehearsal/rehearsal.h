// A drill's operators and judge, for a show that is already running across machines.
#pragma once

#include <filesystem>
#include <functional>

#include "drill/operators/player.h"

namespace framelock::drill {

struct RehearsalFiles {
  std::filesystem::path show;
  std::filesystem::path rehearsal;
  std::filesystem::path out;

  /// The defaults that the running show keeps, such as its routers.
  std::filesystem::path pins() const { return out / "pins"; }
};

/// Plays the operators against the real desks. It leaves their switches, and what was on air before, in
/// `out`.
void play_rehearsal(const RehearsalFiles& files, const std::function<Login(const Show&, Id desk)>& login_at);

/// Judges what `play_rehearsal` left together with the nodes' records, which may be anywhere under `records`.
/// Returns whether every check held.
bool judge_rehearsal(const RehearsalFiles& files, const std::filesystem::path& records);

/// Appends this machine's stalls to `file` as they happen, until the process is ended.
[[noreturn]] void watch_stalls(const std::filesystem::path& file);

}  // namespace framelock::drill
