#include "media/receiver_report.h"

namespace framelock {
namespace {

/// Jitter is all but sure to show again within this many. A busy sender is soon clear of a false sign.
constexpr std::uint32_t kJitterHoldPackets = 100;
constexpr Duration kUsualSpell = 10s;
constexpr int kIntervalsToSettle = 3;
/// Those intervals leave room for this much delay, and for its jitter.
constexpr Duration kLongRoute = 200ms;
constexpr Duration kSettled = 600ms;
/// An interval of this many can show a full path by its loss, and beside it a report's copies cost little.
constexpr std::uint32_t kManyPackets = 100;
/// A port with room empties in every period, so that its quickest packets wait less than this.
constexpr Duration kStandingQueue = 3ms;
/// From a queue's first sign until its sender's answer has come, through the queue.
constexpr Duration kWordTime = 400ms;

}  // namespace

MonoTime ReceiverReporter::poll(MonoTime now, Duration lan_wait) {
  if (now < next_check_) return next_check_;
  note_standstills(now);
  for (const TrafficCount& count : arrivals_.counts.take()) {
    Source& source = sources_.try_emplace(count.peer, Source{.first_arrival = now}).first->second;
    source.last_arrival = now;
    source.jitter_hold -= std::min(source.jitter_hold, count.packets);
    PathArrivals& path = source.paths[count.path];
    path.counts.add(count.interval, count.packets);
    if (count.ends_silence) path.last_silence = now;
    path.meter.add(count);
    const Duration delay = count.least_us * 1us;
    if (delay < kMaxDelay) path.longest_us.raise_to(count.interval, std::max(count.least_us, 0));
    path.most_us.raise_to(count.interval, std::max(count.most_us, 0));
    if (delay < kMaxDelay && (delay >= source.slowest || now - source.slowest_at > kSettled))
      std::tie(source.slowest, source.slowest_at) = std::pair(delay, now);
  }
  std::erase_if(sources_,
                [&](const auto& entry) { return now - entry.second.last_arrival > 6 * kUsualSpell; });

  is_port_full_ = false;
  const bool forgets = now >= next_forgetting_;
  if (forgets) next_forgetting_ = now + kUsualSpell;
  for (auto& [peer, source] : sources_) {
    if (now - source.last_arrival > kSettled) continue;
    if (std::ranges::any_of(source.paths, [](const auto& entry) { return entry.second.meter.has_fallen(); }))
      source.jitter_hold = kJitterHoldPackets;
    acknowledge(now, peer, source, lan_wait);
    for (auto& [path, arrivals] : source.paths) {
      arrivals.meter.end_beat();
      if (forgets) arrivals.meter.age_usual_delay();
    }
  }
  next_check_ = sources_.empty() ? node_.slow_beat_after(now) : beat_after(now);
  own_watch_.expect(now, next_check_);
  return next_check_;
}

/// Frames go round the workers, whose ports may each have a route of their own, so two intervals are judged
/// together. A spike or a stall can touch two such pairs, but not three.
MediaWay ReceiverReporter::PathArrivals::way(Interval present) const {
  constexpr int kPairs = 3;
  constexpr int kLongestFlight = 8;
  MediaWay way{.soonest = meter.usual_delay()};
  int newest = 0;
  while (newest < kLongestFlight && counts[intervals_before(present, newest)] == 0) ++newest;
  std::uint32_t at_least = std::numeric_limits<std::uint32_t>::max();
  std::uint32_t at_most = 0;
  for (int pair = 0; pair < kPairs; ++pair) {
    const Interval one = intervals_before(present, newest + 2 * pair);
    const Interval other = intervals_before(one, 1);
    at_least = std::min(at_least, std::max(longest_us[one], longest_us[other]));
    at_most = std::max({at_most, most_us[one], most_us[other]});
  }
  // Later packets should have come by now, if any were sent.
  if (at_most == 0 || (newest - 2) * kIntervalLength > at_most * 1us) return way;
  way.at_least = at_least * 1us;
  way.at_most = at_most * 1us;
  return way;
}

/// When a whole machine has stood still, this thread may report before any worker has run.
void ReceiverReporter::note_standstills(MonoTime now) {
  const ShowTime time = node_.timebase().show(now);
  if (const auto own = own_watch_.check(now, time)) standstills_.add(*own);
  for (const Standstill& standstill : arrivals_.standstills.take()) standstills_.add(standstill);
  standstills_.forget_old(time);
}

bool ReceiverReporter::is_filling(Id sender) const {
  const Source* source = lookup(sources_, sender);
  return source != nullptr && source->queued_since && next_check_ - *source->queued_since < kWordTime;
}

/// Reports go at each beat while there is a queue, and otherwise about once an interval.
void ReceiverReporter::acknowledge(MonoTime now, Id peer, Source& source, Duration lan_wait) {
  const bool is_jittery = source.jitter_hold > 0;
  std::optional<Duration> least;  // Of the paths' queues.
  Duration longest{};
  for (const auto& [path, arrivals] : source.paths) {
    if (const auto queue = arrivals.meter.queue(is_jittery)) {
      least = std::min(least.value_or(*queue), *queue);
      longest = std::max(longest, *queue);
    }
  }
  source.queued_since = least > kFillingQueue ? source.queued_since.value_or(now) : std::optional<MonoTime>();
  const bool is_port_full = lan_wait > kStandingQueue && least > kStandingQueue;
  is_port_full_ |= is_port_full;
  const bool is_queueing = is_port_full || longest > kFillingQueue;
  if (now < source.next_report && !is_queueing) return;
  source.next_report = node_.slow_beat_after(now);

  // On a route that has become very long, packets that are still on their way must not count as lost.
  const ShowTime time = node_.timebase().show(now);
  source.settled_to =
      std::clamp(source.settled_to, time - std::max(source.slowest + lag_ - kLongRoute, 0ns), time);
  const Interval interval = intervals_before(interval_of(stamp_us(source.settled_to)), kIntervalsToSettle);
  ReceiverReport report{
      .is_port_full = is_port_full, .is_crowded = is_crowded_, .standstills = standstills_.all()};
  if (now - source.first_arrival > kSettled) report.interval = interval;
  std::uint32_t packets = 0;
  for (const auto& [path, arrivals] : source.paths) {
    packets += arrivals.counts[interval];
    const auto queue = arrivals.meter.queue(is_jittery);
    report.paths.push_back({path, arrivals.counts[interval], arrivals.counts[interval_after(interval)], queue,
                            queue && now - arrivals.last_silence > kSettled,
                            arrivals.longest_us[interval] * 1us, arrivals.way(interval_of(stamp_us(time)))});
  }
  node_.send(now, peer, Topic::kReceiverReport, report,
             is_queueing               ? Haste::kUrgent
             : packets >= kManyPackets ? Haste::kSureAndQuiet
                                       : Haste::kQuiet);
}

}  // namespace framelock
