// Real nodes in the simulated world, and what twin receivers hand on of each level.
#include <spdlog/spdlog.h>

#include "desk/desk.h"
#include "link/rig.h"
#include "media/test_tone.h"
#include "receiver/receiver.h"
#include "router/router.h"
#include "schedule/ledger.h"
#include "schedule/sound_levels.h"
#include "sim/show/founding.h"
#include "venue/venue.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const Id kOutput = id_of("world/out1");
constexpr std::string_view kLevels = R"(
  sound = [{ format = "L24/48000/2" },
           { format = "L24/48000/2", follow = "venue" },
           { format = "L16/48000/1", initial = "v1/voice" }]
  data = {})";

/// v1/cam3 has no sound, and v1/cam4's has too many channels.
std::string show_text(std::string_view levels) {
  return "name = \"cup\"\nvideo = { mbps = 0.5, fps = \"60000/1001\" }\nnetwork = { delay_ms = 20 }\n" +
         venue_text(1, 4) + R"(
    camera = [{ name = "cam1", sound.format = "L24/48000/2", data.rtp = "239.1.1.1:5004" },
              { name = "cam2", sound.format = "L24/48000/2" },
              { name = "cam4", sound.format = "L24/48000/8" }]
    sound = [{ name = "mix", format = "L24/48000/2" }, { name = "voice", format = "L16/48000/1" }]
  )" + venue_text(2, 1) +
         R"(
    camera = [{ name = "cam1", sound.format = "L24/48000/2" }]
    sound = [{ name = "mix", format = "L24/48000/2" }, { name = "voice", format = "L16/48000/1" }]
  )" + hub_text("london", 1) +
         R"(
    [[hub]]
    name = "madrid"
    receiver = [{ address = "10.2.2.1:7000" }, { address = "10.2.2.2:7000", twin_of = "receiver" }]
    [[production]]
    name = "world"
    deliver = ["london", "madrid"]
    [[production.output]]
    name = "out1"
    initial = "v1/cam1"
  )" + std::string(levels);
}

struct Tape final : Outlet {
  struct Frame {
    bool repeat = false;
    Buffer bytes;
    bool operator==(const Frame&) const = default;
  };
  using Track = std::map<FrameNumber, Frame>;

  void hand_on(const Playout& playout) override {
    Frame& frame = tracks[{playout.essence, playout.level}][playout.frame] = {playout.repeat};
    if (!playout.layers.empty()) playout.layers.front()->copy_to(frame.bytes);
  }
  PerLayer count_packets(const Show& /*show*/, const Output& /*output*/,
                         std::span<const GrainPtr> /*layers*/) const override {
    return {1};
  }

  std::map<std::pair<Essence, std::size_t>, Track> tracks;
};

class SoundLevels : public testing::Test, public Rig {
 protected:
  explicit SoundLevels(std::string_view levels = kLevels) : Rig(show_text(levels)) {
    spdlog::set_level(spdlog::level::off);
    for (Machine& each : world.machines()) {
      const NodeConfig& config = each.config();
      if (config.role == Role::kVenue) each.start<Venue>(show);
      if (config.role == Role::kRouter)
        each.start<Router>(show, found_eras(disks_.emplace_back(world, 1), *show, each.config().id));
      if (config.role == Role::kDesk) each.start<Desk>(show);
      if (config.role == Role::kReceiver) start_receiver(config.name);
    }
    world.run_for(3s);
  }
  ~SoundLevels() override {
    for (Machine& each : world.machines()) each.kill();
  }

  void start_receiver(const std::string& name) { machine(name).start<Receiver>(show).connect(tapes[name]); }
  Desk& desk() { return dynamic_cast<Desk&>(*machine("london/desk").node()); }
  FrameNumber present() { return show->rate.frame_at(world.now()); }

