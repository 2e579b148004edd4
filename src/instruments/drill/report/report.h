// Judges what was gathered, writes the record's files, and words the outcome.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "drill/judge/judge.h"

namespace framelock::drill {

using Report = nlohmann::ordered_json;

struct Outcome {
  Verdict verdict;
  /// What failed beside the checks, such as a node that died by itself.
  std::vector<std::string> mishaps;

  bool passed() const { return verdict.passed() && mishaps.empty(); }
};

/// Writes frames.csv, switches.jsonl, previews.jsonl and report.json, which has `more` after its own keys.
void write_record(const std::filesystem::path& folder, const Show& show, const Terms& terms,
                  const Record& record, const Outcome& outcome, const Report& more);

/// What the viewers and the operators saw, and each check's verdict.
std::string describe(const Outcome& outcome, const Record& record);
/// The cores, memory and bytes in a drill's report.
std::string describe_costs(const Report& report);

}  // namespace framelock::drill
