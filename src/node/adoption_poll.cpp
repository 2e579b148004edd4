#include "node/adoption_poll.h"

#include "node/node.h"

namespace framelock {

void AdoptionPoll::hear(MonoTime now, Id router, const AdoptionReply& reply) {
  const auto speaks_for = [&](Id id) {
    const Production* production = lookup(node_.show().productions, id);
    return production != nullptr && std::ranges::count(production->routers, router) > 0;
  };
  for (const auto& [id, adopted] : reply.productions) {
    if (speaks_for(id) && adopted.version >= version_) answers_.emplace(id, adopted);
  }
  for (const Id id : reply.held_up) {
    if (speaks_for(id)) held_up_at_[id] = now;
  }
}

std::optional<MonoTime> AdoptionPoll::poll(MonoTime now, const std::set<Id>& productions) {
  const auto has_answered = [&](Id id) { return answers_.contains(id); };
  const auto is_awaited = [&](Id id) {
    const MonoTime* held_up_at = lookup(held_up_at_, id);
    return !has_answered(id) && now < (held_up_at != nullptr ? *held_up_at + kPatience : ends_);
  };
  if (std::ranges::none_of(productions, is_awaited)) return std::nullopt;
  if (now < ask_at_) return ask_at_;
  std::set<Id> routers;
  for (const Id id : productions) {
    if (const Production* production = lookup(node_.show().productions, id); production && !has_answered(id))
      routers.insert(production->routers.begin(), production->routers.end());
  }
  for (const Id router : routers) node_.call(now, router, Topic::kAdoptionRequest, AdoptionRequest{});
  return ask_at_ = now + 100ms;
}

}  // namespace framelock
