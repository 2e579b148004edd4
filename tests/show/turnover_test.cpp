#include "show/changes/version.h"
#include "show/shows.h"
#include "wire/codec.h"

namespace framelock {
namespace {

const Id kFirst = id_of("v1/cam2");
const Id kSecond = id_of("v1/cam3");

/// Each file follows the last.
class Turnovers : public testing::Test {
 protected:
  /// What the two cameras are called. One with no name is left out.
  Turnover next(const std::string& first, const std::string& second) {
    std::string tables = R"({ name = "cam1" })";
    if (!first.empty()) tables += fmt::format(R"(, {{ name = "{}", id = "cam2" }})", first);
    if (!second.empty()) tables += fmt::format(R"(, {{ name = "{}", id = "cam3" }})", second);
    file = pack_show_text(replaced(small_show(), "cameras = 4", "camera = [" + tables + "]"), &file);
    return read_show({.file = decode<ShowFile>(encode(file)).value()})->turnover;
  }

  ShowFile file;
  Turnover founded = next("left", "right");
};

TEST_F(Turnovers, AreNoneInAFirstFileOrOneThatChangesNothing) {
  EXPECT_EQ(founded, Turnover{});
  next("right", "left");
  const Digest digest = digest_of(file);
  next("right", "left");
  EXPECT_EQ(digest_of(file), digest);
}

TEST_F(Turnovers, DoubtNoNameThatIsOnlyGivenUpOrTakenBack) {
  EXPECT_FALSE(next("goal", "right").may_mistake(kFirst, 0));
  EXPECT_EQ(next("left", "right").count, 0);
}

TEST_F(Turnovers, DoubtBothOfASwapEvenOnceItIsUndone) {
  const Turnover swapped = next("right", "left");
  const Turnover undone = next("left", "right");
  for (const Id camera : {kFirst, kSecond}) {
    EXPECT_TRUE(swapped.may_mistake(camera, 0));
    EXPECT_TRUE(undone.may_mistake(camera, 0));
    EXPECT_TRUE(undone.may_mistake(camera, swapped.count));
    EXPECT_FALSE(undone.may_mistake(camera, undone.count));
    EXPECT_FALSE(undone.is_new_since(camera, 0));
  }
  EXPECT_FALSE(undone.may_mistake(id_of("v1/cam1"), 0));
}

TEST_F(Turnovers, DoubtANameThatPassesOnInALaterFile) {
  next("goal", "right");
  next("net", "right");
  const Turnover passed = next("net", "left");
  EXPECT_TRUE(passed.may_mistake(kFirst, 0));
  EXPECT_FALSE(passed.may_mistake(kSecond, 0));
}

TEST_F(Turnovers, KnowACameraThatIsBackAndKeepNothingOfOneThatHasGone) {
  const ShowFile first = file;
  next("", "right");
  EXPECT_TRUE(next("left", "right").is_new_since(kFirst, 0));
  EXPECT_NE(digest_of(file), digest_of(first));
  next("goal", "right");
  const Turnover gone = next("", "right");
  EXPECT_EQ(gone, Turnover{gone.count});
  EXPECT_TRUE(next("net", "left").may_mistake(kFirst, gone.count));
}

}  // namespace
}  // namespace framelock
