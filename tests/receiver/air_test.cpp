// What a receiver says that viewers get, and what a desk makes of several receivers.
#include "desk/air_watch.h"
#include "link/rig.h"
#include "receiver/air_record.h"

namespace framelock {
namespace {

using enum Air::State;

constexpr const char* kOutput = "world/out1";

class AirOfAReceiver : public testing::Test {
 protected:
  void hand_on(PlayoutResult how, int frames) {
    for (; frames > 0; --frames)
      record_.note(now_ += 20ms, {.output = id_of(kOutput), .how = how, .frame = ++frame_});
  }
  Air air(Duration later = {}, const Status& outlet = {}) const {
    return record_.judge(now_ + later, *show_, show_->outputs.at(id_of(kOutput)), outlet);
  }

 private:
  ShowPtr show_ = parse_show(small_show());
  AirRecord record_;
  MonoTime now_;
  FrameNumber frame_ = 0;
};

TEST_F(AirOfAReceiver, FreezesOnItsLastPictureAfterATenthOfASecond) {
  hand_on(PlayoutResult::kMarked, 1);
  EXPECT_EQ(air().state, kAbsent);
  hand_on(PlayoutResult::kPicture, 49);
  hand_on(PlayoutResult::kMarked, 4);
  EXPECT_EQ(air().state, kOnAir);
  hand_on(PlayoutResult::kMarked, 1);
  EXPECT_EQ(air().state, kFrozen);
  EXPECT_EQ(air().frozen_on, 50);
  hand_on(PlayoutResult::kPicture, 32);
  EXPECT_EQ(air(), Air{});
  EXPECT_EQ(air(500ms).state, kAbsent);
}

TEST_F(AirOfAReceiver, CountsRepeatsThatPicturesComeBetween) {
  for (int round = 0; round < 10; ++round) {
    hand_on(PlayoutResult::kIncomplete, 1);
    hand_on(PlayoutResult::kPicture, 2);
  }
  EXPECT_EQ(air().state, kFrozen);
}

TEST_F(AirOfAReceiver, IncludesWhatBecameOfTheFramesOnTheWayOut) {
  hand_on(PlayoutResult::kPicture, 50);
  const auto with = [&](const char* alarm, const char* subject, double packets) {
    return air({}, {{{"rtp_out_packets_total", {{"output", kOutput}}, packets}}, {{alarm, subject, "why"}}})
        .state;
  };
  EXPECT_EQ(with("rtp_out_format", kOutput, 9), kFrozen);
  EXPECT_EQ(with("rtp_out_refused", kOutput, 9), kAbsent);
  EXPECT_EQ(with("rtp_out_refused", "world/out2", 9), kOnAir);
  EXPECT_EQ(with("rtp_out_setup", kOutput, 0), kAbsent);
  EXPECT_EQ(with("rtp_out_setup", kOutput, 9), kOnAir);  // Only its SDP file is lacking.
}

TEST(AirOfTwins, IsThatOfTheBetterAndIsUnheardWithinASecondOfTheirHubsSilence) {
  Rig rig(replaced(
      small_show(), R"({ address = "10.2.1.100:7000" })",
      R"([{ address = "10.2.1.100:7000" }, { address = "10.2.1.102:7000", twin_of = "receiver" }])"));
  AirWatch watch(rig.start("london/desk"));
  MonoTime now = rig.machine("london/desk").now();
  const auto hear = [&](const char* receiver, Air::State state) {
    EXPECT_TRUE(watch.on_report(
        now, {id_of(receiver), Topic::kAir, encode(AirReport{now, {{id_of(kOutput), {state}}}})}));
  };
  const auto state_after = [&](Duration span) {
    watch.poll(now += span);
    const Air* air = lookup(*watch.shared().get(), id_of(kOutput));
    return air != nullptr ? std::optional(air->state) : std::nullopt;
  };
  watch.watch(now, id_of("world"));
  EXPECT_EQ(state_after(100ms), std::nullopt);
  hear("london/receiver", kOnAir);
  hear("london/receiver2", kFrozen);
  EXPECT_EQ(state_after(500ms), kOnAir);
  hear("london/receiver2", kFrozen);
  EXPECT_EQ(state_after(400ms), kFrozen);
  EXPECT_EQ(state_after(400ms), kUnheard);
}

TEST(AirWatch, ASilentReceiverIsOffAirOnlyIfTheDeskReachesItsHub) {
  Rig rig(three_hub_show());
  const Output& output = rig.show->outputs.at(id_of(kOutput));
  const Id receiver = output.deliveries.at(0).receiver;
  ASSERT_EQ(rig.show->name_of(receiver), "london/receiver");
  AirWatch watch(rig.start("madrid/desk"));
  rig.start("london/r2");
  const auto state_after = [&](Duration span, bool answers) {
    for (Duration passed{}; passed < span; passed += 10ms) {
      rig.world.run_for(10ms);
      const MonoTime now = rig.machine("madrid/desk").now();
      watch.watch(now, output.production);
      if (answers) watch.on_report(now, {receiver, Topic::kAir, encode(AirReport{now, {{output.id, {}}}})});
      watch.poll(now);
    }
    return watch.shared().get()->at(output.id).state;
  };
  EXPECT_EQ(state_after(5s, true), kOnAir);
  EXPECT_EQ(state_after(800ms, false), kAbsent);
  EXPECT_EQ(state_after(5s, true), kOnAir);
  rig.world.impair({.kind = NetworkEvent::Kind::kCut, .site = id_of("london"), .other = id_of("madrid")});
  EXPECT_EQ(state_after(800ms, false), kUnheard);
}

TEST(AirOfAReturn, CountsOnlyForAnOutputThatGoesNowhereElse) {
  Rig rig(replaced(small_show(), "cameras = 4\n", "cameras = 4\nreceiver.bind = \"10.1.1.2:7000\"\n") +
          R"(output = [{ name = "out1", deliver = ["london", "v1"] }, { name = "out2", deliver = "v1" }])");
  AirWatch watch(rig.start("london/desk"));
  const MonoTime now = rig.machine("london/desk").now();
  watch.watch(now, id_of("world"));
  watch.on_report(now,
                  {id_of("london/receiver"), Topic::kAir, encode(AirReport{now, {{id_of(kOutput), {}}}})});
  const Airs frozen{{id_of(kOutput), {kFrozen}}, {id_of("world/out2"), {kFrozen}}};
  watch.on_report(now, {id_of("v1/receiver"), Topic::kAir, encode(AirReport{now, frozen})});
  watch.poll(now);
  EXPECT_EQ(watch.shared().get()->at(id_of(kOutput)).state, kOnAir);
  EXPECT_EQ(watch.shared().get()->at(id_of("world/out2")).state, kFrozen);
}

}  // namespace
}  // namespace framelock
