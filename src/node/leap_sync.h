// How all of a show's nodes come to label a frame alike. The timekeepers vote on how far TAI is ahead of UTC,
// and note each moment at which that changed. Every node asks them for those notes, and saves them.
#pragma once

#include "node/records.h"
#include "node/status.h"
#include "show/show.h"
#include "time/utc.h"

namespace framelock {

/// What a timekeeper answers.
struct LeapReport {
  ShowTime at;
  HostUtc host;
  Leaps past;
  std::optional<Leap> coming;  ///< Most timekeepers' hosts have announced it.
};

/// The body of Topic::kLeaps. It is empty in a question.
using LeapMessage = std::optional<LeapReport>;

class LeapSync {
 public:
  static constexpr std::string_view kRecord = "clock/leaps";

  LeapSync(Id self, Records& records);

  /// Call it about once a second, and at a timekeeper only while it has show time. Returns the timekeepers to
  /// ask.
  std::vector<Id> follow(const Show& show, ShowTime now, const HostUtc& host);
  /// Empty until `follow` has been called.
  std::optional<LeapReport> report() const;
  void hear(Id timekeeper, const LeapReport& report);
  /// With one that is coming. Until the timekeepers have agreed, they are the host's own.
  Leaps leaps() const;
  /// Why the host's own figure is not the show's, or nothing.
  std::string trouble() const;

 private:
  void vote(ShowTime now);
  void add(const Leaps& more);

  Id self_;
  Records& records_;
  std::vector<Id> timekeepers_;
  std::optional<LeapReport> own_;  ///< Its time and its host's word, at the last look.
  Leaps past_;
  std::optional<Leap> coming_;
  std::map<Id, LeapReport> reports_;
};

}  // namespace framelock
