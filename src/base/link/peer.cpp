#include "link/peer.h"

namespace framelock {
namespace {

/// A path is down for this long after a failed send. Then it is tried again.
constexpr Duration kDownAfterFailedSend = 500ms;

}  // namespace

bool PeerRun::hearing(MonoTime now) const {
  return now - heard_at < 3 * kActivePace ||
         std::ranges::any_of(ways, [&](const Way& way) { return way.watch.hearing(now); });
}

Pace Peer::wanted(MonoTime now) const {
  if (now < active_until) return kActivePace;
  if (now < steady_until) return std::min(kSteadyPace, clock_pace.value_or(kSteadyPace));
  if (clock_pace) return clock_pace;
  return kept_idle ? Pace(idle_pace()) : std::nullopt;
}

Address Peer::listed_address(Path path) const {
  return path < config->paths.size() ? config->paths[path].address : Address{};
}

Address Peer::address(const PeerRun& run, Path path) const {
  const Address& seen = run.ways[path].address;
  return seen.is_set() ? seen : listed_address(path);
}

bool Peer::is_at(MonoTime now, Path path, const Address& thread) const {
  if (path < paths.front() || path > paths.back()) return false;
  const auto has_thread = [&](const Address& control) {
    return control.ip == thread.ip && thread.port >= control.port &&
           thread.port <= control.port + config->workers;
  };
  const PeerRun* run = main_run(now);
  return has_thread(run != nullptr ? address(*run, path) : listed_address(path));
}

PeerRun* Peer::find_run(Session session) {
  const auto found = std::ranges::find(runs, session, [](const PeerRun& run) { return run.stamp.session; });
  return found == runs.end() ? nullptr : &*found;
}

PeerRun& Peer::add_run(MonoTime now, Stamp stamp, const SessionCipher& decryptor) {
  met = true;
  if (runs.size() == kMaxRuns) {
    const auto quietest = std::ranges::min_element(runs, {}, &PeerRun::heard_at);
    fresh_from = std::max(fresh_from, quietest->heard_at + 1ns);
    runs.erase(quietest);
  }
  return runs.emplace_back(
      PeerRun{stamp, decryptor, now, now, {paths.back() + std::size_t{1}, {PathWatch(now)}}});
}

void Peer::forget_silent_runs(MonoTime now) {
  // All that such a run has sent is stale by now, so its replay window is not needed.
  std::erase_if(runs, [&](const PeerRun& run) {
    const bool is_stale = now - run.heard_at > kFreshFor;
    if (is_stale) forgotten_heard_at = std::max(forgotten_heard_at, run.heard_at);
    return is_stale;
  });
}

const PeerRun* Peer::main_run(MonoTime now) const {
  if (runs.size() <= 1) return runs.empty() ? nullptr : &runs.front();
  return &*std::ranges::max_element(runs, {}, [&](const PeerRun& run) {
    const bool listed = std::ranges::any_of(paths, [&](Path path) {
      return run.ways[path].address.is_set() && run.ways[path].address == listed_address(path);
    });
    return std::tuple(run.hearing(now) ? now : run.heard_at, listed, &run);
  });
}

bool Peer::is_sound(MonoTime now) const {
  return runs.size() == 1 &&
         std::ranges::all_of(paths, [&](Path path) { return runs[0].ways[path].watch.is_sound(now); });
}

PathSet Peer::choose_paths(MonoTime now, std::span<const Outgoing> messages) {
  const Haste haste = std::ranges::min_element(messages, {}, &Outgoing::haste)->haste;
  if (haste < Haste::kPrompt || paths.size() == 1 || !is_sound(now)) return PathSet().set();
  if (haste == Haste::kPrompt) {
    boost::container::static_vector<std::pair<Duration, Path>, kMaxPaths> ways;
    for (const Path path : paths) ways.emplace_back(runs[0].ways[path].watch.health(now).way(), path);
    std::ranges::sort(ways);
    return PathSet().set(ways[0].second).set(ways[1].second);
  }
  // The rarest topic has its turn, or it might always fall on the same path of a commoner one.
  std::size_t turn = std::numeric_limits<std::size_t>::max();
  for (const Outgoing& message : messages) turn = std::min(turn, routine_messages[message.topic]++);
  return PathSet().set(paths[turn % paths.size()]);
}

MonoTime Peer::measure_lasts(MonoTime now) const {
  MonoTime until = kNever;
  for (const Path path : paths) {
    if (runs.size() != 1 || !health.paths.at(path).up) return now + 1ns;
    until = std::min(until, runs[0].ways[path].watch.deadline());
  }
  return until;
}

LinkHealth Peer::measure(MonoTime now) const {
  LinkHealth link{.delay = usual_delay};
  const PeerRun* run = main_run(now);
  link.has_time = run != nullptr && run->has_time;
  std::array<Duration, 2> quickest{Duration::max(), Duration::max()};
  for (const Path path : paths) {
    PathHealth& found = link.paths.at(path);
    if (run == nullptr) {
      found = {.delay = usual_delay, .address = listed_address(path)};
      continue;
    }
    const PathWatch& watch = run->ways[path].watch;
    found = watch.health(now);
    found.up &= failed_sends.at(path).at < now - kDownAfterFailedSend;
    found.address = address(*run, path);
    if (!watch.measured()) found.delay = usual_delay;
    if (!watch.reachable(now)) continue;
    link.up = true;
    quickest[1] = std::min(quickest[1], found.delay + found.jitter);
    std::ranges::sort(quickest);
  }
  if (!link.up) return link;
  // Paths may differ by as much as the slowest usually takes. One that is well beyond that has failed, and is
  // no more waited for than if it were cut.
  const bool has_second = quickest[1] <= quickest[0] + usual_delay + kPoorExtraDelay;
  link.delay = quickest[has_second ? 1 : 0];
  return link;
}

}  // namespace framelock
