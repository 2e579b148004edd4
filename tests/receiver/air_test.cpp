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
  EXPECT_EQ(with("rtp_out_stalled", kOutput, 9), kAbsent);
  EXPECT_EQ(with("rtp_out_refused", "world/out2", 9), kOnAir);
  EXPECT_EQ(with("rtp_out_setup", kOutput, 0), kAbsent);
  EXPECT_EQ(with("rtp_out_setup", kOutput, 9), kOnAir);  // Only its SDP file is lacking.
}

TEST_F(AirOfAReceiver, OutlastsAFewFramesThatTheKernelRefused) {
  hand_on(PlayoutResult::kPicture, 50);
  const auto with = [&](double frames) {
    return air({}, {{{"rtp_out_recent_refused_frames", {{"output", kOutput}}, frames}},
                    {{"rtp_out_refused", kOutput, "why"}}})
        .state;
  };
  EXPECT_EQ(with(4), kOnAir);
  EXPECT_EQ(with(5), kAbsent);
}

TEST_F(AirOfAReceiver, TellsOfOneDestinationThatIsSwitchedOff) {
  hand_on(PlayoutResult::kPicture, 50);
  const auto with_second = [&](double is_off) {
    return air({}, {{{"rtp_out_switched_off", {{"output", kOutput}, {"to", "239.1.1.1:5004"}}, 1},
                     {"rtp_out_switched_off", {{"output", kOutput}, {"to", "239.1.1.2:5004"}}, is_off}},
                    {}});
  };
  EXPECT_EQ(with_second(1).state, kAbsent);
  EXPECT_FALSE(with_second(1).is_partial);
  EXPECT_EQ(with_second(0).state, kAbsent);
  EXPECT_TRUE(with_second(0).is_partial);
}

TEST_F(AirOfAReceiver, IsPartialWhileOneDestinationIsNeitherRefusedNorSwitchedOff) {
  hand_on(PlayoutResult::kPicture, 50);
  const auto with = [&](std::size_t refused, double is_off) {
    return air({}, {{{"rtp_out_switched_off", {{"output", kOutput}, {"to", "239.1.1.1:5004"}}, 0},
                     {"rtp_out_switched_off", {{"output", kOutput}, {"to", "239.1.1.2:5004"}}, is_off}},
                    std::vector<Alarm>(refused, {"rtp_out_refused", kOutput, "why"})});
  };
  EXPECT_EQ(with(1, 0), (Air{kAbsent, "why", 0, true}));
  EXPECT_EQ(with(2, 0), (Air{kAbsent, "why"}));
  EXPECT_EQ(with(1, 1), (Air{kAbsent, "why"}));
}

TEST_F(AirOfAReceiver, IsPartialWhileOneDestinationOfTwoCannotBeSetUp) {
  hand_on(PlayoutResult::kPicture, 50);
  Status outlet{{}, {{"rtp_out_setup", kOutput, "why"}}};
  for (const auto& [to, packets] : {std::pair{"239.1.1.1:5004", 9.0}, {"239.1.1.2:5004", 0.0}}) {
    outlet.add("rtp_out_packets_total", {{"output", kOutput}, {"to", to}}, packets);
    outlet.add("rtp_out_switched_off", {{"output", kOutput}, {"to", to}}, 0);
  }
  const Air said = air({}, outlet);
  EXPECT_EQ(said.state, kAbsent);
  EXPECT_TRUE(said.is_partial);
}

TEST(AirOfSound, TellsOfOneSilentLevelOfTwo) {
  const ShowPtr show =
      parse_show(small_show() + R"(sound = [{ format = "L24/48000/2" }, { format = "L24/48000/2" }])");
  const Output& output = show->outputs.at(id_of(kOutput));
  const auto with_silent = [&](std::size_t levels) {
    AirRecord record;
    MonoTime now;
    for (FrameNumber frame = 1; frame <= 50; ++frame) {
      record.note(now += 20ms, {.output = output.id, .how = PlayoutResult::kPicture, .frame = frame});
      for (std::size_t level = 0; level < output.sound.size(); ++level) {
        PlayoutOutcome sound{
            .output = output.sound[level].flow, .how = PlayoutResult::kPicture, .frame = frame};
        sound.is_silence = level < levels;
        record.note(now, sound);
      }
    }
    return record.judge(now, *show, output, {}).state;
  };
  ASSERT_EQ(with_silent(0), kOnAir);
  ASSERT_EQ(with_silent(2), kSilent);
  EXPECT_EQ(with_silent(1), kSilent);
}

