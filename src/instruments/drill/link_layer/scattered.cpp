#include "drill/link_layer/scattered.h"

#include <sys/mman.h>

#include "drill/emulator/timetable.h"
#include "media/huge_pages.h"
#include "media/pool.h"

namespace framelock::drill {
namespace {

constexpr Duration kTick = Timetable::kTick;
/// The packets whose memory is on its way while one is handed over.
constexpr std::size_t kAhead = 2;

}  // namespace

void Slots::Unmap::operator()(std::uint8_t* memory) const { munmap(memory, bytes); }

void Slots::grow(std::size_t bytes, bool is_touched) {
  void* mapping = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  std::uint8_t* memory = slabs_.emplace_back(static_cast<std::uint8_t*>(mapping), Unmap{bytes}).get();
  touch_expected({memory, bytes}, is_touched ? bytes : 0);
  for (std::size_t slot = bytes / kBytes; slot-- > 0;) free_.push_back(memory + slot * kBytes);
}

std::uint8_t* Slots::take() {
  if (free_.empty()) grow(kHugePageBytes, false);
  std::uint8_t* slot = free_.back();
  free_.pop_back();
  return slot;
}

bool Scattered::is_on_tick(MonoTime due) { return due.time_since_epoch() % kTick == 0ns; }

void Scattered::add(MonoTime due, Packet packet) {
  if (bins_.empty()) first_due_ = due;
  for (; due < first_due_; first_due_ -= kTick) {
    std::vector<Packet>& first = bins_.front();
    first.erase(first.begin(), first.begin() + static_cast<std::ptrdiff_t>(std::exchange(popped_, 0)));
    bins_.emplace_front();
  }
  const auto place = static_cast<std::size_t>((due - first_due_) / kTick);
  if (place >= bins_.size()) bins_.resize(place + 1);
  std::vector<Packet>& bin = bins_[place];
  if (bin.capacity() == 0 && !spare_bins_.empty()) {
    bin = std::move(spare_bins_.back());
    spare_bins_.pop_back();
  }
  bin.push_back(packet);
}

Scattered::Packet Scattered::pop() {
  std::vector<Packet>& bin = bins_.front();
  const Packet packet = bin[popped_];
  if (const std::size_t ahead = popped_ + kAhead; ahead < bin.size()) {
    prefetch({bin[ahead].slot, bin[ahead].bytes});
  } else if (bins_.size() > 1 && ahead - bin.size() < bins_[1].size()) {
    const Packet& next = bins_[1][ahead - bin.size()];
    prefetch({next.slot, next.bytes});
  }
  if (++popped_ < bin.size()) return packet;

  popped_ = 0;
  bin.clear();
  spare_bins_.push_back(std::move(bin));
  do {
    bins_.pop_front();
    first_due_ += kTick;
  } while (!bins_.empty() && bins_.front().empty());
  return packet;
}

}  // namespace framelock::drill
