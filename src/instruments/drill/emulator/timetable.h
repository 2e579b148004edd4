// Holds packets until their time, and sends those that fall due together in as few batches as it can.
#pragma once

#include <sys/socket.h>

#include <atomic>
#include <map>

#include "drill/emulator/front.h"
#include "drill/emulator/lateness.h"

namespace framelock {

/// Packets laid end to end, as in a Batch, that are all due within one tick.
struct HeldParcel {
  const Front* from = nullptr;
  const Front* to = nullptr;
  MutableBytes bytes;
  std::size_t packet_bytes = 0;
  MonoTime due;

  std::size_t packets() const { return bytes.empty() ? 1 : (bytes.size() + packet_bytes - 1) / packet_bytes; }
};

class Timetable {
 public:
  /// Packets leave on the first tick that is not before their time.
  static constexpr Duration kTick = 200us;

  explicit Timetable(bool gso) : gso_(gso) {}

  /// Adds one packet, and returns when it will leave. One that is not to be delayed at all waits for no tick.
  MonoTime add(const HeldParcel& packet, bool at_once);
  MonoTime next_tick() const { return ticks_.empty() ? kNever : ticks_.begin()->first; }
  /// Ticks that were missed leave as one, so that the further behind it is, the larger its batches.
  void send_due(MonoTime now);

  const Lateness& lateness() const { return lateness_; }
  /// Packets that the kernel would not take.
  std::uint64_t refused() const { return refused_; }

 private:
  /// One sendmsg: the pieces of consecutive parcels of one flow.
  struct Message {
    const Front* to = nullptr;
    std::size_t first_piece = 0;
    std::size_t pieces = 0;
    std::size_t packet_bytes = 0;
    std::size_t bytes = 0;
    std::size_t packets = 0;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control{};

    bool has_room_for(const HeldParcel& parcel) const;
  };

  void send(std::span<const HeldParcel> from_one_front);
  mmsghdr header_of(Message& message);

  bool gso_;
  std::map<MonoTime, std::vector<HeldParcel>> ticks_;
  std::vector<HeldParcel>* latest_ =
      nullptr;  ///< The tick last added to, which a batch's packets usually share.
  MonoTime latest_tick_;
  std::vector<Message> messages_;
  std::vector<iovec> pieces_;
  std::vector<mmsghdr> headers_;
  Lateness lateness_;
  std::atomic<std::uint64_t> refused_ = 0;
};

}  // namespace framelock
