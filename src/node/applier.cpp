#include "node/applier.h"

#include "catalogue/state.h"
#include "node/versions.h"

namespace framelock {

Applier::Applier(Node& node, MonoTime now, FileListing file, Parts parts, Done done)
    : node_(node),
      is_off_air_(file.approval.is_off_air),
      held_(std::move(parts)),
      request_{std::move(file)},
      done_(std::move(done)),
      progressed_(now),
      ask_at_(now) {
  node.versions().parts().shelf().put(held_);
  if (!is_within_limits(request_.file))
    answer_ = {ApplyResult::kRefused, 0, {"the show file and its stills are too large"}};
}

void Applier::hear(MonoTime now, Id router, const ApplyReply& reply) {
  if (answer_ || reply.file != key_of(request_.file) ||
      std::ranges::count(node_.show().catalogue, router) == 0)
    return;
  if (reply.is_pending) {
    progressed_ = now;
    return;
  }
  // A refusal that has made no version is one router's own, and the other two may still vouch for the file.
  if (reply.answer.result == ApplyResult::kRefused && reply.answer.version == request_.follows()) {
    refusers_.insert(router);
    if (refusers_.size() < 2) return;
  }
  settle(now, reply.answer);
}

/// This node may restart for a file that is applied off air, so that answer waits for no frame.
void Applier::settle(MonoTime now, const ApplyAnswer& answer) {
  answer_ = answer;
  if (answer.result == ApplyResult::kApplied && !is_off_air_) adoptions_.emplace(node_, now, answer.version);
}

void Applier::hear(MonoTime now, Id router, const AdoptionReply& reply) {
  if (adoptions_) adoptions_->hear(now, router, reply);
}

std::optional<MonoTime> Applier::poll(MonoTime now) {
  // The version that puts the file in force may get here before the catalogue's answer.
  if (const VersionListing& newest = node_.versions().newest(); !answer_ && is_off_air_ &&
                                                                newest.number > request_.follows() &&
                                                                key_of(newest.file) == key_of(request_.file))
    settle(now, {ApplyResult::kApplied, newest.number});
  const auto wake = !answer_ ? ask_catalogue(now) : adoptions_ ? ask_for_frames(now) : std::nullopt;
  if (!wake) done_(answer_.value_or(ApplyAnswer{}));
  return wake;
}

std::optional<MonoTime> Applier::ask_catalogue(MonoTime now) {
  if (now >= std::max(progressed_, node_.versions().parts().last_asked(held_)) + kPatience)
    return std::nullopt;
  if (now < ask_at_) return ask_at_;
  for (const Id router : node_.show().catalogue) node_.call(now, router, Topic::kApply, request_);
  return ask_at_ = now + 100ms;
}

std::optional<MonoTime> Applier::ask_for_frames(MonoTime now) {
  // Until this node runs the version, it does not know all the productions, so it waits for one that is none.
  std::set<Id> productions{catalogue::kId};
  if (node_.show().version >= answer_->version) {
    productions.clear();
    for (const auto& [id, production] : node_.show().productions) productions.insert(id);
  }
  const auto wake = adoptions_->poll(now, productions);
  for (const auto& [id, adopted] : adoptions_->answers()) answer_->frames[id] = adopted.frame;
  return wake;
}

}  // namespace framelock
