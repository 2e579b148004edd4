// Turns a drill into an ordinary show file, and into the emulator's plan for it.
#pragma once

#include <filesystem>

#include "drill/plan/addresses.h"
#include "drill/plan/lineup.h"

namespace framelock::drill {

class Staging {
 public:
  /// Throws an InputError if the show, at its fullest, is one that the product refuses. `drill` must outlive
  /// it.
  explicit Staging(const Drill& drill, Addresses addresses = Addresses());

  const Lineup& opening() const { return opening_; }
  const NetworkPlan& network() const { return network_; }

  /// It has what an engineer would know: addresses, rates, usual delays and MTUs.
  std::string show_text(const Lineup& lineup) const;
  /// The show for the judge and the operators: all that is ever in it, with the delays that `last` has.
  ShowPtr whole_show(const Lineup& last) const;
  EmulatorPlan emulator_plan() const;

 private:
  void fix_placement(const Show& whole);
  std::string venue_text(const Lineup& lineup, const SiteSpec& venue) const;
  std::string receivers_text(const Lineup& lineup, const SiteSpec& site) const;
  std::string node_text(const Lineup& lineup, const SiteSpec& site, const std::string& node) const;
  std::string links_text(const Lineup& lineup) const;
  EmulatedEndpoint endpoint(int machine, Id site, Path path) const;

  const Drill& drill_;
  Addresses addresses_;
  NetworkPlan network_;
  Lineup opening_;
  /// For each production that moves, by site: the longest that it ever needs, so that playout keeps its time.
  std::map<std::string, std::map<std::string, Duration>> windows_;
};

}  // namespace framelock::drill
