// What becomes of a file that a node has asked the catalogue to put in force (docs/internals/catalogue.md).
#pragma once

#include <map>
#include <string>
#include <vector>

#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

enum class ApplyResult : std::uint8_t {
  kUnknown,    ///< The catalogue did not answer in time. The file may or may not have been applied.
  kApplied,    ///< It is in force from `version` on.
  kRefused,    ///< The old file stays, because of `objections`.
  kOvertaken,  ///< The version that it was to follow is no longer the newest. Nothing has changed.
};

struct ApplyAnswer {
  ApplyResult result = ApplyResult::kUnknown;
  std::uint64_t version = 0;            ///< The newest that the catalogue had when it answered.
  std::vector<std::string> objections;  ///< A sentence for each.
  /// By production: the first frame that is made by the new file. One that did not answer in time is missing.
  std::map<Id, FrameNumber> frames;
};

}  // namespace framelock
