// A cut reaches back to frames that the hub took in before a router died. None of them may be lost.
#include "whole_show/studio.h"

namespace framelock::sim {
namespace {

void kill_and_cut(int router, int phase_ms) {
  Studio studio(drill::parse_drill(R"(
      video = { fps = "12000/1001", mbps = 5, sound_channels = 2 }
      venue = [{ name = "v1", cameras = 2, gateways = 2 }]
      hub = [{ name = "a" }]
      network = { paths = 2, delay_ms = 1, loss = 0 }
      production = [{ name = "home", outputs = 1, delay_ms = 700, carry = "all" }])"));
  const Show& show = *studio.show;
  World& world = studio.world;
  world.run_until(show.rate.capture(show.rate.frame_at(world.now() + 1s)) + phase_ms * 1ms);
  const FrameNumber first = studio.leaving_in(0s);
  const FrameNumber end = studio.leaving_in(1500ms);
  studio.cluster.stop(id_of(fmt::format("a/r{}", router)));
  ASSERT_EQ(studio.press(Take{to(2)}).result, Result::kAck);
  EXPECT_EQ(studio.shown(end), "v1/cam2");
  const auto has_aired = [&](const drill::Row& row) {
    return row.frame >= first && row.frame < end && row.picture;
  };
  for (const Id flow : {kOutput, show.outputs.at(kOutput).sound.at(0).flow}) {
    const auto& rows = studio.record.streams.at({flow, id_of("a/receiver")}).rows;
    EXPECT_EQ(std::ranges::count_if(rows, has_aired), end - first) << (flow == kOutput ? "picture" : "sound");
  }
}

class CutAtADeath : public testing::TestWithParam<int> {};

TEST_P(CutAtADeath, CostsNoFrameAtAnyMomentOfALongPeriod) {
  for (int phase_ms = 0; phase_ms < 84; phase_ms += 7) {
    SCOPED_TRACE(phase_ms);
    kill_and_cut(GetParam(), phase_ms);
  }
}

INSTANTIATE_TEST_SUITE_P(EachRouter, CutAtADeath, testing::Values(1, 2, 3));

}  // namespace
}  // namespace framelock::sim
