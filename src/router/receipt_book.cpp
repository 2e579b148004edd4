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

    auto& [salts, trusted_until, waits_until] = heard_[{receipt.flow, receiver}];
    salts.erase_after(window.last);
    salts.erase_before(window.first);
    salts[receipt.frame] = receipt.salt;
    if (now < production.timeline(show.rate, receipt.frame).standby_sends(is_far))
      trusted_until = receipt.frame + show.rate.frames_in(kTrust);
    if (is_far)
      waits_until =
          production.timeline(show.rate, salts.last_frame() + kMostMissedFromAfar).standby_sends(is_far);
  }
}

void ReceiptBook::forget_removed(const Show& show) {
  const std::scoped_lock lock(mutex_);
  erase_if(heard_, [&](const auto& entry) { return !show.output_flows.contains(entry.first.first); });
}

ShowTime ReceiptBook::when(const Copy& copy, ShowTime after_waiting) const {
  const std::scoped_lock lock(mutex_);
  const Heard* heard = lookup(heard_, std::pair(copy.flow, copy.receiver));
  if (heard == nullptr) return ShowTime::min();
  if (const auto* salt = heard->salts.find(copy.frame);
      salt != nullptr && salt->value_or(copy.salt) == copy.salt)
    return ShowTime::max();
  if (!is_hub_whole_ || copy.frame > heard->trusted_until) return ShowTime::min();
  return std::min(after_waiting, heard->waits_until);
}

bool ReceiptBook::waits_for(const Copy& copy) const {
  const std::scoped_lock lock(mutex_);
  const Heard* heard = lookup(heard_, std::pair(copy.flow, copy.receiver));
  return heard != nullptr && is_hub_whole_ && copy.frame <= heard->trusted_until;
}

}  // namespace framelock
