#include <gtest/gtest.h>

#include <numeric>

#include "router/production/log.h"
#include "sim/show/disk.h"

namespace framelock::sim {
namespace {

struct NoPort final : Port {
  void send(const Batch& /*batch*/) override {}
  void wake() override {}
};

std::vector<FrameNumber> read_all(AsRunLog& log) {
  std::vector<FrameNumber> frames;
  for (AsRunQuery query{.before = {kForever, Id{}}, .most = 700};;) {
    log.ask(Id{3}, query);
    const std::vector<AsRun> entries = log.take_replies().at(0).page.entries;
    if (entries.empty()) return frames;
    for (const AsRun& entry : entries) frames.push_back(entry.frame);
    query.before = entries.back().place();
  }
}

class AsRunLogTest : public testing::Test {
 protected:
  static constexpr FrameNumber kStep = 1000;

  /// There is a cut on every frame, and the state's history reaches back over the last two steps.
  void seal_step() {
    sealed += kStep;
    ScheduleState state;
    for (FrameNumber frame = sealed - 2 * kStep; frame <= sealed + 5; ++frame)
      state.outputs[Id{2}].cuts[frame];
    log->follow(MonoTime(world.now() - World::kStart), state, sealed);
    world.run_for(5s);
  }

  void expect_newest(std::size_t count) {
    std::vector<FrameNumber> frames(count);
    std::iota(frames.rbegin(), frames.rend(), sealed + 1 - count);
    EXPECT_EQ(read_all(*log), frames);
  }

  World world{{}};
  Disk disk{world, 1};
  NoPort port;
  std::optional<AsRunLog> log{std::in_place, Id{1}, disk, port};
  FrameNumber sealed = 0;
};

TEST_F(AsRunLogTest, KeepsTheNewestCutsInBoundedSpaceOverRestarts) {
  for (int step = 0; step < 150; ++step) {
    if (step % 20 == 0) log.emplace(Id{1}, disk, port);
    seal_step();
  }
  expect_newest(kMaxAsRunEntries);
  log.emplace(Id{1}, disk, port);
  expect_newest(kMaxAsRunEntries);
}

TEST_F(AsRunLogTest, HasEachCutOnceWhileAFullDiskHasOnlySome) {
  for (int step = 0; step < 3; ++step) seal_step();
  disk.full = 1;
  log.emplace(Id{1}, disk, port);
  for (int step = 0; step < 3; ++step) seal_step();
  expect_newest(6 * kStep);
  disk.full = 0;
  for (int step = 0; step < 2; ++step) seal_step();
  log.emplace(Id{1}, disk, port);
  expect_newest(8 * kStep);
}

}  // namespace
}  // namespace framelock::sim
