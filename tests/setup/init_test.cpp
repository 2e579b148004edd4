#include <nlohmann/json.hpp>

#include "access/token_file.h"
#include "show/setting.h"
#include "show/shows.h"
#include "support/command.h"

namespace framelock {
namespace {

using testing::HasSubstr;

TEST(Init, WritesAShowThatPassesTheCheck) {
  const Scratch scratch;
  ASSERT_EQ(run_framelock({"init", scratch / "cup", "--hubs", "3"}).status, 0);
  const Outcome check = run_framelock({"check", scratch / "cup/show.toml"});
  EXPECT_EQ(check.status, 0);
  EXPECT_THAT(check.output, HasSubstr("held by hub1/r1, hub2/r1 and hub3/r1"));
  EXPECT_THAT(check.output, HasSubstr("17 of the 17 nodes have their bundle"));
  EXPECT_THAT(check.output, testing::Not(HasSubstr("Warning")));
}

TEST(Init, LeavesNoSupervisorsTokenThatNeverExpires) {
  const Scratch scratch;
  ASSERT_EQ(run_framelock({"init", scratch / "cup"}).status, 0);
  const KnownTokens tokens = read_token_file(scratch / "cup/secrets");
  const Grant& grant = tokens.shared.grants.begin()->second;
  ASSERT_TRUE(grant.supervisor);
  EXPECT_FALSE(grant.has_expired(std::time(nullptr) + std::chrono::days(29) / 1s));
  EXPECT_TRUE(grant.has_expired(std::time(nullptr) + std::chrono::days(31) / 1s));
}

TEST(Init, ChangesNothingWhenItRefuses) {
  const Scratch scratch;
  scratch.write("show.toml", "mine");
  EXPECT_THAT(run_framelock({"init", scratch.path()}).output, HasSubstr("is already there"));
  EXPECT_EQ(read_text_file(scratch / "show.toml"), "mine");
  EXPECT_EQ(run_framelock({"init", scratch / "new", "--address", "127.0.0.1:65500"}).status, 2);
  EXPECT_EQ(run_framelock({"init", scratch / "new", "--mbps", "0"}).status, 2);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(scratch.path()), {}), 1);
}

TEST(Check, TellsAFileThatCannotBeReadFromAShowThatCannotWork) {
  const Scratch scratch;
  const Outcome unreadable = run_framelock({"check", scratch.write("a.toml", small_show() + "dely_ms = 90")});
  EXPECT_EQ(unreadable.status, 2);
  EXPECT_THAT(unreadable.output, HasSubstr("a.toml:23: production.dely_ms: unknown key"));
  EXPECT_EQ(run_framelock({"check", scratch.write("b.toml", small_show() + "delay_ms = 90")}).status, 1);
}

TEST(Check, PrintsNothingButJsonWhenAskedAndKeepsItsStatus) {
  const Scratch scratch;
  const Outcome check =
      run_framelock({"check", "--json", scratch.write("next.toml", small_show() + "delay_ms = 90")});
  EXPECT_EQ(check.status, 1);
  const auto report = nlohmann::json::parse(check.output);
  EXPECT_THAT(report.at("mistakes").at(0).get<std::string>(), HasSubstr("need a delay"));
  EXPECT_EQ(report.at("nodes").size(), 7U);
}

TEST(Check, SaysWhatAChangeOnAirWillTake) {
  const Scratch scratch;
  const auto from_running = [&](const std::string& next) {
    return run_framelock(
        {"check", scratch.write("next.toml", next), "--from", scratch.write("show.toml", small_show())});
  };
  const Outcome moved = from_running(replaced(small_show(), "10.2.1.2:", "10.2.1.9:") + venue_text(3, 1));
  EXPECT_EQ(moved.status, 0);
  EXPECT_THAT(moved.output, HasSubstr("london/r2 must be restarted"));
  EXPECT_THAT(moved.output, HasSubstr("v3 is new"));
  EXPECT_EQ(from_running(small_show() + "delay_ms = 300").status, 1);
}

TEST(Examples, WriteOnlyWhereThePackagedUnitsMay) {
  const std::string tmpfiles = read_text_file(SOURCE_DIR "/packaging/tmpfiles.conf");
  const auto expect_writable = [&](const std::filesystem::path& path) {
    if (path.string().starts_with("/var/lib/framelock/")) return;
    const auto folder = *path.lexically_relative("/etc/framelock").begin();
    EXPECT_THAT(tmpfiles, HasSubstr("L /etc/framelock/" + folder.string() + " ")) << path;
  };
  for (const auto& entry : std::filesystem::directory_iterator(SOURCE_DIR "/examples")) {
    if (entry.path().extension() != ".toml") continue;
    const ShowPtr show = parse_show(read_text_file(entry.path()), "/etc/framelock/show.toml");
    for (const auto& [id, node] : show->nodes) {
      if (node.role == Role::kRouter) expect_writable(node.store);
    }
    for (const auto& [id, output] : show->outputs) {
      for (const Delivery& delivery : output.deliveries) {
        for (const RtpOutput& rtp : delivery.rtp) expect_writable(rtp.sdp);
      }
    }
  }
}

TEST(Examples, PassTheCheck) {
  int examples = 0;
  for (const auto& entry : std::filesystem::directory_iterator(SOURCE_DIR "/examples")) {
    if (entry.path().extension() != ".toml") continue;
    const Outcome check = run_framelock({"check", entry.path()});
    EXPECT_EQ(check.status, 0) << check.output;
    ++examples;
  }
  EXPECT_GT(examples, 0);
}

}  // namespace
}  // namespace framelock
