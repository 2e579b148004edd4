#include "router/receipt_book.h"

#include "media/merger.h"
#include "router/router_plan.h"
#include "show/placing/placement.h"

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
    if (output.delivery_to(receiver) == nullptr || !window.contains(receipt.frame)) continue;
    if (receipt.early != 0) {
      FrameMap<std::uint32_t>& versions = early_[{receipt.flow, receiver}];
      versions.erase_after(window.last);
      versions.erase_before(window.first);
      versions[receipt.frame] = receipt.early;
      continue;
    }
    if (standby_of(show, output, site) != self) continue;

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
  const auto is_removed = [&](const auto& entry) { return !show.output_flows.contains(entry.first.first); };
  erase_if(heard_, is_removed);
  erase_if(early_, is_removed);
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

bool ReceiptBook::has_early(const Copy& copy, std::uint32_t version) const {
  const std::scoped_lock lock(mutex_);
  const auto* versions = lookup(early_, std::pair(copy.flow, copy.receiver));
  const std::uint32_t* held = versions != nullptr ? versions->find(copy.frame) : nullptr;
  return held != nullptr && *held == version;
}

}  // namespace framelock
