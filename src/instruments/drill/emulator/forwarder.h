// Takes in what arrives at a share of the fronts, and delivers it. One thread at a time may serve it.
#pragma once

#include "drill/emulator/packet_store.h"
#include "drill/emulator/shares.h"
#include "drill/emulator/timetable.h"

namespace framelock {

class Forwarder {
 public:
  Forwarder(Wiring& wiring, const Share& share, std::uint64_t seed);

  /// Sends what is due and reads some of what has come. Returns when it next has work, if no more comes.
  MonoTime serve();
  /// Readable while a front is.
  int arrivals_fd() const { return epoll_.get(); }

  /// Any thread may call this.
  void count(EmulatorReport& report, LatenessTotals& lateness) const;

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
  Descriptor epoll_;
  std::vector<HeldParcel> passed_;  ///< Of the batch in hand, while someone meddles.
  std::atomic<std::uint64_t> dropped_ = 0;
  std::atomic<std::uint64_t> strays_ = 0;
  std::atomic<std::uint64_t> meddled_ = 0;
  Buffer overflow_ = Buffer(Front::kReceiveBytes);
};

}  // namespace framelock
