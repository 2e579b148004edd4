#include <gmock/gmock.h>

#include "media/route.h"

namespace framelock {
namespace {

// At 85 ms the path of 70 could be in time, but a frame takes only the two quickest.
TEST(Lanes, ThoseJustFallenSilentAreKeptIfTheFrameHasNoThirdPath) {
  const std::array<NodeConfig, 3> routers{{{.id = Id{1}}, {.id = Id{2}}, {.id = Id{3}}}};
  std::vector<PeerLink> links;
  for (const NodeConfig& router : routers) {
    LinkHealth link{.up = true};
    for (Path path = 1; path <= 3; ++path) link.paths[path] = {true, 40ms + path * 10ms, 7ms};
    if (router.id != Id{2}) link.paths[2] = {.delay = 60ms, .jitter = 7ms, .silence = 100ms};
    links.push_back({&router, link});
  }
  const Supply supply = Supply::whole(*Rate::parse("50"));
  Route route;
  route.lay_lanes(links, supply, 85ms);
  route.narrow(supply, 85ms);
  EXPECT_EQ(route.paths(), 2);
  EXPECT_EQ(std::ranges::count(route.lanes, 2, &Lane::path), 3);
}

}  // namespace
}  // namespace framelock
