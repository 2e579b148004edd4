// The clocks and the disk of the machine that a node runs on.
#pragma once

#include <cstddef>
#include <memory>

#include "time/time.h"

namespace framelock {

class SocketLayer;
struct Address;

/// Any thread may call it. It must outlive whatever it is given to.
class Platform {
 public:
  virtual ~Platform() = default;

  virtual MonoTime now() const = 0;
  /// The host's wall clock, as TAI.
  virtual ShowTime wall() const = 0;
  /// A store calls this before each sync. It throws `std::runtime_error` if the write is to fail.
  virtual void before_sync() const = 0;
  /// A worker calls this after it has sent or read some packets.
  virtual void after_packets(std::size_t /*packets*/) const {}
  /// What lies under a node's socket at that address, if anything but the kernel.
  virtual std::shared_ptr<SocketLayer> layer_under(const Address& /*bind*/) const { return nullptr; }
};

const Platform& real_platform();

}  // namespace framelock