  FrameNumber press(Action action) {
    std::optional<Answer> answer;
    desk().post([&](MonoTime now) {
      desk().submit(
          now, {.operator_name = "anna", .sender = "anna", .production = id_of("world"), .action = action},
          [&](const Answer& given) { answer = given; });
    });
    world.run_until([&] { return answer.has_value(); }, 1min);
    EXPECT_EQ(answer.value().result, Result::kAck) << explain(answer.value().reason);
    return answer.value().frame;
  }
  /// Returns its frame, once that has been handed on.
  FrameNumber take(Sources sources) {
    const FrameNumber frame = press(Take{{{kOutput, std::move(sources)}}});
    world.run_until(show->rate.capture(frame) + 400ms);
    return frame;
  }

  const Tape::Frame& played(Essence essence, FrameNumber frame, std::size_t level = 0) {
    return tapes.at("london/receiver").tracks.at({essence, level}).at(frame);
  }
  /// For each level, the sound that its samples name, and how they differ from that sound's.
  std::vector<std::string> heard(FrameNumber frame) {
    std::vector<std::string> levels;
    for (std::size_t level = 0; level < show->outputs.at(kOutput).sound.size(); ++level) {
      const bool is_lacking = played(Essence::kSound, frame, level).repeat;
      const Buffer& bytes = played(Essence::kSound, frame, level).bytes;
      const SoundFrame sound = read_sound(bytes).value();
      const Sound* source = lookup(show->sounds, read_tone_label(sound).value().source);
      const std::size_t samples = samples_in(show->rate, frame);
      const Buffer pure =
          source != nullptr ? TestTone(*source).grain(show->rate, frame) : Buffer(bytes.size());
      const auto is_pure_from = [&](std::size_t sample) {
        const std::size_t rest = (samples - sample) * sound.format.sample_bytes();
        return std::ranges::equal(Bytes(bytes).last(rest), Bytes(pure).last(rest));
      };
      levels.push_back((source != nullptr ? source->name
                        : is_lacking      ? "missing"
                                          : "silence") +
                       (is_pure_from(0)                       ? ""
                        : is_pure_from(fade_samples(samples)) ? " after a fade"
                                                              : " spoilt"));
    }
    return levels;
  }
  std::string alarm(std::string_view kind, const std::string& node = "london/receiver") {
    Machine& witness = machine(node);
    const Status status = witness.node()->status(witness.now());
    const auto found = std::ranges::find(status.alarms, kind, &Alarm::kind);
    return found != status.alarms.end() ? found->subject + ": " + found->text : "";
  }

  std::map<std::string, Tape> tapes;
  std::deque<Disk> disks_;
};

TEST_F(SoundLevels, FollowTheCameraOrItsVenueOnTheFrameOfTheCut) {
  FrameNumber cut = take({id_of("v1/cam2")});
  EXPECT_THAT(heard(cut - 1), ElementsAre("v1/cam1/sound", "v1/mix", "v1/voice"));
  EXPECT_THAT(heard(cut), ElementsAre("v1/cam2/sound after a fade", "v1/mix", "v1/voice"));
  cut = take({id_of("v2/cam1")});
  EXPECT_THAT(heard(cut), ElementsAre("v2/cam1/sound after a fade", "v2/mix after a fade", "v1/voice"));
  EXPECT_THAT(heard(cut + 1), ElementsAre("v2/cam1/sound", "v2/mix", "v1/voice"));

  const auto first_word = [&](const Buffer& grain) {
    return read_word({}, read_sound(grain).value().samples, 2 * 95);
  };
  const auto tone = [&](const char* name) {
    return first_word(TestTone(*find_sound(*show, name)).grain(show->rate, cut));
  };
  EXPECT_NEAR(first_word(played(Essence::kSound, cut).bytes), (tone("v1/cam2") + tone("v2/cam1")) / 2.0, 1)
      << "half way through the fade, it is half of each";
}

TEST_F(SoundLevels, StayWarmWithACameraOnPreview) {
  press(Preview{{{kOutput, {id_of("v2/cam1")}}}});
  world.run_for(1s);
  const FrameNumber pressed = present();
  const FrameNumber cut = take({id_of("v2/cam1")});
  EXPECT_LT(cut, pressed) << "it was captured before the take";
  EXPECT_THAT(heard(cut), ElementsAre("v2/cam1/sound after a fade", "v2/mix after a fade", "v1/voice"));
}

