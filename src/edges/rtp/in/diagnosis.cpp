#include "rtp/in/diagnosis.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "rtp/formats/media_clock.h"

namespace framelock::rtp {
namespace {

using Cause = Findings::Cause;

constexpr int kSampleFrames = 4;
constexpr Duration kSampleSpan = 250ms;
/// Enough for the slowest show. A sample with a longer silence in it says nothing of the sender's clock.
constexpr Duration kLongestSample = 4s;
/// RFC 3551, table 4.
constexpr int kLastSoundPayloadType = 18;
/// Sound is stamped at its sample rate, which is mostly 48 kHz or less.
constexpr double kFastestSoundClock = 64'000;
/// And AES67's longest packets are of 4 ms, while video of one packet a frame is slower than this.
constexpr double kFewestSoundPackets = 130;

}  // namespace

int Diagnosis::examine(MonoTime now, const Frame& frame) {
  const bool is_whole = frame.state == Frame::State::kWhole;
  const int lost = is_whole ? frames_lost_before(frame) : 0;
  // A stream that is joined midway begins with part of a frame, and that is no fault.
  if (lost > 0 || (frame.state == Frame::State::kHoled && previous_)) findings_.note_loss(now);
  if (frame.marking != Frame::Marking::kRight) {
    findings_.note(
        now, Cause::kMarker,
        fmt::format("{}, so each frame waits for the next, and is a period later",
                    frame.marking == Frame::Marking::kMissing ? "does not end its frames with the marker bit"
                                                              : "sets the marker bit in mid-frame"));
  }
  if (is_whole && paced_) {
    meter_.add(frame.arrival, frame.timestamp,
               previous_ && previous_->is_whole && previous_->packets.end == frame.packets.first);
    if (const auto found = meter_.other_rate()) {
      const bool is_half =
          !is_half_rate_ && !format_.interlaced && std::abs(2 * *found / rate_.per_second() - 1) < 0.01;
      findings_.note(
          now, Cause::kRate,
          fmt::format("sends {:.4g} frames a second, but {} {:.4g}{}", *found,
                      is_half_rate_ ? "`half_rate` calls for" : "the show runs at", rate_.per_second(),
                      is_half ? ": if that is meant, set half_rate = true" : ""));
    }
  }
  add_to_sample(now, frame);
  previous_ = {is_whole, frame.timestamp, frame.packets};
  return lost;
}

void Diagnosis::examine_second_field(MonoTime now, const Frame& field) {
  if (!previous_) return;
  const bool follows = previous_->packets.end == field.packets.first;
  if (field.state == Frame::State::kHoled || (previous_->is_whole && !follows)) findings_.note_loss(now);
  if (follows) previous_->packets.end = field.packets.end;
}

/// A restart skips sequence numbers too, but not about as many as the missing frames would have had.
int Diagnosis::frames_lost_before(const Frame& frame) const {
  if (!previous_ || !previous_->is_whole) return 0;
  const double step = to_seconds(span_of(ticks_between(previous_->timestamp, frame.timestamp)));
  const double frames = std::round(step * rate_.per_second()) - 1;
  const double expected = frames * format_.fields() * static_cast<double>(frame.payloads.size());
  const auto skipped = static_cast<std::uint16_t>(frame.packets.first - previous_->packets.end);
  return frames > 0 && skipped >= expected / 2 && skipped <= expected * 2 ? static_cast<int>(frames) : 0;
}

void Diagnosis::add_to_sample(MonoTime now, const Frame& frame) {
  if (sample_.frames == 0 || frame.arrival - sample_.began > kLongestSample)
    sample_ = {.began = frame.arrival, .first_timestamp = frame.timestamp};
  ++sample_.frames;
  sample_.lone_packets += frame.payloads.size() == 1 ? 1 : 0;
  sample_.starts += payload_format(format_.encoding).starts_frame(frame.payloads[0]) ? 1 : 0;
  sample_.markers += frame.marker ? 1 : 0;
  sample_.malformed += frame.state == Frame::State::kMalformed ? 1 : 0;
  if (frame.state != Frame::State::kWhole) {
    if (const auto stranger = identify_stranger(format_.encoding, frame.payloads))
      ++sample_.strangers[*stranger];
  }
  if (sample_.frames < kSampleFrames || frame.arrival - sample_.began < kSampleSpan) return;
  judge_sample(now, frame);
  sample_.frames = 0;
}

void Diagnosis::judge_sample(MonoTime now, const Frame& last) {
  const auto is_most = [&](int count) { return 4 * count >= 3 * sample_.frames; };
  for (const auto& [stranger, count] : sample_.strangers) {
    if (is_most(count)) return findings_.note(now, Cause::kOtherMedia, stranger);
  }
  if (!is_most(sample_.malformed)) return;
  if (sample_.markers > 1 && std::abs(sample_.starts - sample_.markers) <= 1)
    return findings_.note(now, Cause::kMalformed, "gives the packets of one frame different timestamps");

  const double seconds = to_seconds(last.arrival - sample_.began);
  const double clock = ticks_between(sample_.first_timestamp, last.timestamp) / seconds;
  if (is_most(sample_.lone_packets) &&
      (last.payload_type <= kLastSoundPayloadType || clock <= kFastestSoundClock ||
       sample_.frames / seconds >= kFewestSoundPackets)) {
    return findings_.note(now, Cause::kOtherMedia,
                          fmt::format("sends audio, but is set to {}", format_.to_string()));
  }
  findings_.note(
      now, Cause::kMalformed,
      fmt::format("sends RTP of payload type {} that is not {}", last.payload_type, format_.to_string()));
}

}  // namespace framelock::rtp
