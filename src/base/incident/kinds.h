// What each kind of fact means for an incident.
#pragma once

#include <cstdint>
#include <string_view>

namespace framelock {

/// Facts of one trouble and subject, at one time, are of one incident. A cause is listed before its effects.
enum class Trouble : std::uint8_t {
  kNode,
  kLink,
  kDisk,
  kHostClock,
  kShowFile,
  kSetup,
  kCutOff,
  kCrash,
  kPath,
  kCongestion,
  kSlowRouter,
  kCamera,
  kClock,
  kTokens,
  kSchedule,
  kOutput,
  kLateness,
  kFallback,
  kRepeats,
  kSilence,
};

/// A trouble can be the effect only of one in a lower tier.
constexpr int tier_of(Trouble trouble) {
  if (trouble < Trouble::kCutOff) return 0;
  if (trouble < Trouble::kSchedule) return 1;
  if (trouble < Trouble::kLateness) return 2;
  if (trouble < Trouble::kFallback) return 3;
  return trouble < Trouble::kSilence ? 4 : 5;
}

/// What an incident of this kind is about.
enum class Blame : std::uint8_t {
  kSubject,
  kProduct,  ///< The subject, which is a production or a part of one.
  kWitness,
};

enum class Severity : std::uint8_t {
  kNotice,
  kAtRisk,  ///< Viewers have lost nothing, but a spare is gone or a source cannot be used.
  kOnAir,   ///< Viewers saw or heard it.
};

struct Kind {
  std::string_view name;
  Trouble trouble;
  Blame blame;
  Severity severity;
  std::string_view title;  ///< The subjects take the place of its "{}".
  std::string_view remedy;
  std::string_view effect = {};  ///< On an output, besides the frames that are counted.
};

/// One that this build does not know is a matter of set-up at its witness. Of two kinds in one incident, the
/// one with the lower address names it.
const Kind& kind_of(std::string_view name);

}  // namespace framelock