TEST_F(SoundLevels, AreBrokenAwayUntilTheyAreToldToFollow) {
  const FrameNumber away = take({kNotNamed, id_of("v2/mix"), kNotNamed, id_of("v2/voice")});
  EXPECT_THAT(heard(away), ElementsAre("v2/mix after a fade", "v1/mix", "v2/voice after a fade"));
  EXPECT_THAT(heard(take({id_of("v1/cam2")})), ElementsAre("v2/mix", "v1/mix", "v2/voice"));
  EXPECT_THAT(heard(take({kNotNamed, kFollow, kFollow, kFollow})),
              ElementsAre("v1/cam2/sound after a fade", "v1/mix", "v1/voice after a fade"));
}

TEST_F(SoundLevels, AreSilentUnderTheRoutersAlarmOnACameraWithoutSound) {
  const FrameNumber cut = take({id_of("v1/cam3")});
  EXPECT_THAT(heard(cut), ElementsAre("silence after a fade", "v1/mix", "v1/voice"));
  EXPECT_THAT(heard(cut + 1), ElementsAre("silence", "v1/mix", "v1/voice"));
  EXPECT_EQ(alarm("sound_missing") + alarm("sound_format"), "");
  EXPECT_THAT(alarm("sound_missing", "london/r1"),
              HasSubstr("sound1: Silence is on air: it follows v1/cam3"));
  take({id_of("v1/cam2")});
  EXPECT_EQ(alarm("sound_missing", "london/r1"), "");
}

TEST_F(SoundLevels, OfTheWrongFormatCostNoPicture) {
  const FrameNumber cut = take({id_of("v1/cam4")});
  EXPECT_THAT(heard(cut + 1), ElementsAre("missing", "v1/mix", "v1/voice"));
  EXPECT_FALSE(played(Essence::kPicture, cut + 1).repeat);
  EXPECT_EQ(
      alarm("sound_format"),
      "world/out1/sound1: Silence is on air: v1/cam4/sound is L24/48000/8, but this level is L24/48000/2.");
}

TEST_F(SoundLevels, AndThePictureDoNotWaitForEachOther) {
  take({id_of("v2/cam1")});
  machine("v1").kill();
  world.run_for(1s);
  EXPECT_THAT(heard(present() - 20), ElementsAre("v2/cam1/sound", "v2/mix", "missing"));
  EXPECT_FALSE(played(Essence::kPicture, present() - 20).repeat);
  EXPECT_THAT(alarm("sound_missing"), HasSubstr("world/out1/sound3: Silence was aired"));

  machine("v2").cameras_off = {id_of("v2/cam1")};
  world.run_for(1s);
  EXPECT_THAT(heard(present() - 20), ElementsAre("missing", "v2/mix", "missing"));
  EXPECT_TRUE(played(Essence::kPicture, present() - 20).repeat);
}

TEST_F(SoundLevels, LeaveADeadVenueWithoutWaitingForIt) {
  machine("v1").kill();
  world.run_for(500ms);
  EXPECT_THAT(heard(take({id_of("v2/cam1")})),
              ElementsAre("v2/cam1/sound after a fade", "v2/mix after a fade", "missing"));
}

TEST_F(SoundLevels, AreTheSameOnBothTwinsThroughARestart) {
  const FrameNumber first = present();
  for (const std::string twin : {"madrid/receiver", "madrid/receiver2"}) {
    machine(twin).kill();
    take({id_of("v2/cam1")});
    start_receiver(twin);
    world.run_for(3s);
    take({id_of("v1/cam2")});
  }
  for (std::size_t level = 0; level < 3; ++level) {
    for (FrameNumber frame = first; frame < present() - 20; ++frame) {
      int legs = 0;
      for (const char* twin : {"madrid/receiver", "madrid/receiver2"}) {
        const Tape::Frame* leg = lookup(tapes.at(twin).tracks.at({Essence::kSound, level}), frame);
        legs += leg != nullptr ? 1 : 0;
        ASSERT_TRUE(leg == nullptr || *leg == played(Essence::kSound, frame, level)) << twin << frame - first;
      }
      ASSERT_GE(legs, frame < present() - 30 ? 1 : 2) << frame - first;
    }
  }
}

