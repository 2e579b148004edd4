// schedule_sim storm|moves|snapshots|story|match|odd|rise|leases RUNS [FIRST_SEED]
// Runs that many seeds of the schedule's simulator, and stops at the first that fails.
#include <fmt/core.h>

#include <span>
#include <string>

#include "sim/schedule/runs.h"

using namespace framelock;
using namespace framelock::schedule::sim;

int main(int count, char** words) {
  const std::vector<std::string> arguments(words + 1, words + count);
  const std::map<std::string, RunCounts (*)(std::uint64_t)> kinds{
      {"storm", run_storm},      {"moves", run_moves},       {"snapshots", run_snapshots},
      {"story", run_story},      {"match", run_match},       {"odd", run_odd_match},
      {"rise", run_rising_lead}, {"leases", run_lease_storm}};
  if (arguments.size() < 2 || !kinds.contains(arguments[0])) {
    fmt::print(stderr,
               "usage: schedule_sim storm|moves|snapshots|story|match|odd|rise|leases RUNS [FIRST_SEED]\n");
    return 2;
  }
  const std::string& kind = arguments[0];
  const std::uint64_t runs = std::stoull(arguments[1]);
  const std::uint64_t first = arguments.size() > 2 ? std::stoull(arguments[2]) : 0;

  RunCounts counts;
  for (std::uint64_t seed = first; seed < first + runs; ++seed) {
    try {
      counts.add(kinds.at(kind)(seed));
    } catch (const Violation& violation) {
      fmt::print("{} seed {} fails: {}\n", kind, seed, violation.what());
      return 1;
    }
  }
  if (kind == "leases") {
    fmt::print("{} runs pass: {} frames played ahead of their tick, {} quick cuts\n", runs,
               counts.leased_frames, counts.quick_cuts);
    return counts.leased_frames > 0 && counts.quick_cuts > 0 ? 0 : 1;
  }
  fmt::print(
      "{} {} runs pass: {} answers, {} joins, {} freezes, {} catch-ups by ledger, {} starts on two, {} "
      "moves, {} runs with a fork that the design allows\n",
      runs, kind, counts.answers, counts.joins, counts.freezes, counts.ledgers_loaded, counts.starts_on_two,
      counts.moves, counts.forks);
  if (kind == "match" || kind == "odd" || kind == "rise") {
    fmt::print(
        "worst: committed {:.1f} ms before due, answered {:.0f} ms after due, voting again after {:.0f} ms\n",
        to_ms(counts.least_slack), to_ms(counts.latest_answer), to_ms(counts.longest_return));
  }
}
