// A rehearsal against a show that the test, not a drill, runs and breaks.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <random>

#include "drill/faults/fault_layer.h"
#include "drill/report/frame_rows.h"
#include "show/show_file.h"
#include "support/command.h"

namespace framelock {
namespace {

using testing::HasSubstr;

/// As if the host that wrote it had a clock that is ahead. Each of a router's `sent` lines ends in a time.
void skew_record(const std::filesystem::path& file, Duration ahead) {
  std::istringstream lines(read_text_file(file));
  std::ofstream out(file);
  for (std::string line; std::getline(lines, line);) {
    const auto time = line.rfind(',') + 1;
    if (line.starts_with("sent,"))
      out << line.substr(0, time) << std::stoll(line.substr(time)) + ahead.count() << '\n';
  }
}

TEST(LiveRehearsal, JudgesAShowThatWasAlreadyOnAir) {
  const Scratch scratch;
  std::random_device random;
  const auto address = fmt::format("127.{}.{}.1:7000", 1 + random() % 250, random() % 256);
  ASSERT_EQ(run_framelock({"init", scratch.path(), "--address", address}).status, 0);
  const std::string show_file = scratch / "show.toml";
  const ShowPtr show = load_show(show_file);
  std::map<std::string, Child> nodes;
  for (const auto& [id, node] : show->nodes) {
    const std::string stem = scratch / drill::file_stem(node);
    nodes.try_emplace(node.name,
                      std::vector<std::string>{FRAMELOCK_PROGRAM, std::string(role_name(node.role)),
                                               show_file, node.name, "--record", stem + ".record"},
                      stem + ".log");
  }
  const Output& output = show->outputs.begin()->second;
  const NodeConfig& victim = show->nodes.at(output.replicas[0]);
  const NodeConfig& survivor = show->nodes.at(output.replicas[1]);
  const Child watch(
      {FRAMELOCK_PROGRAM, "rehearse", "watch", scratch / (drill::file_stem(victim) + ".stalls")});
  // The judge must start from what is on air, not from the show file's first cameras.
  const std::string camera = std::ranges::find_if(show->cameras, [&](const auto& each) {
                               return each.first != output.initial[0];
                             })->second.name;
  ASSERT_TRUE(eventually([&] {
    return run_framelock({"take", "-s", show_file, output.name, camera}).status == 0;
  }));

  std::string text = "duration_s = 6\noperators = { count = 3 }\n";
  const auto rehearse = [&](std::vector<std::string> command) {
    command.insert(command.end(),
                   {scratch.write("rehearsal.toml", text), "-s", show_file, "--out", scratch / "out"});
    return command;
  };
  Child play(rehearse({FRAMELOCK_PROGRAM, "rehearse", "play"}), scratch.write("played", ""));
  ASSERT_TRUE(eventually([&] {
    return read_text_file(scratch / "played").find("started") != std::string::npos;
  })) << read_text_file(scratch / "played");
  std::this_thread::sleep_for(3s);
  const double killed_s = to_seconds(true_time().time_since_epoch() - tai_ahead_of_utc());
  nodes.erase(victim.name);
  ASSERT_EQ(play.wait(1min), 0) << read_text_file(scratch / "played");
  nodes.clear();

  const auto judge = [&] {
    return run_framelock(rehearse({"rehearse", "judge", "--records", scratch.path()}));
  };
  EXPECT_THAT(judge().output, HasSubstr("pictures that never came"));
  text += fmt::format("event = [{{ do = 'kill', node = '{}', unix_s = {} }}]\n", victim.name, killed_s);
  const Outcome told = judge();
  EXPECT_EQ(told.status, 0) << told.output;

  // Under leases most pictures leave over 100 ms early, and a stall may excuse the few that do not. So a
  // small skew must be named when no stall can excuse it, and one that takes in the whole delay must fail
  // regardless.
  const auto record = scratch / (drill::file_stem(survivor) + ".record");
  const auto stalls = scratch / (drill::file_stem(victim) + ".stalls");
  skew_record(record, 40ms);
  std::filesystem::rename(stalls, scratch / "aside");
  const Outcome skewed = judge();
  EXPECT_EQ(skewed.status, 1);
  EXPECT_THAT(skewed.output, testing::ContainsRegex("from " + survivor.name + " left [0-9.]+ ms late"));
  std::filesystem::rename(scratch / "aside", stalls);
  const Duration ahead = show->productions.at(output.production).longest_delay() + 40ms;
  skew_record(record, ahead - 40ms);
  EXPECT_EQ(judge().status, 1);
  text += fmt::format("clock = [{{ node = '{}', ahead_ms = {} }}]\n", survivor.name, to_ms(ahead - 1ms));
  const Outcome corrected = judge();
  EXPECT_EQ(corrected.status, 0) << corrected.output;
}

}  // namespace
}  // namespace framelock
