#include "show/groups.h"

#include "desk/api/reports.h"
#include "desk/api/token_scope.h"
#include "show/changes/reload.h"
#include "show/placing/holders.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kGroups = R"(
    [[venue.group]]
    name = "east"
    address = "10.1.1.2:7000"
    [[venue.group]]
    name = "west"
    gateway = [{ address = "10.1.1.3:7000" }, { address = "10.1.1.4:7000" }]
    [[venue.camera]]
    name = ["cam2", "cam3"]
    group = "east"
    sound = { test_tone = true, format = "L24/48000/2" }
    [[venue.sound]]
    name = "mix"
    format = "L24/48000/2"
    group = "west"
    )";

std::string grouped_show() {
  return replaced(small_show(), "[[venue]]\nname = \"v2\"",
                  std::string(kGroups) + "[[venue]]\nname = \"v2\"");
}

std::string refusal_of(const std::string& text) {
  return refusal([&] { parse_show(text); });
}

TEST(Groups, SendTheirOwnSourcesWhichKeepTheirNamesAndVenue) {
  const ShowPtr show = parse_show(grouped_show());
  const auto gateways_of = [&](std::string_view source) {
    return names(*show, group_of(*show, id_of(source)).gateways);
  };
  EXPECT_THAT(gateways_of("v1/cam1"), ElementsAre("v1"));
  for (const char* flow : {"v1/cam2", "v1/cam3", "v1/cam3/sound", "v1/cam3/proxy"})
    EXPECT_THAT(gateways_of(flow), ElementsAre("v1/east")) << flow;
  EXPECT_THAT(gateways_of("v1/mix"), ElementsAre("v1/west-g1", "v1/west-g2"));
  EXPECT_EQ(show->twin_of(id_of("v1/west-g1")), id_of("v1/west-g2"));
  EXPECT_EQ(show->twin_of(id_of("v1/east")), std::nullopt);
  EXPECT_EQ(show->cameras.at(id_of("v1/cam2")).venue, id_of("v1"));
  EXPECT_EQ(show->nodes.at(id_of("v1/east")).site, id_of("v1"));
  EXPECT_EQ(show->camera_order, parse_show(small_show())->camera_order);
}

TEST(Groups, UseTheirVenuesLinksHubMixAndCarry) {
  const std::string text = grouped_show() + R"(
      venues = ["v1"]
      carry = ["v1"]
      sound = [{ format = "L24/48000/2", follow = "venue" }]
      [[link]]
      between = ["v1", "london"]
      delay_ms = 7)";
  const ShowPtr show = parse_show(text);
  EXPECT_EQ(show->usual_delay(id_of("v1/east"), id_of("london")), 7ms);
  EXPECT_EQ(show->productions.at(id_of("world")).carried.size(), 4);
  EXPECT_THAT(show->outputs.at(id_of("world/out1")).sound.at(0).mixes,
              ElementsAre(std::pair(id_of("v1"), id_of("v1/mix"))));
  const ShowPtr in_hub = parse_show(replaced(grouped_show(), "cameras = 4", "cameras = 4\nhub = \"london\""));
  EXPECT_EQ(in_hub->nodes.at(id_of("v1/west-g2")).site, id_of("london"));
}

TEST(Groups, AreNoVenuesToAFileOrAnOperator) {
  EXPECT_THAT(refusal_of(grouped_show() + R"(venues = ["v1/east"])"), HasSubstr("is a group, not a venue"));
  EXPECT_THAT(refusal_of(grouped_show() + "[[link]]\nbetween = [\"v1/east\", \"london\"]"),
              HasSubstr("uses the links of v1"));
  EXPECT_THAT(refusal_of(replaced(grouped_show(), R"(group = "east")", R"(group = "north")")),
              HasSubstr(R"(v1 has no [[venue.group]] named "north")"));
  const ShowPtr show = parse_show(grouped_show());
  const auto report = report_show(*show, show->nodes.at(id_of("london/desk")),
                                  TokenScope(*show, std::set<std::string>{"world"}));
  EXPECT_EQ(report["productions"][0]["venues"].dump(), R"(["v1","v2"])");
  EXPECT_EQ(report["cameras"][1]["venue"], "v1");
  ASSERT_EQ(report["sounds"].size(), 3);
  for (const auto& sound : report["sounds"]) EXPECT_EQ(sound["venue"], "v1");
}

TEST(Groups, AreSeenByATokenWithTheirVenue) {
  const ShowPtr show = parse_show(grouped_show() + R"(
      [[production]]
      name = "es"
      venues = ["v2"]
      outputs = 1)");
  for (const std::string production : {"world", "es"}) {
    const TokenScope scope(*show, std::set{production});
    for (const char* name : {"v1/east", "v1/west", "v1/west-g1"})
      EXPECT_EQ(scope.sees(id_of(name)), production == "world") << name;
    EXPECT_EQ(scope.sees_camera(id_of("v1/cam2")), production == "world");
  }
}

TEST(Groups, AreAddedOnAirWithNoRestart) {
  const ShowPtr before = parse_show(small_show());
  const ShowPtr after = parse_show(grouped_show());
  for (const auto& [id, node] : before->nodes) EXPECT_EQ(restart_cause(node, *after), std::nullopt);
  EXPECT_THAT(productions_to_ask(*before, *after), ElementsAre(id_of("world")));
  EXPECT_THAT(productions_to_ask(*after, *after), IsEmpty());
}

TEST(Holders, AreTheRoutersOfTheProductionsThatUseAGroup) {
  const ShowPtr show = parse_show("name = \"big\"\n" + venue_text(1, 1) + venue_text(2, 1) +
                                  venue_text(3, 1) + hub_text("a", 1, 8) + R"(
      [[production]]
      name = "one"
      outputs = 1
      venues = ["v1", "v2"]
      routers = ["a/r1", "a/r2", "a/r3"]
      [[production]]
      name = "two"
      outputs = 1
      venues = ["v2"]
      routers = ["a/r3", "a/r4", "a/r5"])");
  const RoutersByGroup users = users_at(*show, id_of("a"));
  EXPECT_THAT(names(*show, users.at(id_of("v1"))), ElementsAre("a/r1", "a/r2", "a/r3"));
  EXPECT_THAT(names(*show, users.at(id_of("v2"))), ElementsAre("a/r1", "a/r2", "a/r3", "a/r4", "a/r5"));
  EXPECT_FALSE(users.contains(id_of("v3")));
  EXPECT_THAT(names(*show, reserves_at(*show, id_of("a"), id_of("v2"), users.at(id_of("v2")))),
              testing::UnorderedElementsAre("a/r6", "a/r7", "a/r8"));
}

}  // namespace
}  // namespace framelock
