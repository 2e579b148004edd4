// What all the emulator's threads share: the fronts, and the links between them.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <mutex>

#include "drill/emulator/front.h"
#include "impairment/network_model.h"

namespace framelock {

/// A link's packets arrive at many fronts, but its runs of loss are the link's own. So threads take turns at
/// it, a batch at a time.
struct alignas(64) SharedLink {
  std::mutex turn;
  LinkModel* model = nullptr;
  TrafficCounters counters;
};

class Wiring {
 public:
  /// Opens every front. The plan must outlive it.
  explicit Wiring(const EmulatorPlan& plan);

  const EmulatorPlan& plan() const { return plan_; }
  NetworkModel& network() { return network_; }
  const std::deque<Front>& fronts() const { return fronts_; }
  /// The front of the real port that sent a packet to `to`, or null if there is none on that path.
  const Front* sender(std::uint64_t source, const Front& to) const;
  /// Null inside a site.
  SharedLink* link(const Front& from, const Front& to);

  /// Fills in what links and fronts have counted.
  void count(EmulatorReport& report);

 private:
  struct LinkHash {
    std::size_t operator()(const LinkName& name) const noexcept {
      return Chance::bits_at(static_cast<std::uint64_t>(name.from), name.path) ^
             static_cast<std::uint64_t>(name.to);
    }
  };

  const EmulatorPlan& plan_;
  NetworkModel network_;
  std::deque<Front> fronts_;
  boost::unordered_flat_map<std::uint64_t, const Front*> by_real_address_;
  std::deque<SharedLink> links_;
  boost::unordered_flat_map<LinkName, SharedLink*, LinkHash> by_name_;
};

}  // namespace framelock
