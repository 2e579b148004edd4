#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "node/node.h"

namespace framelock {

/// The links on whose failure a gateway must act at once, as they were when it made its plan.
class WatchedLinks {
 public:
  explicit WatchedLinks(Node& node) : node_(node) {}

  void clear() { links_.clear(); }
  bool empty() const { return links_.empty(); }

  void add(MonoTime now, Id peer) {
    const auto [link, is_new] = links_.try_emplace(peer);
    if (is_new) std::ranges::transform(node_.link(now, peer).paths, link->second.begin(), planned_by);
  }

  bool have_changed(MonoTime now) const {
    const auto is_alike = [](const PathHealth& path, const Planned& planned) {
      return path.up == planned.up && path.was_just_up() == planned.was_just_up &&
             abs(path.way() - planned.way) <= kNoise;
    };
    return std::ranges::any_of(links_, [&](const auto& link) {
      return !std::ranges::equal(node_.link(now, link.first).paths, link.second, is_alike);
    });
  }

 private:
  /// A way that has moved by no more than this waits for the next plan.
  static constexpr Duration kNoise = 2ms;

  struct Planned {
    bool up = false;
    bool was_just_up = false;
    Duration way{};
  };

  static Planned planned_by(const PathHealth& path) { return {path.up, path.was_just_up(), path.way()}; }

  Node& node_;
  boost::unordered_flat_map<Id, std::array<Planned, kMaxPaths + 1>> links_;
};

}  // namespace framelock
