#include <gmock/gmock.h>

#include <csignal>

#include "support/command.h"

namespace framelock {
namespace {

TEST(Child, GivesItsStatusAndOutput) {
  const Outcome outcome = run_command({"sh", "-c", "echo out; echo error >&2; exit 3"});
  EXPECT_EQ(outcome.status, 3);
  EXPECT_EQ(outcome.output, "out\nerror\n");
  EXPECT_EQ(run_command({"/no/such/program"}).status, 127);
}

TEST(Child, StopsEvenWhilePaused) {
  Child child({"sleep", "600"});
  child.signal(SIGSTOP);
  EXPECT_EQ(child.stop(60s), 128 + SIGTERM);
}

TEST(Child, OutlivesAReloadAtItsVeryStart) {
  Child child({"sleep", "600"});
  child.signal(SIGHUP);
  EXPECT_EQ(child.stop(60s), 128 + SIGTERM);
}

TEST(Child, IsKilledIfItIgnoresTheRequestToStop) {
  const Scratch scratch;
  Child child({"sh", "-c", "trap '' TERM; echo ready; exec sleep 600"}, scratch / "log");
  ASSERT_TRUE(eventually([&] { return !read_text_file(scratch / "log").empty(); }));
  EXPECT_EQ(child.stop(10ms), 128 + SIGKILL);
}

TEST(Child, DiesWithTheThreadThatStartedIt) {
  const Scratch scratch;
  std::optional<Child> child;
  std::thread([&] {
    child.emplace(std::vector<std::string>{"sh", "-c", "echo ready; exec sleep 600"}, scratch / "log");
    eventually([&] { return !read_text_file(scratch / "log").empty(); });
  }).join();
  EXPECT_EQ(child->wait(60s), 128 + SIGKILL);
}

}  // namespace
}  // namespace framelock
