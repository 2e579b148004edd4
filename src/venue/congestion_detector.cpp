#include "venue/congestion_detector.h"

namespace framelock {
namespace {

constexpr double kHeavyLoss = 0.15;
/// Less extra delay than this never looks full, so a smaller step needs no excuse, which would only hide a
/// queue.
constexpr Duration kNearlyFull = kFullQueue * 3 / 4;
/// From a packet's arrival until no report shows a quicker one from before it.
constexpr Duration kReportLag = 100ms;
/// A bottleneck that has been met is expected again for this long.
constexpr Duration kWariness = 5s;
/// A router's port also carries the schedule, which can wait far less than a frame.
constexpr Duration kGrowthAtPorts = 5ms;
/// A burst's queue shrinks by at least this share of the time that passes, or the path has no room to spare.
constexpr double kLeastDrain = 0.1;

bool is_full(const PathLoad& load) { return load.queue > kFullQueue; }

}  // namespace

void CongestionDetector::expect_burst(MonoTime now, Duration backlog) {
  // A queue holds up probes too, so that what looks like the end of a stop may be its doing.
  if (std::ranges::any_of(last_, is_full)) return;
  backlog_ = std::max(backlog_, backlog);
  burst_shown_by_ = std::max(burst_shown_by_, now + backlog + round_trip_ + kReportLag);
}

Congestion CongestionDetector::detect(MonoTime now, const Loads& loads, Duration round_trip) {
  const Duration since_last = now - std::exchange(last_look_, now);
  round_trip_ = round_trip;
  if (now >= burst_shown_by_) backlog_ = 0ms;
  // A burst does not excuse a queue that was there before it. Nor can it queue for much longer than it took
  // to build up, on a path that has room for the usual load.
  const Duration own_queue = was_congested_ || backlog_ == 0ms ? 0ms : backlog_ + kFullQueue;
  Congestion found{.were_full_lately = now < wary_until_};
  // Paths that share a bottleneck fill together. Waiting for the second would let another frame into it.
  const bool is_any_full = std::ranges::any_of(loads, is_full);
  const Duration shared = found.were_full_lately ? kFillingQueue : kNearlyFull;
  const bool are_all_near =
      std::ranges::all_of(loads, [&](const PathLoad& load) { return !load.in_use || load.queue > shared; });
  const Duration threshold = (is_any_full || found.were_full_lately) && are_all_near ? shared : kFullQueue;
  int queueing_paths = 0;
  for (Path path = 1; path <= kMaxPaths; ++path) {
    const PathLoad& load = loads[path];
    if (!load.in_use) continue;
    // A queue builds up, while a longer route comes in one step and grows no further.
    const PathLoad before = std::exchange(last_[path], load);
    const bool is_step = (before.queue < kFullQueue / 2 && load.queue - before.queue > kNearlyFull) ||
                         (load.is_at_ports && !before.is_at_ports && !was_congested_);
    Excuse& excuse = excuses_[path];
    excuse.route = std::min(is_step ? load.queue : excuse.route, load.queue - load.held);
    excuse.burst = std::min(std::max(excuse.burst - scaled(since_last, kLeastDrain), own_queue), load.queue);
    const Duration excused = std::max(excuse.route, excuse.burst);
    const bool is_queueing = load.queue > (load.is_at_ports ? excused + kGrowthAtPorts
                                                            : std::max(threshold, excused + kFullQueue / 2));
    const bool is_losing = load.recent_loss > kHeavyLoss;
    ++found.paths;
    if (load.is_clear()) ++found.clear_paths;
    if (is_queueing || is_losing) found.full.push_back(path);
    if (is_queueing) found.queue = std::max(found.queue, load.queue);
    queueing_paths += is_queueing ? 1 : 0;
    found.is_losing |= is_losing;
  }
  found.are_tight = found.paths > 0 && std::ranges::all_of(loads, [](const PathLoad& load) {
                      return !load.in_use || load.is_tight;
                    });
  was_congested_ = found.queue > 0ms;
  have_all_filled_ |= was_congested_ && queueing_paths == found.paths;
  if (!was_congested_ && std::exchange(have_all_filled_, false)) wary_until_ = now + kWariness;
  return found;
}

}  // namespace framelock
