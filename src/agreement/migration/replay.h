#pragma once

#include "migration/format4/layout.h"
#include "wire/packed.h"

namespace framelock::migration {

/// Applies the stored ticks to the snapshot, by the rules of the format whose structs these are. Empty if
/// they make no sense.
template <class Ledger, class Batch>
std::optional<Ledger> replay(const format4::Stored& stored) {
  auto ledger = unpack<Ledger>(stored.snapshot);
  if (!ledger || ledger->first < 0 || ledger->next < ledger->first || ledger->next > format4::kLastTick ||
      !is_well_formed(ledger->state))
    return std::nullopt;
  for (const Buffer& bytes : stored.ticks) {
    const auto committed = unpack<std::pair<FrameNumber, std::array<Buffer, 3>>>(bytes);
    if (!committed || committed->first < ledger->next || committed->first >= format4::kLastTick)
      return std::nullopt;
    for (int owner = 0; owner < 3; ++owner) {
      if (committed->second[owner].empty()) continue;
      const auto batch = unpack<Batch>(committed->second[owner]);
      if (!batch) return std::nullopt;
      apply_slot(ledger->state, committed->first, owner, *batch);
    }
    ledger->next = committed->first + 1;
  }
  return ledger;
}

}  // namespace framelock::migration
