#include "node/founding_call.h"

#include "node/versions.h"

namespace framelock {

FoundingCall::FoundingCall(Node& node, MonoTime now, const std::array<Id, 3>& routers, FileListing file,
                           Parts parts, Applier::Done done)
    : node_(node),
      era_{catalogue_era_of(first_version_of(file.approval)), routers},
      held_(std::move(parts)),
      request_{{std::move(file)}, node.host().wall(now)},
      done_(std::move(done)),
      began_(now),
      ask_at_(now) {
  node.versions().parts().shelf().put(held_);
  // No link opens to a router that this node's version lacks. So it goes first, and the routers fetch from
  // it.
  const auto is_new = [&](Id router) { return !node.show().nodes.contains(router); };
  const auto is_silent = [&](Id router) { return router != node.self().id && !node.link(now, router).up; };
  if (request_.file.follows() != 0 && std::ranges::any_of(routers, is_new) &&
      std::ranges::count_if(routers, is_silent) >= 2)
    node.versions().offer(now, request_.version(node.show().id), held_);
}

void FoundingCall::hear(MonoTime now, Id router, const FoundingReply& reply) {
  const auto* place = std::ranges::find(era_.routers, router);
  if (answer_ || reply.file != key_of(request_.file.file) || place == era_.routers.end()) return;
  if (reply.last_run == LastRun::kKept) have_run_it_.insert(router);
  if (reply.answer && reply.last_run == LastRun::kTakenFrom) {
    objection_ = reply.answer;
    objection_stands_at_ = std::min(objection_stands_at_, now + kWaitForThird);
    if (have_run_it_.size() >= 2) ready_.insert(router);
    return;
  }
  if (reply.answer) {
    // Once one router has taken the version, it reaches the others whatever they had.
    if (!request_.is_agreed || reply.answer->result == ApplyResult::kApplied) answer_ = reply.answer;
    return;
  }
  ready_.insert(router);
  if (reply.ticket == kNoTicket) return;
  Ticket& ticket = era_.tickets.at(place - era_.routers.begin());
  if (std::exchange(ticket, reply.ticket) != reply.ticket) ask_at_ = now;
}

bool FoundingCall::are_enough(MonoTime now, std::ptrdiff_t routers) {
  if (routers >= 2) two_since_ = std::min(two_since_, now);
  if (routers == std::ssize(era_.routers)) return true;
  return request_.file.follows() != 0 && routers >= 2 && now >= two_since_ + kWaitForThird;
}

std::optional<MonoTime> FoundingCall::poll(MonoTime now) {
  if (now >= objection_stands_at_ && have_run_it_.size() < 2) answer_ = objection_;
  if (answer_ || now >= std::max(began_, node_.versions().parts().last_asked(held_)) + Applier::kPatience) {
    done_(answer_.value_or(ApplyAnswer{}));
    return std::nullopt;
  }
  if (!request_.is_agreed && are_enough(now, std::ssize(ready_))) {
    request_.is_agreed = true;
    two_since_ = kNever;
    ask_at_ = now;
  }
  const auto tickets = std::ssize(era_.tickets) - std::ranges::count(era_.tickets, kNoTicket);
  if (request_.is_agreed && !request_.era && (are_enough(now, tickets) || tickets == std::ssize(ready_)))
    request_.era = era_;
  if (now < ask_at_) return ask_at_;
  for (const Id router : era_.routers) node_.call(now, router, Topic::kFounding, request_);
  return ask_at_ = now + 50ms;
}

}  // namespace framelock
