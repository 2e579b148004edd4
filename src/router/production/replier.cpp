#include "router/production/replier.h"

namespace framelock {
namespace {

/// While a router is dead the oldest are dropped. The word of a later one covers them.
constexpr std::size_t kMostAwaited = 256;

}  // namespace

void Replier::send(MonoTime now, Id desk, Replies replies, Reason doubt) {
  replies.production = member_.production();
  replies.answered = member_.answered();
  if (doubt != Reason::kNone) {
    // A refusal needs no room in the log, but routers that have replaced this one may have obeyed.
    const auto is_doubted = [&](const Answer& answer) {
      return answer.result == Result::kAck || doubt != Reason::kLogFull;
    };
    for (const Answer& answer : replies.answers) {
      if (is_doubted(answer)) replies.withheld.push_back({answer.key, Result::kUnknown, doubt});
    }
    std::erase_if(replies.answers, is_doubted);
  }
  const FrameNumber tick = std::min(member_.durable(), member_.state().changed);
  replies.is_on_every_disk = member_.is_on_every_disk(tick);
  if (!replies.answers.empty() && !replies.is_on_every_disk) {
    on_two_disks_.push_back({desk, tick, replies.answered});
    if (on_two_disks_.size() > kMostAwaited) on_two_disks_.pop_front();
  }
  node_.send(now, desk, Topic::kAnswer, replies);
}

void Replier::poll(MonoTime now) {
  std::map<Id, schedule::Milestone> news;
  for (; !on_two_disks_.empty(); on_two_disks_.pop_front()) {
    const OnTwoDisks& oldest = on_two_disks_.front();
    if (oldest.answered.generation != member_.ledger().generation) continue;
    if (!member_.is_on_every_disk(oldest.tick)) break;
    news[oldest.desk] = oldest.answered;
  }
  for (const auto& [desk, answered] : news) {
    node_.send(now, desk, Topic::kAnswer,
               Replies{.production = member_.production(), .answered = answered, .is_on_every_disk = true},
               Haste::kPrompt);
  }
}

}  // namespace framelock
