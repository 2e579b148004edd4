#include "desk/air_watch.h"

#include <fmt/format.h>

#include <set>

namespace framelock {
namespace {

constexpr Duration kFollowFor = 1min;
constexpr Duration kAskEvery = 150ms;
constexpr Duration kLookEvery = 50ms;
/// Counted from when the desk asked, so it covers a round trip as well as a lost request or two.
constexpr Duration kTrueFor = 750ms;
/// Others are then asked about its site, so that their answers are there when its report is too old.
constexpr Duration kOverdueAfter = kAskEvery + kLookEvery;
/// The link may have to be made first.
constexpr Duration kFirstAnswerWithin = 1s;

bool has_picture(const Air& air) {
  return air.state == Air::State::kOnAir || air.state == Air::State::kSilent || air.is_partial;
}

/// Whether each of two twins is sending, and has sent what the other missed.
bool make_up_for_each_other(const FailingLeg& one, const FailingLeg& other) {
  const auto sends = [](const Air& air) {
    return air.state == Air::State::kOnAir || air.state == Air::State::kSilent;
  };
  return sends(one.otherwise) && sends(other.otherwise) &&
         std::ranges::equal(one.flows, other.flows, [](const Misses& own, const Misses& twins) {
           return !own.shared_with(twins).is_failing();
         });
}

}  // namespace

AirWatch::AirWatch(Node& node) : node_(node), reach_(node, kTrueFor) {}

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

Air AirWatch::air_without_report(MonoTime now, Id receiver, const Output& output) const {
  const std::string site = node_.show().name_of(node_.show().nodes.at(receiver).site);
  switch (reach_.find(now, receiver, output)) {
    case ReachWatch::Finding::kSiteAnswers:
      return {Air::State::kAbsent, node_.show().name_of(receiver) + " does not answer this desk"};
    case ReachWatch::Finding::kSiteHearsIt:
      return {Air::State::kUnheard,
              node_.show().name_of(receiver) + " answers its routers, but not this desk"};
    case ReachWatch::Finding::kSiteIsLost:
      return {Air::State::kUnheard,
              site + " is down, or cut off from all that feed it, with at best a fallback"};
    case ReachWatch::Finding::kUnknown:
      break;
  }
  return {Air::State::kUnheard, site + " is down, or only cut off from this desk and still on air"};
}

std::optional<Air> AirWatch::air_at(MonoTime now, Id receiver, const Output& output) const {
  const Following* following = lookup(receivers_, receiver);
  if (following == nullptr || (!following->report && now < following->since + kFirstAnswerWithin))
    return std::nullopt;
  if (!following->report || now >= following->report->asked + kTrueFor)
    return air_without_report(now, receiver, output);
  if (const Air* air = lookup(following->report->outputs, output.id)) return *air;
  return Air{Air::State::kAbsent,
             node_.show().name_of(receiver) + " does not have this output in its show file"};
}

/// Twins share their viewers, who get each frame that either sends. Otherwise the better serves them. It
/// gives that one, and its air.
std::optional<std::pair<Id, Air>> AirWatch::air_of_twins(MonoTime now, Id receiver,
                                                         const Output& output) const {
  auto air = air_at(now, receiver, output);
  const NodeConfig& config = node_.show().nodes.at(receiver);
  auto twin = config.has_twin() ? air_at(now, config.twin, output) : air;
  if (!air || !twin) return std::nullopt;
  const auto leg_at = [&](Id id) -> const FailingLeg* {
    const Following* following = lookup(receivers_, id);
    if (following == nullptr || !following->report || now >= following->report->asked + kTrueFor)
      return nullptr;
    return lookup(following->report->legs, output.id);
  };
  const FailingLeg* one = leg_at(receiver);
  const FailingLeg* other = config.has_twin() ? leg_at(config.twin) : nullptr;
  if (one != nullptr && other != nullptr && make_up_for_each_other(*one, *other))
    std::tie(air, twin) = std::pair(one->otherwise, other->otherwise);
  const auto rank = [](const Air& each) {
    const bool is_wholly_silent = each.state == Air::State::kSilent && !each.is_partial;
    return std::tuple(!has_picture(each), is_wholly_silent, each.state, !each.is_partial);
  };
  const bool is_twin_better = rank(*twin) < rank(*air) && twin->state != Air::State::kUnheard;
  if (config.has_twin() && (air->state == Air::State::kUnheard || is_twin_better))
    return std::pair(config.twin, *twin);
  return std::pair(receiver, *air);
}

/// Each receiver has viewers of its own, so the worst counts, and the cause tells of any that differ. A venue
/// has none, so its receiver speaks only for an output that goes nowhere else.
std::optional<Air> AirWatch::air_of(MonoTime now, const Output& output) const {
  const auto is_return = [&](const Delivery& delivery) {
    return node_.show().is_at_venue(delivery.receiver);
  };
  const bool has_viewers = !std::ranges::all_of(output.deliveries, is_return);
  Air worst;
  bool is_seen = false;
  std::map<Air::State, std::set<std::string>> receivers;
  std::map<std::string, std::set<std::string>> causes;  // Of the worst state.
  for (const Delivery& delivery : output.deliveries) {
    if (has_viewers && is_return(delivery)) continue;
    const auto served = air_of_twins(now, delivery.receiver, output);
    if (!served) return std::nullopt;
    const auto& [receiver, air] = *served;
    receivers[air.state].insert(node_.show().name_of(receiver));
    if (air.state > worst.state) {
      worst = air;
      causes.clear();
    }
    if (air.state == worst.state) causes[air.cause].insert(node_.show().name_of(receiver));
    is_seen = is_seen || has_picture(air);
  }
  if (receivers.empty()) return Air{Air::State::kAbsent, "no receiver takes it"};
  if (worst.state == Air::State::kAbsent) worst.is_partial = is_seen;
  if (receivers.size() == 1 && causes.size() == 1) return worst;
  constexpr std::array kWords{"On air at", "No report from", "Silent at", "Frozen at"};
  receivers.erase(worst.state);
  worst.cause.clear();
  for (const auto& [cause, names] : causes)
    worst.cause +=
        fmt::format("{} {}: {}", worst.cause.empty() ? "at" : ". At", fmt::join(names, ", "), cause);
  for (const auto& [state, names] : receivers)
    worst.cause += fmt::format(". {} {}", kWords.at(static_cast<std::size_t>(state)), fmt::join(names, ", "));
  worst.is_partial =
      worst.is_partial || receivers.contains(Air::State::kOnAir) || receivers.contains(Air::State::kSilent);
  return worst;
}

Id AirWatch::best_receiver(MonoTime now, const Output& output) const {
  const auto rank = [&](const Delivery& delivery) {
    const auto air = air_at(now, delivery.receiver, output);
    return std::tuple(node_.show().is_at_venue(delivery.receiver),
                      air && !has_picture(*air) && air->state != Air::State::kFrozen,
                      node_.show().nodes.at(delivery.receiver).site != node_.self().site);
  };
  return std::ranges::min_element(output.deliveries, {}, rank)->receiver;
}

void AirWatch::ask_about_overdue(MonoTime now) {
  std::vector<std::pair<Id, const Output*>> overdue;
  for (const auto& [id, output] : node_.show().outputs) {
    for (const Delivery& delivery : output.deliveries) {
      const Following* following = lookup(receivers_, delivery.receiver);
      if (following != nullptr && now >= following->heard + kOverdueAfter)
        overdue.emplace_back(delivery.receiver, &output);
    }
  }
  reach_.ask(now, overdue);
}

MonoTime AirWatch::poll(MonoTime now) {
  if (receivers_.empty() && waiting_.empty()) return kNever;
  if (now < next_look_) return next_look_;
  std::erase_if(receivers_, [&](const auto& receiver) {
    return now >= receiver.second.until || !node_.show().nodes.contains(receiver.first);
  });
  const bool asks = now >= next_ask_;
  if (asks) {
    next_ask_ = now + kAskEvery;
    ask_about_overdue(now);
  }
  bool is_settled = true;
  for (const auto& [id, following] : receivers_) {
    is_settled = is_settled && (following.report || now >= following.since + kFirstAnswerWithin);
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
