// Every way in which one frame can go, for twins whose settings may differ.
#include <gtest/gtest.h>

#include "receiver/twin_agreement.h"

namespace framelock {
namespace {

constexpr FrameNumber kFrame = 100;
constexpr std::uint32_t kContent = 5;

/// Each bit of `choices` decides one thing. Returns the settings by which each twin sends, or 0.
std::array<std::uint32_t, 2> play(std::uint32_t choices) {
  const auto choose = [&] { return std::exchange(choices, choices / 2) % 2; };
  const bool was_sent = choose() == 1;  // If so, it names settings 1.
  const std::array<std::uint32_t, 2> in_words{1 + choose(), 1 + choose()};
  const TwinMemory memory = TwinMemory::alone_before(kFrame, kFrame - 1);
  std::array twins{TwinAgreement(true, memory), TwinAgreement(true, memory)};
  std::array<TwinAgreement::Copy, 2> copies;
  const auto settings = [&](std::size_t side) {
    if (choose() == 1 && was_sent) copies.at(side).content = kContent;
    const std::uint32_t hash = 1 + choose();
    return TwinAgreement::Settings{hash, hash == 1 && copies.at(side).content != 0};
  };
  for (const std::size_t side : {0, 1}) {
    const TwinAgreement::Settings at_warning = settings(side);
    twins.at(side).promise(kFrame, copies.at(side), at_warning);
    for (const std::size_t replica : {0, 1}) {
      const ReplicaWord word{kFrame, was_sent ? kContent : 0, was_sent ? kFrame : kFrame - 1, false,
                             in_words.at(replica)};
      if (choose() == 1) twins.at(side).hear_replica(replica, word);
    }
  }
  for (const std::size_t side : {0, 1}) {
    if (choose() == 1) twins.at(side).hear_twin(twins.at(1 - side).note(kFrame));
  }
  std::array<std::uint32_t, 2> sent{};
  for (const std::size_t side : {0, 1}) {
    const TwinAgreement::Settings at_playout = settings(side);
    const auto verdict = twins.at(side).decide(kFrame, copies.at(side));
    if (verdict != TwinAgreement::Verdict::kUnknown && twins.at(side).shares(kFrame, verdict, at_playout))
      sent.at(side) = at_playout.hash;
  }
  return sent;
}

TEST(TwinSettings, TwoLegsNeverHaveDifferentOnes) {
  int both_sent = 0;
  for (std::uint32_t choices = 0; choices < 1U << 17; ++choices) {
    const auto [one, other] = play(choices);
    if (one == 0 || other == 0) continue;
    ++both_sent;
    ASSERT_EQ(one, other) << choices;
  }
  EXPECT_GT(both_sent, 0);
}

}  // namespace
}  // namespace framelock
