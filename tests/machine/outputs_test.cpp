// Outputs that are removed and added while one router, member 2, is down or on an older file.
#include <gtest/gtest.h>

#include "machine/fixture.h"

namespace framelock {
namespace {

const Changes kWith{{kOut1, {camera(1)}}, {kOut2, {camera(2)}}};
const Changes kWithout{{kOut1, {camera(1)}}};
const Changes kSplit{{kOut1, {camera(1)}}, {kOut2, {camera(5), camera(6)}}};

class Outputs : public testing::Test, protected Machine {
 protected:
  Outputs() { reload({0, 1, 2}, kWith); }

  /// Those members take the file. Then all that run declare, until none needs to.
  void reload(std::initializer_list<int> members, const Changes& outputs) {
    for (const int member : members) files[member] = outputs;
    for (int round = 0; round < 3; ++round) {
      for (const auto& [member, file] : files) {
        if (!needs_declaring(state, member, file)) continue;
        ASSERT_LT(round, 2) << "the routers fight over an output";
        declare(member, file, tick);
      }
    }
  }

  std::map<int, Changes> files;
};

TEST_F(Outputs, OneEndsWhenTwoRoutersDropItAndTheThirdDoesNotBringItBack) {
  reload({0}, kWithout);
  EXPECT_TRUE(state.outputs.contains(kOut2));
  reload({1}, kWithout);
  EXPECT_FALSE(state.outputs.contains(kOut2));
  declare(2, kWith, tick);
  EXPECT_FALSE(state.outputs.contains(kOut2));

  reload({2}, kWithout);
  reload({2}, kWith);
  EXPECT_TRUE(state.outputs.contains(kOut2)) << "any router may be the first to add it again";
}

TEST_F(Outputs, OneThatIsAddedAgainStartsAfreshAndKeepsItsTakesWhenTheThirdCatchesUp) {
  for (const bool is_down : {true, false}) {
    reload({0, 1, 2}, kWith);
    if (is_down) files.erase(2);
    reload({0, 1}, kWithout);
    reload({0, 1}, kSplit);
    ASSERT_EQ(state.outputs.at(kOut2).layers(), 2);
    EXPECT_EQ(on_air(kOut2, tick), camera(5));
    const Answer answer = press("anna", Take{{{kOut2, {camera(7), camera(8)}}}});
    ASSERT_EQ(answer.result, Result::kAck);
    for (const Changes& file : {kWith, kWithout, kSplit}) {
      reload({2}, file);
      EXPECT_EQ(on_air(kOut2, answer.frame), camera(7));
    }
  }
}

TEST_F(Outputs, ARouterThatNeverHadOneIsNoVoteAgainstIt) {
  reload({0, 1, 2}, kWithout);
  reload({0, 1}, kWith);
  const Answer answer = press("anna", take(kOut2, 7));
  reload({0}, kWithout);
  EXPECT_EQ(on_air(kOut2, answer.frame), camera(7));
  reload({0, 2}, kSplit);
  EXPECT_EQ(state.outputs.at(kOut2).layers(), 2) << "but one that gives it other layers is";
}

}  // namespace
}  // namespace framelock
