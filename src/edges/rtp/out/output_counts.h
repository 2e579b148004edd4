#pragma once

#include "node/status.h"
#include "time/time.h"
#include "wire/address.h"

namespace framelock::rtp {

/// What became of the frames and packets of one stream that a receiver sends, of any essence.
class OutputCounts {
 public:
  static constexpr Duration kAlarmHold = 5s;

  /// `taken` is false if the kernel refused them.
  void note_sent(MonoTime now, std::size_t packets, bool taken);
  void note_late(MonoTime now);
  void report(MonoTime now, const std::string& name, const Address& destination, Status& status) const;

  std::uint64_t frames = 0;
  std::uint64_t skipped = 0;

 private:
  std::uint64_t late_ = 0;
  std::uint64_t packets_ = 0;
  std::uint64_t refused_ = 0;
  MonoTime late_at_ = MonoTime::min();
  MonoTime refused_at_ = MonoTime::min();
};

}  // namespace framelock::rtp
