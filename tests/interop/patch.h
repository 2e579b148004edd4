#pragma once

#include <filesystem>
#include <thread>

#include "drill/plan/addresses.h"
#include "io/udp.h"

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
    folder = std::filesystem::temp_directory_path() / ("framelock-interop-" + addresses.claim().ip_string());
    std::filesystem::remove_all(folder);
    std::filesystem::create_directory(folder);
  }
  ~Patch() { std::filesystem::remove_all(folder); }

  /// A new address each time. The port after it is free too, for RTCP.
  Address port() { return addresses.claim().plus(2 * ++ports_); }

  drill::Addresses addresses;
  std::filesystem::path folder;

 private:
  std::optional<UdpSocket> claim_;
  int ports_ = 0;
};

/// Whether it came to hold in time.
bool eventually(const auto& holds, Duration patience = 30s) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

}  // namespace framelock::interop