TEST_F(SoundLevels, DataAirsOnceWhateverBecomesOfItsPicture) {
  const auto cue = [](FrameNumber frame) { return Buffer(20, static_cast<std::uint8_t>(frame | 1)); };
  const FrameNumber first = present() + 1;
  for (FrameNumber frame = first; frame < first + 30; ++frame) {
    world.run_until(show->rate.capture(frame) + 8ms);
    if (frame == first + 10) machine("v1").cameras_off = {id_of("v1/cam1")};
    if (frame != first + 5)
      dynamic_cast<Venue&>(*machine("v1").node()).deliver(id_of("v1/cam1/data"), frame, cue(frame));
  }
  world.run_for(400ms);
  const Buffer empty(kEmptyData.begin(), kEmptyData.end());
  EXPECT_EQ(played(Essence::kData, first + 4).bytes, cue(first + 4));
  EXPECT_EQ(played(Essence::kData, first + 5).bytes, empty);
  EXPECT_FALSE(played(Essence::kPicture, first + 5).repeat);
  EXPECT_TRUE(played(Essence::kPicture, first + 20).repeat);
  EXPECT_EQ(played(Essence::kData, first + 20).bytes, cue(first + 20));
  EXPECT_EQ(played(Essence::kData, first + 30).bytes, empty);
}

TEST_F(SoundLevels, ASoundThatOneIsBrokenAwayToCannotLeaveTheShow) {
  // What the production has against a file that lacks the sound.
  const auto verdict = [&](const std::string& sound) {
    Show next = *show;
    next.sounds.erase(id_of(sound));
    Show proposing = *show;
    proposing.proposed = std::make_shared<const Show>(std::move(next));
    for (const Id router : show->productions.at(id_of("world")).routers)
      world.machine(router).reload(proposing);
    world.run_for(500ms);
    const auto ledger = schedule::Ledger::restore(disks_.front().load(id_of("world")));
    return fmt::to_string(fmt::join(ledger.value().state.adoption.objections, "\n"));
  };
  take({kNotNamed, id_of("v2/cam1/sound"), kNotNamed, id_of("v2/voice")});
  EXPECT_THAT(verdict("v2/voice"), HasSubstr("v2/voice is on air on world/out1"));
  EXPECT_THAT(verdict("v2/cam1/sound"), HasSubstr("v2/cam1/sound is on air on world/out1"));
  take({kNotNamed, kNotNamed, kNotNamed, kFollow});
  world.run_for(500ms);
  EXPECT_EQ(verdict("v2/voice"), "");

  // Nor can one that a level follows.
  EXPECT_THAT(verdict("v1/mix"), HasSubstr("v1/mix is on air on world/out1"));
  EXPECT_THAT(verdict("v1/voice"), HasSubstr("v1/voice is on air on world/out1"));
  EXPECT_EQ(verdict("v1/cam1/sound"), "");
  take({kNotNamed, kFollow, id_of("v2/mix"), kNotNamed});
  world.run_for(500ms);
  EXPECT_THAT(verdict("v1/cam1/sound"), HasSubstr("v1/cam1/sound is on air on world/out1"));
  EXPECT_EQ(verdict("v1/mix"), "");
}

class Shuffles : public SoundLevels {
 protected:
  explicit Shuffles(const std::string& more = "", const std::string& follow = "")
      : SoundLevels(more + R"(
          sound = [{ )" +
                    follow + R"(format = "L24/48000/4", channels = [2, 1, "v2/voice:1", "silence"] },
                   { format = "L24/48000/2", channels = ["v1/voice:1", "v1/voice:1"] }]
          [[production.shuffle]]
          name = "wide"
          channels = [2, "v1/cam4:7-8", "v2/mix:1"]
          [[production.shuffle]]
          name = "mute"
          channels = ["silence", "silence"])") {}

