#include "router/fallback_watch.h"

#include <gtest/gtest.h>

#include "schedule/sound_levels.h"

namespace framelock {
namespace {

constexpr FrameNumber kSecond = 50;
constexpr FrameNumber kLastPicture = 1000;
constexpr int kFellow = 1;
constexpr int kThird = 2;

/// A replica whose camera stops after kLastPicture. The test plays the other two routers.
class RepeatingReplica {
 public:
  explicit RepeatingReplica(Duration after) {
    show_.rate = {kSecond, 1};
    production_.routers = {id_of("a/r1"), id_of("b/r1"), id_of("c/r1")};
    Output& output = show_.outputs[output_];
    output.id = output_;
    output.initial = {id_of("v1/cam1")};
    output.replicas = {production_.routers[0], production_.routers[kFellow]};
    output.fallback = {{id_of(kBlackStill)}, after};
    state_.outputs[output_].cuts[0].cameras = {id_of("v1/cam1")};
    watch_.note({.output = output_, .how = SendResult::kPicture, .frame = kLastPicture}, state_);
  }

  /// An answer to this replica's question.
  void hear(int member, FrameNumber at, std::vector<FrameNumber> last_had = {}) {
    SightingsMessage echo{.members = std::vector<Sightings>(3)};
    echo.members[0] = {.at = at, .asks = {output_}};
    watch_.hear(kForever, echo);
    overhear(member, at, std::move(last_had));
  }

  /// An answer to another's.
  void overhear(int member, FrameNumber at, std::vector<FrameNumber> last_had = {}) {
    SightingsMessage message{.members = std::vector<Sightings>(3)};
    message.members[member] = {.at = at, .last_had = {{output_, std::move(last_had)}}};
    watch_.hear(kForever, message);
  }

  /// The frame that is leaving when it first proposes a fallback. `news` is called before each.
  FrameNumber falls_back_at(const std::function<void(FrameNumber leaving)>& news) {
    for (FrameNumber leaving = kLastPicture + 2; leaving < kLastPicture + 20 * kSecond; ++leaving) {
      if (leaving == kLastPicture + 3) leaving += standstill;
      const std::uint32_t all_layers = (1U << state_.outputs.at(output_).layers()) - 1;
      watch_.note(
          {.output = output_, .how = SendResult::kRepeat, .frame = leaving - 1, .missing_levels = all_layers},
          state_);
      news(leaving);
      if (decides(leaving)) return leaving;
    }
    return kForever;
  }

  void give_sound(const std::string& camera, SoundFormat format = {}) {
    const Id sound = show_.cameras[id_of(camera)].sound = id_of(camera + "/sound");
    show_.sounds[sound].format = format;
    production_.venues = {show_.sounds[sound].venue};
  }

  /// Gives the output a level that follows the picture, and cuts it to `camera` for one frame, whose sound
  /// comes.
  void get_sound_of(const std::string& camera, FrameNumber frame) {
    for (const std::string name : {"v1/cam1", "v1/cam2"}) give_sound(name);
    show_.outputs.at(output_).sound.resize(1);
    OutputState& state = state_.outputs.at(output_);
    state.sound_levels = 1;
    state.cuts[0].cameras = state.cuts[frame + 1].cameras = {id_of("v1/cam1"), kFollow};
    state.cuts[frame].cameras = {id_of(camera), kFollow};
    watch_.note_sound({.output = output_, .essence = Essence::kSound},
                      {.how = SendResult::kPicture, .frame = frame, .cut = frame}, state_);
  }
  /// As `get_sound_of`, for a split screen whose level follows the second layer.
  void split(FrameNumber frame) {
    give_sound("v1/cam2");
    Output& output = show_.outputs.at(output_);
    output.initial.push_back(id_of("v1/cam2"));
    output.sound.emplace_back().layer = 1;
    OutputState& state = state_.outputs.at(output_);
    state.sound_levels = 1;
    state.cuts[0].cameras = {id_of("v1/cam1"), id_of("v1/cam2"), kFollow};
    watch_.note({.output = output_, .how = SendResult::kPicture, .frame = kLastPicture}, state_);
    watch_.note_sound({.output = output_, .essence = Essence::kSound},
                      {.how = SendResult::kPicture, .frame = frame}, state_);
  }
  /// An operator has taken the dead camera back. Its level's sound has been missing for a second, and has a
  /// spare.
  void overrule() {
    get_sound_of("v1/cam1", kLastPicture - kSecond);
    show_.outputs.at(output_).sound[0].fallback = {id_of("v1/spare")};
    Cuts& cuts = state_.outputs.at(output_).cuts;
    cuts = {{0, {}}};
    cuts[0].cameras = {id_of("v1/cam1"), kFollow};
    cuts[0].lost = {id_of("v1/cam1"), kNotNamed};
    watch_ = FallbackWatch(0);
    for (FrameNumber frame = kLastPicture - kSecond; frame <= kLastPicture; ++frame) {
      watch_.note_sound({.output = output_, .essence = Essence::kSound},
                        {.how = SendResult::kRepeat, .frame = frame, .missing_levels = 1}, state_);
    }
  }

