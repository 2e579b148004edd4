#include "router/carrier/duty.h"

#include "router/needs.h"
#include "show/placing/carriers.h"
#include "show/window_glide.h"

namespace framelock {
namespace {

/// Outcomes come in batches, several times as often as this.
constexpr Duration kLongestPause = 250ms;

Duration time_to_lengthen_windows(const Output& was, const Output& output) {
  Duration longest{};
  for (const Delivery& delivery : output.deliveries) {
    const Delivery* before = was.delivery_to(delivery.receiver);
    if (before != nullptr && before->window < delivery.window)
      longest = std::max(longest, WindowGlide::time_to_reach(delivery.window));
  }
  return longest;
}

}  // namespace

void Duty::on_show(MonoTime now, const Show& show, const Production& production, const Show* before) {
  show_ = &show;
  production_ = &production;
  const std::set<Id> stood_in = std::exchange(stands_in_, {});
  for (const Id id : production.outputs) {
    const Output& output = show.outputs.at(id);
    const Output* was = before != nullptr ? lookup(before->outputs, id) : nullptr;
    const bool has_made = stood_in.contains(id) || (was != nullptr && makes(*was, self_));
    if (has_made && may_make(output, self_) && !makes(output, self_)) stands_in_.insert(id);
    if (was != nullptr)
      windows_ready_at_ = std::max(windows_ready_at_, now + time_to_lengthen_windows(*was, output));
  }
  std::erase_if(work_, [&](const auto& each) { return !show.outputs.contains(each.first); });
  std::erase_if(lacking_since_, [&](const auto& each) {
    const Output* output = lookup(show.outputs, each.first);
    return output == nullptr || output->reserve != self_;
  });
}

void Duty::note(MonoTime now, const SendOutcome& outcome) {
  const Output* output = lookup(show_->outputs, outcome.output);
  if (output == nullptr || output->production != production_->id) return;
  Work& work = work_[outcome.output];
  const bool has_missed = outcome.how == SendResult::kLate || outcome.how == SendResult::kUncommitted;
  if (has_missed || now > work.last + kLongestPause) work = {};
  work.last = now;
  if (has_missed) return;
  work.making_since = std::min(work.making_since, now);
  if (outcome.how == SendResult::kRepeat) work.showing_since = kNever;
  if (outcome.how == SendResult::kPicture) work.showing_since = std::min(work.showing_since, now);
}

DutyWord Duty::word(MonoTime now) const {
  DutyWord word{production_->id, show_->version};
  for (const auto& [id, work] : work_) {
    const bool is_its_task = makes(show_->outputs.at(id), self_) || stands_in_.contains(id);
    if (!is_its_task || now > work.last + kLongestPause) continue;
    if (work.making_since <= now - kProof) word.making.insert(id);
    if (work.showing_since <= now - kProof) word.showing.insert(id);
  }
  return word;
}

std::set<Id> Duty::watched() const {
  std::set<Id> routers;
  for (const Id id : production_->outputs) {
    const Output& output = show_->outputs.at(id);
    if (output.reserve != self_ && !stands_in_.contains(id)) continue;
    routers.insert({output.replicas[0], output.replicas[1], output.reserve});
  }
  routers.erase(self_);
  routers.erase(Id{});
  return routers;
}

const DutyWord* Duty::word_of(MonoTime now, Id router) const {
  const Heard* heard = lookup(words_, router);
  return heard != nullptr && now <= heard->at + kWordLasts ? &heard->word : nullptr;
}

/// If both answer and neither makes it, the schedule has stopped, and a third could do no better.
bool Duty::lacks_a_replica(MonoTime now, const Output& output) const {
  const DutyWord* one = word_of(now, output.replicas[0]);
  const DutyWord* other = word_of(now, output.replicas[1]);
  return one == nullptr || other == nullptr ||
         one->making.contains(output.id) != other->making.contains(output.id);
}

bool Duty::may_leave(MonoTime now, const Output& output, const std::set<Id>& receivers) const {
  if (now < windows_ready_at_) return false;
  const Work* own = lookup(work_, output.id);
  const bool is_showing = own != nullptr && own->showing_since != kNever;
  const auto does_as_well = [&](Id router) {
    const DutyWord* word = word_of(now, router);
    // Under another version, it may be about to leave the output to this router.
    if (word == nullptr || word->version != show_->version) return false;
    const auto is_served = [&](const Delivery& delivery) {
      return word->receivers.contains(delivery.receiver) || !receivers.contains(delivery.receiver);
    };
    return (is_showing ? word->showing : word->making).contains(output.id) &&
           std::ranges::all_of(output.deliveries, is_served);
  };
  return std::ranges::count_if(std::array{output.replicas[0], output.replicas[1], output.reserve},
                               does_as_well) >= 2;
}

void Duty::review(MonoTime now, const std::set<Id>& receivers) {
  for (const Id id : production_->outputs) {
    const Output& output = show_->outputs.at(id);
    if (stands_in_.contains(id)) {
      if (may_leave(now, output, receivers)) stands_in_.erase(id);
    } else if (output.reserve != self_ || !lacks_a_replica(now, output)) {
      lacking_since_.erase(id);
    } else if (now >= lacking_since_.try_emplace(id, now).first->second + kCallUp) {
      stands_in_.insert(id);
      lacking_since_.erase(id);
    }
  }
}

}  // namespace framelock
