// Memory for the packets that are on their way. They stay where the kernel put them until they leave.
#pragma once

#include <map>

#include "media/huge_pages.h"
#include "time/time.h"

namespace framelock {

/// Fills one page after another, and reuses each when its last packet has left.
class PacketStore {
 public:
  static constexpr std::size_t kPageBytes = kHugePageBytes;

  /// Touches `expected_bytes` now, since new memory is slow to come. It grows to `most_bytes` if it must.
  PacketStore(std::size_t expected_bytes, std::size_t most_bytes);
  PacketStore(const PacketStore&) = delete;
  PacketStore& operator=(const PacketStore&) = delete;
  ~PacketStore();

  /// Where the next `bytes` can be written, or nothing if the store is full.
  MutableBytes room(std::size_t bytes);
  /// Keeps the start of the last room that was given.
  void keep(std::size_t bytes, MonoTime until);
  /// Frees what was kept until `now` or earlier.
  void expire(MonoTime now);

 private:
  MutableBytes mapping_;
  std::vector<std::uint8_t*> free_;  ///< The last is the one used most recently.
  std::multimap<MonoTime, std::uint8_t*> full_;
  std::uint8_t* page_ = nullptr;
  std::size_t used_bytes_ = 0;
  MonoTime page_until_;
};

}  // namespace framelock
