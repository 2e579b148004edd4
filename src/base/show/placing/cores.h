// The cores that a show keeps busy, from its file alone. `check` advises by them, and work is dealt by them.
// journal/placing-by-load.md compares them with measured runs.
#pragma once

#include <map>

#include "show/show.h"

namespace framelock {

/// A machine should have this many times the cores that it keeps busy, for bursts and for a neighbour's work.
inline constexpr double kCoreMargin = 2;

/// The replica that does not stand by, for the output's first receiver.
Id first_replica(const Show& show, const Output& output);

/// A count of what each router and receiver has to do, from which work can be taken out and put back.
class CoreCount {
 public:
  /// It begins empty. The show's routers, replicas and receivers may change while it lasts.
  explicit CoreCount(const Show& show);

  // `times` is 1 to add the work, and -1 to take it out.

  /// At its routers: its votes, what it carries, and all its outputs.
  void add_production(const Production& production, double times);
  void add_output(const Output& output, double times);
  void add_delivery(const Output& output, const Delivery& delivery, double times);

  /// What its routers have to do for it, together.
  double of_production(const Production& production) const;
  double of_output(const Output& output) const;
  double of_delivery(const Output& output, const Delivery& delivery) const;

  double at(Id node) const;
  /// The cores of the outputs of which the router is the first replica. A standby usually sends nothing.
  double as_first_replica(Id router) const;

 private:
  double making(const Output& output) const;
  double holding(const Output& output) const;
  double carrying(const Production& production) const;
  void share_among_holders(const Production& production, Id hub, const std::vector<Id>& replicas,
                           double cores);

  const Show& show_;
  std::map<Id, double> weights_;  ///< By output, in Mbit/s.
  /// By production: the cameras that are warm, and not carried, over its outputs, by weight.
  std::map<Id, double> warmth_;
  std::map<Id, double> cores_;
  std::map<Id, double> first_cores_;
};

/// The mean of each node, with a different camera on every program and preview, and without AVX-512.
std::map<Id, double> busy_cores(const Show& show);

struct CoreShortage {
  Id node{};
  double busy = 0;
  bool is_overload = false;  ///< Otherwise it lacks only the margin.
  std::string text;
};

/// Among the nodes that state their `cores`, in the order of the file.
std::vector<CoreShortage> find_core_shortages(const Show& show);

/// Throws an InputError if `next` overloads a node, or adds to its overload. `running` is null at a founding.
void check_cores(const Show* running, const Show& next);

}  // namespace framelock
