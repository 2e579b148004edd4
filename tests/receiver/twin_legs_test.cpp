// Real nodes in the simulated world, and a device that merges the twins' RTP packet by packet.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "link/rig.h"
#include "receiver/receiver.h"
#include "router/router.h"
#include "rtp/streams.h"
#include "sim/show/founding.h"
#include "venue/venue.h"

namespace framelock::sim {
namespace {

/// Stands in for Egress. It makes a picture of the format, and of varying size, from each test signal's
/// frame.
class RtpLeg final : public Outlet {
 public:
  RtpLeg(const VideoFormat& format, std::map<FrameNumber, rtp::Datagrams>& wire)
      : format_(format), recorder_(format), wire_(wire) {}

  void hand_on(const Playout& playout) override {
    const Buffer picture = playout.layers.empty() ? Buffer() : picture_of(*playout.layers[0]);
    recorder_.output.play(playout.due, playout.frame, playout.repeat,
                          std::vector<Bytes>(playout.layers.size(), picture), playout.sequences);
    for (MonoTime due = playout.due; due != kNever;) due = recorder_.output.poll(due);
    if (!recorder_.sent.empty()) wire_[playout.frame] = std::exchange(recorder_.sent, {});
  }

  PerLayer count_packets(const Show& show, const Output& /*output*/,
                         std::span<const GrainPtr> layers) const override {
    if (layers.empty()) return {rtp::count_packets(format_, show.rate, show.packet_bytes(), nullptr)};
    const Buffer picture = picture_of(*layers[0]);
    const Grain grain{.bytes = picture.size(), .symbol_bytes = picture.size(), .symbols = {picture.data()}};
    return {rtp::count_packets(format_, show.rate, show.packet_bytes(), &grain)};
  }

 private:
  Buffer picture_of(const Grain& layer) const {
    Buffer bytes;
    layer.copy_to(bytes);
    return rtp::noise_picture(format_, XXH3_64bits(bytes.data(), bytes.size()), bytes.size());
  }

  VideoFormat format_;
  rtp::Recorder recorder_;
  std::map<FrameNumber, rtp::Datagrams>& wire_;
};

class TwinLegs : public testing::TestWithParam<VideoFormat>, public Rig {
 protected:
  TwinLegs()
      : Rig("name = \"twins\"\nvideo = { mbps = 3, size_spread = 0.5 }\nnetwork = { delay_ms = 20 }\n" +
            venue_text(1, 1) + hub_text("london", 1) + R"(
          [[hub]]
          name = "madrid"
          receiver = [{ address = "10.2.2.1:7000" }, { address = "10.2.2.2:7000", twin_of = "receiver" }]
          [[production]]
          name = "world"
          outputs = 1
          deliver = ["madrid"])") {
    for (Machine& each : world.machines()) {
      if (each.config().role == Role::kVenue) each.start<Venue>(show);
      if (each.config().role == Role::kRouter)
        each.start<Router>(show, found_eras(disks_.emplace_back(world, 1), *show, each.config().id));
    }
    start_twin(0);
    start_twin(1);
    world.run_for(4s);
    wires = {};
    world.run_for(200ms);
  }
  ~TwinLegs() override {
    for (Machine& each : world.machines()) each.kill();
  }

  Machine& twin(int side) { return machine(side == 0 ? "madrid/receiver" : "madrid/receiver2"); }
  void start_twin(int side) {
    twin(side).start<Receiver>(show).connect(outlets_.emplace_back(GetParam(), wires.at(side)));
  }
  /// Loses what `is_lost` says, given which twin sent it and which it is for, with -1 for any other node.
  void lose_for(Duration span, const std::function<bool(int from, int to)>& is_lost) {
    const auto side = [](const Address& at) { return at.ip[2] == 2 && at.ip[1] == 2 ? at.ip[3] - 1 : -1; };
    world.tap = [&](const Machine&, const Address& from, const Batch& batch) {
      return !is_lost(side(from), side(batch.peer));
    };
    world.run_for(span);
    world.tap = {};
  }
  void darken(bool is_dark) {
    machine("v1").cameras_off = is_dark ? std::set{id_of("v1/cam1")} : std::set<Id>{};
  }
  bool has_alarm(int side, std::string_view kind) {
    return std::ranges::count(twin(side).node()->status(twin(side).now()).alarms, kind, &Alarm::kind) > 0;
  }

