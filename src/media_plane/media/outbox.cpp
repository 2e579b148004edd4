#include "media/outbox.h"

namespace framelock {

void Outbox::add(const Lane& lane, const Batch& batch) {
  const auto used = std::span(sacks_).first(used_);
  const std::size_t at =
      std::ranges::find_if(used,
                           [&](const Sack& sack) {
                             return sack.lane == lane && sack.packet_bytes == batch.packet_bytes &&
                                    sack.bytes.size() + batch.bytes.size() <=
                                        std::min(kMaxBatchBytes, kMaxBatchPackets * sack.packet_bytes);
                           }) -
      used.begin();
  if (at == used_) {
    if (++used_ > sacks_.size()) sacks_.emplace_back();
    sacks_[at].lane = lane;
    sacks_[at].packet_bytes = batch.packet_bytes;
    sacks_[at].bytes.clear();
  }
  sacks_[at].bytes.insert(sacks_[at].bytes.end(), batch.bytes.begin(), batch.bytes.end());
}

void Outbox::flush() {
  for (const Sack& sack : std::span(sacks_).first(std::exchange(used_, 0)))
    kit_.send(sack.lane.peer, {sack.lane.path, sack.lane.address, sack.bytes, sack.packet_bytes});
}

}  // namespace framelock
