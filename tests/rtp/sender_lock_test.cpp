#include "rtp/in/sender_lock.h"

#include <gtest/gtest.h>

#include "rtp/venue.h"

namespace framelock::rtp {
namespace {

const Sender kFirst{kEncoder, 1};
const Sender kNeighbour{kOtherPort, 1};
const Sender kRemote{kOtherMachine, 1};

class Lock : public testing::Test {
 protected:
  /// Each sender delivers a frame every period. Returns how many of the last one's were taken.
  int run(int periods, const std::vector<Sender>& senders) {
    int taken = 0;
    for (int period = 0; period < periods; ++period, now_ += 20ms) {
      for (const Sender& sender : senders) {
        if (!lock_.listens_to(sender.address)) continue;
        lock_.hear(now_, sender, sequence_ += 7);
        taken += lock_.deliver(now_, sender) && sender == senders.back() ? 1 : 0;
      }
    }
    return taken;
  }

  SenderLock lock_{20ms};
  MonoTime now_;
  std::uint16_t sequence_ = 0;
};

TEST_F(Lock, ASenderThatDeliversNothingHoldsNothing) {
  lock_.hear(now_, kRemote, 0);
  EXPECT_EQ(run(10, {kFirst}), 10);
}

TEST_F(Lock, AnotherMachineNeverTakesOver) {
  run(1, {kFirst});
  run(10'000, {});
  EXPECT_EQ(run(1000, {kRemote}), 0);
  EXPECT_EQ(lock_.rival(now_ - 1s), kRemote);
  EXPECT_EQ(run(10, {kRemote, kFirst}), 10);
}

TEST_F(Lock, ANewConnectionLetsAnotherMachineReplaceAHolderThatHasStopped) {
  run(10, {kFirst, kRemote});
  EXPECT_EQ(run(100, {kRemote}), 0);
  lock_.reopen();
  EXPECT_EQ(run(10, {kRemote}), 10);
  run(100, {});
  EXPECT_EQ(run(100, {kFirst}), 0);
}

TEST_F(Lock, ANewConnectionCostsAHolderThatGoesOnNothing) {
  run(10, {kFirst});
  lock_.reopen();
  EXPECT_EQ(run(10, {kRemote, kFirst}), 10);
  EXPECT_EQ(run(100, {kRemote}), 0);
}

TEST_F(Lock, ANewConnectionIsClosedByOneCueOfTheHolders) {
  run(1, {kFirst});
  lock_.reopen();
  run(100, {});
  run(1, {kFirst});
  run(100, {});
  EXPECT_EQ(run(1, {kRemote}), 0);
}

TEST(ConnectedInput, AirsASpareEncoderAtTheSameAddress) {
  Venue venue(kRaw);
  Recorder encoder(kRaw);
  const auto film = [&](FrameNumber first, const Address& from) {
    for (FrameNumber frame = first; frame < first + 10; ++frame)
      venue.receive(frame, encoder.play(frame, {noise_picture(kRaw, frame)}), from);
    return venue.pictures.contains(first + 9);
  };
  EXPECT_TRUE(film(kToday, kEncoder));
  EXPECT_FALSE(film(kToday + 100, kOtherMachine));
  venue.reload([](RtpInput& setting) { setting.connected_at += 1s; });
  EXPECT_TRUE(film(kToday + 200, kOtherMachine));
}

TEST_F(Lock, ASenderHeardBesideTheHolderNeverTakesOver) {
  for (const Sender& stray : {kNeighbour, Sender{kEncoder, 2}}) {
    EXPECT_EQ(run(10, {kFirst, stray}), 0);
    EXPECT_EQ(run(1000, {stray}), 0);
    run(10'000, {});
    EXPECT_EQ(run(1000, {stray}), 0);
  }
  EXPECT_EQ(run(1000, {{kOtherPort, 3}}), 0) << "with a new SSRC";
}

TEST_F(Lock, ARestartedEncoderReturnsThoughAStrayIsWaitingAndItsOldPacketsStraggle) {
  run(10, {kFirst, kNeighbour});
  const Sender restarted{kEncoder.plus(100), 9};
  run(2, {kFirst, restarted});
  EXPECT_EQ(run(50, {kNeighbour, restarted}), 50 - SenderLock::kStopped / 20ms);
  EXPECT_EQ(run(2, {restarted, kFirst}), 0);
  EXPECT_EQ(run(50, {kNeighbour, restarted}), 50);
}

TEST_F(Lock, AHolderThatHadOnlyPausedGetsItsInputBack) {
  run(10, {kFirst});
  EXPECT_EQ(run(8, {kNeighbour}), 0);
  EXPECT_GT(run(50, {kNeighbour}), 0);
  EXPECT_EQ(run(50, {kNeighbour, kFirst}), 45);
  EXPECT_EQ(run(1000, {kNeighbour}), 0);
}

TEST_F(Lock, AHolderOfLongAgoIsAStrayLikeAnyOther) {
  run(10, {kFirst});
  run(1000, {kNeighbour});
  EXPECT_EQ(run(100, {kNeighbour, kFirst}), 0);
}

TEST_F(Lock, ANewSsrcCostsOneFrameOrNoneIfItsSequenceCarriesOn) {
  run(10, {kFirst});
  EXPECT_EQ(run(10, {{kEncoder, 2}}), 9);
  lock_.hear(now_, {kEncoder, 3}, sequence_ + 1);
  EXPECT_EQ(run(10, {{kEncoder, 3}}), 10);
}

TEST_F(Lock, TheEngineerNamesAMachineOrAPortAndTheChoiceOutlastsTheName) {
  run(10, {kFirst, kNeighbour, kRemote});
  lock_.name(kOtherPort);
  EXPECT_EQ(run(10, {kFirst, kRemote, kNeighbour}), 10);
  lock_.name(Address::parse_ip("10.0.0.2"));
  EXPECT_EQ(run(10, {kFirst, kNeighbour, kRemote}), 10);
  lock_.name(std::nullopt);
  EXPECT_EQ(run(100, {kFirst}), 0);
}

TEST_F(Lock, AFloodOfSendersDisplacesNeitherTheHolderNorABar) {
  run(10, {kFirst, kNeighbour});
  for (std::uint32_t ssrc = 10; ssrc < 1000; ++ssrc) EXPECT_EQ(run(1, {{kOtherMachine, ssrc}, kFirst}), 1);
  EXPECT_FALSE(lock_.remembers({kOtherMachine, 900}));
  EXPECT_EQ(run(100, {kNeighbour}), 0);
}

}  // namespace
}  // namespace framelock::rtp
