// Earlier commits ran a show with sound levels, and wrote these stores: 5b4627a of format 2, d6471da of
// format 3, and d0140889 of format 4. as-told.json is what the desk answered, last showed and gave as the
// log. The routers were restarted halfway, so the snapshot and the ticks after it each hold a salvo, a
// breakaway, bookings, a cancel, a refusal, previews, a lock and a fallback.
//
// The last two also have takes of the preview and cancels by frame. d6471da's has an earlier show's schedule
// at 50 frames a second, and rows that wait for a nearly full log.
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "as_run/waiting_rows.h"
#include "desk/api/as_run_text.h"
#include "desk/api/json_text.h"
#include "io/store.h"
#include "migration/as_run.h"
#include "migration/format4/layout.h"
#include "schedule/fallback.h"
#include "schedule/ledger.h"
#include "support/scratch.h"
#include "wire/codec.h"
#include "wire/packed.h"

namespace framelock::schedule {
namespace {

using nlohmann::json;

struct SoundFixture {
  const char* commit;
  Rate rate;
  std::size_t answers;
};

std::filesystem::path folder_of(const std::string& commit) {
  return SOURCE_DIR "/tests/store/fixtures/rich-show-" + commit;
}

Show show_at(Rate rate) {
  Show show;
  show.rate = rate;
  show.productions[id_of("p")].name = "p";
  return show;
}

Sources sources_of(const json& shown, const char* layers, const char* sound_levels) {
  Sources ids;
  for (const char* key : {layers, sound_levels}) {
    for (const json& name : shown.value(key, json::array()))
      ids.push_back(name.is_null() ? kNotNamed : name == "follow" ? kFollow : id_of(name.get<std::string>()));
  }
  return ids;
}

class SoundShow : public testing::TestWithParam<SoundFixture> {
 protected:
  SoundShow() {
    std::filesystem::copy(folder_of(GetParam().commit), scratch.path(),
                          std::filesystem::copy_options::recursive);
    SqliteStore(scratch.path(), real_platform(), show_at(GetParam().rate)).load({});
    SqliteStore migrated(scratch.path(), real_platform(), Show());
    ledger = Ledger::restore(migrated.load(id_of("p"))).value();
    parked = waiting_rows(migrated);
  }