  /// For each channel, the tone that its samples are, bit for bit.
  std::vector<std::string> channels(FrameNumber frame, std::size_t level = 0) {
    const std::size_t samples = samples_in(show->rate, frame);
    const auto words_of = [&](const Buffer& grain, int channel) {
      const SoundFrame sound = read_sound(grain).value();
      std::vector<int> words(samples);
      for (std::size_t sample = 0; sample < samples; ++sample) {
        words[sample] = read_word(sound.format, sound.samples, sample * sound.format.channels + channel) *
                        (sound.format.encoding == SoundEncoding::kL16 ? 256 : 1);
      }
      return words;
    };
    std::map<std::string, std::vector<int>> tones{{"silence", std::vector<int>(samples)}};
    for (const auto& [id, sound] : show->sounds) {
      for (int channel = 0; channel < sound.format.channels; ++channel)
        tones[fmt::format("{}:{}", sound.name, channel + 1)] =
            words_of(TestTone(sound).grain(show->rate, frame), channel);
    }
    std::vector<std::string> found(show->outputs.at(kOutput).sound[level].format.channels);
    for (int channel = 0; channel < std::ssize(found); ++channel) {
      const std::vector<int> words = words_of(played(Essence::kSound, frame, level).bytes, channel);
      const auto fade = static_cast<std::ptrdiff_t>(fade_samples(samples));
      for (const auto& [name, tone] : tones) {
        if (std::equal(words.begin() + fade, words.end(), tone.begin() + fade))
          found[channel] += words == tone ? name : "to " + name;
      }
    }
    return found;
  }

  void expect_twins_alike_from(FrameNumber first) {
    for (FrameNumber frame = first; frame < present() - 20; ++frame) {
      const auto leg = [&](const char* twin) {
        return lookup(tapes.at(twin).tracks.at({Essence::kSound, 0}), frame);
      };
      const Tape::Frame* one = leg("madrid/receiver");
      const Tape::Frame* other = leg("madrid/receiver2");
      ASSERT_TRUE(one != nullptr && other != nullptr) << frame - first;
      ASSERT_TRUE(*one == *other && *one == played(Essence::kSound, frame)) << frame - first;
    }
  }
};

TEST_F(Shuffles, ALevelPicksFromWhatItFollowsAndFromAnyOtherSound) {
  const FrameNumber cut = take({id_of("v1/cam4")});
  EXPECT_THAT(channels(cut - 1), ElementsAre("v1/cam1/sound:2", "v1/cam1/sound:1", "v2/voice:1", "silence"));
  EXPECT_THAT(channels(cut),
              ElementsAre("to v1/cam4/sound:2", "to v1/cam4/sound:1", "v2/voice:1", "silence"));
  EXPECT_THAT(channels(cut, 1), ElementsAre("v1/voice:1", "v1/voice:1"));
  EXPECT_THAT(channels(take({id_of("v1/cam3")})),
              ElementsAre("to silence", "to silence", "v2/voice:1", "silence"));
  EXPECT_THAT(channels(take({kNotNamed, id_of("v2/mix")})),
              ElementsAre("to v2/mix:2", "to v2/mix:1", "v2/voice:1", "silence"));
}

TEST_F(Shuffles, OneIsCutToOnItsFrameWithNoWaitAndLeavesLikeChannelsAlone) {
  const FrameNumber pressed = present();
  const FrameNumber cut = take({kNotNamed, id_of("world/wide"), id_of("world/mute")});
  EXPECT_LT(cut, pressed) << "it was captured before the take";
  EXPECT_THAT(channels(cut - 1), ElementsAre("v1/cam1/sound:2", "v1/cam1/sound:1", "v2/voice:1", "silence"));
  EXPECT_THAT(channels(cut),
              ElementsAre("v1/cam1/sound:2", "to v1/cam4/sound:7", "to v1/cam4/sound:8", "to v2/mix:1"));
  EXPECT_THAT(channels(cut, 1), ElementsAre("to silence", "to silence"));
  EXPECT_FALSE(played(Essence::kSound, cut + 1, 1).repeat);
  EXPECT_THAT(channels(take({id_of("v2/cam1")})),
              ElementsAre("to v2/cam1/sound:2", "v1/cam4/sound:7", "v1/cam4/sound:8", "v2/mix:1"));
  const FrameNumber back = take({kNotNamed, kFollow, id_of("v1/mix")});
  EXPECT_THAT(channels(back),
              ElementsAre("v2/cam1/sound:2", "to v2/cam1/sound:1", "to v2/voice:1", "to silence"));
  EXPECT_THAT(channels(back, 1), ElementsAre("to v1/mix:1", "to v1/mix:2"));
  expect_twins_alike_from(pressed - 20);
}