  /// The output has two fallbacks, and has gone to that one.
  void stand_on(const std::string& fallback, bool gives_pictures) {
    show_.outputs.at(output_).fallback.sources = {id_of("v1/cam2"), id_of("v1/cam3")};
    Cuts& cuts = state_.outputs.at(output_).cuts;
    const FrameNumber since = cuts.rbegin()->first + 1;
    cuts[since].cameras = {id_of(fallback)};
    cuts[since].lost = {id_of("v1/cam1")};
    cut_ = since;
    if (gives_pictures)
      watch_.note({.output = output_, .how = SendResult::kPicture, .frame = leaving_++, .cut = since},
                  state_);
  }
  /// What it proposes within two seconds of repeats, if anything.
  Id goes_on_to() {
    for (const FrameNumber end = leaving_ + 2 * kSecond; ++leaving_ < end;) {
      watch_.note({.output = output_,
                   .how = SendResult::kRepeat,
                   .frame = leaving_ - 1,
                   .cut = cut_,
                   .missing_levels = 1},
                  state_);
      hear(kFellow, leaving_, {0});
      if (decides(leaving_)) return proposed().front();
    }
    return kNotNamed;
  }

  /// For how many frames the router stops, just after its last picture.
  FrameNumber standstill = 0;
  Id arriving{};  ///< Off air.

  Sources proposed() const { return std::get<Take>(proposals_.at(0).action).changes.at(output_); }
  Id proposed_sound() const { return std::get<Take>(proposals_.at(0).action).changes.at(output_).at(1); }

 private:
  bool decides(FrameNumber leaving) {
    const FallbackWatch::Scene scene{.show = show_,
                                     .production = production_,
                                     .state = state_,
                                     .committed = leaving,
                                     .leaving = leaving,
                                     .is_usable = [](const Output&, Id) { return true; },
                                     .is_shed = [](Id) { return false; },
                                     .is_arriving = [&](Id source) { return source == arriving; }};
    watch_.tell(scene, 0);
    proposals_ = watch_.decide(scene);
    return !proposals_.empty();
  }

