#include "desk/lineups.h"

namespace framelock {
namespace {

constexpr Duration kTellEvery = 5s;

}  // namespace

Lineups DeskLineups::past() const {
  Lineups past = *seen_.get();
  for (const auto& [id, production] : node_.show().productions)
    past.erase({production.name, production.routers});
  return past;
}

void DeskLineups::poll(MonoTime now, const Latest<Views>& views) {
  if (node_.timebase().locked && std::exchange(noted_, views.get()) != noted_)
    note(node_.timebase().show(now), *noted_);
  if (now >= next_telling_) tell(now);
}

/// Each time on air is noted, so that it outranks an earlier handing on of that line-up's log.
void DeskLineups::note(ShowTime now, const Views& views) {
  const Lineups before = std::exchange(on_air_, {});
  for (const auto& [id, watched] : views) {
    const Production* production = lookup(node_.show().productions, id);
    if (production == nullptr || !watched.live) continue;
    const Lineup lineup{production->name, production->routers};
    on_air_[lineup] = {now};
    if (const LineupEnd* end = lookup(before, lineup); end != nullptr && now < end->day_after()) continue;
    Lineups seen = *seen_.get();
    seen[lineup] = std::max(seen[lineup], LineupEnd{now});
    std::erase_if(seen,
                  [&](const auto& each) { return each.second.has_expired(now, node_.show().as_run_life); });
    seen_.publish(std::move(seen));
  }
}

/// An empty page asks for no reply.
void DeskLineups::tell(MonoTime now) {
  next_telling_ = now + kTellEvery;
  for (const auto& [lineup, end] : past()) {
    const Production* present = lookup_named(node_.show().productions, lineup.first);
    if (present == nullptr) continue;
    const AsRunMessage message{.what = AsRunPage(), .claims = {.past = {{lineup, end}}}};
    for (const Id router : present->routers) node_.send(now, router, Topic::kAsRun, message, Haste::kRoutine);
  }
}

}  // namespace framelock