TEST_F(Shuffles, ADeadSoundCostsOnlyItsOwnChannelsAndADeadReplicaNone) {
  const FrameNumber first = present() - 20;
  machine("v2").kill();
  world.run_for(500ms);
  world.machine(show->outputs.at(kOutput).replicas[0]).kill();
  world.run_for(1s);
  std::vector<std::string> voice;
  for (FrameNumber frame = first; frame < present() - 20; ++frame) {
    const std::vector<std::string> all = channels(frame);
    ASSERT_THAT(all, ElementsAre("v1/cam1/sound:2", "v1/cam1/sound:1", testing::_, "silence"))
        << frame - first;
    if (voice.empty() || voice.back() != all[2]) voice.push_back(all[2]);
  }
  EXPECT_THAT(voice, ElementsAre("v2/voice:1", "to silence", "silence"));
  EXPECT_EQ(alarm("channels_missing"), "world/out1/sound1: Silence is on air in place of v2/voice:1.");
  EXPECT_THAT(channels(take({kNotNamed, id_of("world/wide")})),
              ElementsAre("v1/cam1/sound:2", "to v1/cam4/sound:7", "to v1/cam4/sound:8", "silence"));
  expect_twins_alike_from(first);
}

class ShufflesWithAFallback : public Shuffles {
 protected:
  ShufflesWithAFallback() : Shuffles("fallback = \"v2/cam1\"") {}
};

TEST_F(ShufflesWithAFallback, ALiveChannelDoesNotHoldADeadCamerasSoundOnAir) {
  machine("v1").cameras_off = {id_of("v1/cam1")};
  world.run_for(3s);
  EXPECT_THAT(channels(present() - 20),
              ElementsAre("v2/cam1/sound:2", "v2/cam1/sound:1", "v2/voice:1", "silence"));
}

TEST_F(ShufflesWithAFallback, NorDoesOneOfAShuffleThatWasCutTo) {
  take({kNotNamed, id_of("world/wide")});
  machine("v1").cameras_off = {id_of("v1/cam1")};
  world.run_for(3s);
  EXPECT_THAT(channels(present() - 20),
              ElementsAre("v2/cam1/sound:2", "v1/cam4/sound:7", "v1/cam4/sound:8", "v2/mix:1"));
}

TEST_F(Shuffles, ADeadSoundThatIsNoLongerWaitedForIsHeardWhenItReturns) {
  machine("v2").kill();
  world.run_for(2s);
  machine("v2").start<Venue>(show);
  world.run_for(4s);
  for (FrameNumber frame = present() - 50; frame < present() - 20; ++frame)
    ASSERT_EQ(channels(frame)[2], "v2/voice:1");
}

class ShuffledMix : public Shuffles {
 protected:
  ShuffledMix() : Shuffles(R"(fallback = ["v2/cam1", "black"])", R"(follow = "venue", )") {}
};

TEST_F(ShuffledMix, IsHeldThroughTwoFallbacksUntilAnOperatorCuts) {
  const FrameNumber first = take({kNotNamed, id_of("world/wide")});
  for (const std::string venue : {"v1", "v2"}) {
    machine(venue).cameras_off = {id_of(venue + "/cam1")};
    world.run_for(2s);
  }
  machine("v2").cameras_off = {};
  world.run_for(500ms);
  const FrameNumber cut = take({id_of("v2/cam1")});
  for (FrameNumber frame = first; frame < cut; ++frame)
    ASSERT_EQ(channels(frame)[0], "v1/mix:2") << frame - first;
  EXPECT_THAT(channels(cut), ElementsAre("to v2/mix:2", "v1/cam4/sound:7", "v1/cam4/sound:8", "v2/mix:1"));
  expect_twins_alike_from(first);
}

