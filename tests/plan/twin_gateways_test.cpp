// Twin gateways in the show file, and what `check` says of them.
#include <gmock/gmock.h>

#include "plan/findings.h"
#include "plan/peak_bandwidth.h"
#include "show/shows.h"
#include "show/starter.h"

namespace framelock {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

const std::string kTwins = R"(gateway = [{ address = "10.1.1.1:7000" }, { address = "10.1.1.2:7000" }])";

std::string with_v1(const std::string& keys) {
  return replaced(small_show(), R"(address = "10.1.1.1:7000")", keys);
}
std::vector<std::string> single_points(const std::string& keys) {
  return examine(*parse_show(with_v1(keys))).single_points;
}

TEST(TwinGatewayFile, NamesEachAndGivesItAKeyOfItsOwn) {
  const ShowPtr show = parse_show(with_v1(kTwins));
  EXPECT_THAT(names(*show, show->sites.at(id_of("v1")).gateways), ElementsAre("v1/g1", "v1/g2"));
  EXPECT_NE(show->nodes.at(id_of("v1/g1")).key(), show->nodes.at(id_of("v1/g2")).key());
  EXPECT_EQ(show->twin_of(id_of("v1/g2")), id_of("v1/g1"));
  EXPECT_EQ(show->twin_of(id_of("v2")), std::nullopt);
  EXPECT_EQ(parse_show(starter_text({.gateways = 2}))->twin_of(id_of("v2/g1")), id_of("v2/g2"));
}

TEST(TwinGatewayFile, NamesTheCauseOfEachMistake) {
  const auto refusal_of = [](const std::string& keys) { return refusal([&] { parse_show(with_v1(keys)); }); };
  EXPECT_THAT(refusal_of(replaced(kTwins, "}]", "}, {}]")), HasSubstr("two as twins"));
  EXPECT_THAT(refusal_of("gateways = 2"), HasSubstr("[[venue.gateway]]"));
  EXPECT_THAT(refusal_of(kTwins + "\nworkers = 2"), HasSubstr("workers"));
  EXPECT_THAT(refusal_of(replaced(kTwins, "10.1.1.2", "10.1.1.1")), HasSubstr("also uses"));
  EXPECT_THAT(refusal_of(replaced(kTwins, " }]", R"(, rtp_bind = "10.0.0.1:5004" }])")),
              HasSubstr("no port"));
}

TEST(TwinGatewayFile, CheckSaysWhatIsStillASinglePoint) {
  EXPECT_THAT(single_points(kTwins), Contains(HasSubstr("v2 has one gateway")));
  EXPECT_THAT(single_points(kTwins), Not(Contains(HasSubstr("v1"))));
  EXPECT_THAT(single_points(replaced(kTwins, "2:7000", "1:8000")),
              Contains(HasSubstr("share the machine 10.1.1.1")));
  const std::string camera = R"(
      camera = [{ name = "a", rtp = "10.0.0.1:5004", format = "jpeg 640x360" }])";
  EXPECT_THAT(single_points(kTwins + camera), Contains(HasSubstr("v1/a comes to 10.0.0.1")));
  EXPECT_THAT(single_points(kTwins + replaced(camera, "10.0.0.1", "0.0.0.0")),
              Not(Contains(HasSubstr("v1"))));
}

TEST(TwinGatewayFile, CheckCountsAThirdMoreBytes) {
  const auto sites = peak_bandwidth(*parse_show(with_v1(kTwins)));
  EXPECT_NEAR(sites.at(id_of("v1")).out_mbps / sites.at(id_of("v2")).out_mbps, 1.31, 0.02);
}

}  // namespace
}  // namespace framelock
