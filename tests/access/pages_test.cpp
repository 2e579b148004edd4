// A desk's edits of operators' pages, against the folders of routers that come and go.
#include "desk/pages.h"

#include <fstream>
#include <random>

#include "access/page_sync.h"
#include "link/rig.h"
#include "show/keys/private_file.h"
#include "show/setting.h"
#include "support/scratch.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;
using enum DeskPages::Failure;

const Pages kGoals{{"Goals", {Id{1}, Id{2}}}};
const Pages kBenches{{"Benches", {Id{3}}}};
const Pages kBoth{*kGoals.begin(), *kBenches.begin()};
const std::set<std::string> kLondon{"london/r1", "london/r2", "london/r3"};
const std::set<std::string> kMadrid{"madrid/r1", "madrid/r2", "madrid/r3"};

using Outcome = std::pair<DeskPages::Failure, Pages>;

/// Only London's routers have a production. One that is not `up_` has its links, and does nothing.
class PagesOfAnOperator : public testing::Test {
 protected:
  PagesOfAnOperator() {
    for (const char* desk : {"london/desk", "madrid/desk"}) desks_.emplace(desk, rig_.start(desk));
    for (const std::string& name : all_routers()) {
      rig_.start(name).idle = {id_of("london/desk"), id_of("madrid/desk")};
      for (const auto& [desk, pages] : desks_) rig_.node(desk).idle.push_back(id_of(name));
      restart(name);
    }
    rig_.world.run_for(2s);
    run(3s);
  }

  static std::set<std::string> all_routers() {
    std::set<std::string> all = kLondon;
    all.insert(kMadrid.begin(), kMadrid.end());
    return all;
  }
  fs::path folder(const std::string& router) const { return scratch_.path() / router; }
  void restart(const std::string& router) {
    routers_.insert_or_assign(router, PageSync(PageFolder(folder(router)), ++runs_));
  }
  void replace_disk(const std::string& router) {
    fs::remove_all(folder(router));
    restart(router);
  }

  void begin(const std::string& desk, const Pages& edits, const std::string& name = "anna",
             std::optional<std::uint64_t> made_from = {}) {
    ++unanswered_;
    desks_.at(desk).edit(rig_.machine(desk).now(), name, {edits, made_from},
                         [this](auto failure, const DeskPages::Reading& reading) {
                           --unanswered_;
                           failures_.push_back(failure);
                           outcome_ = {failure, reading.book.pages()};
                           digest_ = reading.book.digest();
                           may_be_old_ = reading.may_be_old;
                         });
  }
  /// Gives the outcome of the last.
  Outcome finish() {
    while (unanswered_ > 0) run(kStep);
    return outcome_;
  }
  /// Makes all the edits at once.
  Outcome edit(const std::vector<Pages>& edits = {{}}, const std::string& name = "anna") {
    for (const Pages& each : edits) begin("london/desk", each, name);
    return finish();
  }

  void run(Duration time) {
    for (; time > 0s; time -= kStep) {
      for (auto& [desk, pages] : desks_) {
        if (desk != held_up_) pages.poll(rig_.machine(desk).now());
      }
      rig_.world.run_for(kStep);
      for (const std::string& router : all_routers()) serve(router);
      if (++steps_ % (PageSync::kPollPeriod / kStep) == 0)
        std::ranges::for_each(up_, [&](auto& up) { copy(up); });
    }
  }

  std::set<std::string> up_ = kLondon;
  std::string held_up_;       ///< A desk.
  std::uint64_t digest_ = 0;  ///< Of the last outcome.
  bool may_be_old_ = false;
  std::vector<DeskPages::Failure> failures_;  ///< Of every outcome.

 private:
  static constexpr Duration kStep = 10ms;

