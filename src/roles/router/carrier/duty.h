// Decides which of a production's outputs a router makes though it is not their replica. One that has been
// relieved goes on, and a reserve steps in, until two that outrank it are at work. Nobody need agree, since
// an extra copy does no harm.
#pragma once

#include "router/carrier/messages.h"

namespace framelock {

class Duty {
 public:
  /// A router is at work on an output once it has gone this long without missing a frame.
  static constexpr Duration kProof = 500ms;
  /// A reserve waits this long for a replica, which is enough for a restart.
  static constexpr Duration kCallUp = 5s;
  static constexpr Duration kWordLasts = 1s;

  explicit Duty(Id self) : self_(self) {}

  /// `before` is the show that the router has run until now, if any. `show` must last until the next call.
  void on_show(MonoTime now, const Show& show, const Production& production, const Show* before);
  /// What this router did with a frame.
  void note(MonoTime now, const SendOutcome& outcome);
  void hear(MonoTime now, Id from, DutyWord word) { words_[from] = {now, std::move(word)}; }
  /// `receivers` are those that this router reaches.
  void review(MonoTime now, const std::set<Id>& receivers);

  /// All but its receivers.
  DutyWord word(MonoTime now) const;
  /// The routers whose word it needs.
  std::set<Id> watched() const;
  const std::set<Id>& stands_in() const { return stands_in_; }

 private:
  struct Work {
    MonoTime last;                    ///< Of any frame.
    MonoTime making_since = kNever;   ///< Without a frame that it missed.
    MonoTime showing_since = kNever;  ///< Without a repeat either, and from a picture that it sent itself.
  };
  struct Heard {
    MonoTime at;
    DutyWord word;
  };

  /// Null unless it is recent.
  const DutyWord* word_of(MonoTime now, Id router) const;
  bool lacks_a_replica(MonoTime now, const Output& output) const;
  bool may_leave(MonoTime now, const Output& output, const std::set<Id>& receivers) const;

  Id self_;
  const Show* show_ = nullptr;
  const Production* production_ = nullptr;
  std::set<Id> stands_in_;
  std::map<Id, Work> work_;               ///< By output.
  std::map<Id, MonoTime> lacking_since_;  ///< By output of which it is the reserve.
  MonoTime windows_ready_at_;  ///< Receivers have had the time to lengthen theirs for the new replicas.
  std::map<Id, Heard> words_;  ///< By router.
};

}  // namespace framelock
