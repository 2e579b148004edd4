#include "router/neighbours.h"

#include "media/route.h"

namespace framelock {
namespace {

void add_once(std::vector<Id>& routers, Id router) {
  if (std::ranges::count(routers, router) == 0) routers.push_back(router);
}

void add_all_groups(RoutersByGroup& by_group) {
  std::set<Id> all;
  for (const auto& [group, routers] : by_group) all.insert(routers.begin(), routers.end());
  by_group[Id{}].assign(all.begin(), all.end());
}

}  // namespace

void Neighbours::on_show(MonoTime now) {
  const Show& show = node_.show();
  const NodeConfig& self = node_.self();
  groups_.clear();
  std::set<Id> fetched;
  for (const Id id : stands_in_) {
    if (const Production* production = lookup(show.productions, id))
      fetched.insert(production->venues.begin(), production->venues.end());
  }
  for (auto& [group, carriers] : users_at(show, self.site)) {
    std::vector<Id> reserves = reserves_at(show, self.site, group, carriers);
    const auto place = static_cast<std::size_t>(std::ranges::find(reserves, self.id) - reserves.begin());
    if (std::ranges::count(carriers, self.id) > 0 || fetched.contains(group) ||
        (place < reserves.size() && carriers.size() + place < kLeastHolders))
      groups_[group] = {std::move(carriers), std::move(reserves)};
  }
  partners_.clear();
  for (const auto& [id, output] : show.outputs) {
    if (std::ranges::count(output.replicas, self.id) > 0)
      partners_.insert(output.replicas.begin(), output.replicas.end());
  }
  choose(now);
}

bool Neighbours::stand_in(MonoTime now, std::set<Id> productions) {
  if (productions == stands_in_) return false;
  stands_in_ = std::move(productions);
  on_show(now);
  return true;
}

bool Neighbours::follow_links(MonoTime now) {
  bool has_changed = now >= next_leaving_;
  for (const auto& [router, watch] : watched_) {
    node_.keep(now, router, watch.attention);
    has_changed |= is_in_reach(now, router) != watch.is_in_reach;
  }
  if (has_changed) choose(now);
  return has_changed;
}

bool Neighbours::is_in_reach(MonoTime now, Id router) {
  const LinkHealth& health = node_.link(now, router);
  return health.paths[kLan].up && health.has_time;
}

void Neighbours::choose(MonoTime now) {
  watched_.clear();
  holders_.clear();
  is_whole_ = true;
  RoutersByGroup asked;
  for (const auto& [id, group] : groups_) choose_for(now, id, group, asked);
  linger(now, asked);
  add_all_groups(holders_);
  add_all_groups(asked);
  asked_ = std::make_shared<RoutersByGroup>(std::move(asked));

  out_of_reach_.clear();
  witnesses_.clear();
  for (const auto& [router, watch] : watched_) {
    if (watch.attention != Attention::kActive) continue;
    witnesses_.push_back(router);
    if (!watch.is_in_reach) out_of_reach_.push_back(router);
    is_whole_ &= watch.is_in_reach || !partners_.contains(router);
  }
  if (is_whole_) std::erase_if(witnesses_, [&](Id router) { return !watched_.at(router).is_in_reach; });
}

/// One more than is needed is kept linked, so that it can take a dead holder's place at once.
void Neighbours::choose_for(MonoTime now, Id id, const Group& group, RoutersByGroup& asked) {
  const auto watch = [&](Id router, Attention attention) {
    if (router == node_.self().id) return true;
    Watch& known = watched_.try_emplace(router, Watch{attention, is_in_reach(now, router)}).first->second;
    if (attention == Attention::kActive) known.attention = attention;
    return known.is_in_reach;
  };
  std::vector<Id>& holders = holders_[id];
  const auto take = [&](Id router) {
    asked[id].push_back(router);
    if (watch(router, Attention::kActive)) holders.push_back(router);
  };
  std::ranges::for_each(group.carriers, take);
  for (const Id reserve : group.reserves) {
    if (holders.size() < kLeastHolders) {
      take(reserve);
    } else if (holders.size() > kLeastHolders || watch(reserve, Attention::kSteady)) {
      break;
    }
  }
  is_whole_ &= holders.size() >= std::min(kLeastHolders, group.carriers.size() + group.reserves.size());
}

void Neighbours::linger(MonoTime now, RoutersByGroup& asked) {
  for (const auto& [group, routers] : std::exchange(chosen_, asked)) {
    const std::vector<Id>* staying = lookup(chosen_, group);
    for (const Id router : routers) {
      if (staying == nullptr || std::ranges::count(*staying, router) == 0)
        leavers_[{group, router}] = now + kLinger;
    }
  }
  std::erase_if(leavers_, [&](const auto& leaver) {
    return leaver.second <= now || !node_.show().nodes.contains(leaver.first.second);
  });
  next_leaving_ = kNever;
  for (const auto& [leaver, until] : leavers_) {
    add_once(asked[leaver.first], leaver.second);
    next_leaving_ = std::min(next_leaving_, until);
  }
}

}  // namespace framelock
