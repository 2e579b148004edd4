// One router runs another show file than every other node. That must cost no more than its death.
#include "studio.h"

namespace framelock::sim {
namespace {

void reload_all_but(Studio& studio, const std::string& odd, const ShowPtr& next) {
  for (const auto& [id, node] : studio.show->nodes) {
    if (node.name != odd) studio.cluster.machine(id).node()->reload(next);
  }
  studio.show = next;
}

TEST(OddRouter, ThatMissesAChangeOfDelayCostsNoTakeAndNoFrame) {
  for (const std::string odd : {"a/r1", "a/r2", "a/r3"}) {
    for (const Duration delay : {150ms, 260ms, 400ms, 1000ms}) {
      SCOPED_TRACE(fmt::format("{}, {} ms", odd, to_ms(delay)));
      Studio studio("", "", 2);
      const auto next = std::make_shared<Show>(*studio.show);
      const FrameNumber first = studio.leaving_in(1s);
      next->productions.at(kHome).delay_change = {first, delay};
      reload_all_but(studio, odd, next);
      for (int take = 1; take <= 30; ++take) {
        studio.world.run_for(410ms);
        const Answer answer = studio.press(Take{to(take % 4 + 1)});
        ASSERT_EQ(answer.result, Result::kAck) << explain(answer.reason);
        EXPECT_EQ(studio.shown(answer.frame), fmt::format("v1/cam{}", take % 4 + 1));
      }
      const auto& rows = studio.record.streams.at({kOutput, id_of("a/receiver")}).rows;
      EXPECT_EQ(
          std::ranges::count_if(rows, [&](const auto& row) { return row.frame >= first && !row.picture; }),
          0);
    }
  }
}

}  // namespace
}  // namespace framelock::sim