  /// Expects that a sequence number means one packet, whichever leg brings it, that the merged stream has no
  /// gap, and that both legs are back. Returns its repeats.
  int merge() {
    world.run_for(1s);
    if (wires[0].empty() || wires[1].empty()) return ADD_FAILURE() << "a leg is silent", -1;
    std::map<std::uint16_t, Buffer> packets;
    for (const auto& wire : wires) {
      for (const auto& [frame, datagrams] : wire) {
        for (const Buffer& datagram : datagrams) {
          const Buffer& first =
              packets.try_emplace(rtp::Packet::parse(datagram)->sequence, datagram).first->second;
          if (first != datagram) return ADD_FAILURE() << "the legs differ in frame " << frame, -1;
        }
      }
    }
    int repeats = 0;
    const auto& earlier = wires[wires[1].begin()->first < wires[0].begin()->first ? 1 : 0];
    rtp::Packet last = rtp::Packet::parse(earlier.begin()->second.front()).value();
    for (std::size_t left = packets.size() - 1; left > 0; --left) {
      const Buffer* next = lookup(packets, static_cast<std::uint16_t>(last.sequence + 1));
      if (next == nullptr) return ADD_FAILURE() << "nothing follows packet " << last.sequence, -1;
      const rtp::Packet packet = rtp::Packet::parse(*next).value();
      EXPECT_EQ(packet.timestamp, last.timestamp + (last.marker ? 1800 : 0));
      repeats += packet.marker && !packet.extension(rtp::kRepeatExtension).empty() ? 1 : 0;
      last = packet;
    }
    for (const auto& wire : wires) EXPECT_GT(wire.rbegin()->first, show->rate.frame_at(world.now() - 300ms));
    return repeats;
  }

  std::array<std::map<FrameNumber, rtp::Datagrams>, 2> wires;

