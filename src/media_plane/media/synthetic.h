// Test frames that say what they are, so that a judge need not trust the fabric's own labels.
#pragma once

#include <optional>

#include "media/grain.h"
#include "show/show.h"

namespace framelock {

struct SyntheticLabel {
  FrameNumber frame = 0;
  ShowTime captured;  ///< By the judge's clock.
  Id camera{};
  std::uint32_t bytes = 0;
};

/// The size of that frame of that camera, the same wherever it is worked out.
std::size_t synthetic_bytes(const Camera& camera, const SyntheticSource& source, Rate rate,
                            FrameNumber frame);

/// The label, its checksum, and noise that follows from that. Null at the pool's limit.
GrainPtr make_synthetic(const std::shared_ptr<SymbolPool>& pool, std::uint32_t version,
                        const SyntheticLabel& label);

struct SyntheticReading {
  SyntheticLabel label;
  bool intact = false;
};

/// What it says of itself, unchecked.
SyntheticLabel read_label(const Grain& grain);
/// Compares every byte with what the label says it must be.
SyntheticReading read_synthetic(const Grain& grain);

}  // namespace framelock
