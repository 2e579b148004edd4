// Spells of loss, as real probes show them.
#include "incident/witness.h"
#include "link/rig.h"

namespace framelock {
namespace {

/// Each report of a poor path that one end of an active link makes, with the second in which it does.
std::vector<std::pair<int, Fact>> poor_paths(Rig& rig, int seconds, const std::function<void(int)>& each) {
  rig.start("london/r1").active = {id_of("v1")};
  rig.start("v1");
  Witness witness(id_of("london/r1"), 1, false);
  std::vector<std::pair<int, Fact>> reports;
  for (int second = 0; second < seconds; ++second) {
    each(second);
    for (Fact& fact : witness.follow(MonoTime(second * 1s), {true, 1}, *rig.show, rig.status("london/r1"))) {
      if (fact.kind == "path_poor") reports.emplace_back(second, std::move(fact));
    }
    rig.world.run_for(1s);
  }
  return reports;
}

TEST(LossWatch, ATenthLostForTwelveSecondsIsToldWhileItLastsAndIsSoonOver) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Rig rig(rig_show(), {}, seed);
    const auto reports = poor_paths(rig, 40, [&](int second) {
      if (second != 10) return;
      rig.world.impair(
          {.kind = NetworkEvent::Kind::kLoss, .lasts = 12s, .site = id_of("v1"), .paths = {2}, .share = 0.1});
    });
    SCOPED_TRACE(seed);
    ASSERT_FALSE(reports.empty());
    const auto& [over_at, last] = reports.back();
    EXPECT_LT(reports.front().first, 20);
    EXPECT_LT(over_at, 30);
    EXPECT_FALSE(last.stands);
    EXPECT_NEAR(to_seconds(last.start.time_since_epoch()), 10, 2);
    EXPECT_NEAR(to_seconds(last.end.time_since_epoch()), 22, 2);
  }
}

TEST(LossWatch, AnOrdinaryRoutesBurstsAreNoSpell) {
  Rig rig(rig_show(), kRough);
  EXPECT_THAT(poor_paths(rig, 1800, [](int) {}), testing::IsEmpty());
}

}  // namespace
}  // namespace framelock
