// A router comes back on a disk whose schedule is not the one that the other two run.
#include <gtest/gtest-spi.h>

#include "as_run_rig.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;

class SpareDisk : public testing::Test {
 protected:
  using Disks = std::array<Disk::Contents, 3>;

  void cut(const std::string& name, int camera) {
    ASSERT_EQ(studio.press(Take{to(camera)}, name).result, Result::kAck);
    studio.world.run_for(5s);
  }
  /// All three routers restart on these. Returns those that they had.
  Disks swap_in(Disks disks) {
    stop_in_order(studio, kRouters);
    for (std::size_t each = 0; each < disks.size(); ++each)
      std::swap(disks.at(each), disk_of(studio, kRouters.at(each)).contents);
    restart(studio, kRouters, studio.show);
    return disks;
  }
  void restart_third_on(const Disk::Contents& disk) {
    kill(studio, "a/r3");
    disk_of(studio, "a/r3").contents = disk;
    start(studio, "a/r3", studio.show);
    studio.world.run_for(40s);
  }
  /// Anna cuts the show, and Bob a rehearsal on empty stores. Returns the show's disks.
  Disks rehearse() {
    cut("anna", 2);
    Disks real = swap_in({});
    cut("bob", 4);
    return real;
  }
  std::vector<std::string> operators() {
    const AsRunResult log = fetch(studio, {});
    EXPECT_EQ(log.failure, "");
    std::vector<std::string> names;
    for (const AsRun& row : log.cuts) {
      if (!row.is_notice()) names.push_back(row.operator_name);
    }
    return names;
  }
  bool is_alarmed(const std::string& router) {
    Machine& machine = studio.cluster.machine(id_of(router));
    return std::ranges::count(machine.node()->status(machine.now()).alarms, "as_run_failing", &Alarm::kind) >
           0;
  }

  Studio studio;
};

TEST_F(SpareDisk, ARehearsalsCutsStayOutOfTheLogOfARunningShow) {
  restart_third_on(swap_in(rehearse())[2]);
  cut("carla", 3);
  EXPECT_THAT(operators(), ElementsAre("anna", "carla"));
  EXPECT_TRUE(is_alarmed("a/r3"));
  EXPECT_FALSE(is_alarmed("a/r1"));

  restart(studio, kRouters, studio.show);
  studio.world.run_for(40s);
  EXPECT_THAT(operators(), ElementsAre("anna", "carla")) << "after a power cut";
  replace_disk(studio, "a/r3", studio.show);
  EXPECT_THAT(operators(), ElementsAre("anna", "carla"));
  EXPECT_FALSE(is_alarmed("a/r3"));
}

TEST_F(SpareDisk, ARehearsalsCutsStayOutOfTheLogAtAColdStart) {
  cut("bob", 4);
  const Disks rehearsal = swap_in({});
  cut("anna", 2);
  stop_in_order(studio, kRouters);
  disk_of(studio, "a/r3").contents = rehearsal[2];
  restart(studio, kRouters, studio.show);
  studio.world.run_for(40s);
  EXPECT_THAT(operators(), ElementsAre("anna"));
}

TEST_F(SpareDisk, ACopyFromBeforeTheScheduleBeganAfreshIsOneOfTheShowsOwn) {
  cut("anna", 2);
  Disks logs = swap_in({});
  const Disk::Contents copy = logs[2];
  for (Disk::Contents& disk : logs) keep_only_the_log(disk);
  swap_in(logs);
  cut("carla", 3);
  restart_third_on(copy);
  EXPECT_FALSE(is_alarmed("a/r3"));
  kill(studio, "a/r1");
  kill(studio, "a/r2");
  EXPECT_THAT(fetch(studio, {}, true).cuts, testing::SizeIs(rows_of(studio, "a/r1").size()));
}

TEST_F(SpareDisk, SoIsOneFromBeforeTheFirstCut) {
  const Disk::Contents copy = disk_of(studio, "a/r3").contents;
  for (const std::string& router : kRouters) {
    kill(studio, router);
    disk_of(studio, router).contents.schedules.clear();
  }
  restart(studio, kRouters, studio.show);
  cut("carla", 3);
  restart_third_on(copy);
  EXPECT_FALSE(is_alarmed("a/r3"));
  EXPECT_THAT(operators(), ElementsAre("carla"));
}

TEST_F(SpareDisk, ALogThatIsHeldBackIsKeptAndJoinsTheOthersOnceItsSchedulesAreDeleted) {
  restart_third_on(rehearse()[2]);
  ASSERT_THAT(operators(), ElementsAre("bob"));
  Disk::Contents disk = disk_of(studio, "a/r3").contents;
  keep_only_the_log(disk);
  restart_third_on(disk);
  EXPECT_THAT(operators(), ElementsAre("anna", "bob"));
}

/// A known fault, which journal/bug-a-spares-rehearsal-enters-the-log.md explains.
TEST_F(SpareDisk, KnownBugARehearsalsCutsAreNotReadWhileTheStartWaits) {
  Disks disks = rehearse();
  stop_in_order(studio, kRouters);
  disk_of(studio, "a/r1").contents = disks[0];
  restart(studio, std::array{kRouters[0], kRouters[2]}, studio.show);
  const std::vector<AsRun> log = fetch(studio, {}, true).cuts;
  ASSERT_EQ(log.at(0).operator_name, "anna");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(log.back().operator_name, "anna"), "bob");
}

TEST_F(SpareDisk, KnownBugARehearsalOfAnotherProductionStaysOutOfTheLog) {
  cut("anna", 2);
  stop_in_order(studio, kRouters);
  Disks real;
  for (std::size_t each = 0; each < real.size(); ++each)
    std::swap(real.at(each), disk_of(studio, kRouters.at(each)).contents);
  const ShowPtr trial = with_text_changed(studio, R"("home")", R"("trial")");
  restart(studio, kRouters, trial);
  reload(studio, trial);
  const Take take{{{id_of("trial/out1"), {id_of("v1/cam4")}}}};
  const Press press{.operator_name = "bob", .sender = "bob", .production = id_of("trial"), .action = take};
  ASSERT_EQ(studio.submit(press).result, Result::kAck);
  studio.world.run_for(5s);
  const Disks rehearsal = swap_in(real);
  reload(studio, studio.show);
  ASSERT_THAT(operators(), ElementsAre("anna"));

  restart_third_on(rehearsal[2]);
  const std::vector<std::string> exported = operators();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(exported, ElementsAre("anna")), "bob");
}

}  // namespace
}  // namespace framelock::sim