  void serve(const std::string& router) {
    for (const Message& message : std::exchange(rig_.node(router).inbox, {})) {
      if (message.topic != Topic::kPages || !up_.contains(router)) continue;
      const auto reply = routers_.at(router).on_message(message.from, *decode<PageMessage>(message.body));
      if (!reply) continue;
      DeskPages& desk = desks_.at(rig_.show->name_of(message.from));
      EXPECT_TRUE(desk.on_message(rig_.machine(rig_.show->name_of(message.from)).now(),
                                  {id_of(router), Topic::kPages, encode(*reply)}));
    }
  }
  /// One question and its answer for each poll, so that a long copy takes time.
  void copy(const std::string& router) {
    std::vector<Id> linked;
    for (const std::string& other : up_) {
      if (other != router) linked.push_back(id_of(other));
    }
    for (const auto& [other, ask] : routers_.at(router).poll(linked, all_routers().size() - 1))
      routers_.at(router).on_message(other,
                                     *routers_.at(rig_.show->name_of(other)).on_message(id_of(router), ask));
  }

  Scratch scratch_;
  Rig rig_{small_show() + hub_text("madrid", 2)};
  std::map<std::string, DeskPages> desks_;
  std::map<std::string, PageSync> routers_;
  std::uint64_t runs_ = 0;
  std::int64_t steps_ = 0;
  int unanswered_ = 0;
  Outcome outcome_;
};

TEST_F(PagesOfAnOperator, OutlastTheLossOfEachRoutersDiskInTurnThoughNobodyLooks) {
  EXPECT_EQ(edit({kGoals}), std::pair(kNone, kGoals));
  for (const std::string& router : kLondon) {
    replace_disk(router);
    run(500ms);
  }
  EXPECT_EQ(edit(), std::pair(kNone, kGoals));
}

TEST_F(PagesOfAnOperator, ReachRoutersThatWereAwayOrHaveNoProduction) {
  edit({kGoals});
  up_ = all_routers();
  run(1s);
  up_ = kMadrid;
  EXPECT_EQ(edit(), std::pair(kNone, kGoals));
}

TEST_F(PagesOfAnOperator, KeepTheEditsOfTwoHubsThatNeverRanTogether) {
  edit({kGoals});
  up_ = kMadrid;
  run(3s);
  EXPECT_EQ(edit({kBenches}).first, kNone);
  up_ = all_routers();
  EXPECT_EQ(edit(), std::pair(kNone, kBoth));
}

TEST_F(PagesOfAnOperator, KeepTheEditsOfTwoDesksInOneMoment) {
  begin("london/desk", kGoals);
  begin("madrid/desk", kBenches);
  EXPECT_EQ(finish().first, kNone);
  EXPECT_EQ(edit(), std::pair(kNone, kBoth));
}

TEST_F(PagesOfAnOperator, RefuseOneOfTwoEditsOfOneVersionInOneMoment) {
  const Pages other{{"Goals", {Id{3}}}};
  edit();
  begin("london/desk", kGoals, "anna", digest_);
  begin("madrid/desk", other, "anna", digest_);
  finish();
  EXPECT_THAT(failures_, testing::UnorderedElementsAre(kNone, kNone, kChanged));
  EXPECT_THAT(edit().second, testing::AnyOf(kGoals, other));
}

TEST_F(PagesOfAnOperator, TakeTwoEditsWithNoVersionInTurn) {
  const Pages other{{"Goals", {Id{3}}}};
  begin("london/desk", kGoals);
  begin("madrid/desk", other);
  const Outcome last = finish();
  EXPECT_THAT(failures_, testing::Each(kNone));
  EXPECT_THAT(last.second, testing::AnyOf(kGoals, other));
  EXPECT_EQ(edit(), last);
}

TEST_F(PagesOfAnOperator, AreMarkedAsPerhapsOldByAHubThatMayHaveMissedAnEdit) {
  ASSERT_EQ(edit({kGoals}), std::pair(kNone, kGoals));
  up_ = kMadrid;
  run(3s);
  EXPECT_EQ(edit(), std::pair(kNone, Pages{}));
  EXPECT_TRUE(may_be_old_);
  up_.insert({"london/r1", "london/r2"});
  EXPECT_EQ(edit(), std::pair(kNone, kGoals));
  EXPECT_FALSE(may_be_old_);
}

