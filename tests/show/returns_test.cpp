// What a show file says of receivers and tally at a venue, and of fallbacks by venue.
#include "plan/bandwidth.h"
#include "plan/needs.h"
#include "plan/ports.h"
#include "show/changes/reload.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kReceiver = R"(receiver.bind = "0.0.0.0:7100")";
constexpr std::string_view kTally = R"(tally.to = "10.1.1.9:8900")";
constexpr std::string_view kReturn =
    R"(output = { name = "out1", deliver = ["london", "v1"], on_air = true })";

std::string show_with(std::string_view at_v1, std::string_view in_world) {
  return replaced(small_show(), "cameras = 4\n", fmt::format("cameras = 4\n{}\n", at_v1)) +
         std::string(in_world);
}
std::string mistake(std::string_view at_v1, std::string_view in_world) {
  return refusal([&] { parse_show(show_with(at_v1, in_world)); });
}

TEST(Returns, GoOnlyWhereAnOutputIsDeliveredWithAWindowForTheWay) {
  const ShowPtr show = parse_show(show_with(kReceiver, kReturn) + "\n[network]\ndelay_ms = 45");
  const Id receiver = id_of("v1/receiver");
  EXPECT_EQ(show->outputs.at(id_of("world/out1")).delivery_to(receiver)->window, 75ms);
  EXPECT_EQ(show->outputs.at(id_of("world/out1")).delivery_to(id_of("london/receiver"))->window, 10ms);
  EXPECT_EQ(show->outputs.at(id_of("world/out2")).delivery_to(receiver), nullptr);
  EXPECT_NE(show->nodes.at(receiver).key(), show->nodes.at(id_of("v1")).key());

  const TrafficRange traffic = traffic_range(*show);
  EXPECT_GT(traffic.usual.mbps({Id{}, id_of("v1")}, 1), 300.0 / 4);
  EXPECT_EQ(traffic.worst.mbps({Id{}, id_of("v2")}, 1), 0);
  EXPECT_THAT(describe_needs(*show),
              testing::ContainsRegex("275 ms +at v1/receiver(.|\n)* v1 +in (.|\n)*v1/receiver.*dials out"));
}

TEST(Returns, NeedAReceiverAndTwinsNeedEachOthersAddress) {
  EXPECT_THAT(mistake("", kReturn), HasSubstr("v1 has no [[venue.receiver]]"));
  EXPECT_THAT(mistake("receiver = {}", kReturn), HasSubstr("needs an address, or a bind"));
  EXPECT_THAT(
      mistake(R"(receiver = [{ bind = "0.0.0.0:7100" }, { bind = "0.0.0.0:7100", twin_of = "receiver" }])",
              kReturn),
      HasSubstr("v1/receiver needs a `lan` address"));
}

TEST(Returns, AReceiverHasNoPartInItsVenuesCameras) {
  const std::string camera = R"(camera = { name = "main", rtp = "239.1.1.1:5004", format = "jpeg 640x360" })";
  const ShowPtr show = parse_show(show_with(fmt::format("{}\n{}", kReceiver, camera), kReturn));
  const NodeConfig& receiver = show->nodes.at(id_of("v1/receiver"));
  EXPECT_THAT(ports_of(*show, receiver), IsEmpty());
  EXPECT_FALSE(receiver.sends(show->flows.at(id_of("v1/main"))));
}

TEST(OnAir, IsEveryOutputUntilTheFileNamesOne) {
  const auto on_air = [](std::string_view in_world) {
    const ShowPtr show = parse_show(show_with("", in_world));
    std::vector<Id> outputs = show->productions.at(id_of("world")).outputs;
    std::erase_if(outputs, [&](Id id) { return !show->outputs.at(id).is_on_air; });
    return names(*show, outputs);
  };
  EXPECT_EQ(on_air("").size(), 3);
  EXPECT_THAT(on_air(R"(output = { name = "out2", on_air = true })"), ElementsAre("world/out2"));
  EXPECT_THAT(on_air("on_air = true\noutput = { name = \"out2\", on_air = false }"),
              ElementsAre("world/out1", "world/out3"));
}

TEST(VenueTally, IsRefusedIfItCouldMislead) {
  EXPECT_THAT(mistake(kTally, ""), HasSubstr("give those outputs on_air = true"));
  EXPECT_THAT(mistake(std::string(kTally) + "\nnumbering.cameras = [\"v2/cam1\"]", "on_air = true"),
              HasSubstr("v2/cam1 is not at v1"));
  EXPECT_THAT(mistake(std::string(kTally) + "\ntally.productions = \"world\"",
                      "[[production]]\nname = \"es\"\noutputs = 1\non_air = true"),
              HasSubstr("no lamp would ever light"));

  const std::string running = show_with(kTally, "on_air = true");
  const ShowPtr next =
      parse_show(replaced(running, "cameras = 4", R"(cameras = ["wide", "cam1", "cam2", "cam3", "cam4"])"));
  EXPECT_THAT(refusal([&] { check_reload(*parse_show(running), *next, nullptr, {}); }),
              HasSubstr("v1/cam1 would go from number 0 to 1"));
}

TEST(FallbackByVenue, GivesEachVenueItsOwnListAndCarriesThemAll) {
  const ShowPtr show = parse_show(show_with("", R"(fallback = ["*/cam4", "v2/cam4", "bars"])"));
  const Fallback& fallback = show->outputs.at(id_of("world/out1")).fallback;
  EXPECT_THAT(names(*show, fallback.sources_for(id_of("v1"))),
              ElementsAre("v1/cam4", "v2/cam4", "still/bars"));
  EXPECT_THAT(names(*show, fallback.sources_for(id_of("v2"))), ElementsAre("v2/cam4", "still/bars"));
  EXPECT_THAT(names(*show, show->productions.at(id_of("world")).carried), ElementsAre("v1/cam4", "v2/cam4"));
  EXPECT_THAT(mistake("", R"(fallback = "*/wide")"),
              HasSubstr(R"(no venue of world has a camera named "wide")"));
}

}  // namespace
}  // namespace framelock
