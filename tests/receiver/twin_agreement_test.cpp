// The rules by example. twin_search_test.cpp tries every case.
#include "receiver/twin_agreement.h"

#include <gtest/gtest.h>

#include "router/twin_witness.h"

namespace framelock {
namespace {

using enum TwinAgreement::Verdict;

/// Two twins, a frame at a time. Each frame is a letter for each twin:
///   P  it has the picture         -  it lacks it        m  both replicas say that they had none
///   z  it is paused               x  it is dead, and starts afresh
///   i  it lacks it, and is cut off from the other       f  it is dead, and both replicas have fenced it
class Twins : public testing::Test {
 protected:
  struct Sent {
    char leg = '.';
    FrameNumber picture = 0;
    std::uint32_t sequence = 0;
    bool operator==(const Sent&) const = default;
  };

  Twins() { play("PPPP", "PPPP"); }

  /// What each leg carried: P for a picture, r for a repeat and a dot for silence.
  std::string play(std::string_view one, std::string_view other) {
    std::array<std::string, 2> legs;
    for (std::size_t at = 0; at < one.size(); ++at) {
      const auto sent = step({one[at], other[at]});
      for (int side = 0; side < 2; ++side) legs[side] += sent[side].leg;
      EXPECT_TRUE(sent[0].leg == '.' || sent[1].leg == '.' || sent[0] == sent[1]);
      const Sent& merged = sent[sent[0].leg == '.' ? 1 : 0];
      if (merged.leg == '.') continue;
      jumps += next_sequence_ && merged.sequence != next_sequence_;
      next_sequence_ = merged.sequence + packets_of(merged.picture);
    }
    return legs[0] + " " + legs[1];
  }

  FrameNumber frame = 1000;
  std::array<TwinAgreement, 2> twins{TwinAgreement(true), TwinAgreement(true)};
  int jumps = 0;

 private:
  static std::uint32_t packets_of(FrameNumber picture) { return 1 + picture * 7 % 11; }
  static bool runs(char state) { return state != 'z' && state != 'x' && state != 'f'; }

  std::array<Sent, 2> step(std::array<char, 2> states) {
    ++frame;
    if (std::ranges::count(states, 'm') == 0) last_picture_ = frame;
    if (std::ranges::count(states, 'f') == 0) last_sent_to_both_ = last_picture_;
    for (int side = 0; side < 2; ++side) {
      if (states[side] == 'x' || states[side] == 'f') twins[side] = TwinAgreement(true);
      if (!runs(states[side])) continue;
      const ReplicaWord word{frame, last_picture_ == frame ? 1U : 0U, last_sent_to_both_,
                             states[1 - side] == 'f'};
      for (std::size_t replica = 0; (states[side] == 'm' || word.twin_is_fenced) && replica < 2; ++replica)
        twins[side].hear_replica(replica, word);
      twins[side].promise(frame, {states[side] == 'P' ? 1U : 0U});
    }
    const bool are_linked = std::ranges::all_of(states, [](char each) { return runs(each) && each != 'i'; });
    for (int side = 0; are_linked && side < 2; ++side) twins[1 - side].hear_twin(twins[side].note(frame));
    std::array<Sent, 2> sent{};
    for (int side = 0; side < 2; ++side) {
      const auto verdict =
          runs(states[side]) ? twins[side].decide(frame, {states[side] == 'P' ? 1U : 0U}) : kUnknown;
      if (verdict == kUnknown) continue;
      const FrameNumber shown = twins[side].memory().last_picture;
      if (const auto first = twins[side].number(frame, {packets_of(shown)}))
        sent[side] = {verdict == kPicture ? 'P' : 'r', shown, first->front()};
    }
    return sent;
  }

