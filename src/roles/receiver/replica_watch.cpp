#include "receiver/replica_watch.h"

#include "media/allowance.h"
#include "show/show.h"

namespace framelock {
namespace {

constexpr Duration kCatchUpTime = 300ms;
constexpr Duration kLately = 300ms;

}  // namespace

void ReplicaWatch::on_batch(Id flow, Replicas replicas, Id sender) {
  Flow& known = flows_[flow];
  known.replicas = replicas;
  known.packet.is_new |= sender == replicas.first;
  any_packet_.is_new = true;
}

void ReplicaWatch::on_whole_frame(Id flow, Id sender) {
  if (Flow* known = lookup(flows_, flow)) known->whole_frame.is_new |= sender == known->replicas.first;
}

void ReplicaWatch::on_broken_frame(Id flow) {
  if (const Flow* known = lookup(flows_, flow)) routers_[known->replicas.first].broken = any_packet_.last;
}

bool ReplicaWatch::breaks_only_one_router() const {
  const auto count_lately = [&](ShowTime Router::*when) {
    return std::ranges::count_if(
        routers_, [&](const auto& entry) { return any_packet_.last - entry.second.*when < kLately; });
  };
  return count_lately(&Router::broken) <= 1 && count_lately(&Router::read) > 1;
}

void ReplicaWatch::note_signs(ShowTime now, Duration patience) {
  const auto note = [&](Sign& sign) {
    if (sign.is_new) sign.last = now;
    return std::exchange(sign.is_new, false);
  };
  note(any_packet_);
  for (auto& [id, flow] : flows_) {
    note(flow.whole_frame);
    if (!note(flow.packet)) continue;
    Router& router = routers_[flow.replicas.first];
    if (now - router.read > patience) router.back = now;
    router.read = now;
  }
}

bool ReplicaWatch::poll(ShowTime now, Duration period, Duration patience, Proof proof) {
  // What replicas were told during a stop may not have reached them.
  const bool is_back = any_packet_.is_new && now - any_packet_.last > patience && is_catching_up(now);
  note_signs(now, patience);
  const bool has_stop =
      routers_.size() > 1 && now - any_packet_.last > patience && now - any_packet_.last < kCatchUpTime;
  bool has_changed = is_back || (has_stop && !is_catching_up(now));
  if (has_stop) catching_up_until_ = now + kCatchUpTime;
  for (auto& [id, flow] : flows_) {
    const bool is_failing =
        now - (proof == Proof::kWholeFrame ? flow.whole_frame : flow.packet).last > patience;
    // If both have stopped, the first gets time to come back, since two copies of the backlog would not fit.
    const Router* standby = lookup(routers_, flow.replicas.standby);
    const bool has_stopped_too = standby != nullptr && now - standby->read < Allowance::kLife &&
                                 (now - standby->read > period || now - standby->back < period);
    const bool is_needed = is_failing && (flow.is_standby_needed || !has_stopped_too);
    has_changed |= std::exchange(flow.is_standby_needed, is_needed) != is_needed;
  }
  return has_changed;
}

}  // namespace framelock