TEST_F(ShuffledMix, ThatDiesWhileItIsHeldFollowsThePictureUnderTheSameShuffle) {
  take({kNotNamed, id_of("world/wide")});
  machine("v1").cameras_off = {id_of("v1/cam1")};
  world.run_for(2s);
  ASSERT_EQ(channels(present() - 20)[0], "v1/mix:2");
  machine("v1").kill();
  world.run_for(3s);
  EXPECT_THAT(channels(present() - 20), ElementsAre("v2/mix:2", "silence", "silence", "v2/mix:1"));
}

class WithAFallback : public SoundLevels {
 protected:
  WithAFallback() : SoundLevels(std::string(kLevels) + "\nfallback = [\"v2/cam1\", \"black\"]") {}

  /// Returns the first frame after the repeats.
  FrameNumber lose(const std::string& venue) {
    FrameNumber frame = present() + 10;
    machine(venue).cameras_off = {id_of(venue + "/cam1")};
    world.run_for(2s);
    while (played(Essence::kPicture, frame).repeat) ++frame;
    return frame;
  }
};

TEST_F(WithAFallback, AHealthyMixStaysOnAirUntilAnOperatorCuts) {
  const FrameNumber first = present();
  const FrameNumber fallen = lose("v1");
  EXPECT_LE(fallen - first, show->rate.frames_in(1150ms));
  EXPECT_THAT(heard(fallen + 1), ElementsAre("v2/cam1/sound", "v1/mix", "v1/voice"));
  const FrameNumber black = lose("v2");
  EXPECT_THAT(heard(black + 1), ElementsAre("silence", "v1/mix", "v1/voice"));

  machine("v2").cameras_off = {};
  world.run_for(500ms);
  const FrameNumber cut = take({id_of("v2/cam1")});
  for (FrameNumber frame = first; frame < cut; ++frame) ASSERT_EQ(heard(frame)[1], "v1/mix") << frame - first;
  EXPECT_THAT(heard(cut + 1), ElementsAre("v2/cam1/sound", "v2/mix", "v1/voice"));
}

TEST_F(WithAFallback, AMixThatDiesWithItsCameraGoesWithThePicture) {
  machine("v1").kill();
  EXPECT_THAT(heard(lose("v1") + 1), ElementsAre("v2/cam1/sound", "v2/mix", "missing"));
}

TEST_F(WithAFallback, AMixThatDiesLaterFollowsThePictureThen) {
  ASSERT_EQ(heard(lose("v1") + 1)[1], "v1/mix");
  machine("v1").kill();
  world.run_for(2s);
  EXPECT_THAT(heard(present() - 30), ElementsAre("v2/cam1/sound", "v2/mix", "missing"));
}

class WithSpareSounds : public SoundLevels {
 protected:
  WithSpareSounds()
      : SoundLevels(R"(
    fallback = ["*/cam2", "v2/cam1"]
    sound = [{ format = "L24/48000/2", fallback = ["v1/mix", "v2/mix"] },
             { format = "L24/48000/2", follow = "venue" },
             { format = "L16/48000/1", initial = "v1/voice", fallback = "v2/voice" }])") {}

  /// These sounds stop, and all others play.
  void silence(const std::vector<std::string>& sounds) {
    for (const char* venue : {"v1", "v2"}) {
      machine(venue).cameras_off.clear();
      for (const std::string& sound : sounds) machine(venue).cameras_off.insert(id_of(sound));
    }
  }
  std::vector<std::string> heard_after(Duration wait) {
    world.run_for(wait);
    return heard(present() - 30);
  }
};

