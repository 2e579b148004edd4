#include "plan/findings.h"
#include "show/changes/version.h"
#include "show/placing/worker_shortage.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

/// The small show, as it runs after it has gained a venue and a production.
ShowPtr grown(int mbps) {
  const ShowFile running = pack_show_text(small_show());
  const std::string more = venue_text(3, 32) + fmt::format("mbps = {}\n", mbps) +
                           "[[production]]\nname = \"final\"\nvenues = \"v3\"\noutputs = 8\n";
  return read_show({.file = pack_show_text(small_show() + "venues = \"v1\"\n" + more, &running)});
}

const auto kShortRouter =
    Contains(HasSubstr("london/r1 has too few workers for its load: 1, where it needs"));

TEST(Workers, TooFewForTheLoadAreAMistakeAndBarTheChange) {
  const ShowPtr show = grown(1200);
  EXPECT_THAT(examine(*show).mistakes, kShortRouter);
  EXPECT_THAT(refusal([&] { check_workers(*parse_show(small_show()), *show); }),
              HasSubstr("too few workers"));
  EXPECT_NO_THROW(check_workers(*show, *show));
  EXPECT_THAT(examine(*parse_show(small_show())).mistakes, Not(kShortRouter));
}

TEST(Workers, ThatAreOverHalfFullGetAWarning) {
  const ShowPtr show = grown(200);
  EXPECT_THAT(examine(*show).warnings, kShortRouter);
  EXPECT_THAT(examine(*show).mistakes, Not(kShortRouter));
  EXPECT_NO_THROW(check_workers(*parse_show(small_show()), *show));
}

}  // namespace
}  // namespace framelock
