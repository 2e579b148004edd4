#pragma once

#include <functional>
#include <set>

#include "router/stills.h"

namespace framelock::rtp {

/// For a router that is on air while its stills are made.
struct StillsWanted {
  /// The stills to make first. It is asked again before each.
  std::function<std::set<Id>()> soonest = [] { return std::set<Id>(); };
  /// Is given those that have been made so far, after each.
  std::function<void(const Stills&)> take = [](const Stills& /*so_far*/) {};
};

/// Reads the files of every output's stills, and makes each in the output's format. That can take seconds.
/// One whose file is bad gets a fault, and keeps the picture that it had `before`, if its format is the same.
Stills make_stills(const Show& show, const Stills& before = {}, const StillsWanted& wanted = {});

/// By output that the receiver sends: the first still among its fallbacks, unless its file is bad.
std::map<Id, GrainPtr> make_slates(const Show& show, Id receiver);

}  // namespace framelock::rtp
