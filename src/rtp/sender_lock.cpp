#include "rtp/sender_lock.h"

#include <algorithm>
#include <utility>

namespace framelock::rtp {

bool is_named(const std::optional<Address>& named, const Address& from) {
  return !named || (from.ip == named->ip && (!named->is_set() || from.port == named->port));
}

void SenderLock::name(const std::optional<Address>& sender) {
  named_ = sender;
  if (holder_ && !listens_to(holder_->address)) {
    *this = SenderLock(period_);
    named_ = sender;
  }
  std::erase_if(heard_, [&](const auto& entry) { return !listens_to(entry.first.address); });
}

void SenderLock::rename_holder(const Address& address) {
  const Heard heard = heard_.extract(holder_.value()).mapped();
  holder_->address = address;
  heard_[*holder_] = heard;
}

void SenderLock::reopen() {
  open_for_ = kTurnsBeside;
  barred_.clear();
  for (auto& entry : heard_) entry.second.turns = 0;
}

void SenderLock::let_go() {
  holder_.reset();
  last_holder_.reset();
  barred_.clear();
  for (auto& entry : heard_) entry.second.turns = 0;
}

void SenderLock::forget(const Address& address) {
  std::erase_if(heard_,
                [&](const auto& entry) { return entry.first.address == address && entry.first != holder_; });
}

SenderLock::Standing SenderLock::standing(const Sender& sender) const {
  const Address& from = sender.address;
  if (sender == holder_) return Standing::kHolder;
  if (!holder_) return Standing::kCandidate;
  // A new SSRC does not free a barred port, but the holder's own port is never barred as a whole.
  const bool was_beside = std::ranges::any_of(barred_, [&](const Sender& barred) {
    return barred.address == from && (barred.ssrc == sender.ssrc || from != holder_->address);
  });
  const bool is_foreign = from.ip != holder_->address.ip && open_for_ == 0;
  return was_beside || is_foreign ? Standing::kBarred : Standing::kCandidate;
}

SenderLock::Standing SenderLock::hear(MonoTime now, const Sender& sender, std::uint16_t sequence) {
  const Standing found = standing(sender);
  const auto [entry, is_new] = heard_.try_emplace(sender);
  Heard& heard = entry->second;
  if (is_new || now - heard.at > std::max(kStopped, 4 * period_)) heard.first_at = now;
  heard.at = now;
  heard.sequence = sequence;
  heard.has_turn = true;
  if (is_new) {
    heard.carries_on = holder_ && sender.address == holder_->address &&
                       sequence == static_cast<std::uint16_t>(heard_.at(*holder_).sequence + 1);
    if (heard_.size() > kMaxSenders) forget_oldest(sender);
  } else if (found == Standing::kHolder) {
    for (auto& other : heard_) other.second.carries_on = false;
  }
  return found;
}

void SenderLock::forget_oldest(const Sender& newest) {
  heard_.erase(std::ranges::min_element(heard_, {}, [&](const auto& entry) {
    return entry.first == holder_ || entry.first == newest ? kNever : entry.second.at;
  }));
}

bool SenderLock::deliver(MonoTime now, const Sender& sender, const std::function<bool()>& is_gone) {
  if (sender != holder_) {
    if (standing(sender) != Standing::kCandidate || !may_take_over(now, sender, is_gone)) return false;
    // Whoever stood in during a pause has no claim of its own.
    last_holder_ = may_have_paused(now, sender) ? std::nullopt : holder_;
    taken_over_at_ = now;
    holder_ = sender;
    open_for_ = 0;
    for (auto& entry : heard_) entry.second.turns = 0;
  }
  // A few frames may be the last of one that is being replaced. A lone cue is not, and the next may be hours
  // off.
  open_for_ = now - delivered_at_ >= std::max(kStopped, 2 * period_) ? 0 : std::max(open_for_ - 1, 0);
  delivered_at_ = now;
  for (auto& [other, heard] : heard_) {
    if (!std::exchange(heard.has_turn, false)) continue;
    heard.turns = std::min(heard.turns + 1, kTurnsBeside);
    if (heard.turns == kTurnsBeside && standing(other) == Standing::kCandidate &&
        !may_have_paused(now, other))
      barred_.push_back(other);
  }
  return true;
}

bool SenderLock::may_take_over(MonoTime now, const Sender& sender,
                               const std::function<bool()>& is_gone) const {
  const Heard& heard = heard_.at(sender);
  if (!holder_ || heard.carries_on) return true;
  if (may_have_paused(now, sender) && heard.turns == kTurnsBeside) return true;
  // At the holder's own port, one missed frame shows that its SSRC has changed (RFC 3550, section 8.2).
  const Duration missed = period_ * 3 / 2;
  const Duration silence = now - delivered_at_;
  if (sender.address == holder_->address) return silence >= missed;
  if (silence < std::max(missed, kStopped)) return false;
  if (named_ && silence >= kLongestPause) return true;
  return !is_gone || open_for_ > 0 || may_have_paused(now, sender) || is_gone();
}

bool SenderLock::may_have_paused(MonoTime now, const Sender& sender) const {
  return sender == last_holder_ && now - taken_over_at_ < kLongestPause;
}

std::optional<Sender> SenderLock::rival(MonoTime since) const {
  for (const auto& [sender, heard] : heard_) {
    if (heard.at > since && standing(sender) == Standing::kBarred) return sender;
  }
  return std::nullopt;
}

std::vector<Address> SenderLock::heard_for(Duration least, MonoTime since) const {
  std::vector<Address> addresses;
  for (const auto& [sender, heard] : heard_) {
    if (heard.at > since && heard.at >= heard.first_at + least) addresses.push_back(sender.address);
  }
  return addresses;
}

}  // namespace framelock::rtp
