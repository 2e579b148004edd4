#include "desk/catch_up.h"

namespace framelock {
namespace {

constexpr Duration kAskAgainAfter = 50ms;

}  // namespace

void CatchUp::wait(MonoTime now, Duration patience, Done done) {
  // By the clock, so that no answer to the desk's last run is taken for one to this.
  if (next_question_ == 0) next_question_ = 1 + static_cast<std::uint64_t>(now.time_since_epoch().count());
  waiters_.push_back({std::move(done), now + patience, next_question_});
  ask_at_ = now;
}

void CatchUp::hear(Id router, const AdoptionReply& reply) {
  if (reply.question >= next_question_) return;
  for (Waiter& waiter : waiters_) {
    if (reply.question >= waiter.question) waiter.versions.emplace(router, reply.catalogue_version);
  }
}

bool CatchUp::has_caught_up(const Waiter& waiter) const {
  const Show& show = node_.show();
  return std::ranges::count_if(show.catalogue, [&](Id router) {
           const std::uint64_t* version = lookup(waiter.versions, router);
           return version != nullptr && *version <= show.version;
         }) >= 2;
}

MonoTime CatchUp::poll(MonoTime now) {
  waiters_.remove_if([&](const Waiter& waiter) {
    const bool is_sure = has_caught_up(waiter);
    if (!is_sure && now < waiter.deadline) return false;
    waiter.done(is_sure);
    return true;
  });
  if (waiters_.empty()) return kNever;
  if (now < ask_at_) return ask_at_;
  const AdoptionRequest request{next_question_++};
  for (const Id router : node_.show().catalogue) node_.call(now, router, Topic::kAdoptionRequest, request);
  return ask_at_ = now + kAskAgainAfter;
}

}  // namespace framelock
