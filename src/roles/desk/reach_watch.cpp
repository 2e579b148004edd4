#include "desk/reach_watch.h"

namespace framelock {
namespace {

/// After a partition each link is made again by itself, so a receiver may answer this much later than its
/// neighbours.
constexpr Duration kLinksReturnWithin = 2s;

}  // namespace

const Site& ReachWatch::site_of(Id receiver) const {
  return node_.show().sites.at(node_.show().nodes.at(receiver).site);
}

std::vector<Id> ReachWatch::feeders_of(const Site& site, const Output& output) const {
  const Show& show = node_.show();
  const auto is_there = [&](Id node) { return show.nodes.at(node).site == site.id; };
  std::vector<Id> feeders(output.replicas.begin(), output.replicas.end());
  if (std::ranges::any_of(output.replicas, is_there)) {
    for (const Id venue : show.productions.at(output.production).venues)
      std::ranges::copy(show.sites.at(venue).gateways, std::back_inserter(feeders));
  }
  // A receiver that feeds a cascade is itself one of those that are asked about.
  std::erase_if(feeders,
                [&](Id node) { return is_there(node) || show.nodes.at(node).role == Role::kReceiver; });
  return feeders;
}

void ReachWatch::ask(MonoTime now, const std::vector<std::pair<Id, const Output*>>& overdue) {
  auto before = std::exchange(witnesses_, {});
  for (const auto& [receiver, output] : overdue) {
    const Site& site = site_of(receiver);
    std::vector<Id> witnesses = feeders_of(site, *output);
    std::ranges::copy(site.routers, std::back_inserter(witnesses));
    for (const Id witness : witnesses) {
      const Witness& known = before.try_emplace({site.id, witness}, Witness{now}).first->second;
      if (!witnesses_.try_emplace({site.id, witness}, known).second) continue;
      node_.keep(now, witness, Attention::kIdle);
      node_.send(now, witness, Topic::kReachRequest, ReachRequest{now, site.id});
    }
  }
}

bool ReachWatch::on_answer(MonoTime now, const Message& message) {
  const auto reach = decode<Reach>(message.body);
  if (!reach || reach->request.asked > now) return false;
  Witness* witness = lookup(witnesses_, std::pair(reach->request.site, message.from));
  if (witness == nullptr) return true;
  if (now - std::exchange(witness->heard, now) > true_for_) witness->back = now;
  if (!witness->answer || reach->request.asked > witness->answer->request.asked) witness->answer = reach;
  return true;
}

ReachWatch::Finding ReachWatch::find(MonoTime now, Id receiver, const Output& output) const {
  const Site& site = site_of(receiver);
  const auto answer_of = [&](Id node, Duration back_for) -> const Reach* {
    const Witness* witness = lookup(witnesses_, std::pair(site.id, node));
    if (witness == nullptr || !witness->answer || witness->back > now - back_for) return nullptr;
    return witness->answer->request.asked > now - true_for_ ? &*witness->answer : nullptr;
  };
  const auto count = [&](const std::vector<Id>& nodes, bool is_reached, Duration back_for = 0s) {
    return std::ranges::count_if(nodes, [&](Id node) {
      const Reach* answer = answer_of(node, back_for);
      return answer != nullptr && answer->is_reached == is_reached;
    });
  };
  const auto hears_it = [&](Id router) {
    const Reach* answer = answer_of(router, 0s);
    return answer != nullptr && std::ranges::count(answer->receivers, receiver) > 0;
  };
  if (std::ranges::any_of(site.routers, hears_it) || std::ranges::any_of(output.replicas, hears_it))
    return Finding::kSiteHearsIt;
  if (count(site.routers, true, kLinksReturnWithin) > 0) return Finding::kSiteAnswers;
  // A desk that is cut off may still hear a few who are cut off with it, so most must agree.
  const std::vector<Id> feeders = feeders_of(site, output);
  const bool is_lost = count(feeders, true) == 0 && 2 * count(feeders, false) > std::ssize(feeders);
  return is_lost ? Finding::kSiteIsLost : Finding::kUnknown;
}

}  // namespace framelock