  std::vector<AsRun> parked;
  Scratch scratch;
  Ledger ledger;
  json told = json::parse(std::ifstream(folder_of(GetParam().commit) / "as-told.json"));
};

TEST_P(SoundShow, HasEveryAnswerThatWasGiven) {
  ASSERT_EQ(told["answers"].size(), GetParam().answers);
  EXPECT_EQ(ledger.state.rate, GetParam().rate);
  for (const json& given : told["answers"]) {
    const auto held = ledger.state.answers.lower_bound({{given["sender"], given["sequence"]}});
    ASSERT_NE(held, ledger.state.answers.end());
    EXPECT_EQ(held->first.id.sequence, given["sequence"]);
    EXPECT_EQ(to_string(held->second.result), given["result"].get<std::string>());
    EXPECT_TRUE(given["frame"].is_null() || given["frame"] == held->second.frame) << given;
  }
}

TEST_P(SoundShow, HasEveryCutPreviewLockAndFallbackThatWasShown) {
  const View view = view_of(ledger.state, ledger.next);
  for (const json& shown : told["outputs"]) {
    const OutputView& output = view.outputs.at(id_of(shown["name"].get<std::string>()));
    EXPECT_EQ(output.preview, sources_of(shown, "preview", "sound_preview"));
    EXPECT_EQ(output.locked_by, shown["locked_by"].is_null() ? json("") : shown["locked_by"]);
    EXPECT_EQ(std::distance(output.cuts.find(shown["cuts"][0]["frame"]), output.cuts.end()),
              shown["cuts"].size());
    for (const json& cut : shown["cuts"]) {
      const Switch& held = output.cuts.at(cut["frame"]);
      EXPECT_EQ(held.cameras, sources_of(cut, "cameras", "sound"));
      EXPECT_EQ(held.on_its_levels(held.cameras), sources_of(cut, "changes", "sound_changes"));
      EXPECT_EQ(held.id, (CommandId{cut["sender"], cut["sequence"]}));
      EXPECT_EQ(held.exact, cut["exact"]);
      EXPECT_EQ(held.fallback, cut["fallback"]);
    }
  }
  EXPECT_EQ(stands_in_for(view.outputs.at(id_of("p/clean")).cuts.rbegin()->second, 0), id_of("v2/cam1"));
}

TEST_P(SoundShow, HasTheLogThatWasGiven) {
  MemoryLog rows;
  for (AsRun& row : AsRunFolder(scratch.path() / "as-run").read({.newest_first = false}).entries) {
    EXPECT_TRUE(rows.rows().empty() || rows.rows().rbegin()->second.place() < row.place());
    rows.add(std::move(row));
  }
  for (const AsRun& row : parked) rows.add(row);
  json cuts = json::parse(as_run_json(rows.read({.newest_first = false}).entries, ""))["cuts"];
  for (json& cut : cuts) {
    EXPECT_EQ(cut.at("output_id"), id_text(id_of(cut.at("output").get<std::string>())));
    if (!told["cuts"][0].contains("output_id")) cut.erase("output_id");
  }
  EXPECT_EQ(cuts, told["cuts"]);
}

INSTANTIATE_TEST_SUITE_P(Formats, SoundShow,
                         testing::Values(SoundFixture{"5b4627a", {50, 1}, 18},
                                         SoundFixture{"d6471da", {25, 1}, 26},
                                         SoundFixture{"d0140889", {50, 1}, 25}),
                         [](const auto& each) { return each.param.commit; });

/// That release was run on a disk with 14 MiB free, after six cuts, and made five more.
TEST(Migration, CutsThatWaitedForRoomInTheLogStillWait) {
  const std::filesystem::path fixture = SOURCE_DIR "/tests/store/fixtures/parked-cuts-d0140889";
  const Scratch scratch;
  std::filesystem::copy(fixture, scratch.path(), std::filesystem::copy_options::recursive);
  SqliteStore(scratch.path(), real_platform(), show_at({50, 1})).load({});
  const std::vector<AsRun> waiting = waiting_rows(SqliteStore(scratch.path(), real_platform(), Show()));
  EXPECT_EQ(waiting.size(), 5);
  std::vector<AsRun> rows = AsRunFolder(scratch.path() / "as-run").read({.newest_first = false}).entries;
  rows.insert(rows.end(), waiting.begin(), waiting.end());
  EXPECT_EQ(json::parse(as_run_json(rows, ""))["cuts"],
            json::parse(std::ifstream(fixture / "as-told.json"))["cuts"]);
}

TEST(Migration, ALogThatWasHeldBackAsAnotherShowsIsKeptApart) {
  const Scratch scratch;
  std::filesystem::copy(SOURCE_DIR "/tests/store/fixtures/parked-cuts-d0140889", scratch.path(),
                        std::filesystem::copy_options::recursive);
  const Id key = migration::held_back_key();
  const std::array records{pack(std::pair(format4::Roster{}, format4::Custody::kKept)), Buffer{1}};
  for (std::int64_t position = 0; const Buffer& bytes : records) {
    Database database(scratch.path() / "schedule.db");
    database.prepare("REPLACE INTO records VALUES (?, ?, ?, ?)")
        .with(static_cast<std::uint32_t>(key), position, record_checksum(key, position, bytes), Bytes(bytes))
        .step();
    ++position;
  }
  for (int starts = 0; starts < 2; ++starts) {
    const SqliteStore store(scratch.path(), real_platform(), show_at({50, 1}));
    EXPECT_TRUE(waiting_rows(store).empty());
    EXPECT_FALSE(store.names("other-show/").empty());
  }
  EXPECT_TRUE(AsRunFolder(scratch.path() / "as-run").read({}).entries.empty());
  EXPECT_EQ(AsRunFolder(scratch.path() / "as-run.other-show").read({}).entries.size(), 6);
}

TEST(Migration, AShowAtANewRateGetsTheScheduleThatRanLast) {
  const Scratch scratch;
  std::filesystem::copy(folder_of("d6471da") / "schedule.db", scratch.path());
  const Stored stored = SqliteStore(scratch.path(), real_platform(), show_at({30, 1})).load(id_of("p"));
  EXPECT_EQ(Ledger::restore(stored).value().state.rate, (Rate{25, 1}));
}

}  // namespace
}  // namespace framelock::schedule
