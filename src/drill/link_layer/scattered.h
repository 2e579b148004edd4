// Packets that a `jitter` event has torn from their batches. There are millions a second, and each waits long
// enough to leave the caches. So they are sorted into a bin for each tick, and fetched a little before their
// turn.
#pragma once

#include <deque>
#include <memory>

#include "drill/link_layer/waybill.h"

namespace framelock::drill {

/// Room for one packet each, which all of a thread's paths share.
class Slots {
 public:
  static constexpr std::size_t kBytes = 1536;

  /// Makes so much room at once, and touches it, since memory is slow at its first use.
  void prepare(std::size_t bytes) { grow(bytes, true); }
  /// It starts a cache line.
  std::uint8_t* take();
  void give_back(std::uint8_t* slot) { free_.push_back(slot); }

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(std::uint8_t* memory) const;
  };
  void grow(std::size_t bytes, bool is_touched);

  std::vector<std::unique_ptr<std::uint8_t, Unmap>> slabs_;
  std::vector<std::uint8_t*> free_;
};

/// Those of one path.
class Scattered {
 public:
  struct Packet {
    std::uint8_t* slot = nullptr;
    std::uint32_t bytes = 0;
    std::uint32_t from = 0;  ///< As in a Waybill.
  };

  /// Whether a packet that is due then can be added.
  static bool is_on_tick(MonoTime due);
  void add(MonoTime due, Packet packet);
  /// Of the first packet, or kNever.
  MonoTime next_due() const { return bins_.empty() ? kNever : first_due_; }
  Packet pop();

 private:
  std::deque<std::vector<Packet>> bins_;  ///< The first has a packet left.
  MonoTime first_due_;
  std::size_t popped_ = 0;  ///< Of the first bin.
  std::vector<std::vector<Packet>> spare_bins_;
};

}  // namespace framelock::drill
