// The order in which a show's flows are given up, and the words for that.
#pragma once

#include "media/admission.h"
#include "node/status.h"
#include "show/show.h"

namespace framelock {

/// Outputs that viewers see come before the others. Then each production's first comes before any second.
std::uint32_t place_in_rank(const Show& show, const Output& output);
Rank rank_of(const Subscription& subscription, const Places& places);
/// Sound and data cost too little to be shed for their own sake.
inline bool is_worth_shedding(const Flow& flow) {
  return flow.essence == Essence::kPicture || flow.essence == Essence::kProxy;
}

/// Raises `overloaded` for the node, if anything is shed for its sake.
void report_overload(const Show& show, const NodeConfig& node, const Admission& admission, Status& status);

}  // namespace framelock
