#include "setup/founding.h"

#include "access/grant_in_show.h"
#include "access/token_file.h"
#include "setup/last_version.h"
#include "show/secrets.h"
#include "show/shows.h"
#include "support/command.h"

namespace framelock {
namespace {

TEST(EarlyToken, IsForTheFirstProductionOfItsNameThoughOnlyALaterFileBringsThat) {
  const Scratch scratch;
  const auto file = scratch.write("show.toml", small_show());
  const ShowPtr show = load_show(file);
  write_missing_bundles(*show);
  Grant grant{"anna", {"news"}};
  bind_to_productions(grant, {});
  issue_tokens(*show, {grant});

  ShowFile in_force = begin_founding(file, show->secrets, read_show_key(show->secrets).value(), "test");
  const auto may_cut_after = [&](const std::string& more) {
    in_force = pack_show_text(small_show() + more, &in_force);
    return grant_in(*read_show({.file = in_force}), grant).may_cut("news");
  };
  const std::string news = "[[production]]\nname = \"news\"\noutputs = 1\n";
  EXPECT_TRUE(may_cut_after(news));
  may_cut_after("");
  EXPECT_FALSE(may_cut_after(news));
}

TEST(NotedVersion, NeverGoesBackAndHasTheFoldersStillsIfItWasNotedWithout) {
  const Scratch scratch;
  const auto file = scratch.write("show.toml", small_show() + "fallback = \"slate.png\"\n");
  scratch.write("slate.png", "a picture");
  const ShowPtr show = load_show(file);
  const ShowKey key = draw_show_key(show->secrets);
  const ShowFile whole = pack_show(file, nullptr);
  ASSERT_EQ(whole.stills.size(), 1);
  Version noted{key.id, 5, whole};
  noted.file.stills.clear();
  note_version(show->secrets, noted);
  note_version(show->secrets, {key.id, 4, pack_show_text(small_show())});
  EXPECT_EQ(last_known_version(file, *show), (Version{key.id, 5, whole}));
}

}  // namespace
}  // namespace framelock
