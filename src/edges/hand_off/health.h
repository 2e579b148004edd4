// Turns what a hand-off has counted into metrics and alarms.
#pragma once

#include "node/status.h"
#include "sidecar/srt_call.h"

namespace framelock::hand_off {

/// Since the hand-off began.
struct Readings {
  std::uint64_t frames = 0;
  std::uint64_t patched_frames = 0;
  std::uint64_t missed_frames = 0;
  std::uint64_t skipped_frames = 0;  ///< They could not be encoded or sent in time.
  std::string why_no_taker;          ///< Empty while there is one.
  sidecar::SrtCall::Counts link;
};

class Health {
 public:
  /// An alarm stands for this long after its last cause. A start has as long to find its input and its taker.
  static constexpr Duration kHold = 3s;
  static constexpr Duration kSilence = 1500ms;
  /// A shorter latency leaves no time to send a packet a third time.
  static constexpr int kLeastRoundTrips = 3;

  explicit Health(MonoTime now) : started_at_(now) {}

  /// Each alarm's text is to follow the hand-off's name.
  Status judge(MonoTime now, const Readings& readings);

 private:
  struct Growth {
    std::int64_t count = 0;
    MonoTime at = MonoTime::min();

    bool is_within(Duration span, MonoTime now, std::int64_t latest);
  };

  MonoTime started_at_;
  Growth frames_, patched_, missed_, skipped_, dropped_, resent_;
};

}  // namespace framelock::hand_off
