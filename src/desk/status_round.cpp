#include "desk/status_round.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr Duration kRetry = 250ms;
constexpr Duration kGiveUp = 1s;

}  // namespace

void StatusRound::gather(MonoTime now, std::function<void(const Statuses&)> done) {
  waiting_.push_back(std::move(done));
  if (waiting_.size() > 1) return;
  statuses_.clear();
  for (const auto& node : node_.show().nodes) statuses_[node.first];
  missing_ = statuses_.size();
  next_try_ = now;
  expires_ = now + kGiveUp;
  on_status(node_.self().id, encode(node_.status(now)));
}

void StatusRound::on_status(Id from, Bytes status) {
  auto* held = lookup(statuses_, from);
  if (held == nullptr || !held->empty() || status.empty()) return;
  held->assign(status.begin(), status.end());
  --missing_;
}

MonoTime StatusRound::poll(MonoTime now) {
  if (waiting_.empty()) return kNever;
  if (missing_ == 0 || now >= expires_) {
    const Statuses statuses = std::exchange(statuses_, {});
    for (const auto& done : std::exchange(waiting_, {})) done(statuses);
    return now;
  }
  if (now >= next_try_) {
    next_try_ = now + kRetry;
    for (const auto& [id, status] : statuses_) {
      if (!status.empty() || !node_.show().nodes.contains(id)) continue;
      node_.keep(now, id, Attention::kIdle);
      node_.send_bytes(now, id, Topic::kStatusRequest, {});
    }
  }
  return std::min(next_try_, expires_);
}

}  // namespace framelock
