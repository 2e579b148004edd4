#pragma once

#include "drill/plan/addresses.h"
#include "io/udp.h"
#include "support/command.h"

namespace framelock::interop {

/// A test's own loopback addresses and folder, so that many can run at once.
class Patch {
 public:
  Patch() {
    for (int block = getpid(); !claim_; ++block) {
      addresses = drill::Addresses(block % drill::Addresses::kBlocks);
      try {
        claim_.emplace(addresses.claim());
      } catch (const std::system_error& error) {
        if (error.code() != std::errc::address_in_use) throw;
      }
    }
  }

  /// A new address each time. The port after it is free too, for RTCP.
  Address port() { return addresses.claim().plus(2 * ++ports_); }

  drill::Addresses addresses;
  Scratch folder;

 private:
  std::optional<UdpSocket> claim_;
  int ports_ = 0;
};

}  // namespace framelock::interop