TEST(AirOfTwins, CountsOnlyTheFramesThatBothMissed) {
  Rig rig(replaced(
      small_show(), R"({ address = "10.2.1.100:7000" })",
      R"([{ address = "10.2.1.100:7000" }, { address = "10.2.1.102:7000", twin_of = "receiver" }])"));
  const Output& output = rig.show->outputs.at(id_of(kOutput));
  AirWatch watch(rig.start("london/desk"));
  MonoTime now = rig.machine("london/desk").now();
  watch.watch(now, id_of("world"));
  // It skips six frames from `first`, and reports after `last`.
  const auto hear = [&](const char* twin, FrameNumber first, FrameNumber last, const Status& outlet) {
    AirRecord record;
    for (FrameNumber frame = 1; frame <= last; frame += frame == first ? 6 : 1)
      record.note(now, frame == first ? PlayoutOutcome{output.id, PlayoutResult::kSkipped, 6}
                                      : PlayoutOutcome{.output = output.id, .frame = frame});
    const AirReport report{now,
                           {{output.id, record.judge(now, *rig.show, output, outlet)}},
                           {{output.id, record.failing_leg(now, *rig.show, output, outlet).value()}}};
    EXPECT_EQ(report.outputs.at(output.id).state, kAbsent);
    EXPECT_TRUE(watch.on_report(now, {id_of(twin), Topic::kAir, encode(report)}));
  };
  const auto state_with = [&](FrameNumber second_stop, const Status& outlet = {}) {
    now += 100ms;
    hear("london/receiver", 50, 70, {});
    hear("london/receiver2", second_stop, 73, outlet);
    watch.poll(now);
    return watch.shared().get()->at(output.id).state;
  };
  EXPECT_EQ(state_with(63), kOnAir);
  EXPECT_EQ(state_with(52), kOnAir);
  EXPECT_EQ(state_with(51), kAbsent);
  EXPECT_EQ(state_with(63, {{}, {{"rtp_out_stalled", kOutput, "why"}}}), kAbsent);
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

TEST(AirOfTwins, IsThatOfOneWithADestinationOffAndNotOfOneThatIsFrozenOrSilent) {
  Rig rig(replaced(
      small_show(), R"({ address = "10.2.1.100:7000" })",
      R"([{ address = "10.2.1.100:7000" }, { address = "10.2.1.102:7000", twin_of = "receiver" }])"));
  AirWatch watch(rig.start("london/desk"));
  const MonoTime now = rig.machine("london/desk").now();
  watch.watch(now, id_of("world"));
  const Air in_part{kAbsent, "one is off", 0, true};
  MonoTime at = now;
  for (const Air& worse : {Air{kFrozen}, Air{kSilent}, Air{kAbsent}}) {
    for (const auto& [first, second] : {std::pair(worse, in_part), {in_part, worse}}) {
      at += 200ms;
      for (const auto& [name, air] : {std::pair("london/receiver", first), {"london/receiver2", second}})
        watch.on_report(at, {id_of(name), Topic::kAir, encode(AirReport{at, {{id_of(kOutput), air}}})});
      watch.poll(at);
      EXPECT_EQ(watch.shared().get()->at(id_of(kOutput)), in_part);
    }
  }
}

/// A desk in Madrid watches an output that London makes and hands on.
class AirFromAfar : public testing::Test {
 protected:
  void start(const std::string& text) {
    rig.emplace(text);
    for (const char* venue : {"v1", "v2"}) rig->start(venue).idle = {id_of("london/r1"), id_of("london/r2")};
    rig->start("london/r1");
    rig->start("london/r2");
    watch_.emplace(rig->start("madrid/desk"));
    EXPECT_THAT(states(5s, true), testing::ElementsAre(kOnAir));
  }
  /// Those that it goes through.
  std::vector<Air::State> states(Duration span, bool answers = false) {
    std::vector<Air::State> states;
    for (Duration passed{}; passed < span; passed += 10ms) {
      rig->world.run_for(10ms);
      const MonoTime now = rig->machine("madrid/desk").now();
      watch_->watch(now, id_of("world"));
      const AirReport report{now - 300ms, {{id_of(kOutput), {}}}};
      if (answers) watch_->on_report(now, {id_of("london/receiver"), Topic::kAir, encode(report)});
      for (const Message& message : std::exchange(rig->node("madrid/desk").inbox, {}))
        EXPECT_TRUE(watch_->on_reach(now, message));
      watch_->poll(now);
      const Air* air = lookup(*watch_->shared().get(), id_of(kOutput));
      if (air != nullptr && (states.empty() || states.back() != air->state)) states.push_back(air->state);
    }
    return states;
  }
  std::string cause() const { return watch_->shared().get()->at(id_of(kOutput)).cause; }
  void cut_london_from(const char* site) {
    rig->world.impair({.kind = NetworkEvent::Kind::kCut, .site = id_of("london"), .other = id_of(site)});
  }
  static std::string show_at(int delay_ms) {
    return replaced(three_hub_show(), "outputs = 3", "outputs = 3\nhub = \"london\"\nsurvive = \"router\"") +
           "[network]\ndelay_ms = " + std::to_string(delay_ms);
  }

  std::optional<Rig> rig;

 private:
  std::optional<AirWatch> watch_;
};

TEST_F(AirFromAfar, ASilentReceiverIsOffAirIfItsHubAnswers) {
  start(show_at(20));
  EXPECT_THAT(states(800ms), testing::ElementsAre(kOnAir, kAbsent));
}

TEST_F(AirFromAfar, AHubThatOnlyTheDeskHasLostIsNeverOffAir) {
  start(show_at(150));
  cut_london_from("madrid");
  EXPECT_THAT(states(800ms), testing::ElementsAre(kOnAir, kUnheard));
  cut_london_from("v1");
  EXPECT_THAT(states(15s), testing::ElementsAre(kUnheard));
  rig->world.impair({.kind = NetworkEvent::Kind::kCut, .site = id_of("v2"), .other = id_of("madrid")});
  EXPECT_THAT(states(15s), testing::ElementsAre(kUnheard));
}

TEST_F(AirFromAfar, AReceiverMayAnswerLaterThanItsRoutersAfterAPartition) {
  start(show_at(60));
  const auto part = [&] {
    rig->world.impair({.lasts = 17s, .site = id_of("london"), .other = id_of("madrid")});
    EXPECT_THAT(states(18500ms), testing::ElementsAre(kOnAir, kUnheard));
  };
  part();
  EXPECT_EQ(states(1s, true).back(), kOnAir);
  part();
  EXPECT_EQ(states(3s).back(), kAbsent) << "one that stays silent is off air";
}

TEST_F(AirFromAfar, AHubThatItsVenuesHaveLostTooIsSaidToBeWithinASecondButMayAirAFallback) {
  start(show_at(20));
  rig->world.impair({.kind = NetworkEvent::Kind::kCut, .site = id_of("london")});
  EXPECT_THAT(states(1s), testing::ElementsAre(kOnAir, kUnheard));
  EXPECT_THAT(cause(), testing::HasSubstr("cut off from all that feed it"));
  EXPECT_THAT(states(15s), testing::ElementsAre(kUnheard));
  EXPECT_THAT(cause(), testing::HasSubstr("cut off from all that feed it"));
}

TEST_F(AirFromAfar, AReceiverThatItsRoutersHearIsNotOffAirUntilTheyLoseIt) {
  start(show_at(20));
  rig->start("london/receiver").idle = {id_of("london/r1")};
  states(5s, true);
  EXPECT_THAT(states(3s), testing::ElementsAre(kOnAir, kUnheard));
  states(3s, true);
  rig->machine("london/receiver").kill();
  EXPECT_EQ(states(1s).back(), kAbsent);
}

TEST(AirInTwoHubs, IsPartialOnlyWhileOneHasThePicture) {
  Rig rig(replaced(three_hub_show(), "outputs = 3",
                   R"(output = [{ name = "out1", deliver = ["london", "madrid"] }])"));
  AirWatch watch(rig.start("london/desk"));
  MonoTime now = rig.machine("london/desk").now();
  watch.watch(now, id_of("world"));
  const auto air_with = [&](Air::State london, Air::State madrid) {
    now += 100ms;
    for (const auto& [name, state] : {std::pair{"london/receiver", london}, {"madrid/receiver", madrid}})
      watch.on_report(now,
                      {id_of(name), Topic::kAir, encode(AirReport{now, {{id_of(kOutput), {state, "why"}}}})});
    watch.poll(now);
    return watch.shared().get()->at(id_of(kOutput));
  };
  EXPECT_EQ(air_with(kOnAir, kAbsent),
            (Air{kAbsent, "at madrid/receiver: why. On air at london/receiver", 0, true}));
  EXPECT_EQ(air_with(kFrozen, kAbsent), (Air{kAbsent, "at madrid/receiver: why. Frozen at london/receiver"}));
  EXPECT_EQ(air_with(kFrozen, kFrozen), (Air{kFrozen, "why"}));
}

TEST(AirInTwoHubs, GivesEachCauseOfTheWorstStateAndNamesOnlyTheTwinThatServes) {
  Rig rig(replaced(
      replaced(three_hub_show(), "outputs = 3",
               R"(output = [{ name = "out1", deliver = ["london", "madrid"] }])"),
      R"({ address = "10.2.1.100:7000" })",
      R"([{ address = "10.2.1.100:7000" }, { address = "10.2.1.102:7000", twin_of = "receiver" }])"));
  AirWatch watch(rig.start("london/desk"));
  MonoTime now = rig.machine("london/desk").now();
  watch.watch(now, id_of("world"));
  const auto air_with = [&](const Air& london, const Air& twin, const Air& madrid) {
    now += 100ms;
    for (const auto& [name, air] :
         {std::pair{"london/receiver", london}, {"london/receiver2", twin}, {"madrid/receiver", madrid}})
      watch.on_report(now, {id_of(name), Topic::kAir, encode(AirReport{now, {{id_of(kOutput), air}}})});
    watch.poll(now);
    return watch.shared().get()->at(id_of(kOutput));
  };
  const Air dead{kAbsent, "dead"};
  const Air in_part{kAbsent, "one is off", 0, true};
  EXPECT_EQ(
      air_with(in_part, in_part, dead),
      (Air{kAbsent, "at madrid/receiver: dead. At london/receiver, london/receiver2: one is off", 0, true}));
  EXPECT_EQ(air_with({}, dead, dead).cause, "at madrid/receiver: dead. On air at london/receiver");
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
