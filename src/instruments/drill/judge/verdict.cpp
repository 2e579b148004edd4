#include "drill/judge/verdict.h"

#include <algorithm>

namespace framelock::drill {

void Finding::add(const Finding& other) {
  checked += other.checked;
  failures += other.failures;
  std::ranges::copy(other.examples, std::back_inserter(examples));
  examples.resize(std::min(examples.size(), kMaxExamples));
}

Spread Spread::of(std::vector<Duration> values) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  const auto percentile = [&](std::size_t percent) {
    return values[(values.size() * percent + 99) / 100 - 1];
  };
  return {values.size(), percentile(50), percentile(99), values.back()};
}

bool Verdict::passed() const {
  return std::ranges::all_of(checks, [](const Finding& finding) { return finding.failures == 0; });
}

std::string_view title_of(Check check) {
  constexpr std::array<std::string_view, kCheckCount> kTitles{
      "Steady playout: every frame once, in order, at a fixed time",
      "One instant: every picture intact, and all of one capture",
      "Exact cuts: every picture shows what was acknowledged",
      "Never late: every picture left its router by its time",
      "Honest answers: one switch to a frame, in order, in time",
      "No single point, no drag: repeats and cuts as expected",
      "Carried cameras: all of them reach the hub"};
  return kTitles[check];
}

std::string Verdict::to_string() const {
  std::string text;
  for (std::size_t index = 0; index < kCheckCount; ++index) {
    const Finding& finding = checks[index];
    const auto* word = finding.failures > 0 ? "FAILED" : finding.checked > 0 ? "held" : "unused";
    text += fmt::format("{:<6} {}. {} ({} checked)\n", word, index + 1, title_of(static_cast<Check>(index)),
                        finding.checked);
    for (const auto& example : finding.examples) text += fmt::format("         - {}\n", example);
    if (const auto more = finding.failures - std::ssize(finding.examples); more > 0) {
      text += fmt::format("         - and {} more\n", more);
    }
    if (index == kExpected && finding.failures > 0) {
      for (const auto& run : repeat_runs) text += fmt::format("           {}\n", run);
    }
  }
  return text;
}

}  // namespace framelock::drill
