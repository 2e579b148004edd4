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
    const auto save = archive.take_save(MonoTime(time), roster, &ledger);
    archive.finish_save();
    return save ? std::optional(save->ticks.size()) : std::nullopt;
  }

  Roster roster{};
  Ledger ledger;
  Archive archive{0, roster};
};

TEST_F(Saving, TheFirstTickGoesAtOnceAndItsNeighboursTogether) {
  commit();
  EXPECT_EQ(save_at(1000ms), 1);
  commit();
  EXPECT_EQ(save_at(1020ms), std::nullopt);
  EXPECT_EQ(archive.saved(), ledger.next - 1);
  commit();
  EXPECT_EQ(save_at(1040ms), 2);
  EXPECT_EQ(archive.saved(), ledger.next);
}

TEST_F(Saving, ANewRosterNeverWaits) {
  commit();
  save_at(1000ms);
  commit();
  ++roster[1].number;
  EXPECT_EQ(save_at(1001ms), 1);
}

}  // namespace
}  // namespace framelock::schedule
