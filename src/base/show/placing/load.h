// What a show's nodes can expect to carry, from the file alone.
#pragma once

#include <map>

#include "show/placing/worker_placement.h"
#include "show/show.h"

namespace framelock {

/// The rate of the fastest camera that the production may use.
double camera_mbps(const Show& show, const Production& production);

/// The rate of the output's picture, with the fastest camera that it can show on each layer.
double output_mbps(const Show& show, const Output& output);
/// The same, of every output.
std::map<Id, double> output_rates(const Show& show);

/// By venue: what its gateways send together on a usual day, before protection.
std::map<Id, double> sent_by_venues(const Show& show);

/// The outputs that a router makes or a receiver takes, on that node's workers.
WorkerPlacement place_outputs(const Show& show, const NodeConfig& node, const WorkerPlacement& before = {});

enum class Sizing : std::uint8_t {
  kHalfFull,
  kFewestPorts,  ///< What a show file can count on, when it lays its nodes' ports close together.
};

/// Media threads enough for each node's load.
std::map<Id, int> workers_needed(const Show& show, Sizing sizing);

}  // namespace framelock
