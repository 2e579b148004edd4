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
}

void FoundingCall::look_for_strangers(const Show& next) {
  for (const Id router : era_.routers) {
    const NodeConfig* const config = lookup(next.nodes, router);
    if (config != nullptr && !node_.show().nodes.contains(router))
      strangers_.push_back(
          {*config, JoinClient(node_.self().id, node_.keyring().bundle(), node_.host().random())});
  }
}

void FoundingCall::hear_stranger(Bytes packet) {
  for (Stranger& stranger : strangers_)
    stranger.has_answered |= stranger.client.hear(packet) || stranger.client.is_unfounded();
}

/// Once enough routers have answered, this node takes the version first, and they fetch it from here.
void FoundingCall::call_strangers(MonoTime now) {
  const auto is_linked = [&](Id router) { return router == node_.self().id || node_.link(now, router).up; };
  const auto linked = std::ranges::count_if(era_.routers, is_linked);
  if (strangers_.empty() || linked >= 2) return;
  if (std::ssize(ready_) >= linked &&
      linked + std::ranges::count(strangers_, true, &Stranger::has_answered) >= 2) {
    node_.versions().offer(now, request_.version(node_.show().id), held_);
    strangers_.clear();
  }
  for (Stranger& stranger : strangers_) {
    if (stranger.has_answered) continue;
    const std::size_t paths = std::min(stranger.config.paths.size(), node_.self().paths.size());
    for (std::size_t path = kLan; path < paths; ++path) {
      if ((path == kLan) != (stranger.config.site == node_.self().site)) continue;
      const Buffer request = stranger.client.requests().front();
      node_.host()
          .port(kControlThread)
          .send({static_cast<Path>(path), stranger.config.paths[path].address, request, request.size()});
    }
  }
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

/// It names the routers that were not ready only if none has been told to take the file.
ApplyAnswer FoundingCall::no_answer() const {
  ApplyAnswer answer;
  for (const Id router : era_.routers) {
    if (!request_.is_agreed && !ready_.contains(router))
      answer.objections.push_back(node_.show().name_of(router) + " does not answer");
  }
  return answer;
}

std::optional<MonoTime> FoundingCall::poll(MonoTime now) {
  if (now >= objection_stands_at_ && have_run_it_.size() < 2) answer_ = objection_;
  if (answer_ || now >= std::max(began_, node_.versions().parts().last_asked(held_)) + Applier::kPatience) {
    done_(answer_ ? *answer_ : no_answer());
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
  call_strangers(now);
  for (const Id router : era_.routers) node_.call(now, router, Topic::kFounding, request_);
  return ask_at_ = now + 50ms;
}

}  // namespace framelock
