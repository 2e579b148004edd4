#include "clock/peer_clock.h"

#include <limits>
#include <utility>

#include "clock/jump_vote.h"

namespace framelock {
namespace {

// A run of probes is read once it has enough of them, and has lasted a share of the clock's age.
constexpr std::size_t kRunProbes = 8;
constexpr std::size_t kMaxRunProbes = 64;
constexpr double kRunShareOfAge = 0.55;

/// How far two nodes on air usually differ.
constexpr double kShowTimeError = 0.5e-3;
/// Paths that differ by less than this, noise apart, are averaged. Of others, the median is believed.
constexpr double kAgreement = 0.3e-3;
/// Ordinary jitter gives a reading less noise than this.
constexpr double kCalmNoise = 1e-3;

}  // namespace

PeerClock::PeerClock(const Exchange& first, const std::vector<Duration>& stated_round_trips)
    : origin_(first.received),
      first_offset_(first.peer_sent - first.received + first.round_trip() / 2),
      paths_(stated_round_trips.begin(), stated_round_trips.end()) {}

void PeerClock::carry_on(const PeerClock& earlier, const Exchange& first, MonoTime expected) {
  if (expected < first.sent || expected > first.received + 1ms) return;
  first_offset_ = first.peer_sent - expected;
  filter_.measure(0, 0, squared(kShowTimeError));
  for (Path path = 0; path <= kMaxPaths; ++path) paths_.at(path).carry_on(earlier.paths_.at(path));
}

void PeerClock::blame_queue(double offset) {
  first_offset_ += from_seconds(offset);
  leeway_ += std::abs(offset);
  lasting_leeway_ += std::abs(offset);
  run_probes_ = 0;
  for (PathReader& path : paths_) path.blame_queue(offset);
}

MonoTime PeerClock::peer_time(MonoTime now) const {
  return now + first_offset_ + from_seconds(filter_.offset_at(age(now)));
}

double PeerClock::out_delay(const Exchange& exchange) const {
  return to_seconds(exchange.peer_received - peer_time(exchange.sent));
}

double PeerClock::back_delay(const Exchange& exchange) const {
  return to_seconds(peer_time(exchange.received) - exchange.peer_sent);
}

/// A jump of either clock makes one way look quicker, and the other slower. Probes from before it and after
/// it would together give a round trip that is too short, and then the jump would pass for a queue. So only
/// probes that are sent from now on count.
void PeerClock::question(MonoTime now) {
  questioned_at_ = now;
  is_in_question_ = true;
  upset_at_ = age(now);
  run_probes_ = 0;
  for (PathReader& path : paths_) path.begin_again();
}

void PeerClock::add(Path path, const Exchange& exchange, Duration longest_run) {
  if (exchange.sent <= questioned_at_) return;
  PathReader& reader = paths_.at(path);
  const double out = out_delay(exchange);
  const double back = back_delay(exchange);
  if (out + back < -kLeastJump || (ready() && !is_in_question_ && reader.is_too_quick(out, back)))
    return question(exchange.received);

  const double now = age(exchange.received);
  if (run_probes_++ == 0) run_start_ = now;
  run_middle_ += (now - run_middle_) / run_probes_;

  reader.add(exchange, out, back);
  const bool long_enough =
      now - run_start_ >= std::min((now - upset_at_) * kRunShareOfAge, to_seconds(longest_run));
  if (reader.probes() < (long_enough ? kRunProbes : kMaxRunProbes)) return;
  // The other clock may have jumped in turn, during this run. A quicker route will still be there in the
  // next.
  is_asked_again_ =
      is_in_question_ && !is_asked_again_ && std::ranges::any_of(paths_, &PathReader::seems_quicker);
  is_asked_again_ ? question(exchange.received) : read_paths(now);
}

void PeerClock::read_paths(double now) {
  run_probes_ = 0;
  std::vector<PathReading> readings;
  for (PathReader& path : paths_) {
    if (const auto reading = path.read(now, std::sqrt(filter_.variance_at(run_middle_)))) {
      readings.push_back(*reading);
    }
  }
  const double predicted = filter_.offset_at(run_middle_);
  if (!readings.empty()) measure(now, readings);
  const double moved = filter_.offset_at(run_middle_) - predicted;

  bool first = true;
  for (PathReader& path : paths_) {
    path.follow(moved);
    if (!path.round_trip()) continue;
    if (std::exchange(first, false)) bound_ = leeway_ = lasting_leeway_ = std::numeric_limits<double>::max();
    bound_ = std::min(bound_, *path.round_trip() / 2);
    leeway_ = std::min(leeway_, path.bracket().leeway(moved));
    lasting_leeway_ = std::min(lasting_leeway_, path.bracket().lasting_leeway(moved));
  }
}

void PeerClock::measure(double now, const std::vector<PathReading>& readings) {
  const PathReading median = weighted_median(readings);
  double weight = 0;
  double offset = 0;
  double variance = 0;
  for (const PathReading& reading : readings) {
    if (std::abs(reading.offset - median.offset) > kAgreement + 3 * (reading.noise + median.noise)) continue;
    weight += reading.weight;
    offset += reading.weight * reading.offset;
    variance += squared(reading.weight * reading.noise);
  }
  if (std::exchange(is_in_question_, false) && !median.is_quicker) {
    // Two that have jumped alike show nothing here.
    if (std::abs(offset / weight) > kLeastJump + median.noise) filter_.expect_jump(offset / weight);
    jumped_at_ = origin_ + from_seconds(now);
  }
  // A noisy run may straddle a change of route. Then all paths err alike, and together are no surer than one.
  const double worst_variance = median.noise > kCalmNoise ? squared(median.noise) : 0;
  if (filter_.measure(run_middle_, filter_.offset_at(run_middle_) + offset / weight,
                      variance / squared(weight), worst_variance))
    upset_at_ = now;
  doubt_ = std::lerp(doubt_.value_or(1 / weight), 1 / weight, 0.25);
}

}  // namespace framelock
