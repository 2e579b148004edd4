#include "media/leased_copies.h"

#include <boost/range/adaptor/reversed.hpp>

namespace framelock {

Taken LeasedCopies::take(MonoTime now, const PacketRun& run, FrameWindow window) {
  const PacketHeader& header = run.header;
  for (std::size_t at = 0; at < kMostVersions; ++at) {
    if (at == mergers_.size()) mergers_.emplace_back(pool_, decryptor_, counters_);
    const FrameSlot* slot = mergers_[at].find(header.flow, header.frame());
    if (slot == nullptr || slot->version == header.version) return mergers_[at].take(now, run, window);
  }
  counters_.add(Count::kOtherVersion, run.size);
  return {};
}

GrainPtr LeasedCopies::find(Id flow, FrameNumber frame, std::optional<std::uint32_t> salt, bool may_decode) {
  GrainPtr found;
  for (Merger& merger : mergers_) {
    FrameSlot* slot = merger.find(flow, frame);
    if (slot == nullptr || slot->closed) continue;
    if (may_decode) merger.rebuild(*slot);
    if (slot->grain() && (!salt || is_leased_with(*slot->grain(), *salt)))
      found = preferred(found, slot->grain());
  }
  return found;
}

Merger* LeasedCopies::newest(Id flow, FrameNumber frame) {
  for (Merger& merger : boost::adaptors::reverse(mergers_)) {
    if (merger.find(flow, frame) != nullptr) return &merger;
  }
  return nullptr;
}

}  // namespace framelock
