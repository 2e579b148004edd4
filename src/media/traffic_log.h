// A worker's count of the packets that it sends to other sites and gets from them.
#pragma once

#include <boost/container/flat_map.hpp>
#include <limits>

#include "media/duplicate_filter.h"
#include "media/shaper.h"
#include "media/standstills.h"
#include "node/channel.h"

namespace framelock {

/// Both ends count a packet under the interval of time, 131 ms long, in which it was sent. So their counts
/// can be compared exactly, with no sequence number for each path, which would mean encrypting it for each
/// path.
using Interval = std::uint16_t;
inline Interval interval_of(std::uint32_t stamp_us) { return static_cast<Interval>(stamp_us >> 17); }
inline Interval intervals_before(Interval interval, int count) { return (interval - count) & 0x7fff; }
inline Interval interval_after(Interval interval) { return intervals_before(interval, -1); }
inline constexpr Duration kIntervalLength = (1 << 17) * 1us;
/// When an interval that is not long past began.
inline ShowTime start_of(Interval interval, ShowTime now) {
  return now - now.time_since_epoch() % kIntervalLength -
         intervals_before(interval_of(stamp_us(now)), interval) * kIntervalLength;
}

struct TrafficCount {
  Id peer{};
  Path path = kLan;
  Interval interval = 0;
  std::uint32_t packets = 0;
  /// For arrivals, the least one-way delay that can be believed, and the greatest of all.
  std::int32_t least_us = std::numeric_limits<std::int32_t>::max();
  std::int32_t most_us = std::numeric_limits<std::int32_t>::min();
  bool ends_silence = false;  ///< Nothing that was sent for a good while before one of them has come.
  std::uint32_t bytes = 0;    ///< Of those that the shaper lets out, with IP and UDP headers.
  std::uint32_t dropped = 0;  ///< Those of `packets` that the shaper had no room for.
  Duration longest_wait{};    ///< For the shaper, after a frame should have left.
};

/// What workers tell the control thread of the packets that go one way.
struct TrafficNews {
  Mailbox<TrafficCount> counts;
  Mailbox<Standstill> standstills;
};

class TrafficLog {
 public:
  explicit TrafficLog(TrafficNews& to_control) : to_control_(to_control) {}

  /// Nobody reads a log that has never had a count.
  void add(const Standstill& standstill) {
    if (last_flush_ != MonoTime{}) to_control_.standstills.post(standstill);
  }

  void add_sent(Id peer, const Batch& batch, std::uint32_t sent_us, std::uint32_t packets) {
    if (batch.path == kLan) return;
    TrafficCount& count = count_for(peer, batch.path, sent_us);
    count.packets += packets;
    count.bytes += static_cast<std::uint32_t>(packets * (batch.packet_bytes + header_bytes(batch.peer)));
  }
  void add_dropped(Id peer, Path path, std::uint32_t sent_us, std::uint32_t packets) {
    TrafficCount& count = count_for(peer, path, sent_us);
    count.packets += packets;
    count.dropped += packets;
  }
  void add_wait(Id peer, Path path, std::uint32_t sent_us, Duration wait) {
    Duration& longest = count_for(peer, path, sent_us).longest_wait;
    longest = std::max(longest, wait);
  }

  void expect_arrival(const PacketRun& run) const { duplicates_.expect(run); }
  /// A packet's delay is believed only if it is the newest on its path, and authentic. Otherwise one flipped
  /// bit, or a replay, would look like a queue.
  template <class IsAuthentic>
  void add_arrival(const PacketRun& run, std::uint32_t arrived_us, IsAuthentic&& is_authentic) {
    const PacketHeader& header = run.header;
    constexpr std::uint32_t kSilenceUs = 30'000;
    constexpr std::int32_t kMemoryUs = 1'000'000;
    const auto delay_us = static_cast<std::int32_t>(arrived_us - header.sent_us);
    if (delay_us < -kMemoryUs || delay_us > kMemoryUs)
      return;  // It would displace a current interval's count.
    TrafficCount& count = count_for(header.sender, run.path, header.sent_us);
    count.packets += duplicates_.count_new(run);
    count.most_us = std::max(count.most_us, delay_us);
    std::uint32_t& newest_us = newest_us_[{header.sender, run.path}];
    if (newest_us - header.sent_us < 2U * kMemoryUs || !is_authentic()) return;
    count.ends_silence = count.ends_silence || header.sent_us - newest_us > kSilenceUs;
    newest_us = header.sent_us;
    count.least_us = std::min(count.least_us, delay_us);
  }

  /// Passes the counts on from time to time, and returns when it must next be called.
  MonoTime flush(MonoTime now) {
    constexpr Duration kInterval = 10ms;
    if (counts_.empty()) return kNever;
    if (now < last_flush_ + kInterval) return last_flush_ + 3 * kInterval;
    last_flush_ = now;
    for (const TrafficCount& count : counts_) to_control_.counts.post(count);
    counts_.clear();
    return kNever;
  }

 private:
  TrafficCount& count_for(Id peer, Path path, std::uint32_t sent_us) {
    const Interval interval = interval_of(sent_us);
    const auto matches = [&](const TrafficCount& count) {
      return count.peer == peer && count.path == path && count.interval == interval;
    };
    if (last_ >= counts_.size() || !matches(counts_[last_])) {
      last_ = std::ranges::find_if(counts_, matches) - counts_.begin();
      if (last_ == counts_.size()) counts_.push_back({peer, path, interval});
    }
    return counts_[last_];
  }

  TrafficNews& to_control_;
  std::vector<TrafficCount> counts_;
  DuplicateFilter duplicates_;
  std::size_t last_ = 0;
  MonoTime last_flush_;
  boost::container::flat_map<std::pair<Id, Path>, std::uint32_t> newest_us_;
};

}  // namespace framelock
