#pragma once

#include "receiver/outlet.h"

namespace framelock::drill {

/// Sends nothing, but says that larger pictures take more packets, so that twins have a numbering to agree
/// on.
class CountingOutlet final : public Outlet {
 public:
  void hand_on(const Playout& /*playout*/) override {}

  PerLayer count_packets(const Show& show, const Output& output,
                         std::span<const GrainPtr> layers) const override {
    PerLayer packets{};
    for (std::size_t layer = 0; layer < output.initial.size(); ++layer) {
      const std::size_t bytes = layer < layers.size() ? layers[layer]->bytes : 0;
      packets.at(layer) = static_cast<std::uint32_t>(1 + bytes / show.packet_bytes());
    }
    return packets;
  }
};

}  // namespace framelock::drill
