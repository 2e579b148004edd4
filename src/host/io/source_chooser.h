#pragma once

#include <map>

#include "time/time.h"
#include "wire/address.h"

namespace framelock {

/// Chooses where a wildcard socket's packets come from. The kernel would take the route's first address, but
/// a peer's NAT or firewall lets in only what comes from the address that the peer called.
class SourceChooser {
 public:
  /// `listed` is where peers are told to call. It may be a NAT's, or float between machines.
  explicit SourceChooser(const Address& listed) : listed_(listed) {}

  void note_call(const Address& peer, const Address& called) {
    // Anyone may call. Real peers soon call again.
    if (called_.size() >= kMostPeers) called_.clear();
    called_[peer] = called;
  }

  /// Empty leaves it to the kernel.
  std::optional<Address> source_for(MonoTime now, const Address& peer) const {
    if (const auto call = called_.find(peer); call != called_.end()) return call->second;
    return now >= try_listed_at_ ? std::optional(listed_) : std::nullopt;
  }

  /// The machine does not have the address that was chosen for that peer.
  void note_refusal(MonoTime now, const Address& peer) {
    if (called_.erase(peer) == 0) try_listed_at_ = now + 1s;
  }

 private:
  static constexpr std::size_t kMostPeers = 8192;

  Address listed_;
  MonoTime try_listed_at_ = MonoTime::min();
  std::map<Address, Address> called_;
};

}  // namespace framelock
