// A router comes back on a disk whose schedule is not the one that the other two run.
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
    let_desks_forget(studio);
    restart(studio, kRouters, studio.show);
    return disks;
  }
  void restart_third_on(const Disk::Contents& disk) {
    kill(studio, "a/r3");
    disk_of(studio, "a/r3").contents = disk;
    start(studio, "a/r3", studio.show);
    studio.world.run_for(40s);
  }
  /// Anna cuts the show, and Bob a rehearsal on empty stores. The show goes on with two of its own disks.
  void leave_a_rehearsal_on_the_third() {
    cut("anna", 2);
    const Disks real = swap_in({});
    cut("bob", 4);
    const Disks rehearsal = swap_in(real);
    kill(studio, "a/r3");
    disk_of(studio, "a/r3").contents = rehearsal[2];
    start_in_another_show(studio, "a/r3");
    studio.world.run_for(40s);
  }
  /// All three come back together, the third still in its rehearsal's show.
  void cut_the_power() {
    for (const std::string& router : kRouters) kill(studio, router);
    studio.world.run_for(1s);
    for (const std::string& router : std::span(kRouters).first(2)) start(studio, router, studio.show);
    start_in_another_show(studio, "a/r3");
    studio.world.run_for(40s);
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
  bool is_alarmed(const std::string& router, const std::string& kind = "other_show") {
    Machine& machine = studio.cluster.machine(id_of(router));
    return std::ranges::count(machine.node()->status(machine.now()).alarms, kind, &Alarm::kind) > 0;
  }

  Studio studio;
};

TEST_F(SpareDisk, ARehearsalsCutsStayOutOfTheLogOfARunningShow) {
  leave_a_rehearsal_on_the_third();
  cut("carla", 3);
  EXPECT_THAT(operators(), ElementsAre("anna", "carla"));
  EXPECT_TRUE(is_alarmed("a/r3"));
  EXPECT_FALSE(is_alarmed("a/r1", "as_run_failing"));

  cut_the_power();
  EXPECT_THAT(operators(), ElementsAre("anna", "carla")) << "after a power cut";
  EXPECT_EQ(cuts_of(studio, "a/r3").at(0).operator_name, "bob") << "nothing is deleted";
  replace_disk(studio, "a/r3", studio.show);
  EXPECT_THAT(operators(), ElementsAre("anna", "carla"));
  EXPECT_FALSE(is_alarmed("a/r3"));
}

TEST_F(SpareDisk, ARehearsalsCutsStayOutOfTheLogAtAColdStart) {
  leave_a_rehearsal_on_the_third();
  cut_the_power();
  EXPECT_THAT(operators(), ElementsAre("anna"));
}

TEST_F(SpareDisk, ARehearsalsCutsAreNotReadWhileTheStartWaits) {
  leave_a_rehearsal_on_the_third();
  kill(studio, "a/r2");
  restart(studio, std::span(kRouters).first(1), studio.show);
  const std::vector<AsRun> log = fetch(studio, {}, true).cuts;
  EXPECT_EQ(log.at(0).operator_name, "anna");
  EXPECT_EQ(std::ranges::count(log, "bob", &AsRun::operator_name), 0);
}

TEST_F(SpareDisk, ACopyFromBeforeTheScheduleBeganAfreshIsOneOfTheShowsOwn) {
  cut("anna", 2);
  Disks logs = swap_in({});
  const Disk::Contents copy = logs[2];
  for (Disk::Contents& disk : logs) keep_only_the_log(disk);
  swap_in(logs);
  cut("carla", 3);
  restart_third_on(copy);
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
  EXPECT_EQ(metric(studio, "a/r3", "as_run_copying"), 0);
  EXPECT_THAT(operators(), ElementsAre("carla"));
}

}  // namespace
}  // namespace framelock::sim
