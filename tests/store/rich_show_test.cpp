// Release 1.0.0 ran a show with split screens, and wrote this store. as-told.json is what its desk answered,
// and last showed. The show was restarted halfway, so the snapshot and the ticks after it each hold live
// takes, a salvo, bookings, a cancel, a distant `not_before`, refusals, previews and a lock.
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "io/store.h"
#include "schedule/ledger.h"
#include "support/scratch.h"

namespace framelock::schedule {
namespace {

using nlohmann::json;

const std::filesystem::path kFixture = SOURCE_DIR "/tests/store/fixtures/rich-show-1.0.0";

Sources ids_of(const json& names) {
  Sources ids;
  for (const json& name : names) ids.push_back(id_of(name.get<std::string>()));
  return ids;
}

class RichShow : public testing::Test {
 protected:
  RichShow() {
    std::filesystem::copy(kFixture / "schedule.db", scratch.path());
    ledger = Ledger::restore(SqliteStore(scratch.path(), real_platform(), Show()).load(id_of("world at 50")))
                 .value();
  }

  Scratch scratch;
  Ledger ledger;
  json told = json::parse(std::ifstream(kFixture / "as-told.json"));
};

TEST_F(RichShow, HasEveryAnswerThatWasGiven) {
  ASSERT_EQ(ledger.state.answers.size(), told["answers"].size());
  for (const json& given : told["answers"]) {
    const auto& [key, answer] = *ledger.state.answers.lower_bound({{given["sender"], given["sequence"]}});
    EXPECT_EQ(key.id.sequence, given["sequence"]);
    EXPECT_EQ(to_string(answer.result), given["result"].get<std::string>());
    EXPECT_EQ(explain(answer.reason), given["reason"].is_null() ? json("") : given["reason"]);
    EXPECT_TRUE(given["frame"].is_null() || given["frame"] == answer.frame) << given;
  }
}

TEST_F(RichShow, HasEveryCutPreviewAndLockThatWasShown) {
  const View view = view_of(ledger.state, ledger.next);
  for (const json& shown : told["outputs"]) {
    const OutputView& output = view.outputs.at(id_of(shown["name"].get<std::string>()));
    EXPECT_EQ(output.preview, ids_of(shown["preview"]));
    EXPECT_EQ(output.locked_by, shown["locked_by"].is_null() ? json("") : shown["locked_by"]);
    EXPECT_EQ(std::distance(output.cuts.find(shown["cuts"][0]["frame"]), output.cuts.end()),
              shown["cuts"].size());
    for (const json& cut : shown["cuts"]) {
      const Switch& held = output.cuts.at(cut["frame"]);
      EXPECT_EQ(held.cameras, ids_of(cut["cameras"]));
      EXPECT_EQ(held.id.sequence, cut["sequence"]);
      EXPECT_EQ(held.exact, cut["exact"]);
    }
  }
}

TEST_F(RichShow, ItsDistantTakesHaveBecomeBookings) {
  const FrameNumber tick = ledger.next + 100;
  apply_cold_start(ledger.state, tick);
  const auto press = [&](std::uint64_t sequence, Action action) {
    const Command command{{"engineer/c", sequence}, "engineer", tick, std::move(action)};
    return apply_slot(ledger.state, tick, 0, {.commands = {{command}}}).at(0);
  };
  EXPECT_EQ(press(30, Take{{{id_of("world/out2"), {id_of("v1/cam1"), kNotNamed}}}}).frame,
            tick + lease_frames(ledger.state.rate));
  EXPECT_EQ(press(31, Cancel{{"engineer/c", 7}}).result, Result::kAck);
  EXPECT_EQ(press(32, Cancel{{"engineer/c", 19}}).result, Result::kAck);
}

}  // namespace
}  // namespace framelock::schedule