  FrameNumber last_picture_ = 0;
  FrameNumber last_sent_to_both_ = 0;
  std::optional<std::uint32_t> next_sequence_;
};

TEST_F(Twins, OneThatLacksAPictureLeavesItToTheOther) {
  EXPECT_EQ(play("P--PP-P", "PPP-PPP"), "P..PP.P PPP.PPP");
  EXPECT_EQ(jumps, 0);
}

TEST_F(Twins, BothRepeatWhatBothLack) {
  EXPECT_EQ(play("P--Pm", "P-mPm"), "PrrPr PrrPr");
  EXPECT_EQ(jumps, 0);
}

TEST_F(Twins, OnlyTheNewerPictureIsRepeated) {
  EXPECT_EQ(play("P-mmPm", "-PmmPm"), "P...Pr .PrrPr");
  EXPECT_EQ(jumps, 0);
}

TEST_F(Twins, ARestartedOneTakesUpTheCountAndSendsNoBlackBesideARepeat) {
  EXPECT_EQ(play("xxxxxmmPP", "PPPPPmmPP"), ".......PP PPPPPrrPP");
  EXPECT_EQ(jumps, 0);
}

TEST_F(Twins, ASurvivorRepeatsWhatItLostOnlyOnceTheOtherIsFenced) {
  EXPECT_EQ(play("xxxxxxxxffff", "PPPPPPP-P--P"), "............ PPPPPPP.PrrP");
}

TEST_F(Twins, ASurvivorNeverGoesBackFromAPictureThatOnlyTheOtherPlayed) {
  EXPECT_EQ(play("PPfffff", "zz--P-P"), "PP..... ....PrP");
}

TEST_F(Twins, NeitherGoesBackFromAPictureThatARestartHasWiped) {
  EXPECT_EQ(play("Px--P-", "i---P-"), "P...Pr ....Pr");
}

TEST_F(Twins, ASurvivorThatRestartsInTheDarkSendsBlack) { EXPECT_EQ(play("ffff", "Pxmm"), ".... P.rr"); }

TEST_F(Twins, ADeathWhileTheCameraIsDarkLeavesNoGap) {
  EXPECT_EQ(play("mmxxxxx", "mmmmmmm"), "rr..... rrrrrrr");
  EXPECT_EQ(jumps, 0);
}

TEST_F(Twins, AnIsolatedOneNeverTakesItselfForTheSurvivor) {
  const std::string silent(30, '.');
  const std::string pictures(30, 'P');
  EXPECT_EQ(play(std::string(30, 'i') + "-P", pictures + "PP"), silent + ".P " + pictures + "PP");
  EXPECT_EQ(jumps, 0);
}

TEST_F(Twins, FramesThatNeitherSentLeaveOneGap) {
  EXPECT_EQ(play("PzzPP", "PzzPP"), "P..PP P..PP");
  EXPECT_EQ(jumps, 1);
}

TEST_F(Twins, APictureThatComesAfterItWasGivenUpIsNotSent) {
  twins[0].promise(frame + 1, {});
  EXPECT_EQ(play("PP", "-P"), "rP rP");
}

TEST_F(Twins, OneThatHasLostTheCountWaitsForTheOtherOrAFence) {
  EXPECT_EQ(play("PzPPPPPPP", "xxxxxxxff"), "P......PP .........");
}

TEST_F(Twins, OneThatSleptThroughPartOfTheDarkStillKnowsWhatToRepeat) {
  EXPECT_EQ(play("mmzzmm", "mmmmmm"), "rr..rr rrrrrr");
}

TEST(TwinWitness, VouchesForNothingThatAnEarlierProcessMayHaveSent) {
  const TwinWitness witness(50);
  EXPECT_EQ(witness.word(50, Id{1}), std::nullopt);
  EXPECT_EQ(witness.word(51, Id{1}), (ReplicaWord{51, 0, 50, false}));
  EXPECT_EQ(witness.word(54, Id{1}), (ReplicaWord{54, 0, 50, true}));
}

TEST(TwinWitness, BeginsAFenceWellBeyondWhatWasSentAhead) {
  TwinWitness witness;
  witness.on_sent(Id{1}, 104);
  EXPECT_FALSE(witness.word(107, Id{1}).value().twin_is_fenced);
  EXPECT_TRUE(witness.word(108, Id{1}).value().twin_is_fenced);
  EXPECT_FALSE(witness.word(108, Id{}).value().twin_is_fenced);
}

TEST(TwinWitness, NamesNoPictureThatAFencedTwinWasNotSent) {
  TwinWitness witness;
  witness.on_sent(Id{1}, 104);
  witness.on_picture(110, 7, false);
  EXPECT_EQ(witness.word(110, Id{1}), (ReplicaWord{110, 7, 104, true}));
}

TEST(TwinWitness, SaysNothingOfAPlainPictureAndForgetsOneThatWasWithdrawn) {
  TwinWitness witness;
  for (const FrameNumber frame : {100, 101, 102}) witness.on_picture(frame, 7, frame == 102);
  EXPECT_EQ(witness.next_word(100, Id{}), 102);
  witness.on_withdrawn(101);
  witness.forget_before(101);
  EXPECT_EQ(witness.word(101, Id{}), (ReplicaWord{101, 0, 100, false}));
  EXPECT_EQ(witness.word(102, Id{}), (ReplicaWord{102, 7, 102, false}));
}

TEST_F(Twins, OneThatLagsInAMoveTakesNoWordFromReplicasThatTheOtherHasLeft) {
  twins[0].set_replicas({Id{4}, Id{5}});
  twins[1].set_replicas({Id{1}, Id{2}});
  EXPECT_EQ(play("PPP", "mmm"), "PPP ...");
  twins[1].set_replicas({Id{5}, Id{4}});
  EXPECT_EQ(play("Pi", "Pm"), "P. Pr");
}

}  // namespace
}  // namespace framelock
