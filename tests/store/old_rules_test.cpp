// b50d400b wrote this store of format 5, and was killed. as-told.json is what its desks answered, and last
// showed. The ticks after the snapshot hold commands that today's rules would decide otherwise: takes and
// cancels around a locked follower, a take and a cancel that came after their sender's newer ones, and a
// clear that left another's preview.
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "io/store.h"
#include "schedule/checksum.h"
#include "schedule/ledger.h"
#include "support/scratch.h"

namespace framelock::schedule {
namespace {

using nlohmann::json;

const std::filesystem::path kFolder = SOURCE_DIR "/tests/store/fixtures/followers-b50d400b";

Sources ids_in(const json& names) {
  Sources ids;
  for (const json& name : names) ids.push_back(id_of(name.get<std::string>()));
  return ids;
}

class OldRules : public testing::Test {
 protected:
  OldRules() {
    std::filesystem::copy(kFolder / "schedule.db", scratch.path());
    as_written = StoreFile(scratch.path() / "schedule.db").read().at(id_of("p"));
    SqliteStore(scratch.path(), real_platform(), Show()).load({});
    migrated = SqliteStore(scratch.path(), real_platform(), Show()).load(id_of("p"));
    ledger = Ledger::restore(migrated).value();
  }

  Scratch scratch;
  Stored as_written;
  Stored migrated;
  Ledger ledger;
  json told = json::parse(std::ifstream(kFolder / "as-told.json"));
};

TEST_F(OldRules, GiveEveryAnswerThatWasGiven) {
  ASSERT_EQ(ledger.state.answers.size(), told["answers"].size());
  for (const json& given : told["answers"]) {
    const auto& [key, answer] = *ledger.state.answers.lower_bound({{given["sender"], given["sequence"]}});
    EXPECT_EQ(key.id.sequence, given["sequence"]);
    EXPECT_EQ(explain(answer.reason), given["reason"].is_null() ? json("") : given["reason"]);
    EXPECT_TRUE(given["frame"].is_null() || given["frame"] == answer.frame) << given;
  }
}

TEST_F(OldRules, GiveTheScheduleThatWasShownWhichTodaysWouldNot) {
  const View view = view_of(ledger.state, ledger.next);
  for (const json& shown : told["outputs"]) {
    const OutputView& output = view.outputs.at(id_of(shown["name"].get<std::string>()));
    EXPECT_EQ(output.preview, ids_in(shown["preview"]));
    EXPECT_EQ(std::distance(output.cuts.find(shown["cuts"][0]["frame"]), output.cuts.end()),
              shown["cuts"].size());
    for (const json& cut : shown["cuts"])
      EXPECT_EQ(output.cuts.at(cut["frame"]).cameras, ids_in(cut["cameras"]));
  }
  EXPECT_EQ(migrated.papers, as_written.papers);
  const Id plain = id_of("p/plain");
  EXPECT_NE(Ledger::restore(as_written).value().state.outputs.at(plain).preview(),
            ledger.state.outputs.at(plain).preview());
}

TEST_F(OldRules, LeaveAFollowerThatGetsItsMissingBookingAtTheNextTake) {
  const FrameNumber tick = ledger.next + 100;
  apply_cold_start(ledger.state, tick);
  for (const auto& answer : ledger.state.answers) EXPECT_TRUE(is_intact(answer.second));
  const Id leader = id_of("p/split");
  const Id follower = id_of("p/clean");
  const Sources cameras(2, id_of("v/cam1"));
  const std::uint64_t version = ledger.state.adoption.version;
  Command take{{"anna/api", 1}, "anna", tick, Take{{{leader, cameras}, {follower, cameras}}}};
  take.version = version;
  take.leaders[follower] = leader;
  apply_slot(ledger.state, tick, 0, {.commands = {{take}}, .version = version});
  for (const auto& cut : ledger.state.outputs.at(leader).cuts)
    EXPECT_TRUE(ledger.state.outputs.at(follower).cuts.contains(cut.first)) << cut.first;
}

}  // namespace
}  // namespace framelock::schedule
