// A venue's line is its own, and a change of it restarts nobody else.
#include "show/lines.h"

#include "plan/bandwidth.h"
#include "plan/findings.h"
#include "show/changes/change.h"
#include "show/crossing.h"
#include "show/draft.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string with_paths(int paths) {
  return replaced(small_show(), "cameras = 4", fmt::format("cameras = 4\npaths = {}", paths));
}

TEST(VenueLine, WithAnotherNumberOfPathsRestartsOnlyItsOwnGateway) {
  const ShowPtr before = parse_show(small_show());
  const ShowPtr after = parse_show(with_paths(2));
  std::vector<std::string> restarted;
  for (const auto& [id, node] : before->nodes) {
    if (why_restart(*before, node, *after)) restarted.push_back(node.name);
  }
  EXPECT_THAT(restarted, ElementsAre("v1"));
}

TEST(VenueLine, IsPlannedOnThePathsThatItHas) {
  const ShowPtr show =
      parse_show(with_paths(2) + "[[link]]\nbetween = [\"v1\", \"london\"]\ndelay_ms = [20, 30]");
  EXPECT_EQ(show->usual_delay(id_of("v1"), id_of("london")), 30ms);
  EXPECT_EQ(usual_ways(*show, id_of("v2"), id_of("london")).size(), 4);
  const Traffic traffic = traffic_range(*show).worst;
  EXPECT_GT(traffic.mbps({id_of("v1"), Id{}}, 2), traffic.mbps({id_of("v2"), Id{}}, 2));
  EXPECT_EQ(traffic.mbps({id_of("v1"), Id{}}, 3), 0);
  EXPECT_THAT(examine(*parse_show(with_paths(1))).warnings, testing::Contains(HasSubstr("v1 has one path")));
  EXPECT_THAT(refusal([] { parse_show(with_paths(5)); }), HasSubstr("paths"));
}

TEST(VenueLine, ThatSetTheMtuLeavesItAsItIsUntilTheNetworkSaysOtherwise) {
  const auto read = [](const std::string& text, const KeptDefaults& defaults) {
    return read_draft(text, "show.toml", nullptr, {.defaults = defaults}, Reading::kNewFile);
  };
  const Draft narrow = read(small_show() + "[[link]]\nbetween = [\"v1\", \"*\"]\nmtu = 1400", {});
  const Draft mended = read(small_show(), narrow.defaults);
  EXPECT_EQ(mended.show.mtu, 1400);
  EXPECT_EQ(read(small_show(), mended.defaults).show.mtu, 1400);
  EXPECT_EQ(read(small_show() + "[network]\nmtu = 1500", mended.defaults).show.mtu, 1500);
}

}  // namespace
}  // namespace framelock
