#include "schedule/lessor.h"

#include <algorithm>
#include <utility>

#include "schedule/warmth.h"
#include "show/show.h"

namespace framelock {

Lease write_lease(const ScheduleState& state, FrameNumber generation, FrameNumber tick, Id receiver,
                  std::span<const Id> outputs, FrameNumber first) {
  const HolderIncarnation* listed = lookup(state.leases.holders, receiver);
  Lease lease{generation, tick, lease_frames(state.rate), listed != nullptr ? *listed : kNoHolder};
  for (const Id id : outputs) {
    const OutputState* output = lookup(state.outputs, id);
    if (output == nullptr) continue;
    const FrameNumber from = std::max(first, output->first_frame);
    for (auto cut = cut_in_force(output->cuts, from);
         cut != output->cuts.end() && cut->first <= tick + lease.reach; ++cut)
      lease.cuts[id][std::max(from, cut->first)] = cut->second.cameras;
  }
  return lease;
}

bool needs_hold(const ScheduleState& state, FrameNumber tick, const JudgedCommand& judged) {
  const auto* take = std::get_if<Take>(&judged.command.action);
  if (take == nullptr || take->not_after < tick || state.leases.holders.empty()) return false;
  const FrameNumber soonest = std::max({tick, take->not_before, first_warm_frame(state, judged)});
  const FrameNumber last_leased = tick + lease_frames(state.rate) - 1;
  return first_free_frame(state, judged.command, soonest, last_leased) <= last_leased;
}

void Lessor::hear(Id receiver, const HolderMessage& message) {
  if (!message.promise) {
    applicants_[receiver] = message.incarnation;
  } else if (message.promise->tick == tick_) {
    for (const Id output : message.promise->outputs) {
      if (Holders* holders = lookup(promises_, output)) (*holders)[receiver] = message.incarnation;
    }
  }
}

void Lessor::want_hold(FrameNumber tick, const Changes& changes) {
  if (std::exchange(tick_, tick) != tick) {
    promises_.clear();
    unasked_.clear();
  }
  for (const auto& change : changes) {
    if (promises_.try_emplace(change.first).second) unasked_.insert(change.first);
  }
}

bool Lessor::wants_hold(FrameNumber tick, const Changes& changes) const {
  return tick == tick_ &&
         std::ranges::all_of(changes, [&](const auto& change) { return promises_.contains(change.first); });
}

std::optional<Hold> Lessor::take_request() {
  if (unasked_.empty()) return std::nullopt;
  return Hold{tick_, std::exchange(unasked_, {})};
}

Held Lessor::held(const Changes& changes) const {
  if (changes.empty() || !wants_hold(tick_, changes)) return {};
  Held held{tick_, promises_.at(changes.begin()->first)};
  for (const auto& change : changes) {
    const Holders& here = promises_.at(change.first);
    std::erase_if(held.by, [&](const auto& holder) { return std::ranges::count(here, holder) == 0; });
  }
  return held;
}

Holders Lessor::take_changes(const Leases& leases, const std::set<Id>& reachable) {
  Holders changes = std::exchange(applicants_, {});
  std::erase_if(changes, [&](const auto& applicant) {
    return !reachable.contains(applicant.first) || std::ranges::count(leases.holders, applicant) > 0;
  });
  for (const auto& holder : leases.holders) {
    if (!reachable.contains(holder.first)) changes[holder.first] = kNoHolder;
  }
  return changes;
}

}  // namespace framelock