TEST_F(PagesOfAnOperator, KeepBothSavesOfAPageFromTheTwoSidesOfABreak) {
  up_ = all_routers();
  edit({{{"Goals", {Id{7}}}}});
  up_ = kLondon;
  edit({kGoals});
  run(100ms);  // The break takes what is still on its way to Madrid too.
  up_ = kMadrid;
  edit({{{"Goals", {Id{3}}}}});
  up_ = all_routers();
  const std::vector londons = kGoals.at("Goals");
  EXPECT_EQ(edit().second, (Pages{{"Goals", {Id{3}}}, {"Goals (2)", londons}}));
  EXPECT_EQ(edit({{{"Goals", {}}}}).second, (Pages{{"Goals (2)", londons}}));
  EXPECT_EQ(edit({{{"Goals (2)", {}}}}).second, Pages{});
}

TEST_F(PagesOfAnOperator, AreSavedThoughARouterDiesBetweenTheReadingAndTheWriting) {
  for (const std::string& dying : kLondon) {
    up_ = kLondon;
    const Pages pages{{"Goals", {id_of(dying)}}};
    begin("london/desk", pages);
    run(300ms);
    up_.erase(dying);
    EXPECT_EQ(finish(), std::pair(kNone, pages));
  }
}

TEST_F(PagesOfAnOperator, AreNotReplacedByAnEditThatWasMadeBeforeANewerOne) {
  edit({kGoals});
  const std::uint64_t read = digest_;
  edit({kGoals});
  begin("madrid/desk", {{"Goals", {Id{9}}}}, "anna", read);
  EXPECT_EQ(finish().first, kChanged);
  EXPECT_EQ(edit(), std::pair(kNone, kGoals));
  begin("madrid/desk", kBenches, "anna", digest_);
  EXPECT_EQ(finish(), std::pair(kNone, kBoth));
}

TEST_F(PagesOfAnOperator, AreNotReplacedByADeskThatWasHeldUpAfterItReadThem) {
  edit({kGoals});
  begin("madrid/desk", {{"Goals", {Id{9}}}}, "anna", digest_);
  run(300ms);
  held_up_ = "madrid/desk";
  const Pages newer{{"Goals", {Id{3}}}};
  begin("london/desk", newer);
  run(1500ms);
  held_up_.clear();
  EXPECT_EQ(finish().first, kChanged);
  EXPECT_EQ(edit(), std::pair(kNone, newer));
}

TEST_F(PagesOfAnOperator, AreKeptForAnyNumberOfOperatorsAndNotToldFromHalfACopy) {
  constexpr int kOperators = 1100;
  edit({kGoals});
  PageBook book;
  book.edit({{std::string(kMaxPageNameBytes, 'x'), {Id{1}}}}, 1, 1);
  const auto file = [&](int number) {
    return folder("london/r1") / PageFolder::file_of(std::to_string(number));
  };
  PageFolder(folder("london/r1")).write(file(0).filename(), book);
  for (int number = 1; number < kOperators; ++number) fs::copy_file(file(0), file(number));
  restart("london/r1");
  replace_disk("london/r2");
  up_ = {"london/r1", "london/r2"};
  EXPECT_EQ(edit().first, kNoRouters);
  run(3s);
  EXPECT_EQ(edit({kBenches}, "one more"), std::pair(kNone, kBenches));
  EXPECT_EQ(PageFolder(folder("london/r2")).files().size(), kOperators + 2);
  EXPECT_EQ(edit(), std::pair(kNone, kGoals));
}

