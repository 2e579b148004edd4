#pragma once

#include <fmt/core.h>

#include <array>
#include <map>
#include <string>
#include <vector>

#include "drill/judge/record.h"

namespace framelock::drill {

/// What one check found. It counts every failure, and words only the first few.
struct Finding {
  static constexpr std::size_t kMaxExamples = 8;

  std::int64_t checked = 0;
  std::int64_t failures = 0;
  std::vector<std::string> examples;

  void add(const Finding& other);
  template <class... Args>
  void fail(fmt::format_string<Args...> text, Args&&... args) {
    ++failures;
    if (examples.size() < kMaxExamples) examples.push_back(fmt::format(text, std::forward<Args>(args)...));
  }
};

/// The checks of docs/drills.md, in its order.
enum Check : std::uint8_t {
  kPlayout,
  kInstant,
  kCameras,
  kOnTime,
  kAnswers,
  kExpected,
  kCarried,
  kCheckCount
};

/// Percentiles are by nearest rank.
struct Spread {
  std::size_t count = 0;
  Duration p50{};
  Duration p99{};
  Duration max{};

  static Spread of(std::vector<Duration> values);
};

struct Verdict {
  std::array<Finding, kCheckCount> checks;

  std::int64_t pictures = 0;  ///< PlayoutOutcome on.
  std::int64_t repeats = 0;   ///< PlayoutOutcome on, and excused by nothing.
  std::int64_t excused_repeats = 0;
  std::int64_t stalled_frames = 0;
  std::vector<std::string> repeat_runs;   ///< The first few runs of `repeats`, in words.
  double least_replica_share = 1;         ///< Of the pictures due from any one replica in quiet times.
  std::int64_t untimed_copies = 0;        ///< Those whose router's record was lost with it.
  std::map<StreamKey, Duration> playout;  ///< The median from capture to handing on.

  std::int64_t acked = 0;
  std::int64_t refused = 0;
  std::int64_t unknown = 0;
  double acked_share = 1;
  Spread cut;
  std::map<std::string, Spread> unqueued_cuts;  ///< By their kind, in words.
  Spread wait;

  std::int64_t merged_frames = 0;

  /// Frames of sound that were handed on, and those that were silence instead, with an excuse and without.
  std::int64_t sound_frames = 0;
  std::int64_t excused_silences = 0;
  std::int64_t silences = 0;

  bool passed() const;
  /// Each check in a line, with the examples of those that failed.
  std::string to_string() const;
};

/// What a check holds the system to, in a few words.
std::string_view title_of(Check check);

}  // namespace framelock::drill