 private:
  std::deque<Disk> disks_;
  std::deque<RtpLeg> outlets_;
};

TEST_P(TwinLegs, EitherMayRestart) {
  for (const int side : {0, 1}) {
    twin(side).kill();
    world.run_for(500ms);
    EXPECT_TRUE(has_alarm(1 - side, "twin_silent"));
    start_twin(side);
    world.run_for(3s);
    EXPECT_FALSE(has_alarm(1 - side, "twin_silent"));
  }
  EXPECT_EQ(merge(), 0);
}

TEST_P(TwinLegs, EitherMayBePausedForAnyTime) {
  for (int pause = 0; pause < 24; ++pause) {
    twin(pause % 2).pause();
    world.run_for(pause * pause * 1ms + 3ms);
    twin(pause % 2).resume();
    world.run_for(307ms);
  }
  EXPECT_EQ(merge(), 0);
}

TEST_P(TwinLegs, EitherMayBeIsolatedForAnyTime) {
  for (int spell = 0; spell < 12; ++spell) {
    lose_for(spell * spell * 13ms + 7ms,
             [&](int from, int to) { return from == spell % 2 || to == spell % 2; });
    world.run_for(1007ms);
  }
  EXPECT_EQ(merge(), 0);
}

TEST_P(TwinLegs, OneThatHearsOnlyItsTwinIsSilent) {
  lose_for(1s, [](int from, int to) { return from == -1 && to == 0; });
  EXPECT_TRUE(has_alarm(0, "leg_silent"));
  EXPECT_EQ(merge(), 0);
  EXPECT_LT(wires[0].size() + 40, wires[1].size());
}

TEST_P(TwinLegs, TheyStayAlikeWithoutHearingEachOther) {
  lose_for(1s, [](int from, int to) { return from != -1 && to != -1; });
  EXPECT_EQ(merge(), 0);
  EXPECT_EQ(wires[0], wires[1]);
}

TEST_P(TwinLegs, BothRepeatWhenNoReplicaIsHeard) {
  lose_for(1s, [](int from, int to) { return from == -1 && to != -1; });
  EXPECT_GT(merge(), 40);
  EXPECT_EQ(wires[0], wires[1]);
}

TEST_P(TwinLegs, OneThatRestartsInTheDarkPutsNoBlackBesideTheOthersRepeats) {
  darken(true);
  world.run_for(500ms);
  start_twin(0);
  world.run_for(3s);
  darken(false);
  EXPECT_GT(merge(), 150);
}

TEST_P(TwinLegs, TheyRepeatOnlyTheNewerOfTheirLastPictures) {
  lose_for(300ms, [](int from, int to) { return from == -1 && to == 0; });
  lose_for(500ms, [](int from, int to) { return from == -1 && to != -1; });
  EXPECT_GT(merge(), 15);
}

TEST_P(TwinLegs, ALossyOneCostsNoFrame) {
  std::minstd_rand dice(7);
  for (const unsigned percent : {30, 55, 70, 85, 97}) {
    for (const bool is_both_ways : {true, false}) {
      const int sick = static_cast<int>(percent % 2);
      lose_for(1s, [&](int from, int to) {
        return (to == sick || (is_both_ways && from == sick)) && dice() % 100 < percent;
      });
      world.run_for(600ms);
    }
  }
  EXPECT_EQ(merge(), 0);
}

TEST_P(TwinLegs, OneThatLosesItsReplicasWhileTheyArePartedCostsNoFrame) {
  lose_for(500ms, [](int from, int to) { return from != -1 && to != -1; });
  lose_for(500ms, [](int from, int to) { return to == 1 || (from != -1 && to != -1); });
  EXPECT_EQ(merge(), 0);
  EXPECT_LT(wires[1].size() + 15, wires[0].size());
}

TEST_P(TwinLegs, OneThatStartsAloneGoesOnAirAndRepeatsWhatItLoses) {
  twin(0).kill();
  twin(1).kill();
  world.run_for(1s);
  start_twin(1);
  world.run_for(3s);
  wires = {};
  world.run_for(200ms);
  world.tap = [](const Machine&, const Address&, const Batch& batch) {
    const auto packet = Packet::parse(batch.bytes);
    return !packet || packet->header.kind != PacketKind::kOutput || packet->header.frame() % 10 != 0;
  };
  world.run_for(1s);
  world.tap = {};
  start_twin(0);
  world.run_for(2s);
  EXPECT_THAT(merge(), testing::AllOf(testing::Ge(4), testing::Le(6)));
}

/// Raw video is exempt only where the show file names it, and this one does not.
TEST_P(TwinLegs, KnownBugASurvivorThatRestartsWithOneReplicaGoesOnAir) {
  const auto is_on_air_after_a_restart = [&] {
    twin(1).kill();
    world.run_for(1s);
    start_twin(1);
    world.run_for(3s);
    wires = {};
    world.run_for(200ms);
    return !wires[1].empty();
  };
  twin(0).kill();
  ASSERT_TRUE(is_on_air_after_a_restart());
  world.machine(show->outputs.at(id_of("world/out1")).replicas[0]).kill();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_on_air_after_a_restart()), "is_on_air");
}

TEST_P(TwinLegs, TwoThatStartPartedDoNotWaitForEachOther) {
  start_twin(0);
  start_twin(1);
  lose_for(4s, [](int from, int to) { return from != -1 && to != -1; });
  for (auto& wire : wires) wire.erase(wire.begin(), wire.lower_bound(show->rate.frame_at(world.now() - 1s)));
  EXPECT_GT(wires[0].size() + wires[1].size(), 25U);
  EXPECT_EQ(merge(), 0);
}

TEST_P(TwinLegs, ASurvivorRepeatsWhileBothReplicasWaitForTheSchedule) {
  twin(1).kill();
  world.run_for(500ms);
  const auto is_router = [&](const Address& at) {
    return std::ranges::any_of(world.machines(), [&](const Machine& each) {
      return each.config().role == Role::kRouter && each.config().paths[kLan].address.ip == at.ip;
    });
  };
  world.tap = [&](const Machine& sender, const Address&, const Batch& batch) {
    return sender.config().role != Role::kRouter || !is_router(batch.peer);
  };
  world.run_for(1s);
  world.tap = {};
  start_twin(1);
  world.run_for(3s);
  EXPECT_GT(merge(), 40);
}

std::string format_name(const testing::TestParamInfo<VideoFormat>& each) {
  return std::array{"JpegXs", "Jpeg", "Raw"}.at(each.index);
}

INSTANTIATE_TEST_SUITE_P(EveryFormat, TwinLegs, testing::Values(rtp::kXs, rtp::kJpeg, rtp::kRaw),
                         format_name);

}  // namespace
}  // namespace framelock::sim
