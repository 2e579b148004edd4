// Whose votes give a production's routers the right to answer (docs/internals/answer-lease.md).
#pragma once

#include <functional>
#include <vector>

#include "show/show.h"

namespace framelock {

struct Electorate {
  using Test = std::function<bool(Id)>;

  std::uint64_t version = 0;  ///< Of the show.
  std::vector<Id> desks;
  std::vector<Id> gateways;  ///< The first breaks a tie.
  std::vector<Id> routers;

  /// Every desk, or one desk with most gateways or with every router.
  bool gives_lease(const Test& grants) const;
  /// Whether an earlier era can no longer answer. `has_promised` to grant it nothing, and `is_off` for good.
  bool shuts_out(const Test& has_promised, const Test& is_off) const;

  bool has_same_voters(const Electorate& other) const {
    return desks == other.desks && gateways == other.gateways && routers == other.routers;
  }
};

/// The show's desks and routers, and the gateways of the production's venues. A cascade counts as the venues
/// of the production that makes it, since its own gateways are receivers, which may stand beside the routers.
Electorate electorate_of(const Show& show, const Production& production);

}  // namespace framelock
