// One of the emulator's threads. It takes in what arrives at its own fronts, and delivers it.
#pragma once

#include <stop_token>

#include "drill/emulator/packet_store.h"
#include "drill/emulator/shares.h"
#include "drill/emulator/timetable.h"

namespace framelock {

class Forwarder {
 public:
  Forwarder(Wiring& wiring, const Share& share, std::uint64_t seed);

  void run(const std::stop_token& stop);

  /// Any thread may call these.
  void count(EmulatorReport& report) const;
  const Lateness& lateness() const { return timetable_.lateness(); }

 private:
  void send_due();
  /// Returns whether more may be waiting.
  bool read(const Front& to);
  void carry(const Front& from, const Front& to, const Front::Arrival& arrival);
  void meddle(const Meddling& meddling, HeldParcel original);

  Wiring& wiring_;
  PacketStore store_;
  Timetable timetable_;
  Chance chance_;
  Duration nap_;  ///< The longest that it leaves its fronts unread.
  Descriptor epoll_;
  std::vector<HeldParcel> passed_;  ///< Of the batch in hand, while someone meddles.
  std::atomic<std::uint64_t> dropped_ = 0;
  std::atomic<std::uint64_t> strays_ = 0;
  std::atomic<std::uint64_t> meddled_ = 0;
  Buffer overflow_ = Buffer(Front::kReceiveBytes);
};

}  // namespace framelock
