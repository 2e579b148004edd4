// A holder pushes one of the copies of a packet that a gateway sends by several paths: that of the quickest.
// This tells it when that path has stopped, long before probes can.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>

#include "media/packet_run.h"
#include "show/show.h"

namespace framelock {

class PathProgress {
 public:
  /// A path's jitter, and the gap between two of its batches to one holder.
  static constexpr Duration kLongestGap = 4ms;

  /// For an authentic run, straight from its gateway.
  void note(const PacketRun& run) { sent_us_[run.header.sender].at(run.path) = run.header.sent_us; }

  /// Whether `quickest` should by now have brought what was sent with this run, and has not.
  bool has_overtaken(const PacketRun& run, Path quickest) const {
    const auto* by_path = lookup(sent_us_, run.header.sender);
    if (by_path == nullptr || quickest >= by_path->size() || !(*by_path)[quickest]) return false;
    return static_cast<std::int32_t>(run.header.sent_us - *(*by_path)[quickest]) * 1us > kLongestGap;
  }

 private:
  /// By gateway and path: the stamp of the last run that came.
  boost::container::flat_map<Id, std::array<std::optional<std::uint32_t>, kMaxPaths + 1>> sent_us_;
};

}  // namespace framelock
