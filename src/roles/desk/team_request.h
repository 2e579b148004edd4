// What a team asks of one of its productions, and what it is told.
#pragma once

#include <optional>

#include "show/listed_production.h"
#include "wire/signature.h"

namespace framelock {

struct TeamRequest {
  SigningKey key;  ///< The team's. The desk has it only until it has answered.
  std::string production;
  /// The one that the production must have. Without it, settings make a new production, a token is given or
  /// withdrawn whatever the revision, and nothing else is done.
  std::optional<std::uint64_t> revision;
  std::optional<ProductionState> state;  ///< A new production is booked, unless this is given.
  std::optional<std::string> settings;
  std::map<std::string, std::optional<CrewToken>> tokens;  ///< By operator. An empty one is withdrawn.
  bool force = false;                                      ///< It may take things from a live production.
  bool may_create = false;
};

struct TeamAnswer {
  enum class Result : std::uint8_t {
    kDone,
    kInvalid,
    kForbidden,
    kMissing,
    kConflict,
    kStale,  ///< The production has another revision.
    kNeedsRevision,
    kUnavailable,  ///< Nothing has changed, and the request may be made again.
    kUnknown,      ///< It may or may not have been done.
  };

  Result result = Result::kDone;
  std::string cause;
  ListedProduction production;  ///< As it has become.
};

}  // namespace framelock
