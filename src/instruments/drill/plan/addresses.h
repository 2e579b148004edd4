#pragma once

#include "drill/emulator/plan.h"
#include "drill/file/drill.h"

namespace framelock::drill {

/// A drill's own stretch of 127.0.0.0/8. Each imagined machine has two addresses there: its real one, and its
/// front on the emulator.
class Addresses {
 public:
  static constexpr int kBlocks = 4000;
  static constexpr int kMaxMachines = 2040;

  explicit Addresses(int block = 0) : block_(block) {}

  /// A drill binds this for as long as it runs, so that no other takes the same block.
  Address claim() const { return at(1, kFirstPort); }
  /// Without `emulated`, others send straight to the node.
  EmulatedEndpoint endpoint(int machine, Path path, bool emulated) const {
    const int port = kFirstPort + 2 + path * (1 + kMaxWorkers);
    return {at(2 * machine + (emulated ? 3 : 2), port), at(2 * machine + 2, port)};
  }
  Address api(int machine) const { return at(2 * machine + 2, kFirstPort); }
  Address metrics(int machine) const { return at(2 * machine + 2, kFirstPort + 1); }

 private:
  /// Below the ports that the kernel hands out.
  static constexpr int kFirstPort = 27400;

  Address at(int offset, int port) const {
    const int host = (1 << 16) + (block_ << 12) + offset;
    return {{127, static_cast<std::uint8_t>(host >> 16), static_cast<std::uint8_t>(host >> 8),
             static_cast<std::uint8_t>(host)},
            static_cast<std::uint16_t>(port)};
  }

  int block_;
};

}  // namespace framelock::drill
