// A camera's sound leaves its gateway in the batches of its picture, whichever of the two comes first.
#include "media/test_tone.h"
#include "venue/venue.h"
#include "whole_show/studio.h"

namespace framelock::sim {
namespace {

const Id kCamera = id_of("v1/cam1");
const Id kSound = id_of("v1/cam1/sound");
constexpr int kFrames = 10;

class RidingSound : public testing::Test {
 protected:
  /// Gives the gateway each frame's parts, this long after their capture, and expects every sound to air.
  void play(Duration sound_after, std::optional<Duration> picture_after) {
    World& world = studio_.world;
    const Show& show = *studio_.show;
    Machine& gateway = world.machine(id_of("v1"));
    auto& venue = dynamic_cast<Venue&>(*gateway.node());
    gateway.cameras_off = {kCamera};
    world.run_for(20ms);
    watch(studio_);
    const FrameNumber first = show.rate.frame_at(world.now()) + 1;
    for (FrameNumber frame = first; frame < first + kFrames; ++frame) {
      world.at(show.rate.capture(frame) + sound_after, [&, frame] {
        venue.deliver(kSound, frame, TestTone(show.sounds.at(kSound)).grain(show.rate, frame));
      });
      if (!picture_after) continue;
      world.at(show.rate.capture(frame) + *picture_after,
               [&, frame] { venue.deliver(kCamera, frame, Buffer(750'000)); });
    }
    world.run_until(show.rate.capture(first + kFrames) + 300ms);
    world.tap = nullptr;
    const Id level = show.outputs.at(kOutput).sound.at(0).flow;
    const auto& rows = studio_.record.streams.at({level, id_of("a/receiver")}).rows;
    EXPECT_EQ(
        std::ranges::count_if(rows, [&](const drill::Row& row) { return row.frame >= first && row.picture; }),
        kFrames);
  }

  void watch(Studio& studio) {
    studio.world.tap = [this](const Machine& sender, const Address& /*from*/, const Batch& batch) {
      if (sender.config().role == Role::kVenue) count(batch);
      return true;
    };
  }

  int riding_packets_ = 0;
  int lone_packets_ = 0;

 private:
  void count(const Batch& batch) {
    std::map<Id, int> packets;
    batch.for_each_packet([&](Bytes bytes) {
      if (const auto packet = Packet::parse(bytes)) ++packets[packet->header.flow];
    });
    (packets.contains(kCamera) ? riding_packets_ : lone_packets_) += packets[kSound];
  }

  Studio studio_{"", "", 30, 8};
};

TEST_F(RidingSound, WaitsALittleForItsPicture) {
  play(0ms, 3ms);
  EXPECT_EQ(lone_packets_, 0);
  EXPECT_EQ(riding_packets_, 41 * kFrames);
}

TEST_F(RidingSound, JoinsAPictureThatHasBegunToLeave) {
  play(2ms, 0ms);
  EXPECT_EQ(lone_packets_, 0);
  EXPECT_EQ(riding_packets_, 41 * kFrames);
}

TEST_F(RidingSound, GoesAloneWithMoreParityIfItsPictureHasNearlyLeft) {
  play(9ms, 0ms);
  EXPECT_EQ(lone_packets_, 59 * kFrames);
}

TEST_F(RidingSound, GoesAloneIfNoPictureComes) {
  play(0ms, std::nullopt);
  EXPECT_EQ(lone_packets_, 59 * kFrames);
}

TEST_F(RidingSound, GoesAloneWhileThePathsAreFull) {
  Studio full(R"({ at_s = 0, for_s = 5, do = "limit", site = "v1", mbps = 60 })", "", 300, 8);
  full.world.run_for(600ms);
  watch(full);
  full.world.run_for(200ms);
  EXPECT_EQ(riding_packets_, 0);
  EXPECT_GT(lone_packets_, 0);
}

}  // namespace
}  // namespace framelock::sim
