// Drills on real processes and sockets, through the real API.
#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <regex>

#include "support/command.h"

namespace framelock {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

const std::string kTinyDrill = R"(duration_s = 3
video = { mbps = 2 }
venue = [{ name = "v1", cameras = 2 }]
hub = [{ name = "london" }]
production = [{ name = "world", outputs = 1, survive = "router" }]
operators = { count = 2 }
)";

std::vector<std::string> lines_of(const std::filesystem::path& file) {
  std::ifstream in(file);
  std::vector<std::string> lines;
  for (std::string line; std::getline(in, line);) lines.push_back(line);
  return lines;
}

class LiveDrill : public testing::Test {
 protected:
  /// A rare failure can only be traced from its record.
  void TearDown() override {
    if (!HasFailure() || !exists(out)) return;
    const std::filesystem::path kept = scratch.path().string() + "-failed";
    rename(out, kept);
    std::cout << "The record is kept in " << kept << '\n';
  }

  /// Returns the report.
  Json pass(const std::string& file) {
    const Outcome outcome = run_framelock({"drill", SOURCE_DIR "/" + file, "--out", out});
    EXPECT_EQ(outcome.status, 0) << outcome.output;
    Json found = report();
    if (found["stalled_frames"] > 0)
      std::cout << "EXCUSED: stalled_frames = " << found["stalled_frames"] << '\n';
    return found;
  }
  Json report() const { return Json::parse(read_text_file(out / "report.json")); }
  std::string log(const std::string& node) const { return read_text_file(out / (node + ".log")); }
  std::ptrdiff_t starts(const std::string& node) const {
    return std::ranges::count_if(lines_of(out / (node + ".log")),
                                 [](const auto& line) { return line.ends_with("has started"); });
  }

  /// Starts the tiny drill, and returns its children once it is on air, the emulator first.
  std::vector<pid_t> launch() {
    drill.emplace(std::vector<std::string>{FRAMELOCK_PROGRAM, "drill", scratch.write("a.toml", kTinyDrill),
                                           "--out", out},
                  scratch.write("output", ""));
    EXPECT_TRUE(
        eventually([&] { return read_text_file(scratch / "output").find("On air") != std::string::npos; }));
    const std::string pid = std::to_string(drill->pid());
    std::ifstream children("/proc/" + pid + "/task/" + pid + "/children");
    return {std::istream_iterator<pid_t>(children), {}};
  }

  Scratch scratch;
  const std::filesystem::path out = scratch / "out";
  std::optional<Child> drill;
};

TEST_F(LiveDrill, DemoLeavesTheRecordThatOtherProgramsRead) {
  const Json report = pass("drills/demo.toml");
  for (const char* key : {"/passed", "/start_ns", "/initial/world~1out1/0", "/repeats", "/excused_repeats",
                          "/stalled_frames", "/stalls", "/cut_ms/p50", "/wait_ms/p99",
                          "/playout_ms/london~1receiver/world~1out3", "/merged_frames", "/hub_bytes",
                          "/cores/emulator", "/cores/router", "/peak_rss_mb/venue", "/emulator_dropped"}) {
    EXPECT_TRUE(report.contains(Json::json_pointer(key))) << key;
  }
  EXPECT_GT(report["needed_bytes"], 0);
  EXPECT_GT(report["wan_bytes"], report["needed_bytes"]);
  EXPECT_EQ(starts("london-r1"), 2);

  const auto frames = lines_of(out / "frames.csv");
  ASSERT_GT(frames.size(), 3U * 12 * 50 * 2);
  EXPECT_EQ(frames[0], "receiver,from,output,frame,kind,cameras,numbers,captured_ns,intact,at_ns");
  const std::regex row(
      R"(london/receiver,(london/r\d)?,world/out\d,(\d+),(picture,\w+/cam\d,\2,\d{19}|repeat,,,),1,\d{19})"
      R"(|london/receiver,london/r\d,world/out\d,(\d+),withdrawn,\w+/cam\d,\4,\d{19},1,\d{19})");
  for (std::size_t index = 1; index < frames.size(); ++index)
    ASSERT_TRUE(std::regex_match(frames[index], row)) << frames[index];

  const auto switches = lines_of(out / "switches.jsonl");
  ASSERT_EQ(switches.size(), 40U + 30);
  for (const char* key :
       {"id", "operator", "pressed_ns", "answered_ns", "changes", "exact", "warm", "result", "frame"}) {
    EXPECT_TRUE(Json::parse(switches[0]).contains(key)) << key;
  }
}

TEST_F(LiveDrill, BadPaths) { EXPECT_GT(pass("tests/drills/bad-paths.toml")["excused_repeats"], 0); }

TEST_F(LiveDrill, BadRouters) {
  pass("tests/drills/bad-routers.toml");
  for (const char* router : {"london-r1", "london-r2", "london-r3"}) EXPECT_EQ(starts(router), 2);
  EXPECT_THAT(log("london-r3"), HasSubstr("corrupt"));
}

TEST_F(LiveDrill, Impostors) {
  EXPECT_GT(pass("tests/drills/impostors.toml")["meddled_packets"], 1000);
  EXPECT_GE(starts("london-r1"), 2);
}

