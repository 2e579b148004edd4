// By which version's settings each of an output's cuts is made.
#pragma once

#include <span>

#include "router/cut_list.h"

namespace framelock {

/// The files that a schedule names, and those that a router has.
struct CutSettings {
  const std::map<FrameNumber, std::uint64_t>& files;  ///< As in Adoption.
  std::span<const ShowPtr> shows;                     ///< The newest is last.

  /// Gives each cut its settings, and adds a cut wherever only those change, from `first` up to `end`.
  void give(Id output, FrameNumber first, FrameNumber end, std::vector<Cut>& cuts) const;

 private:
  void choose(Id output, FrameNumber frame, Cut& cut) const;
};

/// Whether the show has that output, and each source.
bool knows(const Show& show, Id output, const Sources& sources);

}  // namespace framelock
