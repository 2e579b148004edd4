#include "drill/emulator/packet_store.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <system_error>

namespace framelock {

PacketStore::PacketStore(std::size_t expected_bytes, std::size_t most_bytes) {
  std::size_t size = most_bytes + kPageBytes;
  void* start =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "link emulator's memory");
  mapping_ = {static_cast<std::uint8_t*>(start), size};
  auto* first = static_cast<std::uint8_t*>(std::align(kPageBytes, most_bytes, start, size));
  touch_expected({first, most_bytes}, expected_bytes);
  for (std::size_t page = most_bytes / kPageBytes; page > 0; --page) {
    free_.push_back(first + (page - 1) * kPageBytes);
  }
}

PacketStore::~PacketStore() { munmap(mapping_.data(), mapping_.size()); }

MutableBytes PacketStore::room(std::size_t bytes) {
  if (page_ == nullptr || used_bytes_ + bytes > kPageBytes) {
    if (page_ != nullptr) full_.emplace(page_until_, page_);
    page_ = nullptr;
    if (free_.empty()) return {};
    page_ = free_.back();
    free_.pop_back();
    used_bytes_ = 0;
    page_until_ = MonoTime::min();
  }
  return {page_ + used_bytes_, bytes};
}

void PacketStore::keep(std::size_t bytes, MonoTime until) {
  constexpr std::size_t kCacheLineBytes = 64;
  used_bytes_ += (bytes + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes;
  page_until_ = std::max(page_until_, until);
}

void PacketStore::expire(MonoTime now) {
  for (; !full_.empty() && full_.begin()->first <= now; full_.erase(full_.begin())) {
    free_.push_back(full_.begin()->second);
  }
}

}  // namespace framelock
