// One router runs another show file than every other node. That must cost no more than its death.
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

TEST(OddRouter, ThatMissesAChangeOfDelayCostsNoTakeAndNoFrame) {
  for (const std::string odd : {"a/r1", "a/r2", "a/r3"}) {
    for (const Duration delay : {150ms, 260ms, 400ms, 1000ms}) {
      SCOPED_TRACE(fmt::format("{}, {} ms", odd, to_ms(delay)));
      Studio studio("", "", 2);
      const FrameNumber first = studio.leaving_in(1s);
      machine_of(studio, odd).node()->set_on_version([](const VersionPtr& /*version*/) {});
      begin_apply(studio, replaced(text_at(studio), "output = [",
                                   fmt::format("delay_change = {{ frame = {}, delay_ms = {} }}\noutput = [",
                                               first, to_ms(delay))));
      studio.world.run_until([&] { return version_at(studio, "a/desk") == 2; }, 1s);
      studio.show = studio.desk().shared_show();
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