TEST_F(WithSpareSounds, ADeadSoundGoesDownItsListAndStaysUntilItsLevelIsCut) {
  const FrameNumber first = present();
  silence({"v1/cam1/sound"});
  EXPECT_THAT(heard_after(2s), ElementsAre("v1/mix", "v1/mix", "v1/voice"));
  EXPECT_EQ(heard(first + show->rate.frames_in(950ms))[0], "missing");
  EXPECT_EQ(heard(first + show->rate.frames_in(1200ms))[0], "v1/mix");
  EXPECT_THAT(alarms("london/r1", "on_fallback"), HasSubstr("It fell back to v1/mix"));

  silence({"v1/mix"});
  EXPECT_THAT(heard_after(2s), ElementsAre("v2/mix", "missing", "v1/voice"));
  for (FrameNumber frame = first; frame < present() - 30; ++frame)
    ASSERT_FALSE(played(Essence::kPicture, frame).repeat);

  silence({});
  world.run_for(500ms);
  EXPECT_THAT(heard(take({id_of("v1/cam2")}) + 1), ElementsAre("v2/mix", "v1/mix", "v1/voice"));
  EXPECT_THAT(alarms("london/r1", "on_fallback"), HasSubstr("It fell back to v2/mix"));
  EXPECT_THAT(heard(take({kNotNamed, kFollow}) + 1), ElementsAre("v1/cam2/sound", "v1/mix", "v1/voice"));
  world.run_for(200ms);
  EXPECT_EQ(alarms("london/r1", "on_fallback"), "");
}

TEST_F(WithSpareSounds, ASoundThatDiesWithItsPictureGoesWithThatAndAnotherToItsSpare) {
  machine("v1").kill();
  EXPECT_THAT(heard_after(2500ms), ElementsAre("v2/cam1/sound", "v2/mix", "v2/voice"));
}

TEST_F(WithSpareSounds, NoSpareIsTakenForAShortGapOrForACameraThatHasNoSound) {
  silence({"v1/voice"});
  world.run_for(700ms);
  ASSERT_EQ(heard(present() - 20)[2], "missing");
  silence({});
  take({id_of("v1/cam3")});
  EXPECT_THAT(heard_after(3s), ElementsAre("silence", "v1/mix", "v1/voice"));
}

TEST_F(WithSpareSounds, WithEverySpareDeadAnAlarmSaysSo) {
  silence({"v1/voice", "v2/voice"});
  EXPECT_EQ(heard_after(3s)[2], "missing");
  EXPECT_NE(alarms("london/r1", "fallback_dead"), "");
  silence({"v1/voice"});
  EXPECT_EQ(heard_after(2s)[2], "v2/voice");
}

TEST_F(WithSpareSounds, ADeadCameraGoesToItsOwnVenuesWideShotAndThenOn) {
  machine("v1").cameras_off = {id_of("v1/cam1")};
  EXPECT_EQ(heard_after(2s)[0], "v1/cam2/sound");
  machine("v1").cameras_off = {id_of("v1/cam2")};
  EXPECT_EQ(heard_after(2s)[0], "v2/cam1/sound");
}

TEST_F(WithSpareSounds, ADeadCameraNeverGoesToAnotherVenuesWideShot) {
  take({id_of("v2/cam1")});
  machine("v2").cameras_off = {id_of("v2/cam1")};
  world.run_for(3s);
  EXPECT_TRUE(played(Essence::kPicture, present() - 30).repeat);
  EXPECT_NE(alarms("london/r1", "fallback_dead"), "");
}

class WithoutSound : public SoundLevels {
 protected:
  WithoutSound() : SoundLevels("") {}
};

TEST_F(WithoutSound, AnOutputGainsItOnAirAndKeepsItsCuts) {
  const FrameNumber cut = take({id_of("v1/cam2")});
  const FrameNumber booked = present() + 180;
  press(Take{{{kOutput, {id_of("v2/cam1")}}}, booked, booked, true});
  show = parse_show(show_text(kLevels));
  for (Machine& each : world.machines()) {
    each.reload(*show);
    world.run_for(50ms);
  }
  world.run_until(show->rate.capture(booked) + 400ms);
  EXPECT_THAT(heard(booked - 1), ElementsAre("v1/cam2/sound", "v1/mix", "v1/voice"));
  EXPECT_THAT(heard(booked), ElementsAre("v2/cam1/sound after a fade", "v2/mix after a fade", "v1/voice"));
  for (FrameNumber frame = cut; frame <= booked; ++frame)
    ASSERT_FALSE(played(Essence::kPicture, frame).repeat) << frame - cut;
  EXPECT_EQ(heard(take({kNotNamed, id_of("v1/mix")})).front(), "v1/mix after a fade");
}

}  // namespace
}  // namespace framelock::sim
