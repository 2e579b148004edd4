#pragma once

#include <set>

#include "router/router_plan.h"

namespace framelock {

/// What the outputs that are made here carry at the last frame that has been committed.
inline std::set<Id> sources_on_air(const Ticks& ticks) {
  const RouterPlan& plan = *ticks.plan;
  std::set<Id> sources;
  for (const auto& [production, cut_list] : plan.cut_lists) {
    if (!cut_list.outputs) continue;
    for (const auto& [id, output] : *cut_list.outputs) {
      const auto later =
          std::ranges::upper_bound(output.cuts, ticks.airable.at(production).committed, {}, &Cut::frame);
      if (later == output.cuts.begin() || !plan.routes.contains(id)) continue;
      sources.insert(std::prev(later)->cameras.begin(), std::prev(later)->cameras.end());
    }
  }
  return sources;
}

}  // namespace framelock
