// Tells each sender of media how its packets are arriving. For the control thread.
#pragma once

#include <map>

#include "media/media_way.h"
#include "media/queue_meter.h"
#include "media/traffic_log.h"
#include "node/node.h"

namespace framelock {

struct PathReport {
  Path path = kLan;
  std::uint32_t packets = 0;       ///< Of the report's interval.
  std::uint32_t next_packets = 0;  ///< Of the interval after it, so far.
  /// How long even the quickest recent packet waited. Empty if none came.
  std::optional<Duration> queue;
  bool is_unbroken = false;  ///< Packets have kept coming since before that interval.
  Duration longest_way{};    ///< Of the packets of the report's interval.
  MediaWay way;
};

/// Topic::kReceiverReport.
struct ReceiverReport {
  std::optional<Interval> interval;  ///< The newest from which no more packets are expected.
  std::vector<PathReport> paths;
  /// Packets from its own hub wait too, so a queue on every path is at its own port.
  bool is_port_full = false;
  /// What a router lacks may have been dropped at its own port, and more parity would add to that.
  bool is_crowded = false;
  std::vector<Standstill> standstills;  ///< Its own.
};

/// Packets in each of the last few intervals.
class IntervalCounts {
 public:
  void add(Interval interval, std::uint32_t packets) {
    auto& [held, count] = ring_[interval % ring_.size()];
    count = (std::exchange(held, interval) == interval ? count : 0) + packets;
  }
  void raise_to(Interval interval, std::uint32_t value) {
    add(interval, value - std::min(value, (*this)[interval]));
  }
  std::uint32_t operator[](Interval interval) const {
    const auto& [held, count] = ring_[interval % ring_.size()];
    return held == interval ? count : 0;
  }

 private:
  std::array<std::pair<Interval, std::uint32_t>, 16> ring_{};
};

class ReceiverReporter {
 public:
  ReceiverReporter(Node& node, TrafficNews& arrivals) : node_(node), arrivals_(arrivals) {}

  /// `lan_wait` is how long packets from its own hub are waiting.
  MonoTime poll(MonoTime now, Duration lan_wait = {});
  void set_crowded(bool is_crowded) { is_crowded_ = is_crowded; }
  /// Packets wait this long in its sockets, and must not count as lost meanwhile.
  void set_lag(Duration lag) { lag_ = lag; }
  /// Whether a queue has just formed on all of a sender's paths. Its word of what it does about that has to
  /// come through the same queue.
  bool is_filling(Id sender) const;
  /// As in a ReceiverReport, at the last beat.
  bool is_port_full() const { return is_port_full_; }

 private:
  struct PathArrivals {
    IntervalCounts counts;
    IntervalCounts longest_us;  ///< Of the delays that are believed.
    IntervalCounts most_us;     ///< Of all.
    MonoTime last_silence;
    QueueMeter meter;

    MediaWay way(Interval present) const;
  };
  struct Source {
    std::map<Path, PathArrivals> paths;
    MonoTime first_arrival;
    MonoTime last_arrival;
    MonoTime next_report;
    std::optional<MonoTime> queued_since;  ///< On every path.
    Duration slowest{};                    ///< The longest one-way delay of late.
    MonoTime slowest_at;
    ShowTime settled_to;
    /// Packets to come before jitter is believed over. All paths count, since one may have too few to show
    /// it.
    std::uint32_t jitter_hold = 0;
  };
  void note_standstills(MonoTime now);
  void acknowledge(MonoTime now, Id peer, Source& source, Duration lan_wait);

  Node& node_;
  TrafficNews& arrivals_;
  StandstillWatch own_watch_;
  RecentStandstills standstills_;
  std::map<Id, Source> sources_;
  bool is_port_full_ = false;
  bool is_crowded_ = false;
  Duration lag_{};
  MonoTime next_check_;
  MonoTime next_forgetting_;
};

}  // namespace framelock
