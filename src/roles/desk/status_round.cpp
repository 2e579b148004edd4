#include "desk/status_round.h"

#include <algorithm>

namespace framelock {
namespace {

/// If a large show's nodes all answered at once, they would overflow the sockets that answers to takes come
/// in by.
constexpr Duration kBetweenNodes = 500us;
constexpr Duration kRetry = 250ms;
constexpr Duration kGiveUp = 1s;

}  // namespace

void StatusRound::gather(MonoTime now, Done done) {
  waiting_.push_back(std::move(done));
  if (waiting_.size() > 1) return;
  MonoTime at = now;
  for (const auto& node : node_.show().nodes) {
    statuses_[node.first];
    asks_.emplace_back(at += kBetweenNodes, node.first);
  }
  missing_ = statuses_.size();
  expires_ = at + kGiveUp;
  on_status(node_.self().id, encode(node_.status(now)));
}

void StatusRound::on_status(Id from, Bytes status) {
  Buffer* held = lookup(statuses_, from);
  if (held == nullptr || !held->empty() || status.empty()) return;
  held->assign(status.begin(), status.end());
  --missing_;
}

MonoTime StatusRound::poll(MonoTime now) {
  if (waiting_.empty()) return kNever;
  if (missing_ == 0 || now >= expires_) {
    asks_.clear();
    const auto statuses = std::make_shared<const Statuses>(std::exchange(statuses_, {}));
    for (const Done& done : std::exchange(waiting_, {})) done(statuses);
    return now;
  }
  for (; asks_.front().first <= now; asks_.pop_front()) {
    const Id node = asks_.front().second;
    if (!statuses_.at(node).empty()) continue;
    node_.keep(now, node, Attention::kIdle);
    node_.send_bytes(now, node, Topic::kStatusRequest, {});
    asks_.emplace_back(std::max(now + kRetry, asks_.back().first + kBetweenNodes), node);
  }
  return std::min(asks_.front().first, expires_);
}

}  // namespace framelock