TEST_F(PagesOfAnOperator, OpenAsD6471daWroteThemAndARouterThatWasBehindBringsNoneBack) {
  const std::string file = PageFolder::file_of("boss");
  for (const std::string& router : kLondon) {
    const fs::path fixtures = SOURCE_DIR "/tests/access/fixtures/pages-d6471da";
    write_private_file(folder(router) / file,
                       read_text_file(fixtures / (router == "london/r2" ? "current" : "behind") / file));
    restart(router);
  }
  Pages pages{{"Goals", {id_of("v/cam2"), id_of("v/cam1")}}, {"Bänke & <more>", {id_of("v/cam3")}}};
  EXPECT_EQ(edit({{}}, "boss"), std::pair(kNone, pages));
  pages["Goals"] = kGoals.at("Goals");
  EXPECT_EQ(edit({kGoals}, "boss"), std::pair(kNone, pages));
}

TEST_F(PagesOfAnOperator, OpenAsD0140889WroteThemAndARouterThatWasBehindBringsNoneBack) {
  const std::string file = PageFolder::file_of("boss");
  const auto put_back = [&](const std::string& router, const char* copy) {
    write_private_file(
        folder(router) / file,
        read_text_file(fs::path(SOURCE_DIR "/tests/access/fixtures/pages-d0140889") / copy / file));
    restart(router);
  };
  for (const std::string& router : kLondon) put_back(router, router == "london/r2" ? "current" : "behind");
  Pages pages{{"Goals", {id_of("v1/cam2"), id_of("v1/cam1")}}, {"Bänke & <more>", {id_of("v1/cam3")}}};
  EXPECT_EQ(edit({{}}, "boss"), std::pair(kNone, pages));
  pages["Goals"] = kGoals.at("Goals");
  EXPECT_EQ(edit({kGoals}, "boss"), std::pair(kNone, pages));
  put_back("london/r1", "behind");
  put_back("london/r2", "current");
  EXPECT_EQ(edit({{}}, "boss"), std::pair(kNone, pages));
}

TEST_F(PagesOfAnOperator, AreNotBroughtBackByARouterThatMissedTheirDeletion) {
  edit({kBoth});
  up_ = {"london/r1", "london/r2"};
  EXPECT_EQ(edit({{{"Goals", {}}}}), std::pair(kNone, kBenches));
  up_ = {"london/r2", "london/r3"};
  EXPECT_EQ(edit(), std::pair(kNone, kBenches));
}

TEST_F(PagesOfAnOperator, AreNeitherReadNorChangedOnOneRoutersWord) {
  up_ = {"london/r1"};
  EXPECT_EQ(edit({kGoals}).first, kNoRouters);
  up_.insert("london/r2");
  EXPECT_EQ(edit(), std::pair(kNone, Pages{}));
}

TEST_F(PagesOfAnOperator, TakeEditsThatOverlapAndSixtyReadersAtOnce) {
  std::vector<Pages> edits{kGoals, kBenches};
  edits.resize(62);
  EXPECT_EQ(edit(edits), std::pair(kNone, kBoth));
}

TEST_F(PagesOfAnOperator, AreLimitedInNumber) {
  Pages most;
  while (most.size() < kMaxPages) most[std::to_string(most.size())] = {Id{1}};
  edit({most});
  EXPECT_EQ(edit({kGoals}).first, kTooManyPages);
  EXPECT_EQ(edit(), std::pair(kNone, most));
}

TEST(PageBook, DoesNotGrowWithItsEditsAndForgetsNone) {
  PageBook book;
  book.edit(kBoth, 0, 1);
  PageBook apart = book;
  apart.edit({{"Apart", {Id{4}}}}, 0, 2);
  book.edit({{"Benches", {}}}, 0, 1);
  for (int number = 0; number < 1000; ++number) {
    book.edit({{std::to_string(number), {Id{1}}}}, 0, 1);
    const PageBook before = book;
    book.edit({{std::to_string(number), {}}}, 0, 1);
    book.merge(before);
  }
  EXPECT_EQ(book.pages(), kGoals);
  EXPECT_EQ(book.deleted.size(), kMaxDeletedPages);
  PageBook standing = book;
  standing.deleted.clear();
  EXPECT_LT(encode(standing).size(), 100);
  book.merge(apart);
  EXPECT_EQ(book.pages(), (Pages{*kGoals.begin(), {"Apart", {Id{4}}}}));
}

