#include "link/path_watch.h"

#include <cmath>
#include <limits>

namespace framelock {
namespace {

using std::chrono::milliseconds;

/// A slow link that has missed a probe is tried at this pace, so that a short run of loss is not taken for
/// a cut.
constexpr Duration kDoubtfulPace = 200ms;
constexpr Duration kDoubtLasts = 4s;
constexpr Duration kMostJitterAllowedFor = 200ms;

/// A node slows down only after it has said so this often, or the peer would take it for dead.
constexpr int kNoticesOfSlowing = 4;

constexpr Duration kFillerPace = 1s;
constexpr int kProbesPerFiller = 6;
constexpr std::uint8_t kFillersMissedIfNarrow = 5;

constexpr double kLossGain = 1.0 / 128;
/// A longer gap was an outage, which says nothing of the loss now.
constexpr std::uint64_t kLongestRunOfLoss = 8;
constexpr double kLossScale = std::numeric_limits<std::uint16_t>::max();

/// Three probes have been missed.
Duration silence_at(Duration pace) { return pace * 13 / 4; }

Duration pace_from(std::uint16_t ms) {
  return std::clamp<Duration>(milliseconds(ms), kActivePace, kSlowestPace);
}
std::uint16_t ms_of(Pace pace) { return static_cast<std::uint16_t>(pace.value_or(0ms) / 1ms); }
Pace quicker(Pace one, Pace other) { return one && other ? std::min(one, other) : one ? one : other; }

}  // namespace

bool PathWatch::hear(MonoTime now, MonoTime sent, const Probe& probe,
                     const std::optional<Exchange>& exchange) {
  // A peer that has not heard this node for long forgets it, and numbers its probes afresh. Its clock goes
  // on.
  const bool newest =
      !last_heard_ || std::pair(sent, probe.sequence) > std::pair(last_heard_->sent, highest_);
  if (newest && probe.sequence <= highest_) {
    numbered_before_ += highest_;
    highest_ = 0;
  }
  count(probe.sequence);
  if (exchange) measure(exchange->round_trip());
  if (!newest) return false;
  if (exchange) newest_round_trips_.at(newest_seen_++ % kNewest) = exchange->round_trip();

  if (exchange) way_in_.add(*exchange);
  owed_ |= probe.urgent || !hearing(now);
  last_heard_ = {sent, now};
  const Duration pace = peers_pace_ = pace_from(probe.pace_ms);
  doubt_at_ = now + pace * 3 / 2;
  deadline_ = now + silence_at(pace) + std::min(jitter_, kMostJitterAllowedFor);
  if (pace > kActivePace && now < hurried_to_) deadline_ = hurried_to_;  // It was already on its way.
  asked_ = probe.asked_ms == 0 ? Pace() : pace_from(probe.asked_ms);
  asked_until_ = now + silence_at(asked_.value_or(0s)) + 1s;

  heard_by_peer_ = exchange.has_value();
  if (heard_by_peer_) reached_at_ = now;
  loss_out_ = probe.loss / kLossScale;
  const int missed_before = fillers_missed_in_ + fillers_missed_out_;
  fillers_missed_out_ = probe.fillers_missed;
  // The filler, if it came, has just set this to 0. So 1 means that none was missed.
  if (probe.follows_filler && fillers_missed_in_ <= kFillersMissedIfNarrow) ++fillers_missed_in_;
  // On a slow link, the ends take turns at once until a missed filler is explained.
  const bool suspect = fillers_missed_in_ > 1 || fillers_missed_out_ > 0;
  owed_ |= suspect && pace > kDoubtfulPace && fillers_missed_in_ + fillers_missed_out_ > missed_before;
  return true;
}

void PathWatch::count(std::uint64_t sequence) {
  ++received_;
  if (sequence <= highest_) {  // It was passed, and had been taken for lost.
    loss_in_ = std::max(loss_in_ - kLossGain, 0.0);
    return;
  }
  const std::uint64_t missed = sequence - highest_ - 1;
  if (missed > 0 && missed <= kLongestRunOfLoss) {
    loss_in_ = 1 - (1 - loss_in_) * std::pow(1 - kLossGain, missed);
  }
  loss_in_ *= 1 - kLossGain;
  highest_ = sequence;
}

void PathWatch::measure(Duration round_trip) {
  round_trips_.at(round_trips_seen_++ % kRoundTrips) = std::max(round_trip, Duration{});
  const auto recent = std::span(round_trips_).first(std::min(round_trips_seen_, kRoundTrips));
  std::array<Duration, kRoundTrips / 10 + 1> slowest{};
  for (Duration each : recent) {
    for (Duration& held : slowest) each = std::min(each, std::exchange(held, std::max(held, each)));
  }
  const Duration slow = slowest.at((recent.size() - 1) / 10);  // Nine in ten are no slower.
  const Duration quickest = std::ranges::min(recent);
  delay_ = quickest / 2;
  jitter_ = slow - quickest;  // Not halved, since all of it may be on one way.
}

bool PathWatch::in_doubt(MonoTime now) const { return now >= doubt_at_ && now < doubt_at_ + kDoubtLasts; }

Pace PathWatch::pace(MonoTime now, Pace wanted) const {
  return now < asked_until_ ? quicker(wanted, asked_) : wanted;
}

std::optional<MonoTime> PathWatch::due(MonoTime now, Pace wanted) const {
  const Pace usual = pace(now, wanted);
  if (!usual && promised_ == kSlowestPace) return std::nullopt;
  if (owed_) return now;
  // The gaps vary, or probes would keep meeting the same part of each frame's burst.
  const auto after = [&](Duration gap) { return sent_at_ + from_ms(to_ms(gap) * (0.7 + 0.45 * dice_)); };
  const MonoTime routine = after(*quicker(usual, promised_));
  if (now >= doubt_at_ + kDoubtLasts) return routine;
  return std::min(routine, std::max(after(kDoubtfulPace), doubt_at_));
}

bool PathWatch::has_news(MonoTime now, Pace wanted) const {
  return owed_ || !is_sound(now) || pace(now, wanted).value_or(kSlowestPace) < promised_ ||
         wanted.value_or(kSlowestPace) < peers_pace_ || fillers_missed_in_ > 1 || fillers_missed_out_ > 0;
}

Probe PathWatch::next_probe(MonoTime now, Pace wanted, double dice) {
  const Duration usual = pace(now, wanted).value_or(kSlowestPace);
  if (usual <= promised_ || ++notices_ == kNoticesOfSlowing) {
    promised_ = usual;
    notices_ = 0;
  }
  owed_ = false;
  sent_at_ = now;
  dice_ = dice;
  const bool suspect = fillers_missed_out_ > 0 && fillers_missed_out_ < kFillersMissedIfNarrow;
  const bool filler = suspect || filler_at_ <= now - std::max(kFillerPace, usual * kProbesPerFiller);
  if (filler) filler_at_ = now;
  return {.sequence = ++sequence_,
          .pace_ms = ms_of(usual),
          .asked_ms = ms_of(wanted),
          .urgent = usual > kDoubtfulPace && in_doubt(now),
          .echo = hearing(now) ? last_heard_ : std::nullopt,
          .loss = static_cast<std::uint16_t>(loss_in_ * kLossScale),
          .follows_filler = filler,
          .fillers_missed = static_cast<std::uint8_t>(std::max(fillers_missed_in_ - 1, 0))};
}

void PathWatch::hurry(MonoTime now) {
  hurried_to_ = now + 2 * delay_ + jitter_ + kActivePace + silence_at(kActivePace);
  deadline_ = std::min(deadline_, hurried_to_);
}

bool PathWatch::narrow() const {
  return fillers_missed_in_ > kFillersMissedIfNarrow || fillers_missed_out_ >= kFillersMissedIfNarrow;
}

/// Slow probes stay in the sample for over a second after trouble has ended, and those that were held up go
/// on arriving. In that time the path would be passed over, though it may be the only one left. Jitter that
/// goes on makes the newest few all this quick a few times in a thousand.
Duration PathWatch::jitter_now() const {
  const Duration newest = std::max(std::ranges::max(newest_round_trips_) - 2 * delay_, Duration{});
  const bool is_over =
      jitter_ > PathHealth::kOrdinaryJitter && newest_seen_ >= kNewest && newest < jitter_ / 8;
  return is_over ? newest : jitter_;
}

PathHealth PathWatch::health(MonoTime now) const {
  return {.up = reachable(now) && !narrow(),
          .delay = delay_,
          .jitter = jitter_now(),
          .way_in = way_in_.way_in(),
          .loss = loss_out_,
          .silence = reached_at_ && !reachable(now) && !narrow() ? now - *reached_at_ : Duration::max()};
}

}  // namespace framelock
