// as_run_sim RUNS [FIRST_SEED]: plays shows whose routers and disks fail, and checks every answer of the log.
#include <fmt/core.h>

#include <cstdlib>

#include "history.h"

int main(int count, char** words) {
  const std::uint64_t runs = count > 1 ? std::strtoull(words[1], nullptr, 10) : 1;
  const std::uint64_t first = count > 2 ? std::strtoull(words[2], nullptr, 10) : 1;
  std::size_t takes = 0;
  std::size_t searches = 0;
  int doubts = 0;
  for (std::uint64_t seed = first; seed < first + runs; ++seed) {
    const as_run_sim::History history = as_run_sim::play(seed);
    if (const std::string fault = as_run_sim::check(history); !fault.empty()) {
      fmt::print("log seed {} fails: {}\n", seed, fault);
      return 1;
    }
    takes += history.takes.size();
    searches += history.searches.size();
    doubts += history.doubts;
  }
  fmt::print("{} plays, {} takes, {} whole answers, {} in doubt\n", runs, takes, searches, doubts);
}