TEST(PageBook, ASaveWithNoAuthorStaysDeleted) {
  const PageBook old{.saves = {{7, "Goals", {Id{1}}}}};
  PageBook book = old;
  book.edit({{"Goals", {}}}, 0, 1);
  book.merge(old);
  EXPECT_EQ(book.pages(), Pages{});
}

TEST_F(PagesOfAnOperator, AreMarkedAsPerhapsOldIfOneOfAnEditsDisksIsLostAndTheOtherAway) {
  up_ = all_routers();
  run(3s);
  up_ = {"london/r1", "london/r2"};
  ASSERT_EQ(edit({kGoals}), std::pair(kNone, kGoals));
  run(100ms);
  replace_disk("london/r1");
  up_ = all_routers();
  up_.erase("london/r2");
  run(3s);
  EXPECT_EQ(edit(), std::pair(kNone, Pages{}));
  EXPECT_TRUE(may_be_old_);
  edit({kBenches}, "ben");
  restart("london/r1");
  run(3s);
  edit();
  EXPECT_TRUE(may_be_old_);

  up_ = all_routers();
  run(3s);
  up_.erase("london/r2");
  EXPECT_EQ(edit(), std::pair(kNone, kGoals));
  EXPECT_FALSE(may_be_old_);
}

TEST_F(PagesOfAnOperator, AFileThatCannotBeReadHoldsUpNoOtherOperatorsPages) {
  edit({kGoals});
  const fs::path annas = folder("london/r1") / PageFolder::file_of("anna");
  fs::remove(annas);
  fs::create_symlink("/proc/self/mem", annas);  // Reading it fails with EIO.
  restart("london/r1");
  up_.erase("london/r3");
  ASSERT_NO_THROW(run(3s));
  EXPECT_EQ(edit({kBenches}, "ben"), std::pair(kNone, kBenches));
  fs::remove(annas);
  run(2s);
  EXPECT_EQ(PageFolder(folder("london/r1")).read(annas.filename()).pages(), kGoals);
}

TEST(PageBook, ASecondSaveOfALongNameCanBeNamedInAnEdit) {
  std::string name = "x";
  while (name.size() + 2 <= kMaxPageNameBytes) name += "é";
  PageBook one;
  PageBook other;
  one.edit({{name, {Id{1}}}}, 1, 1);
  other.edit({{name, {Id{2}}}}, 2, 2);
  one.merge(other);
  EXPECT_EQ(one.pages(), (Pages{{name, {Id{2}}}, {name.substr(0, 155) + " (2)", {Id{1}}}}));
}

/// Each save has a camera of its own, and so can be told from all others.
TEST(PageBook, InAnyOrderOfEditsAndCopiesASaveGoesOnlyByAnEditThatSawIt) {
  for (unsigned seed = 1; seed <= 300; ++seed) {
    std::minstd_rand dice(seed);
    std::array<PageBook, 3> books;
    std::set<Id> made;
    std::set<Id> seen_and_replaced;
    for (std::uint32_t step = 1; step <= 40; ++step) {
      PageBook& book = books.at(dice() % 3);
      if (dice() % 3 == 0) {
        book.merge(PageBook(books.at(dice() % 3)));
        continue;
      }
      const std::string name = std::array{"A", "B", "A (2)"}.at(dice() % 3);
      Pages expected = book.pages();
      if (const auto old = expected.extract(name)) seen_and_replaced.insert(old.mapped().front());
      const bool deletes = dice() % 4 == 0;
      if (!deletes) expected[name] = {*made.insert(Id{step}).first};
      book.edit({{name, deletes ? std::vector<Id>() : expected[name]}}, dice() % 50,
                1 + (&book - books.data()));
      ASSERT_EQ(book.pages(), expected) << seed;
    }
    for (int turn = 0; turn < 5; ++turn) books.at((turn + 1) % 3).merge(books.at(turn % 3));
    ASSERT_THAT(books, testing::Each(books[0])) << seed;
    std::set<Id> accounted_for = seen_and_replaced;
    for (const auto& [name, cameras] : books[0].pages()) accounted_for.insert(cameras.front());
    ASSERT_EQ(accounted_for, made) << seed;
  }
}

