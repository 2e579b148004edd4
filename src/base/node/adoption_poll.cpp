#include "node/adoption_poll.h"

#include "node/node.h"

namespace framelock {

void AdoptionPoll::hear(Id router, const AdoptionReply& reply) {
  if (reply.question != 0) return;
  heard_.insert(router);
  for (const auto& [id, adopted] : reply.productions) {
    const Production* production = lookup(node_.show().productions, id);
    if (production != nullptr && std::ranges::count(production->routers, router) > 0 &&
        adopted.version >= version_)
      answers_.emplace(id, adopted);
  }
}

bool AdoptionPoll::is_out_of_reach(MonoTime now, const Production& production) const {
  return std::ranges::count_if(production.routers, [&](Id router) {
           const MonoTime* asked = lookup(first_asked_, router);
           return asked != nullptr && now >= *asked + 1s && !heard_.contains(router);
         }) >= 2;
}

std::optional<MonoTime> AdoptionPoll::poll(MonoTime now, const std::set<Id>& productions) {
  const auto has_answered = [&](Id id) { return answers_.contains(id); };
  if (now >= ends_ || std::ranges::all_of(productions, has_answered)) return std::nullopt;
  if (now < ask_at_) return ask_at_;
  std::set<Id> routers;
  for (const Id id : productions) {
    if (const Production* production = lookup(node_.show().productions, id); production && !has_answered(id))
      routers.insert(production->routers.begin(), production->routers.end());
  }
  for (const Id router : routers) {
    first_asked_.emplace(router, now);
    node_.call(now, router, Topic::kAdoptionRequest, AdoptionRequest{});
  }
  return ask_at_ = now + 100ms;
}

}  // namespace framelock
