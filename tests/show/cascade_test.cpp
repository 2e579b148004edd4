#include "show/cascade.h"

#include "plan/findings.h"
#include "plan/needs.h"
#include "schedule/sound_levels.h"
#include "show/changes/reload.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const Id kFeed = id_of("world/out1");

std::string national(std::string_view keys, std::string_view name = "es") {
  return fmt::format("[[production]]\nname = \"{}\"\noutputs = 1\n{}\n", name, keys);
}

std::string taking_feed(int delay_ms, std::string_view keys = "") {
  return national(fmt::format("cascade = [\"world/out1\"]\ndelay_ms = {}\n{}", delay_ms, keys));
}

/// Hubs are 80 ms apart, and `world` has these keys too.
std::string two_hubs(std::string_view keys) {
  return small_show() + std::string(keys) + "\n" + hub_text("madrid", 2);
}

std::string refusal_of(const std::string& text) {
  return refusal([&] { parse_show(text, "show.toml"); });
}

std::vector<std::string> gateways(const std::string& text) {
  const ShowPtr show = parse_show(text + taking_feed(900), "show.toml");
  return names(*show, show->sites.at(show->cameras.at(kFeed).venue).gateways);
}

TEST(Cascade, IsACameraOnlyOfTheProductionsThatNameIt) {
  const ShowPtr show = parse_show(small_show() + taking_feed(300) + national("", "fi"), "show.toml");
  EXPECT_FALSE(show->cameras.contains(id_of("world/out2")));
  const Camera& feed = show->cameras.at(kFeed);
  EXPECT_EQ(why_unusable(*show, show->productions.at(id_of("es")), feed), std::nullopt);
  EXPECT_EQ(why_unusable(*show, show->productions.at(id_of("fi")), feed),
            R"("world/out1" is not in the cascade of fi)");
  EXPECT_THAT(refusal_of(small_show() + taking_feed(300) + national(R"(venues = ["world/out1"])", "fi")),
              HasSubstr("list it under `cascade`"));
}

TEST(Cascade, NeedsTheDelayAndWindowUpstreamAndACrossing) {
  // 200 + 10 + 3, and then a third of a period, 7 ms of jitter and 4 for the router.
  EXPECT_THAT(refusal_of(small_show() + taking_feed(230)),
              HasSubstr("es needs a delay of at least 231 ms to take world/out1, and has 230"));
  EXPECT_THAT(
      describe_needs(*parse_show(small_show() + taking_feed(231), "show.toml")),
      HasSubstr("231 ms  is the least delay that takes world/out1, which comes through london/receiver"));
  EXPECT_THAT(refusal_of(two_hubs("") + taking_feed(300, R"(hub = "madrid")")), HasSubstr("at least 311 ms"));
  EXPECT_THAT(refusal_of(small_show() + "delay_change = { frame = 5, delay_ms = 300 }\n" + taking_feed(300)),
              HasSubstr("at least 331 ms"));
  EXPECT_THAT(refusal_of(small_show() + taking_feed(300, "delay_change = { frame = 5, delay_ms = 220 }")),
              HasSubstr("and has 220"));
}

TEST(Cascade, MayNotLoop) {
  EXPECT_THAT(refusal_of(small_show() + R"(cascade = ["world/out2"])"), HasSubstr("world takes from world"));
  EXPECT_THAT(refusal_of(small_show() + "cascade = [\"fi/out1\"]\n" + taking_feed(300) +
                         national(R"(cascade = ["es/out1"])", "fi")),
              HasSubstr("world takes from fi takes from es takes from world"));
}

TEST(Cascade, MustBeAnOutputOfOneLayer) {
  EXPECT_THAT(refusal_of(small_show() + national(R"(cascade = ["v1/cam1"])")), HasSubstr("has no output"));
  EXPECT_THAT(refusal_of(small_show() + "layers = 2\n" + taking_feed(300)), HasSubstr("has 2 layers"));
  EXPECT_THAT(refusal_of(small_show() + national(R"(cascade = ["world/out1", "world/out1"])")),
              HasSubstr("named twice"));
}

