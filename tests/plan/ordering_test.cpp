// What `check` tells an engineer to order.

#include "plan/findings.h"
#include "plan/machines.h"
#include "plan/needs.h"
#include "plan/needs_json.h"
#include "plan/peak_bandwidth.h"
#include "show/load.h"
#include "show/shows.h"
#include "wire/port.h"

namespace framelock {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Line kOutOfV1{id_of("v1"), Id{}};

/// v3 has eight small cameras. Every output is of their format.
std::string small_format_show(const std::string& more_cameras) {
  return replaced(three_hub_show(), "outputs = 3",
                  "outputs = 3\nformat = \"jpeg 1280x720\"\nvenues = \"v3\"") +
         R"(
      [[venue]]
      name = "v3"
      address = "10.1.3.1:7000"
      [[venue.camera]]
      name = "small{1}"
      count = 8
      rtp = "239.1.1.{1}:5004"
      format = "jpeg 1280x720"
      mbps = 40
      )" +
         more_cameras;
}

TEST(Sizing, ACameraThatNoOutputCanShowCostsNoLinkAndNoRouter) {
  const ShowPtr plain = parse_show(small_format_show(""));
  const ShowPtr mixed = parse_show(small_format_show(R"([[venue.camera]]
      name = "large"
      rtp = "239.1.2.1:5004"
      format = "jpeg-xs 1920x1080 4:2:2 10-bit"
      mbps = 3000)"));
  EXPECT_EQ(output_mbps(*mixed, mixed->outputs.at(id_of("world/out1"))), 40);
  EXPECT_EQ(traffic_range(*mixed).worst.lines, traffic_range(*plain).worst.lines);
  EXPECT_EQ(traffic_range(*mixed).usual.lines, traffic_range(*plain).usual.lines);
  for (const auto& [id, node] : mixed->nodes) EXPECT_EQ(node.workers, 1) << node.name;
}

TEST(PathRates, APathThatIsTooSlowCarriesNothing) {
  const TrafficRange traffic =
      traffic_range(*parse_show(small_show() + "[network]\ndelay_ms = [50, 300, 60, 70]"));
  EXPECT_EQ(traffic.worst.mbps(kOutOfV1, 2), 0);
  EXPECT_GT(traffic.usual.mbps(kOutOfV1, 1), 0);
  EXPECT_EQ(traffic.usual.mbps(kOutOfV1, 1), traffic.usual.mbps(kOutOfV1, 4));
}

TEST(PathRates, UsuallyTheVenuesShareTheWarmCameras) {
  const ShowPtr show = parse_show(small_show());
  const double four_cameras = peak_bandwidth(*show).at(id_of("v1")).out_mbps;
  EXPECT_NEAR(traffic_range(*show).usual.mbps(kOutOfV1, 1), four_cameras * 3 / 4 / 4, 0.01);
}

TEST(PathRates, AtWorstOneOfTwoPathsCarriesEveryCameraAlone) {
  const TrafficRange traffic = traffic_range(*parse_show(small_show() + "[network]\npaths = 2"));
  const ShowPtr lone = parse_show(small_show() + "[network]\npaths = 1");
  EXPECT_GE(traffic.worst.mbps(kOutOfV1, 2), traffic_range(*lone).worst.mbps(kOutOfV1, 1));
  EXPECT_GT(traffic.worst.mbps(kOutOfV1, 2), 4 * 300);
}

TEST(PathRates, AFrameInAHurryCountsAtItsPace) {
  const auto factor = [](int delay_ms) {
    const ShowPtr show = parse_show(small_show() + fmt::format("delay_ms = {}", delay_ms));
    return traffic_of(*show, {.counts_bursts = true}).mbps(kOutOfV1, 1) /
           traffic_of(*show, {}).mbps(kOutOfV1, 1);
  };
  EXPECT_DOUBLE_EQ(factor(200), 1);
  EXPECT_NEAR(factor(98), 3, 0.2);
}

TEST(PathRates, AStandbyUsuallySendsOneFrameASecondIfItsReceiptsAreInTime) {
  const auto share = [](int delay_ms) {
    const ShowPtr show = parse_show(
        replaced(three_hub_show(), "outputs = 3", fmt::format("outputs = 3\ndelay_ms = {}", delay_ms)));
    return 4 * traffic_range(*show).usual.mbps({id_of("madrid"), id_of("london")}, 1) /
           peak_bandwidth(*show).at(id_of("madrid")).out_mbps;
  };
  EXPECT_NEAR(share(300), 0.02, 0.001);
  EXPECT_NEAR(share(150), 1, 0.001);
}

Findings with_link(const std::string& keys) {
  return examine(*parse_show(three_hub_show() + "[[link]]\n" + keys));
}

TEST(Capacity, TooLittleForAUsualDayIsAMistakeAndForTheWorstAWarning) {
  const Findings findings =
      with_link("between = [\"v1\", \"london\"]\ncapacity_mbps = [5000, 100, 500, 5000]");
  EXPECT_THAT(findings.mistakes, ElementsAre(HasSubstr("path 2 from v1 to london can carry 100 Mbit/s")));
  EXPECT_THAT(findings.warnings, ElementsAre(HasSubstr("path 3 from v1 to london can carry 500 Mbit/s")));
}

TEST(Capacity, ASitesOwnLineIsSharedByAllThatItSends) {
  for (const std::string keys :
       {"between = [\"v1\", \"*\"]\ncapacity_mbps = 500", "between = [\"*\", \"*\"]\ncapacity_mbps = 500",
        "between = [\"*\", \"v1\"]\ncapacity_mbps = 1\nreturn_capacity_mbps = 500"})
    EXPECT_THAT(with_link(keys).mistakes, Contains(HasSubstr("path 4 out of v1 can carry 500"))) << keys;
  EXPECT_THAT(with_link("between = [\"v1\", \"london\"]\ncapacity_mbps = 500").mistakes, IsEmpty());
}

TEST(Capacity, NamesTheCauseOfEachMistake) {
  const auto refusal_of = [](const std::string& keys) { return refusal([&] { with_link(keys); }); };
  EXPECT_THAT(refusal_of("between = [\"v1\", \"v2\"]\ncapacity_mbps = 1"),
              HasSubstr("no media goes between"));
  EXPECT_THAT(refusal_of("between = [\"v1\", \"*\"]\ncapacity_mbps = [1, 2]"),
              HasSubstr("each of the 4 paths"));
  EXPECT_THAT(refusal_of("between = [\"v1\", \"*\"]\ncapacity_mbps = 0"),
              HasSubstr("capacity_mbps: must be a number"));
}

const std::string kStreams = R"(
    [[production.output]]
    name = "program"
    format = "jpeg 1280x720"
    rtp = { receiver = "london/receiver", to = "239.9.0.1:5004", sdp = "a.sdp" }
    sound = { format = "L24/48000/2", rtp = { receiver = "london/receiver", to = "239.9.1.1:5004", sdp = "a.sdp" } }
    [[venue]]
    name = "v3"
    gateway = { address = "10.1.3.1:7000", rtp_bind = "10.0.0.9" }
    [[venue.camera]]
    name = "cam{1}"
    count = 3
    format = "jpeg 1280x720"
    rtp = "239.1.0.{1}:5004"
    second_leg.rtp = "239.2.0.{1}:5004"
    proxy = { rtp = "239.3.0.{1}:5004", format = "jpeg 320x180" }
    sound = { rtp = "239.4.0.{1}:5004", format = "L24/48000/2" }
    data.rtp = "0.0.0.0:{6000+2}"
    )";