TEST_F(PagesOfAnOperator, AreNotLostToThoseOfASparesRehearsal) {
  edit({kGoals}, "carla");
  const std::string file = PageFolder::file_of("carla");
  PageBook rehearsed;
  rehearsed.edit({{"Goals", {Id{3}}}}, PageFolder(folder("london/r3")).read(file).saves.at(0).version + 1, 1);
  PageFolder(folder("london/r3")).write(file, rehearsed);
  restart("london/r3");
  run(3s);
  EXPECT_THAT(PageFolder(folder("london/r1")).read(file).pages(),
              testing::Contains(testing::Pair(testing::_, kGoals.at("Goals"))));
}

TEST_F(PagesOfAnOperator, OutlastABackupThatDidNotKeepFileModes) {
  edit({kGoals}, "carla");
  const std::string file = PageFolder::file_of("carla");
  for (const std::string& router : all_routers()) {
    std::error_code has_none;
    fs::permissions(folder(router) / file, fs::perms::others_read, fs::perm_options::add, has_none);
    restart(router);
  }
  run(3s);
  edit({kBenches}, "carla");
  EXPECT_EQ(PageFolder(folder("london/r1")).read(file).pages(), kBoth);
}

TEST_F(PagesOfAnOperator, ReplaceADamagedFileAtTheNextStart) {
  edit({kGoals}, "../carla");
  const std::string file = PageFolder::file_of("../carla");
  std::fstream(folder("london/r1") / file).seekp(-1, std::ios::end).put(9);
  EXPECT_EQ(PageFolder(folder("london/r1")).read(file), PageBook{});
  restart("london/r1");
  run(1s);
  EXPECT_EQ(PageFolder(folder("london/r1")).read(file).pages(), kGoals);
}

TEST(PageBook, KeepsTheNewestDeletedPagesThroughAnyMerge) {
  PageBook here;
  here.edit(kBoth, 1, 1);
  PageBook there = here;
  here.edit({{"Goals", {}}}, 2, 1);
  here.edit({{"Goals", {Id{7}}}}, 3, 1);
  there.edit({{"Benches", {}}}, 4, 3);
  PageBook merged = here;
  merged.merge(there);
  there.merge(here);
  EXPECT_EQ(merged, there);
  const auto restorable = [&] {
    Pages pages;
    for (const PageSave& page : merged.restorable()) pages[page.name] = page.cameras;
    return pages;
  };
  EXPECT_EQ(restorable(), kBoth);

  // A renamed page is not deleted, and nor is one that has been brought back.
  merged.edit({{"Goals", {}}, {"Nets", {Id{7}}}}, 5, 1);
  merged.edit(kBenches, 6, 1);
  EXPECT_EQ(restorable(), kGoals);

  for (std::uint32_t number = 0; number < kMaxDeletedPages; ++number) {
    merged.edit({{std::to_string(number), {Id{100 + number}}}}, 7, 1);
    merged.edit({{std::to_string(number), {}}}, 7, 1);
  }
  merged.merge(here);
  EXPECT_EQ(restorable().size(), kMaxDeletedPages);
  EXPECT_FALSE(restorable().contains("Goals"));
}

}  // namespace
}  // namespace framelock