TEST(Cascade, MayComeFromLaterInTheFileAndMovesNoRouter) {
  const std::string later = national("", "early") + hub_text("madrid", 2, 5);
  const std::string without = replaced(small_show(), "outputs = 3", "outputs = 3\ndelay_ms = 400") + later;
  const ShowPtr with =
      parse_show(replaced(without, "outputs = 3", "outputs = 3\ncascade = [\"early/out1\"]"), "s");
  EXPECT_THAT(names(*with, with->production_order), ElementsAre("world", "early"));
  EXPECT_NO_THROW(check_reload(*parse_show(without, "s"), *with, nullptr, std::nullopt));
  EXPECT_THAT(productions_to_ask(*with, *parse_show(without, "s")), ElementsAre(id_of("world")));
}

TEST(Cascade, ComesThroughTwoReceiversWhereThereAreTwo) {
  const std::string both = R"(deliver = ["madrid", "london"])";
  const auto with_twins = [](const std::string& text) {
    return replaced(
        text, R"({ address = "10.2.1.100:7000" })",
        R"([{ address = "10.2.1.100:7000" }, { address = "10.2.1.99:7000", twin_of = "receiver" }])");
  };
  EXPECT_THAT(gateways(two_hubs(both)), ElementsAre("london/receiver", "madrid/receiver"));
  EXPECT_THAT(gateways(with_twins(two_hubs(both))), ElementsAre("london/receiver", "london/receiver2"));
  EXPECT_THAT(gateways(with_twins(two_hubs(both) + hub_text("oslo", 3))),
              ElementsAre("london/receiver", "madrid/receiver"));
  EXPECT_THAT(examine(*parse_show(small_show() + taking_feed(300), "s")).single_points,
              testing::Contains(HasSubstr("the cascade of world/out1 stops when london/receiver does")));
}

TEST(Cascade, PassesItsSoundLevelsOnByNumberAndItsData) {
  const std::string level = R"({ format = "L24/48000/2" })";
  const ShowPtr show = parse_show(
      small_show() + fmt::format("output = {{ name = \"out1\", sound = [{0}, {0}], data = {{}} }}\n", level) +
          taking_feed(300, fmt::format("sound = [{0}, {0}, {0}]", level)),
      "show.toml");
  const auto heard = [&](std::size_t index) {
    return show->name_of(sound_on(*show, show->outputs.at(id_of("es/out1")), {kFeed}, index));
  };
  EXPECT_EQ(heard(0), "world/out1/sound1");
  EXPECT_EQ(heard(1), "world/out1/sound2");
  EXPECT_EQ(heard(2), "world/out1/sound1");
  EXPECT_EQ(show->name_of(data_on(*show, {kFeed})), "world/out1/data");
}

TEST(VenueInAHub, HasThatHubsLanAndLinks) {
  const std::string text = replaced(two_hubs(""), "name = \"v2\"", "name = \"v2\"\nhub = \"madrid\"") +
                           "[[link]]\nbetween = [\"london\", \"madrid\"]\ndelay_ms = 12\n";
  const ShowPtr show = parse_show(text, "show.toml");
  EXPECT_EQ(show->nodes.at(id_of("v2")).site, id_of("madrid"));
  EXPECT_EQ(show->usual_delay(id_of("v2"), id_of("madrid")), 0ms);
  EXPECT_EQ(show->usual_delay(id_of("v2"), id_of("london")), 12ms);
  EXPECT_THAT(refusal_of(text + "[[link]]\nbetween = [\"v2\", \"london\"]\n"), HasSubstr("stands in madrid"));
  EXPECT_THAT(refusal_of(replaced(text, "address = \"10.1.2.1", "bind = \"10.1.2.1")),
              HasSubstr("needs an address"));
}

}  // namespace
}  // namespace framelock
