#include <fmt/core.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <mutex>

#include "cli/commands.h"
#include "cli/overrides.h"
#include "drill/file/drill_file.h"
#include "show/setting.h"
#include "sim/show/change_storm.h"
#include "sim/show/forced_move_storm.h"
#include "sim/show/play.h"
#include "sim/show/scenarios.h"

namespace framelock {
namespace {

constexpr std::string_view kChanges = "changes";
constexpr std::string_view kForcedMoves = "forced-moves";

struct Options {
  std::string what;
  std::uint64_t runs = 1;
  unsigned jobs = 1;
  bool print = false;
  bool log = false;
  drill::Overrides overrides;
};

/// What all the runs come to.
struct Sweep {
  std::uint64_t runs = 0;
  std::uint64_t failed = 0;
  Duration played{};
  Duration to_air{};
  Duration rejoin{};
  Duration dark{};

  void add(const drill::Drill& drill, const sim::Outcome& outcome) {
    ++runs;
    failed += outcome.passed() ? 0 : 1;
    played += drill.duration;
    to_air = std::max(to_air, outcome.to_air);
    rejoin = std::max(rejoin, outcome.longest_rejoin);
    dark = std::max(dark, outcome.dark_after_events);
  }
};

void report_part(Duration played, const sim::Outcome& outcome) {
  const struct mallinfo2 heap = mallinfo2();
  fmt::print("{:.2f} h: {} repeats, {} switches acknowledged, {:.2f} MB in use\n", to_seconds(played) / 3600,
             outcome.verdict.repeats, outcome.verdict.acked,
             static_cast<double>(heap.uordblks + heap.hblkhd) / 1e6);
  std::fflush(stdout);
}

/// Calls `play` with each seed, from as many threads as there are jobs.
void for_each_seed(const Options& options, std::uint64_t first,
                   const std::function<void(std::uint64_t)>& play) {
  std::atomic<std::uint64_t> next = first;
  const auto work = [&] {
    for (std::uint64_t seed = next++; seed - first < options.runs; seed = next++) play(seed);
  };
  std::vector<std::future<void>> jobs;
  for (unsigned job = 0; job < options.jobs; ++job) jobs.push_back(std::async(std::launch::async, work));
  for (auto& job : jobs) job.get();
}

/// These are no drills, since what happens in them depends on what they are answered.
void simulate_storms(const Options& options, sim::ChangeStormOutcome (*play)(std::uint64_t seed)) {
  sim::ChangeStormOutcome all;
  std::uint64_t failed = 0;
  std::mutex mutex;
  for_each_seed(options, options.overrides.seed.value_or(1), [&](std::uint64_t seed) {
    const sim::ChangeStormOutcome outcome = play(seed);
    const std::scoped_lock lock(mutex);
    for (const auto& [what, count] : outcome.counts) all.counts[what] += count;
    if (options.runs == 1) fmt::print("{}\n", fmt::join(outcome.story, "\n"));
    if (outcome.complaints.empty()) return;
    ++failed;
    fmt::print("FAILED: framelock simulate {} --seed {}\n- {}\n", options.what, seed,
               fmt::join(outcome.complaints, "\n- "));
    std::fflush(stdout);
  });
  for (const auto& [what, count] : all.counts) fmt::print("{:>10} {}\n", count, what);
  fmt::print("{} of {} runs passed.\n", options.runs - failed, options.runs);
  if (failed > 0) throw CLI::RuntimeError(1);
}

void simulate(const Options& options) {
  spdlog::set_level(options.log ? spdlog::level::debug : spdlog::level::off);
  if (options.what == kChanges) return simulate_storms(options, sim::play_change_storm);
  if (options.what == kForcedMoves) return simulate_storms(options, sim::play_forced_move_storm);
  const sim::Scenario* scenario = lookup(sim::kScenarios, options.what);
  const std::string file = scenario == nullptr ? read_text_file(options.what) : "";
  const auto text_for = [&](std::uint64_t seed) {
    return scenario == nullptr ? file : sim::draw_drill(*scenario, seed);
  };
  // Parsed here first, so that a mistake in the file is reported once.
  const std::uint64_t first = drill::parse_drill(text_for(1), options.what, options.overrides).seed;
  if (options.print) return fmt::print("{}", text_for(first));

  Sweep sweep;
  std::mutex mutex;
  for_each_seed(options, first, [&](std::uint64_t seed) {
    drill::Overrides overrides = options.overrides;
    overrides.seed = seed;
    const drill::Drill drill = drill::parse_drill(text_for(seed), options.what, overrides);
    const sim::Outcome outcome =
        drill.duration > sim::kJudgedPart ? sim::play(drill, report_part) : sim::play(drill);
    const std::scoped_lock lock(mutex);
    sweep.add(drill, outcome);
    if (!outcome.passed()) fmt::print("FAILED: framelock simulate {} --seed {}\n", options.what, seed);
    if (!outcome.passed() || options.runs == 1) fmt::print("{}\n", outcome.to_string());
    std::fflush(stdout);
  });

  fmt::print(
      "{} of {} runs passed ({:.0f} simulated seconds). At worst: {:.2f} s to come on air, {:.2f} s for a "
      "restarted "
      "router to vote, {:.2f} s of repeats after the last event.\n",
      sweep.runs - sweep.failed, sweep.runs, to_seconds(sweep.played), to_seconds(sweep.to_air),
      to_seconds(sweep.rejoin), to_seconds(sweep.dark));
  if (sweep.failed > 0) throw CLI::RuntimeError(1);
}

}  // namespace

void add_simulate(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("simulate", "Play a drill, or random ones, in simulated time");
  std::string help = "A drill file, or a kind of random drill:";
  for (const auto& [kind, scenario] : sim::kScenarios) help += " " + kind;
  help += fmt::format("; or \"{}\", for shows whose file keeps changing", kChanges);
  help += fmt::format("; or \"{}\", for moves off a hub that is only cut off", kForcedMoves);
  command->add_option("WHAT", options->what, help)->required();
  command->add_option("--seed", options->overrides.seed, "The first run's seed")
      ->check(CLI::Range(std::int64_t{0}, std::int64_t{1} << 62));
  command->add_option("--runs", options->runs, "How many seeds to run, one after another")
      ->check(CLI::Range(1, 1'000'000'000));
  command->add_option("--jobs", options->jobs, "How many to run at once")->check(CLI::Range(1, 1024));
  add_overrides(*command, options->overrides);
  command->add_flag("--print", options->print, "Print the drill file, and do not play it");
  command->add_flag("--log", options->log, "Show the nodes' logs");
  command->callback([options] { simulate(*options); });
}

}  // namespace framelock
