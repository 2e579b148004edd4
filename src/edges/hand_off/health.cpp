#include "hand_off/health.h"

#include <fmt/core.h>

#include <cmath>
#include <utility>

namespace framelock::hand_off {

bool Health::Growth::is_within(Duration span, MonoTime now, std::int64_t latest) {
  if (std::exchange(count, latest) < latest) at = now;
  return now < at + span;
}

Status Health::judge(MonoTime now, const Readings& readings) {
  Status status;
  const auto add = [&](const char* name, auto value) { status.add(name, {}, static_cast<double>(value)); };
  add("hand_off_has_taker", readings.why_no_taker.empty());
  add("hand_off_frames_total", readings.frames);
  add("hand_off_patched_frames_total", readings.patched_frames);
  add("hand_off_skipped_frames_total", readings.skipped_frames + readings.missed_frames);
  add("hand_off_sent_bytes_total", readings.link.sent_bytes);
  add("hand_off_resent_packets_total", readings.link.resent_packets);
  add("hand_off_dropped_packets_total", readings.link.dropped_packets);
  add("hand_off_round_trip_seconds", to_seconds(readings.link.round_trip));

  const bool is_starting = now < started_at_ + kHold;
  const bool is_patching = patched_.is_within(kHold, now, readings.patched_frames);
  const bool has_missed = missed_.is_within(kHold, now, readings.missed_frames);
  const bool is_resending = resent_.is_within(kHold, now, readings.link.resent_packets);
  if (!readings.why_no_taker.empty() && !is_starting)
    status.alarm("hand_off_no_taker", {}, "has no taker: " + readings.why_no_taker);
  if (!frames_.is_within(kSilence, now, readings.frames) && !is_starting) {
    status.alarm("hand_off_input", {}, "gets no frames from its receiver");
  } else if (has_missed) {
    status.alarm("hand_off_input", {}, "has missed frames from its receiver");
  } else if (is_patching) {
    status.alarm("hand_off_input", {},
                 "lacks packets from its receiver, and sends repeats or silence for them");
  }
  if (skipped_.is_within(kHold, now, readings.skipped_frames))
    status.alarm("hand_off_slow", {}, "cannot keep up, and skips frames");
  if (dropped_.is_within(kHold, now, readings.link.dropped_packets)) {
    status.alarm("hand_off_loss", {}, "gives up packets that the line to its taker did not carry in time");
  } else if (is_resending && readings.link.latency > 0s &&
             readings.link.latency < kLeastRoundTrips * readings.link.round_trip) {
    // A taker confirms the packets that it gives up like any others, so this is the only sign.
    status.alarm(
        "hand_off_loss", {},
        fmt::format("loses packets on its line, and a `latency` of {:.0f} ms is too short to mend them all "
                    "over a round trip of {:.0f} ms",
                    to_ms(readings.link.latency), std::round(to_ms(readings.link.round_trip) / 10) * 10));
  }
  return status;
}

}  // namespace framelock::hand_off
