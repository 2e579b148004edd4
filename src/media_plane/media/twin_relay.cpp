#include "media/twin_relay.h"

#include "media/twin_news_repeat.h"

namespace framelock {
namespace {

constexpr Duration kNewsRepeat = 2 * kSlowBeat;
constexpr Duration kLeaseRepeat = 2 * kBeat;
/// A router that has only just begun to hear one twin may be about to hear the other.
constexpr Duration kTimeToHearBoth = kTwinStatusLapse;
/// A twin is ailing if it gets less than this share of what the other gets through. Losing one path of four
/// is not that, and nor is being slower by less than a cut in a route may make it.
constexpr double kAilingShare = 0.7;
constexpr Duration kAilingDelay = 60ms;

}  // namespace

Duration twin_news_repeat(const SourceStatus& own) {
  const auto is_by_arrival = [](const auto& stream) {
    const TableReport& table = stream.second.table;
    return (table.change && table.change->segment.is_by_arrival) ||
           (!table.segments.empty() && table.segments.back().is_by_arrival);
  };
  return std::ranges::any_of(own.streams, is_by_arrival) ? kLeaseRepeat : kNewsRepeat;
}

void TwinRelay::take(MonoTime now, Id gateway, const SourceStatus& status) {
  const auto twin = node_.show().twin_of(gateway);
  if (!twin || status.said < ShowTime{}) return;
  Gateway& known = gateways_[gateway];
  // A status that is a little older has been overtaken. One that is much older is from a new clock.
  if (status.said < known.status.said && known.status.said - status.said < kSourceStatusRepeat) return;
  known.status = status;
  known.status_lapses = now + kTwinStatusLapse;
  known.is_current = true;
  gateways_.try_emplace(*twin);
  tell(now, *twin, gateway);
}

MonoTime TwinRelay::poll(MonoTime now) {
  if (gateways_.empty()) return kNever;
  if (now < next_) return next_;
  std::erase_if(gateways_, [&](const auto& entry) { return !node_.show().twin_of(entry.first); });
  for (auto& [id, gateway] : gateways_) {
    const LinkHealth& link = node_.link(now, id);
    const bool is_up = link.up;
    gateway.delay = link.delay;
    gateway.throughput =
        static_cast<double>(std::ranges::count_if(link.paths, &PathHealth::up)) * (1 - gateway.status.loss);
    gateway.up_since = is_up ? std::min(gateway.up_since, now) : kNever;
    gateway.is_current = gateway.is_current && is_up && now < gateway.status_lapses;
    if (now >= gateway.status_lapses) gateway.status = {};
  }
  for (const auto& [id, gateway] : gateways_) tell(now, id, *node_.show().twin_of(id));
  return next_ = beat_after(now);
}

/// A gateway sends only while it has news, so it goes only to one that can be heard in turn.
void TwinRelay::tell(MonoTime now, Id id, Id twin_id) {
  Gateway& gateway = gateways_[id];
  const Gateway& twin = gateways_[twin_id];
  if (gateway.up_since == kNever || !node_.timebase().locked) return;
  const bool is_known = twin.is_current || now - gateway.up_since >= kTimeToHearBoth;
  const auto is_up = is_known ? std::optional(twin.is_current) : std::nullopt;
  const bool is_ailing = twin.is_current && (twin.throughput < kAilingShare * gateway.throughput ||
                                             twin.delay > gateway.delay + kAilingDelay);
  const bool is_news = is_up != gateway.told.is_up || (is_ailing && !gateway.told.is_ailing) ||
                       twin.status.is_news_after(gateway.told.status);
  const MonoTime next = now + twin_news_repeat(gateway.status);
  const bool has_quickened = next < gateway.next_telling;
  if (!is_news && !has_quickened && now < gateway.next_telling) return;
  gateway.told = {is_up, is_ailing, twin.status, node_.timebase().show(now)};
  gateway.next_telling = next;
  node_.send(now, id, Topic::kTwinNews, gateway.told, is_news ? Haste::kUrgent : Haste::kRoutine);
}

}  // namespace framelock
