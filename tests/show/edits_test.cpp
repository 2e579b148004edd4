#include "show/changes/edits.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "show/changes/version_mark.h"
#include "show/setting.h"
#include "show/shows.h"
#include "support/scratch.h"

namespace framelock {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const ShowId kShow{7};

class LaterEdits : public testing::Test {
 protected:
  void apply(ShowFile next) {
    next.edits = edits_after(in_force, next, {++version, "anna", "a:/show.toml"});
    in_force = std::move(next);
  }
  std::vector<std::string> undone(const ShowFile& next, const SeenEdits& seen = {},
                                  const std::string& origin = "a:/show.toml") const {
    return undone_edits(in_force, next, {version + 1, "anna", origin}, seen);
  }

  ShowFile in_force{"a = 1\nb = 1\n"};
  std::uint64_t version = 1;
};

TEST_F(LaterEdits, AreNamedWhetherTheyChangedAddedOrTookOut) {
  apply({"a = 2\nc = 1 # why\n"});
  const ShowFile stale{"a = 1\nb = 1\nd = 1\n"};
  EXPECT_THAT(undone(stale), ElementsAre("version 2 (by anna) wrote # why", "version 2 (by anna) set a = 2",
                                         "version 2 (by anna) set c = 1", "version 2 (by anna) took out b"));
  EXPECT_THAT(undone(stale, {2}), IsEmpty());
}

TEST_F(LaterEdits, AreNotUndoneByAFileThatHasThemThoughItNamesNoVersion) {
  apply({"a = 2\nb = 1\n"});
  EXPECT_THAT(undone({"a = 2\nb = 2\n"}), IsEmpty());
  EXPECT_THAT(undone({"a = 3\nb = 1\n"}), ElementsAre(HasSubstr("set a = 2")));
}

TEST_F(LaterEdits, OutlastOtherVersions) {
  apply({"a = 2\nb = 1\n"});
  apply({"a = 2\nb = 2\n"});
  EXPECT_THAT(undone({"a = 1\nb = 2\n"}), ElementsAre(HasSubstr("version 2")));
  EXPECT_THAT(undone({"a = 1\nb = 1\n"}, {2}), ElementsAre(HasSubstr("version 3")));
}

TEST_F(LaterEdits, IncludeTheOrderOfTables) {
  const ShowFile stale{R"(venue = [{ name = "x" }, { name = "y" }])"};
  apply(stale);
  apply({R"(venue = [{ name = "y" }, { name = "x" }])"});
  EXPECT_THAT(undone(stale, {2}), Contains(HasSubstr("put venue x after venue y")));
}

TEST_F(LaterEdits, IncludeTheRemovalOfATableThatHasNoName) {
  in_force.text = R"(rtp = [{ to = "x" }, { to = "y" }])";
  apply({R"(rtp = [{ to = "x" }])"});
  const ShowFile stale{R"(rtp = [{ to = "y" }])"};
  EXPECT_THAT(undone(stale), ElementsAre("version 2 (by anna) changed the list rtp"));
  EXPECT_THAT(undone(stale, {2}), IsEmpty());
}

TEST_F(LaterEdits, IncludeAPictureThatAnotherFolderLacksWhateverItsTextSays) {
  const ShowFile stale{in_force.text, {{"still/slate.png", {1}}}};
  apply({in_force.text, {{"still/slate.png", {2}}}});
  EXPECT_THAT(undone(stale, {2}, "b:/show.toml"), ElementsAre(HasSubstr("gave still/slate.png its picture")));
  EXPECT_THAT(undone(stale, {2, 2}, "b:/show.toml"), IsEmpty());
  EXPECT_THAT(undone(stale), IsEmpty());
}

TEST_F(LaterEdits, ThatAreForgottenForRoomStillRefuseAFileFromBeforeThem) {
  for (int turn = 0; turn < 200; ++turn) apply({fmt::format("a = 2\nb = 1\n# {:1000}\n", turn)});
  EXPECT_FALSE(in_force.edits.last.contains("a"));
  const ShowFile stale{replaced(in_force.text, "a = 2", "a = 1")};
  EXPECT_THAT(undone(stale), ElementsAre(HasSubstr("or an earlier one set a = 2")));
  EXPECT_THAT(undone(stale, {version}), IsEmpty());
}

TEST(VersionMark, LeavesTheTextAsItWas) {
  for (const std::string text : {"", "a = 1", "a = 1\n", "a = 1\r\n", "a = 1\n\n"}) {
    EXPECT_EQ(without_marks(with_mark(text, kShow, 12)), text);
    EXPECT_EQ(marked_version(with_mark(text, kShow, 12), kShow), 12);
  }
  EXPECT_EQ(without_marks(with_mark("a = 1\n", kShow, 12) + "b = 1\n"), "a = 1\nb = 1\n");
}

TEST(VersionMark, CountsOnlyForItsShowAndTheEarliestOfTwoCounts) {
  EXPECT_EQ(marked_version("a = 1\n", kShow), 1);
  EXPECT_EQ(marked_version(with_mark("\n", ShowId{8}, 12), kShow), 1);
  EXPECT_EQ(marked_version(with_mark("\n", kShow, 9) + with_mark("\n", kShow, 12), kShow), 9);
}

TEST(VersionMark, GoesOnlyIntoAFileThatStillHasTheTextWhichWasApplied) {
  const Scratch scratch;
  const auto file = scratch.write("show.toml", with_mark("a = 1\n", kShow, 1'000'001) + "b = 1\n");
  EXPECT_TRUE(mark_file(file, "a = 1\nb = 1\n", kShow, 3));
  EXPECT_TRUE(mark_file(file, "a = 2\n", kShow, 4));
  EXPECT_EQ(read_text_file(file), with_mark("a = 1\nb = 1\n", kShow, 3));
}

}  // namespace
}  // namespace framelock
