#include "desk/air_watch.h"

namespace framelock {
namespace {

constexpr Duration kFollowFor = 1min;
constexpr Duration kAskEvery = 150ms;
constexpr Duration kLookEvery = 50ms;
/// Counted from when the desk asked, so it covers a round trip as well as a lost request or two.
constexpr Duration kTrueFor = 750ms;
/// The links to its hub are then watched closely, so that they are seen to be down when its report is too
/// old.
constexpr Duration kOverdueAfter = 2 * kAskEvery + kLookEvery;
/// The link may have to be made first.
constexpr Duration kFirstAnswerWithin = 1s;

}  // namespace

void AirWatch::watch(MonoTime now, Id production) {
  const Production* config = lookup(node_.show().productions, production);
  if (config == nullptr) return;
  for (const Id output : config->outputs) {
    for (const Delivery& delivery : node_.show().outputs.at(output).deliveries)
      receivers_.try_emplace(delivery.receiver, Following{now, now}).first->second.until = now + kFollowFor;
  }
}

bool AirWatch::on_report(MonoTime now, const Message& message) {
  auto report = decode<AirReport>(message.body);
  const auto is_unknown = [](const auto& output) { return output.second.state > Air::State::kAbsent; };
  if (!report || report->asked > now || std::ranges::any_of(report->outputs, is_unknown)) return false;
  Following* following = lookup(receivers_, message.from);
  if (following != nullptr && report->asked >= following->since &&
      (!following->report || report->asked > following->report->asked)) {
    following->report = std::move(report);
    following->heard = now;
  }
  return true;
}

const Site& AirWatch::hub_of(Id receiver) const {
  return node_.show().sites.at(node_.show().nodes.at(receiver).site);
}

/// The routers beside a receiver tell whether it is down, or only the way to it may be.
Air AirWatch::air_without_report(MonoTime now, Id receiver) const {
  const Site& hub = hub_of(receiver);
  if (std::ranges::any_of(hub.routers, [&](Id router) { return node_.link(now, router).up; }))
    return {Air::State::kAbsent, node_.show().name_of(receiver) + " does not answer this desk"};
  return {Air::State::kUnheard, hub.name + " is down, or only cut off from this desk and still on air"};
}

std::optional<Air> AirWatch::air_at(MonoTime now, Id receiver, Id output) const {
  const Following* following = lookup(receivers_, receiver);
  if (following == nullptr || (!following->report && now < following->since + kFirstAnswerWithin))
    return std::nullopt;
  if (!following->report || now >= following->report->asked + kTrueFor)
    return air_without_report(now, receiver);
  if (const Air* air = lookup(following->report->outputs, output)) return *air;
  return Air{Air::State::kAbsent,
             node_.show().name_of(receiver) + " does not have this output in its show file"};
}

/// Each receiver has viewers of its own, so the worst counts. Twins share theirs, and the better serves them.
/// A venue has none, so its receiver speaks only for an output that goes nowhere else.
std::optional<Air> AirWatch::air_of(MonoTime now, const Output& output) const {
  const auto is_return = [&](const Delivery& delivery) {
    return node_.show().is_at_venue(delivery.receiver);
  };
  const bool has_viewers = !std::ranges::all_of(output.deliveries, is_return);
  Air worst;
  for (const Delivery& delivery : output.deliveries) {
    if (has_viewers && is_return(delivery)) continue;
    auto air = air_at(now, delivery.receiver, output.id);
    const NodeConfig& receiver = node_.show().nodes.at(delivery.receiver);
    const auto twin = receiver.has_twin() ? air_at(now, receiver.twin, output.id) : air;
    if (!air || !twin) return std::nullopt;
    if (air->state == Air::State::kUnheard ||
        (twin->state < air->state && twin->state != Air::State::kUnheard))
      air = twin;
    if (air->state > worst.state) worst = *air;
  }
  return output.deliveries.empty() ? Air{Air::State::kAbsent, "no receiver takes it"} : worst;
}

Id AirWatch::best_receiver(MonoTime now, const Output& output) const {
  const auto rank = [&](const Delivery& delivery) {
    const auto air = air_at(now, delivery.receiver, output.id);
    return std::tuple(node_.show().is_at_venue(delivery.receiver),
                      air && (air->state == Air::State::kAbsent || air->state == Air::State::kUnheard),
                      node_.show().nodes.at(delivery.receiver).site != node_.self().site);
  };
  return std::ranges::min_element(output.deliveries, {}, rank)->receiver;
}

MonoTime AirWatch::poll(MonoTime now) {
  if (receivers_.empty() && waiting_.empty()) return kNever;
  if (now < next_look_) return next_look_;
  std::erase_if(receivers_, [&](const auto& receiver) {
    return now >= receiver.second.until || !node_.show().nodes.contains(receiver.first);
  });
  const bool asks = now >= next_ask_;
  if (asks) next_ask_ = now + kAskEvery;
  bool is_settled = true;
  for (const auto& [id, following] : receivers_) {
    is_settled = is_settled && (following.report || now >= following.since + kFirstAnswerWithin);
    if (now >= following.heard + kOverdueAfter) {
      for (const Id router : hub_of(id).routers) node_.keep(now, router, Attention::kActive);
    }
    if (!asks && following.report) continue;
    node_.keep(now, id, Attention::kIdle);
    node_.send(now, id, Topic::kAirRequest, now);
  }

  Airs airs;
  for (const auto& [id, output] : node_.show().outputs) {
    if (auto air = air_of(now, output)) airs.emplace_hint(airs.end(), id, *std::move(air));
  }
  if (airs != *shared_.get()) shared_.publish(std::move(airs));
  if (is_settled) {
    for (const auto& done : std::exchange(waiting_, {})) done();
  }
  return next_look_ = now + kLookEvery;
}

}  // namespace framelock