TEST(Ports, ListsEveryRtpStream) {
  const std::string text = describe_needs(*parse_show(small_show() + kStreams));
  for (const int kind : {1, 2, 3, 4})
    EXPECT_THAT(text, HasSubstr(fmt::format("239.{0}.0.1:5004 to 239.{0}.0.3:5004", kind)));
  EXPECT_THAT(text, HasSubstr("10.0.0.9:6000, 10.0.0.9:6002, 10.0.0.9:6004"));
  EXPECT_THAT(text, HasSubstr("rtp out, to udp 239.9.0.1:5004-5005, 239.9.1.1:5004-5005"));
}

TEST(NeedsJson, GivesPathsLinksAndPorts) {
  const ShowPtr show = parse_show(small_show() + kStreams +
                                  "[[link]]\nbetween = [\"v1\", \"*\"]\npaths = 2\ncapacity_mbps = 900");
  const auto json = needs_json(*show);
  const auto& out = json.at("sites").at(0).at("out");
  EXPECT_NEAR(out.at(1).at("worst_mbps").get<double>(), traffic_range(*show).worst.mbps(kOutOfV1, 2), 1);
  EXPECT_EQ(out.at(1).at("capacity_mbps"), 900);
  EXPECT_TRUE(out.at(0).at("capacity_mbps").is_null());
  EXPECT_EQ(out.at(1).at("burst_bytes"), 112'500) << "1 ms of it";
  EXPECT_GT(out.at(0).at("burst_bytes"), kMaxBatchBytes);
  EXPECT_EQ(json.at("links").size(), 3U);
  const auto& ports = json.at("nodes").at(2).at("ports");
  EXPECT_EQ(ports.size(), 1U + 3 * 5);
  EXPECT_EQ(ports.at(3).dump(), R"({"purpose":"rtp","direction":"in","protocol":"udp","address":"239.3.0.1",)"
                                R"("first_port":5004,"last_port":5004,"stream":"v3/cam1/proxy"})");
}

TEST(Machines, ATwinGatewayMayHaveToSendAsMuchAsALoneOne) {
  const ShowPtr show =
      parse_show(replaced(small_show(), R"(address = "10.1.1.1:7000")",
                          R"(gateway = [{ address = "10.1.1.1:7000" }, { address = "10.1.1.2:7000" }])"));
  const TrafficRange traffic = traffic_range(*show);
  const Traffic lone = traffic_of(*show, {.is_busiest = true, .loss = 0.01});
  EXPECT_NEAR(traffic.worst.nodes.at(id_of("v1/g2")).out_mbps, lone.nodes.at(id_of("v2")).out_mbps, 0.01);
}

TEST(Machines, GrowWithTheirWork) {
  const auto machine = [](int outputs, const char* node) {
    const ShowPtr show = parse_show(
        replaced(small_show(), "outputs = 3", fmt::format("outputs = {}\ndelay_ms = 900", outputs)));
    return estimate_machines(*show, traffic_range(*show)).at(id_of(node));
  };
  // Both replicas send each output.
  EXPECT_NEAR(machine(3, "london/receiver").lan.in_mbps, 3 * 2 * 300 * 1500.0 / 1388, 1);
  for (const char* node : {"london/receiver", "london/r1"}) {
    EXPECT_GT(machine(60, node).usual_cores, machine(3, node).usual_cores) << node;
    EXPECT_GT(machine(60, node).memory_gb, machine(3, node).memory_gb) << node;
  }
  EXPECT_EQ(machine(60, "london/desk").usual_cores, 2);
}

/// Such a router was measured at a quarter of a core (journal/world-saturday.md).
TEST(Machines, ARouterOfTwelveCarriedCamerasIsAdvisedTwoCores) {
  const ShowPtr show = parse_show(replaced(replaced(small_show(), venue_text(1, 4), venue_text(1, 8)),
                                           "outputs = 3", "outputs = 3\ncarry = \"all\""));
  ASSERT_EQ(show->cameras.size(), 12);
  const int cores = estimate_machines(*show, traffic_range(*show)).at(id_of("london/r1")).usual_cores;
  EXPECT_EQ(cores, 2);
}

TEST(SpareRouter, IsSizedForTheWorkOfOneThatItCouldReplace) {
  const std::string text = replaced(replaced(small_show(), hub_text("london", 1), hub_text("london", 1, 4)),
                                    "outputs = 3", "outputs = 60");
  const auto machine = [](const std::string& file, const char* node) {
    const ShowPtr show = parse_show(file);
    return estimate_machines(*show, traffic_range(*show)).at(id_of(node));
  };
  const std::string without = text + "spares = []";
  EXPECT_GE(machine(text, "london/r4").lan.out_mbps, machine(text, "london/r1").lan.out_mbps);
  EXPECT_GE(machine(text, "london/r4").memory_gb, machine(text, "london/r1").memory_gb);
  EXPECT_LT(machine(without, "london/r4").lan.out_mbps, machine(text, "london/r1").lan.out_mbps);
  EXPECT_THAT(examine(*parse_show(text)).warnings,
              ElementsAre(HasSubstr("spare london/r4 has too few workers")));
  EXPECT_THAT(examine(*parse_show(without)).warnings, testing::IsEmpty());
}

}  // namespace
}  // namespace framelock
