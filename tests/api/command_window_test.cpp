#include "desk/command_window.h"

#include <gmock/gmock.h>

#include "machine/fixture.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Window : public testing::Test {
 protected:
  std::uint64_t add(const std::string& sender, std::vector<std::uint64_t> after = {},
                    Duration patience = kUsualPatience) {
    window.add({.id = {sender, ++turn},
                .action = take(kOut1, 1),
                .order = {.turn = turn, .after = std::move(after)},
                .patience = patience});
    return turn;
  }
  /// Returns how many get in.
  std::size_t flood(Duration patience = kUsualPatience) {
    for (int count = 0; count < 5000; ++count) add("rundown", {}, patience);
    return window.take_admitted().size();
  }

  CommandWindow window;
  std::uint64_t turn = 0;
};

TEST_F(Window, HoldsAWholeRundownAndLetsInOneMoreForEachThatIsDecided) {
  ASSERT_EQ(flood(), kMaxBookings);
  for (int times = 0; times < 2; ++times) window.remove(7);
  EXPECT_THAT(window.take_admitted(), ElementsAre(kMaxBookings + 1));
  window.remove(kMaxBookings + 2);  // Given up while it waited.
  EXPECT_THAT(window.take_admitted(), IsEmpty());
  window.remove(8);
  EXPECT_THAT(window.take_admitted(), ElementsAre(kMaxBookings + 3));
  for (std::uint64_t each = 1; each <= turn; ++each) window.remove(each);
  EXPECT_TRUE(window.empty());
}

TEST_F(Window, AnotherSenderPassesAFloodUnlessItWaitsForIt) {
  flood();
  add("on the same socket", {turn});
  const std::uint64_t preview = add("director");
  const std::uint64_t cut = add("director", {preview});
  EXPECT_THAT(window.take_admitted(), ElementsAre(preview, cut));
}

TEST_F(Window, IsBoundedHoweverManySendersThereAre) {
  for (int count = 0; count < 5000; ++count) add(std::to_string(count));
  EXPECT_EQ(window.take_admitted().size(), 2 * kMaxBookings);
}

TEST_F(Window, ExpiredCommandsGoByTheHandfulAndHoldUpNoFreshOne) {
  EXPECT_LT(flood(kNoPatience), 120);
  EXPECT_EQ(flood(), kMaxBookings);
}

}  // namespace
}  // namespace framelock
