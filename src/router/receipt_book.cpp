#include "router/receipt_book.h"

#include "media/merger.h"
#include "router/router_plan.h"
#include "show/placement.h"

namespace framelock {

void ReceiptBook::hear(ShowTime now, const Show& show, Id self, Id receiver,
                       const std::vector<Receipt>& receipts) {
  const Id site = show.nodes.at(receiver).site;
  const bool is_far = site != show.nodes.at(self).site;
  const std::scoped_lock lock(mutex_);
  for (const Receipt& receipt : receipts) {
    const OutputFlow* flow = lookup(show.output_flows, receipt.flow);
    if (flow == nullptr) continue;
    const Output& output = show.outputs.at(flow->output);
    const Production& production = show.productions.at(output.production);
    const FrameWindow window = FrameWindow::around(show.rate, now, production.longest_delay() + kLateWatch);
    if (output.delivery_to(receiver) == nullptr || standby_of(show, output, site) != self ||
        !window.contains(receipt.frame))
      continue;

    Heard& heard = heard_[{receipt.flow, receiver}];
    auto& salts = heard.salts;
    salts.erase_after(window.last);
    salts.erase_before(window.first);
    salts[receipt.frame] = receipt.salt;
    heard.is_far = is_far;
    const FrameTimeline timeline = production.timeline(show.rate, receipt.frame);
    const FrameNumber until = receipt.frame + show.rate.frames_in(kTrust);
    if (now < timeline.standby_sends(is_far)) heard.trusted_until = until;
    if (now < timeline.standby_sends(true) && (is_far || now >= timeline.standby_fetches()))
      heard.held_back_until = until;
    heard.waits_until = production.timeline(show.rate, salts.last_frame() + kMostMissed).standby_sends(true);
  }
}

void ReceiptBook::forget_removed(const Show& show) {
  const std::scoped_lock lock(mutex_);
  erase_if(heard_, [&](const auto& entry) { return !show.output_flows.contains(entry.first.first); });
}

ShowTime ReceiptBook::when(const Heard& heard, const Copy& copy, ShowTime after_waiting) const {
  if (const auto* salt = heard.salts.find(copy.frame);
      salt != nullptr && salt->value_or(copy.salt) == copy.salt)
    return ShowTime::max();
  if (!is_hub_whole_ || copy.frame > heard.trusted_until) return ShowTime::min();
  return heard.is_far ? std::min(after_waiting, heard.waits_until) : after_waiting;
}

ShowTime ReceiptBook::when(const Copy& copy, ShowTime after_waiting) const {
  const std::scoped_lock lock(mutex_);
  const Heard* heard = find(copy);
  return heard != nullptr ? when(*heard, copy, after_waiting) : ShowTime::min();
}

ShowTime ReceiptBook::when_to_send(const Copy& copy, const FrameTimeline& timeline) const {
  const std::scoped_lock lock(mutex_);
  const Heard* heard = find(copy);
  if (heard == nullptr) return ShowTime::min();
  const ShowTime fetched = when(*heard, copy, timeline.standby_fetches());
  if (!is_hub_whole_ || copy.frame > heard->held_back_until) return fetched;
  return std::max(fetched, std::min(timeline.standby_sends(true), heard->waits_until));
}

bool ReceiptBook::waits_for(const Copy& copy) const {
  const std::scoped_lock lock(mutex_);
  const Heard* heard = find(copy);
  return heard != nullptr && is_hub_whole_ && copy.frame <= heard->trusted_until;
}

}  // namespace framelock
