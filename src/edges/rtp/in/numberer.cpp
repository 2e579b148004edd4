#include "rtp/in/numberer.h"

#include <fmt/core.h>

#include <cmath>
#include <utility>

#include "rtp/formats/media_clock.h"
#include "show/show.h"
#include "venue/twins/table_fit.h"

namespace framelock::rtp {
namespace {

/// NTP's seconds wrap in 2036, so this takes the era that is nearest to `near`.
ShowTime from_ntp(std::uint64_t ntp, ShowTime near) {
  const auto second = std::chrono::floor<std::chrono::seconds>(near);
  const auto near_ntp = (second.time_since_epoch() - tai_ahead_of_utc() + kNtpAheadOfUnix).count();
  const std::chrono::seconds ahead(static_cast<std::int32_t>((ntp >> 32) - near_ntp));
  return second + ahead + Duration((ntp & 0xffff'ffff) * std::nano::den >> 32);
}

}  // namespace

Numbering Numberer::number(std::uint32_t timestamp, std::optional<std::uint64_t> ntp, ShowTime arrival) {
  ticks_ += ticks_between(timestamp_.value_or(timestamp), timestamp);
  timestamp_ = timestamp;
  // Only wild timestamps get this far from zero, and they must not overflow a Duration.
  if (std::abs(ticks_) > std::int64_t{1} << 46) ticks_ = 0;
  const Duration source_time = span_of(ticks_, clock_rate_);

  std::optional<ShowTime> stamp;
  switch (timing_) {
    case Timing::kSt2110:
      stamp = arrival + span_of(ticks_between(timestamp_at(arrival, clock_rate_), timestamp), clock_rate_);
      break;
    case Timing::kNtp64:
      stamp = stamp_by_ntp(ntp, arrival, source_time);
      if (!stamp)
        return {.mismatch = R"(is set to timing = "ntp-64", but sends no time under that extension's id)"};
      break;
    case Timing::kArrival:
      return number_by_arrival(arrival, source_time);
  }
  const ShowTime captured = *stamp - offset_;
  if (auto mismatch = check_age(arrival - captured)) return {.mismatch = std::move(mismatch)};
  return {.frame = nearest(captured), .captured = captured};
}

std::optional<ShowTime> Numberer::stamp_by_ntp(std::optional<std::uint64_t> ntp, ShowTime arrival,
                                               Duration source_time) {
  if (ntp) ntp_stamps_.push_front({arrival, from_ntp(*ntp, arrival) - source_time});
  // The stamp before the last serves if that one was wild.
  std::optional<ShowTime> newest;
  for (const Sighting& sighting : ntp_stamps_) {
    if (arrival - sighting.arrival > kStampLife) break;
    const ShowTime stamp = sighting.zero + source_time;
    if (!check_age(arrival - (stamp - offset_))) return stamp;
    newest = newest.value_or(stamp);
  }
  return newest;
}

Numbering Numberer::number_by_arrival(ShowTime arrival, Duration source_time) {
  using Stamp = ArrivalClock::Stamp;
  const ArrivalClock::Reading reading = arrivals_.read(arrival, source_time);
  const ShowTime captured = reading.time - offset_;
  if (reading.stamp == Stamp::kGood || (pauses_ && reading.stamp != Stamp::kUseless))
    return {.frame = last_frame_ = nearest(captured), .captured = captured};
  if (reading.stamp == Stamp::kSettling) return {};
  if (reading.stamp == Stamp::kOdd) return {.frame = nearest(captured)};

  // With no stamp to go by, a frame that comes when the next is due is the next.
  const bool is_next =
      std::abs(periods_in(captured - rate_.capture(last_frame_ + 1))) <= TableFit::kSlipPeriods;
  last_frame_ = is_next ? last_frame_ + 1 : nearest(captured);
  return {last_frame_,
          "has timestamps that do not keep pace with its frames, so each is timed by its arrival alone"};
}

Mismatch Numberer::check_age(Duration age) const {
  if (age >= -rate_.period() && age <= kMaxDelay) return std::nullopt;
  const std::string found = fmt::format("stamps its {} {:.3f} s {} they arrive",
                                        clock_rate_ == kTicksPerSecond ? "frames" : "samples",
                                        std::abs(to_seconds(age)), age < 0s ? "after" : "before");
  if (std::chrono::abs(std::chrono::abs(age) - tai_ahead_of_utc()) <= kMaxDelay) {
    return found + (age < 0s ? ": it takes TAI for UTC" : ": it takes UTC for TAI");
  }
  if (timing_ == Timing::kSt2110 && clock_rate_ == kSampleRate) {
    return found +
           R"(: lock its clock to the show's and set `media_clock_offset` to its SDP's mediaclk:direct, )"
           R"(or set timing = "arrival" if it runs free)";
  }
  return found + R"(: lock its clock to the show's, or set timing = "arrival" if it runs free)";
}

}  // namespace framelock::rtp
