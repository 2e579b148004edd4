// Which version's settings a receiver uses for each frame of one flow.
#pragma once

#include <boost/container/flat_map.hpp>

#include "show/show.h"

namespace framelock {

/// The shows that differ in one flow's packet settings (show/packet_settings.h), while frames may name them.
class KnownSettings {
 public:
  void add(const ShowPtr& show, Id flow);
  /// Null unless it has them. Of the shows that have the same, it is the newest.
  const Show* find(std::uint32_t settings) const;
  std::uint32_t newest() const { return shows_.back().first; }
  /// Once the newest are in use, it lets go of the others.
  void note_use(std::uint32_t settings);

 private:
  std::vector<std::pair<std::uint32_t, ShowPtr>> shows_;
};

/// Goes by what the replicas last named. Where it lacks those, or they have long named none, by the newest.
class FlowSettings {
 public:
  void on_show(const ShowPtr& show, Id flow);
  /// From a replica's marker or word.
  void hear(FrameNumber frame, std::uint32_t settings) { named_[frame] = settings; }
  /// Frames go in order. `named` is what the frame itself names, or 0 if it has not come. Only that changes
  /// a frame's choice once it is made, since a twin may have been told.
  std::uint32_t choose(FrameNumber frame, std::uint32_t named);
  std::uint32_t chosen() const { return chosen_; }
  /// That of the last choice.
  const Show& show() const { return *known_.find(chosen_); }

 private:
  KnownSettings known_;
  boost::container::flat_map<FrameNumber, std::uint32_t> named_;
  FrameNumber chosen_for_ = 0;
  std::uint32_t chosen_ = 0;
};

}  // namespace framelock
