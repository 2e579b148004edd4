#include "rtp/in/leg_lag.h"

#include <algorithm>

namespace framelock::rtp {

void LegLag::add(MonoTime now, std::size_t leg, const Header& packet, bool is_first_copy) {
  if (is_first_copy) {
    if (!probe_ || now > probe_->arrival + 2 * most_) probe_ = Probe{now, leg, packet.sequence};
    return;
  }
  if (!probe_ || probe_->leg == leg || probe_->sequence != packet.sequence) return;
  measures_.push_back(leg == 1 ? now - probe_->arrival : probe_->arrival - now);
  probe_.reset();
  const auto [least, greatest] = std::ranges::minmax(measures_);
  lags_ = {std::clamp(-greatest, 0ns, most_), std::clamp(least, 0ns, most_)};
}

}  // namespace framelock::rtp
