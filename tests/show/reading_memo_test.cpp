#include "show/reading_memo.h"

#include "show/shows.h"
#include "show/version.h"
#include "support/scratch.h"

namespace framelock {
namespace {

TEST(ReadingMemo, ReadsOnceWhatIsRepeatableAndOnlyWhileItLives) {
  int readings = 0;
  const auto recall = [&](const std::string& text) {
    const auto read = [&](bool& is_repeatable) {
      is_repeatable = text != "with a new name";
      return ++readings;
    };
    return ReadingMemo::recall<int>(read, text);
  };
  {
    const ReadingMemo memo;
    EXPECT_EQ((std::vector{recall("one"), recall("other"), recall("one")}), (std::vector{1, 2, 1}));
    EXPECT_EQ((std::vector{recall("with a new name"), recall("with a new name")}), (std::vector{3, 4}));
  }
  EXPECT_EQ(recall("one"), 5);
}

TEST(ReadingMemo, SeesAnEditAndAnotherFolder) {
  const Scratch scratch;
  const ReadingMemo memo;
  const auto file = scratch.path() / "show.toml";
  for (const std::string& text : {small_show(), small_show() + "\n# Edited.\n"}) {
    scratch.write("show.toml", text);
    const Version version{.file = pack_show_without_stills(file, nullptr)};
    EXPECT_EQ(version.file.text.find("# Edited.") != std::string::npos, text != small_show());
    EXPECT_NE(read_show(version, {file})->secrets, read_show(version, {"/elsewhere/show.toml"})->secrets);
  }
}

}  // namespace
}  // namespace framelock
