#include "venue/second_copies.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr Duration kTrust = 500ms;

}  // namespace

bool SecondCopies::may_be_thin(MonoTime now, Id flow, Id hub) const {
  const auto trust = trust_.find({flow, hub});
  return trust != trust_.end() && now < trust->second.until;
}

void SecondCopies::await(MonoTime now, const Sent& sent, const Peers& holders, MonoTime until, bool is_thin) {
  waits_.insert_or_assign(sent, Wait{now, until, holders, std::min<std::size_t>(holders.size(), 2), is_thin});
}

void SecondCopies::hear(MonoTime now, const Sent& sent, Id router) {
  const auto entry = waits_.find(sent);
  if (entry == waits_.end()) return;
  Wait& wait = entry->second;
  const auto holder = std::ranges::find(wait.unheard, router);
  if (holder == wait.unheard.end()) return;
  wait.unheard.erase(holder);
  if (--wait.lacking > 0) return;
  if (Trust& trust = trust_[{sent.flow, sent.hub}]; wait.since > trust.missed) trust.until = now + kTrust;
  waits_.erase(entry);
}

std::vector<SecondCopies::Sent> SecondCopies::take_overdue(MonoTime now) {
  std::vector<Sent> overdue;
  std::erase_if(waits_, [&](const auto& entry) {
    const auto& [sent, wait] = entry;
    if (wait.until > now) return false;
    trust_[{sent.flow, sent.hub}] = {now, now};
    if (wait.is_thin) overdue.push_back(sent);
    return true;
  });
  return overdue;
}

MonoTime SecondCopies::wake() const {
  MonoTime next = kNever;
  for (const auto& [sent, wait] : waits_) next = std::min(next, wait.until);
  return next;
}

}  // namespace framelock