TEST_F(LiveDrill, Carried) {
  EXPECT_GT(pass("tests/drills/carried.toml")["checks"][6]["checked"], 6 * 5 * 59);
}

TEST_F(LiveDrill, Fallback) { EXPECT_EQ(pass("tests/drills/fallback.toml")["fallbacks"].size(), 3U); }

TEST_F(LiveDrill, LostHubs) { EXPECT_GT(pass("tests/drills/lost-hubs.toml")["excused_repeats"], 4 * 50); }

TEST_F(LiveDrill, Changes) {
  const Json report = pass("tests/drills/changes.toml");
  EXPECT_TRUE(report["playout_ms"]["london/receiver"].contains("world/out4"));
  EXPECT_THAT(read_text_file(out / "frames.csv"), HasSubstr("v1/cam4"));
}

TEST_F(LiveDrill, Reshaping) {
  const Json report = pass("tests/drills/reshaping.toml");
  EXPECT_TRUE(report["playout_ms"]["paris/receiver"].contains("late/out1"));
  EXPECT_THAT(read_text_file(out / "frames.csv"), HasSubstr("london/receiver,london/r4,world/out"));
}

TEST_F(LiveDrill, Upgrade) {
  pass("drills/upgrade.toml");
  for (const char* router : {"london-r1", "london-r2", "london-r3"}) EXPECT_EQ(starts(router), 2);
}

TEST_F(LiveDrill, NewDelay) {
  const Json playout = pass("drills/new-delay.toml")["playout_ms"]["london/receiver"];
  EXPECT_NEAR(playout["world/out1"].get<double>() - playout["news/out1"].get<double>(), 100, 10);
}

const std::string kDarkForASecond =
    kTinyDrill + R"(event = [{ at_s = 1, for_s = 1, do = "cut", site = "v1" }])";

TEST_F(LiveDrill, FailsWhenAFaultHasNoExcuse) {
  const Outcome outcome =
      run_framelock({"drill", scratch.write("a.toml", kDarkForASecond), "--out", out, "--no-stall-watch"});
  EXPECT_EQ(outcome.status, 1);
  EXPECT_THAT(outcome.output, HasSubstr("repeats have no excuse"));
  EXPECT_EQ(report()["passed"], false);
}

// A host that stalls often enough excuses the whole second, so the verdict is held to the stalls that it had.
TEST_F(LiveDrill, ExcusesNoMoreOfAFaultThanItsStallsAllow) {
  const Outcome outcome = run_framelock({"drill", scratch.write("a.toml", kDarkForASecond), "--out", out});
  const Json found = report();
  std::int64_t allowed = 0;
  for (const Json& stall : found["stalls"])
    allowed += Duration(stall[1].get<std::int64_t>() - stall[0].get<std::int64_t>()) / 20ms + 1;
  const auto repeats = found["repeats"].get<std::int64_t>();
  EXPECT_EQ(found["excused_repeats"], 0);
  EXPECT_GE(repeats + std::min(found["stalled_frames"].get<std::int64_t>(), allowed), 40) << outcome.output;
  if (repeats == 0) return;
  EXPECT_EQ(outcome.status, 1);
  EXPECT_THAT(outcome.output, HasSubstr("repeats have no excuse"));
  EXPECT_EQ(found["passed"], false);
}

TEST_F(LiveDrill, FailsWhenANodeDiesByItself) {
  const auto children = launch();
  ASSERT_EQ(children.size(), 7U);
  kill(children[2], SIGKILL);
  EXPECT_EQ(drill->wait(1min), 1);
  EXPECT_THAT(report()["mishaps"].dump(), HasSubstr("london/r1 ended with signal 9"));
}

TEST_F(LiveDrill, LeavesNoChildHoweverItEnds) {
  const auto has_ended = [](pid_t pid) {
    std::string stat;
    std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/stat"), stat);
    return stat.empty() || stat.find(") Z ") != std::string::npos;
  };
  for (const int signal : {SIGINT, SIGTERM, SIGKILL}) {
    const auto children = launch();
    ASSERT_EQ(children.size(), 7U);
    kill(children[2], SIGSTOP);
    drill->signal(signal);
    EXPECT_EQ(drill->wait(1min), 128 + signal);
    EXPECT_TRUE(eventually([&] { return std::ranges::all_of(children, has_ended); }));
  }
}

TEST(Drill, ChangesNothingWhenItCannotRun) {
  const Scratch scratch;
  const Outcome mistake =
      run_framelock({"drill", scratch.write("a.toml", kTinyDrill + "sead = 2"), "--out", scratch / "out"});
  EXPECT_EQ(mistake.status, 2);
  EXPECT_THAT(mistake.output, HasSubstr("a.toml:7: sead: unknown key"));
  EXPECT_FALSE(exists(scratch / "out"));

  create_directory(scratch / "cluster");
  const auto precious = scratch.write("cluster/show.toml", "mine");
  EXPECT_EQ(run_framelock({"drill", scratch.write("a.toml", kTinyDrill), "--out", scratch.path()}).status, 2);
  EXPECT_EQ(read_text_file(precious), "mine");
}

}  // namespace
}  // namespace framelock
