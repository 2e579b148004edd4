// b9467431 wrote this store of format 6. Its ticks hold a forced file, which removed v1/cam3 and ended a
// following, and then a cancel. Whatever today's rules would make of those, they must give what was answered
// and shown.
#include <gtest/gtest.h>

#include "io/store.h"
#include "schedule/checksum.h"
#include "schedule/ledger.h"
#include "support/scratch.h"

namespace framelock::schedule {
namespace {

TEST(OldSweeps, GiveTheAnswersAndCutsOfTheirDay) {
  const Scratch scratch;
  std::filesystem::copy(SOURCE_DIR "/tests/store/fixtures/sweeps-b9467431/schedule.db", scratch.path());
  const Stored stored = SqliteStore(scratch.path(), real_platform(), Show()).load(id_of("p"));
  const Ledger ledger = Ledger::restore(stored).value();

  ASSERT_EQ(ledger.state.answers.size(), 3);
  for (const auto& [key, answer] : ledger.state.answers) {
    EXPECT_EQ(answer.result, Result::kAck) << key.id.sequence;
    EXPECT_TRUE(is_intact(answer));
  }
  const auto ends_on = [&](const char* output) {
    return ledger.state.outputs.at(id_of(output)).cuts.rbegin()->second.cameras.at(0);
  };
  EXPECT_EQ(ends_on("p/leader"), id_of("v1/cam1"));
  EXPECT_EQ(ends_on("p/other"), id_of("v1/cam1"));
  EXPECT_EQ(ends_on("p/follower"), id_of("v1/cam2"));
  EXPECT_EQ(ends_on("p/alone"), id_of("v1/cam3"));
}

}  // namespace
}  // namespace framelock::schedule
