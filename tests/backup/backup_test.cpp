#include "backup/file.h"
#include "backup/gather.h"
#include "schedule/ledger.h"
#include "show/setting.h"
#include "show/shows.h"
#include "support/scratch.h"
#include "wire/codec.h"

namespace framelock::backup {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr VolumeId kVolume{7};
const Id kWorld = id_of("world");

/// Three routers of one production, each with its own part of the truth.
class Backups : public testing::Test {
 protected:
  struct Router {
    FrameNumber next = 100;  ///< Of its schedule. Zero for none.
    std::vector<AsRun> rows;
    int answers_left = 1000;
  };

  static AsRun row(RowNumber number, bool is_guess = false) {
    AsRun made{.time = ShowTime(1000h + number * 1s), .production = {.name = "world"}};
    made.sources.resize(1);
    made.is_guess = is_guess;
    made.volume = kVolume;
    made.number = number;
    return made;
  }

  std::optional<Answer> answer(Id id, const Question& question) {
    Router& router = routers.at(id);
    if (router.answers_left-- <= 0) return std::nullopt;
    Answer given{.seats = {{kWorld, seats}}, .stored = {kWorld}};
    if (router.next > 0)
      given.schedule.snapshot =
          encode(schedule::Ledger{.generation = {1, 1}, .first = 1, .next = router.next});
    given.tokens.grants[std::to_string(router.next)] = {};
    given.pages.is_last = true;
    const auto* range = std::get_if<RowRange>(&question);
    for (const AsRun& held : router.rows) {
      given.index.holdings.add(held);
      if (range != nullptr && held.number >= range->first && held.number <= range->last)
        given.rows = {held};  // So a page has only the highest.
    }
    return given;
  }

  Contents take(const TakeRows& take_rows = [](const auto& /*rows*/) {}) {
    return gather(ShowTime(1001h), version, std::bind_front(&Backups::answer, this), take_rows);
  }
  Router& router(int place) { return routers.at(id_of(fmt::format("london/r{}", place))); }

  Version version{.number = 1, .file = pack_show_text(small_show())};
  std::array<Id, 3> seats = read_show(version)->productions.at(kWorld).routers;
  std::map<Id, Router> routers{{seats[0], {}}, {seats[1], {}}, {seats[2], {}}};
};

TEST_F(Backups, HaveTheFurthestScheduleAndEveryRoutersTokens) {
  router(2).next = 200;
  const Contents contents = take();
  EXPECT_EQ(schedule::Ledger::restore(contents.schedules.at(kWorld)).value().next, 200);
  EXPECT_EQ(contents.tokens.grants.size(), 2);
  EXPECT_THAT(contents.lacks, IsEmpty());
}

TEST_F(Backups, NeedTwoOfAProductionsRouters) {
  router(1).answers_left = 0;
  EXPECT_THAT(take().lacks, IsEmpty());
  router(2).next = 0;
  EXPECT_THAT(
      take().lacks,
      ElementsAre("the last commands of world, since london/r1, london/r2 did not give its schedule"));
  router(3).answers_left = 0;
  EXPECT_THAT(take().lacks, ElementsAre(HasSubstr("the schedule of world"), HasSubstr("pages, tokens")));
}

TEST_F(Backups, DoNotMissDrainedRoutersThatAreSwitchedOff) {
  const std::string text = replaced(small_show(), hub_text("london", 1), hub_text("london", 1, 5));
  version.file = pack_show_text(text, &version.file);
  const std::set<Id> off{id_of("london/r4"), id_of("london/r5")};
  for (const Id id : off) routers[id].answers_left = 0;
  EXPECT_THAT(take().lacks, ElementsAre(HasSubstr("only london/r4, london/r5 have")));
  version.file.pins.dealing.drained = off;
  EXPECT_THAT(take().lacks, IsEmpty());
  seats = {id_of("london/r1"), id_of("london/r4"), id_of("london/r5")};  // The drain is not over.
  EXPECT_THAT(take().lacks, Contains(HasSubstr("only london/r4, london/r5 have")));
}

TEST_F(Backups, ReadEachRowOnceUnlessItWasAGuess) {
  routers.begin()->second.rows = {row(1), row(2, true), row(4)};
  routers.rbegin()->second.rows = {row(1), row(2), row(3)};
  std::vector<AsRun> rows;
  const Contents contents =
      take([&](const auto& page) { rows.insert(rows.end(), page.begin(), page.end()); });
  EXPECT_THAT(rows, testing::UnorderedElementsAre(row(1), row(2, true), row(2), row(3), row(4)));
  EXPECT_EQ(contents.rows, 4);
  EXPECT_THAT(contents.lacks, IsEmpty());
}

TEST_F(Backups, NameTheLogOfARouterThatDiesHalfway) {
  router(1) = {.rows = {row(1), row(2), row(3)}, .answers_left = 5};
  const Contents contents = take();
  EXPECT_EQ(contents.rows, 1);
  EXPECT_THAT(contents.lacks, Contains("some of the as-run log of world"));
}

TEST_F(Backups, AreReadWholeOrNotAtAll) {
  const Scratch scratch;
  router(1).rows = {row(1), row(2)};
  const Contents written = write_file(scratch / "whole", [&](const TakeRows& rows) { return take(rows); });
  std::size_t rows = 0;
  EXPECT_EQ(encode(read_file(scratch / "whole", [&](const auto& page) { rows += page.size(); })),
            encode(written));
  EXPECT_EQ(rows, 2);

  const std::string bytes = read_text_file(scratch / "whole");
  for (std::size_t at = 0; at < bytes.size(); at += 7) {
    std::string changed = bytes;
    changed[at] = static_cast<char>(~changed[at]);
    EXPECT_THROW(read_file(scratch.write("changed", changed)), InputError) << at;
    EXPECT_THROW(read_file(scratch.write("short", bytes.substr(0, at))), InputError) << at;
  }
}

TEST_F(Backups, LeaveNoFileIfTheyFailAndReplaceNone) {
  const Scratch scratch;
  const auto fail = [](const TakeRows& rows) -> Contents {
    rows({row(1)});
    throw InputError("the desk has gone");
  };
  EXPECT_THROW(write_file(scratch / "monday", fail), InputError);
  EXPECT_TRUE(is_empty(scratch.path()));
  EXPECT_THAT([&] { write_file(scratch.write("monday", "old"), fail); },
              ThrowsMessage<InputError>(HasSubstr("is there already")));
}

}  // namespace
}  // namespace framelock::backup
