// Release 1.0.0 ran at any fraction, just as it was typed. Its stores differ only in their keys.
#include <gmock/gmock.h>

#include "io/store.h"
#include "io/store_keys.h"
#include "schedule/ledger.h"
#include "show/show_file.h"
#include "support/as_run.h"
#include "support/scratch.h"

namespace framelock::schedule {
namespace {

const std::filesystem::path kFixtures = SOURCE_DIR "/tests/store/fixtures";

void change_key(const std::filesystem::path& file, Id key) {
  Database database(file);
  const auto number = static_cast<std::uint32_t>(key);
  database.execute(
      "CREATE TEMP TABLE old_records AS SELECT * FROM records; DELETE FROM records;"
      "CREATE TEMP TABLE old_log AS SELECT * FROM as_run; DELETE FROM as_run");
  for (Statement row = database.prepare("SELECT position, bytes FROM old_records"); row.step();) {
    database.prepare("INSERT INTO records VALUES (?, ?, ?, ?)")
        .with(number, row.number(0), record_checksum(key, row.number(0), row.bytes(1)), row.bytes(1))
        .step();
  }
  for (Statement row = database.prepare("SELECT frame, output, cut FROM old_log"); row.step();) {
    database.prepare("INSERT INTO as_run (production, frame, output, checksum, cut) VALUES (?, ?, ?, ?, ?)")
        .with(number, row.number(0), row.number(1),
              record_checksum(key, row.number(0), row.bytes(2)) ^ row.number(1), row.bytes(2))
        .step();
  }
}

struct Upgraded {
  Ledger ledger;
  std::vector<AsRun> log;
};

/// The rich show, as if it had been stored at one rate, and its file now gave the other.
Upgraded upgrade(Rate was, Rate rate) {
  const Scratch store;
  std::filesystem::copy(kFixtures / "rich-show-1.0.0/schedule.db", store.path());
  change_key(store.path() / "schedule.db", old_store_key("world", was));
  Show show = *load_show(kFixtures / "release-1.0.0/show.toml");
  show.rate = rate;
  const Stored stored = SqliteStore(store.path(), real_platform(), show).load(id_of("world"));
  return {Ledger::restore(stored).value(),
          without_numbers(AsRunFolder(store.path() / "as-run").read({}).entries)};
}

void expect_log_at(Rate rate, const std::vector<AsRun>& log) {
  std::vector<AsRun> expected = upgrade({}, {}).log;
  ASSERT_FALSE(expected.empty());
  for (AsRun& cut : expected) {
    cut.time = rate.capture(cut.frame());
    cut.production.rate = rate;
  }
  EXPECT_EQ(log, expected);
}

class RoundedRate : public testing::TestWithParam<Rate> {};

TEST_P(RoundedRate, EverythingKeepsItsTime) {
  const Rate was = GetParam();
  const Rate rate = Rate::parse(was.to_string()).value();
  ASSERT_NE(rate, was);
  const Ledger old = upgrade({}, {}).ledger;
  const auto [ledger, log] = upgrade(was, rate);
  const auto is_same_time = [&](FrameNumber frame, FrameNumber old_frame) {
    return std::chrono::abs(rate.capture(frame) - was.capture(old_frame)) <= rate.period();
  };
  expect_log_at(was, log);
  EXPECT_TRUE(is_same_time(ledger.next, old.next));
  ASSERT_EQ(ledger.state.outputs.size(), old.state.outputs.size());
  for (const auto& [id, before] : view_of(old.state, old.next).outputs) {
    const OutputView output = view_of(ledger.state, ledger.next).outputs.at(id);
    EXPECT_EQ(output.preview, before.preview);
    EXPECT_EQ(output.locked_by, before.locked_by);
    auto old_cut = cut_in_force(before.cuts, old.next + 100);
    ASSERT_EQ(output.cuts.size(), std::distance(old_cut, before.cuts.end()));
    for (const auto& [frame, cut] : output.cuts) {
      EXPECT_EQ(cut.cameras, old_cut->second.cameras);
      EXPECT_EQ(cut.id, old_cut->second.id);
      EXPECT_TRUE(old_cut->first > old.next + 100 ? is_same_time(frame, old_cut->first) : frame == 0);
      ++old_cut;
    }
  }
}
INSTANTIATE_TEST_SUITE_P(Rates, RoundedRate,
                         testing::Values(Rate{2997, 50}, Rate{2997, 100}, Rate{2997, 125}, Rate{1199, 50},
                                         Rate{59941, 1000}, Rate{179'821, 1500}));

TEST(OldRates, TheLogOfAnEarlierShowKeepsItsOwnRate) {
  for (const Rate was : {Rate{2997, 50}, Rate{25, 2}, Rate{12, 1}}) expect_log_at(was, upgrade(was, {}).log);
}

}  // namespace
}  // namespace framelock::schedule