  FrameNumber leaving_ = kLastPicture + 1;
  FrameNumber cut_ = 0;
  Id output_ = id_of("world/out1");
  Show show_;
  Production production_;
  ScheduleState state_;
  FallbackWatch watch_{0};
  std::vector<Command> proposals_;
};

TEST(FallbackWatch, CountsItsFellowsSilenceFromTheThirdRoutersFirstAnswer) {
  constexpr FrameNumber kHealed = kLastPicture + 3 * kSecond;
  RepeatingReplica replica(100ms);
  const auto news = [&](FrameNumber now) {
    if (now >= kHealed) replica.hear(kThird, now);
  };
  EXPECT_EQ(replica.falls_back_at(news), kHealed + kSecond);
}

TEST(FallbackWatch, CountsNoSilenceWhileNobodyHearsItsQuestion) {
  RepeatingReplica replica(100ms);
  EXPECT_EQ(replica.falls_back_at([&](FrameNumber now) { replica.overhear(kThird, now); }), kForever);
}

TEST(FallbackWatch, TakesNoBreakInItsOwnLinksForItsFellowsDeath) {
  constexpr FrameNumber kBroken = kLastPicture + 2 * kSecond;
  for (FrameNumber length = 1; length < 2 * kSecond; ++length) {
    RepeatingReplica replica(100ms);
    // The third router is the nearer, so it is heard last before the break and first after it.
    const auto news = [&](FrameNumber now) {
      if (now < kBroken || now >= kBroken + length) replica.hear(kThird, now);
      if (now < kBroken - 3 || now >= kBroken + length + 3) replica.hear(kFellow, now, {now - 1});
    };
    EXPECT_EQ(replica.falls_back_at(news), kForever) << length;
  }
}

TEST(FallbackWatch, WaitsUntilBothReplicasHaveLackedTheSameFrames) {
  constexpr FrameNumber kAgeOfNews = 3;
  RepeatingReplica replica(100ms);
  const auto news = [&](FrameNumber now) { replica.hear(kFellow, now - kAgeOfNews, {kLastPicture - 10}); };
  EXPECT_EQ(replica.falls_back_at(news), kLastPicture + 1 + kSecond / 10 + kAgeOfNews);
}

TEST(FallbackWatch, HoldsASoundOnlyIfThatVerySoundCameLately) {
  for (const auto& [camera, held] : {std::pair("v1/cam1", id_of("v1/cam1/sound")), {"v1/cam2", kNotNamed}}) {
    RepeatingReplica replica(100ms);
    replica.get_sound_of(camera, kLastPicture + 5);
    replica.falls_back_at([&](FrameNumber now) { replica.hear(kFellow, now, {kLastPicture}); });
    EXPECT_EQ(replica.proposed_sound(), held) << camera;
  }
}

// The schedule would refuse the whole fallback for it.
TEST(FallbackWatch, HoldsNoSoundThatDoesNotFitItsLevel) {
  RepeatingReplica replica(100ms);
  replica.get_sound_of("v1/cam1", kLastPicture + 5);
  replica.give_sound("v1/cam1", {.channels = 1});
  replica.falls_back_at([&](FrameNumber now) { replica.hear(kFellow, now, {kLastPicture}); });
  EXPECT_EQ(replica.proposed(), (Sources{id_of(kBlackStill), kNotNamed}));
}

TEST(FallbackWatch, GivesAVenueAsLongToSendAgainAsItStoodStillItself) {
  RepeatingReplica replica(100ms);
  replica.standstill = 4 * kSecond;
  const FrameNumber at =
      replica.falls_back_at([&](FrameNumber now) { replica.hear(kFellow, now, {kLastPicture}); });
  EXPECT_GT(at, kLastPicture + 8 * kSecond);
  EXPECT_LT(at, kLastPicture + 9 * kSecond);
}

TEST(FallbackWatch, LeavesALaterLayerWhoseSoundItWouldHoldToACutOfItsOwn) {
  RepeatingReplica replica(100ms);
  replica.split(kLastPicture + 5);
  replica.falls_back_at([&](FrameNumber now) { replica.hear(kFellow, now, {kLastPicture, kLastPicture}); });
  EXPECT_EQ(replica.proposed(), (Sources{id_of(kBlackStill), kNotNamed, kNotNamed}));
}

TEST(FallbackWatch, TriesAHollowFallbackAgainOnceAnotherHasBeenOnAir) {
  for (const bool gives_pictures : {true, false}) {
    RepeatingReplica replica(100ms);
    replica.stand_on("v1/cam2", false);
    ASSERT_EQ(replica.goes_on_to(), id_of("v1/cam3"));
    replica.stand_on("v1/cam3", gives_pictures);
    EXPECT_EQ(replica.goes_on_to(), gives_pictures ? id_of("v1/cam2") : kNotNamed);
  }
}

TEST(FallbackWatch, TriesAHollowFallbackAgainOnceItsFramesComeWhole) {
  RepeatingReplica replica(100ms);
  replica.stand_on("v1/cam2", false);
  ASSERT_EQ(replica.goes_on_to(), id_of("v1/cam3"));
  replica.stand_on("v1/cam3", false);
  ASSERT_EQ(replica.goes_on_to(), kNotNamed);
  replica.arriving = id_of("v1/cam2");
  EXPECT_EQ(replica.goes_on_to(), id_of("v1/cam2"));
}

TEST(FallbackWatch, TakesADeadSoundToItsSpareUnderAPictureThatIsOverruled) {
  RepeatingReplica replica(100ms);
  replica.overrule();
  ASSERT_NE(replica.falls_back_at([&](FrameNumber now) { replica.hear(kFellow, now, {0, 0}); }), kForever);
  EXPECT_EQ(replica.proposed(), (Sources{kNotNamed, id_of("v1/spare")}));
}

TEST(FallbackWatch, WaitsItsWholeTimeAfterTheLastPictureOfAFellowThatDies) {
  constexpr FrameNumber kDied = kLastPicture + 6 * kSecond;
  RepeatingReplica replica(5s);
  const auto news = [&](FrameNumber now) {
    replica.hear(kThird, now);
    if (now <= kDied) replica.hear(kFellow, now, {now - 1});
  };
  EXPECT_EQ(replica.falls_back_at(news), kDied + 5 * kSecond);
}

}  // namespace
}  // namespace framelock
