#include "router/carrier/carriers.h"

#include "show/placing/carriers.h"

namespace framelock {
namespace {

/// A schedule adopts a version within a few seconds. The next may make this router a carrier meanwhile.
constexpr Duration kShowsKept = 15s;
constexpr std::size_t kMostShows = 64;

}  // namespace

/// Voters that take the outputs back must tell those whom they relieve how they are getting on.
bool Carriers::takes_part(const Production& production) const {
  const Show& show = node_.show();
  const auto changes_hands = [&](Id output) { return !show.outputs.at(output).relieved.empty(); };
  return (!production.carriers.empty() || std::ranges::any_of(production.outputs, changes_hands)) &&
         may_make_any(show, production, node_.self().id);
}

void Carriers::on_show(MonoTime now) {
  const ShowPtr before = shows_.empty() ? nullptr : shows_.back();
  const Show& show = node_.show();
  std::erase_if(shows_, [&](const ShowPtr& each) { return each->digest == show.digest; });
  if (shows_.size() >= kMostShows) shows_.erase(shows_.begin() + 1);
  shows_.push_back(node_.shared_show());
  forget_at_ = now + kShowsKept;
  std::erase_if(carriers_, [&](const auto& each) {
    const Production* production = lookup(show.productions, each.first);
    return production == nullptr || production->added != each.second.added() || !takes_part(*production);
  });
  for (const auto& [id, production] : show.productions) {
    if (takes_part(production))
      carriers_.try_emplace(id, node_, outlook_, shows_, id).first->second.on_show(now, before.get());
  }
}

std::optional<bool> Carriers::on_message(MonoTime now, const Message& message) {
  const auto pass_on = [&]<class Body>(std::optional<Body> body, const auto& take) {
    Carrier* carrier = body ? lookup(carriers_, body->production) : nullptr;
    return body && (carrier == nullptr || take(*carrier, *std::move(body)));
  };
  switch (message.topic) {
    case Topic::kCuts:
      return pass_on(decode<CutsMessage>(message.body), [&](Carrier& carrier, CutsMessage cuts) {
        return carrier.on_cuts(now, message.from, std::move(cuts));
      });
    case Topic::kDutyRequest:
      return pass_on(decode<DutyRequest>(message.body), [&](Carrier& carrier, DutyRequest /*request*/) {
        carrier.on_duty_request(now, message.from);
        return true;
      });
    case Topic::kDuty:
      return pass_on(decode<DutyWord>(message.body), [&](Carrier& carrier, DutyWord word) {
        carrier.on_duty(now, message.from, std::move(word));
        return true;
      });
    default:
      return std::nullopt;
  }
}

void Carriers::on_outcomes(MonoTime now, std::span<const SendOutcome> outcomes) {
  for (auto& [id, carrier] : carriers_) carrier.on_outcomes(now, outcomes);
}

void Carriers::forget_shows(MonoTime now) {
  std::erase_if(shows_, [&](const ShowPtr& show) {
    const auto names_it = [&](const auto& each) { return each.second.names_file(show->digest); };
    return show != node_.shared_show() && std::ranges::none_of(carriers_, names_it);
  });
  forget_at_ = shows_.size() > 1 ? now + kShowsKept : kNever;
}

MonoTime Carriers::poll(MonoTime now) {
  if (now >= forget_at_) forget_shows(now);
  MonoTime wake = kNever;
  for (auto& [id, carrier] : carriers_) wake = std::min(wake, carrier.poll(now));
  return wake;
}

void Carriers::add_status(MonoTime now, Status& status) const {
  for (const auto& [id, carrier] : carriers_) carrier.add_status(now, status);
}

}  // namespace framelock
