#include <gtest/gtest.h>

#include "router/production/log.h"
#include "sim/show/disk.h"

namespace framelock::sim {
namespace {

struct NoPort final : Port {
  void send(const Batch& /*batch*/) override {}
  void wake() override {}
};

std::vector<FrameNumber> read_all(const AsRunLog& log) {
  std::vector<FrameNumber> frames;
  AsRunQuery query{.before = {kForever, Id{}}, .most = 700};
  for (AsRunPage page = log.page(query); !page.entries.empty(); page = log.page(query)) {
    for (const AsRun& entry : page.entries) frames.push_back(entry.frame);
    query.before = page.entries.back().place();
  }
  return frames;
}

TEST(AsRunLog, KeepsTheNewestCutsInBoundedSpaceOverRestarts) {
  constexpr FrameNumber kStep = 1000;
  constexpr FrameNumber kCuts = 150 * kStep;
  World world({});
  Disk disk(world, 1);
  NoPort port;
  std::optional<AsRunLog> log;
  for (FrameNumber sealed = kStep; sealed <= kCuts; sealed += kStep) {
    if (sealed % (20 * kStep) == kStep) log.emplace(Id{1}, disk, port);
    ScheduleState state;
    for (FrameNumber frame = sealed - kStep; frame <= sealed + 5; ++frame) state.outputs[Id{2}].cuts[frame];
    log->follow(MonoTime(world.now() - World::kStart), state, sealed);
    world.run_for(5s);
  }

  const std::vector<FrameNumber> frames = read_all(AsRunLog(Id{1}, disk, port));
  ASSERT_EQ(frames.size(), kMaxAsRunEntries);
  EXPECT_EQ(frames.front(), kCuts);
  EXPECT_EQ(frames.back(), kCuts + 1 - kMaxAsRunEntries);
  EXPECT_EQ(frames, read_all(*log));
  EXPECT_EQ(disk.contents.size(), 2);
  for (const auto& [key, volume] : disk.contents)
    EXPECT_LE(volume.ticks.size(), kMaxAsRunEntries / kStep + 1);
}

}  // namespace
}  // namespace framelock::sim
