#pragma once

#include "schedule/command.h"

namespace framelock {

/// Each output has its initial cameras, and then kFollow for each sound level.
inline Adopt adopt_of(const Changes& outputs, FrameNumber cold = 0, std::uint64_t version = 0) {
  Adopt adopt{.version = version, .file = version, .cold = cold};
  for (const auto& [id, initial] : outputs)
    adopt.outputs[id] = {{initial.begin(), std::ranges::find(initial, kFollow)},
                         std::vector<LevelMark>(std::ranges::count(initial, kFollow))};
  return adopt;
}

}  // namespace framelock
