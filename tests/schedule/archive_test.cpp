#include "schedule/archive.h"

#include <gmock/gmock.h>

namespace framelock::schedule {
namespace {

/// Its snapshot is long on disk, and its syncs take no time.
class Saving : public testing::Test {
 protected:
  Saving() { save_at(0s); }

  void commit() { archive.add({ledger.next++}); }
  /// How many ticks are saved, if a save is made.
  std::optional<std::size_t> save_at(Duration time) {
    const auto save = archive.take_save(MonoTime(time), papers, &ledger);
    archive.finish_save();
    return save ? std::optional(save->ticks.size()) : std::nullopt;
  }

  Papers papers;
  Ledger ledger;
  Archive archive{Stored{papers}};
};

TEST_F(Saving, TheFirstTickGoesAtOnceAndItsNeighboursTogether) {
  commit();
  EXPECT_EQ(save_at(1000ms), 1);
  commit();
  EXPECT_EQ(save_at(1020ms), std::nullopt);
  EXPECT_EQ(archive.saved(0), ledger.next - 1);
  commit();
  EXPECT_EQ(save_at(1040ms), 2);
  EXPECT_EQ(archive.saved(0), ledger.next);
}

TEST_F(Saving, ANewNumberNeverWaits) {
  commit();
  save_at(1000ms);
  commit();
  ++papers.number;
  EXPECT_EQ(save_at(1001ms), 1);
}

TEST_F(Saving, ANoteWaitsForTheNextSecondAndHoldsUpNoTick) {
  papers.note.age += 1s;
  EXPECT_EQ(save_at(1200ms), 0);
  commit();
  EXPECT_EQ(save_at(1201ms), 1);
  papers.note.age += 1s;
  ledger.next += 10;
  EXPECT_EQ(save_at(1999ms), std::nullopt);
  EXPECT_EQ(save_at(2000ms), 1);
  EXPECT_EQ(save_at(3000ms), std::nullopt);
}

}  // namespace
}  // namespace framelock::schedule
