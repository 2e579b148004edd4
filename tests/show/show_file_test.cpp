#include <set>

#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string mistake_in(const std::string& text) {
  return refusal([&] { parse_show(text); });
}

const NodeConfig& node(const ShowPtr& show, std::string_view name) { return show->nodes.at(id_of(name)); }

TEST(ShowFile, FillsInTheDefaults) {
  const ShowPtr show = parse_show(small_show(), "/etc/cup/show.toml");
  EXPECT_THAT(names(*show, show->node_order), ElementsAre("v1", "v2", "london/r1", "london/r2", "london/r3",
                                                          "london/receiver", "london/desk"));
  EXPECT_EQ(show->cameras.at(id_of("v2/cam4")).mbps, 300);
  EXPECT_EQ(show->productions.at(id_of("world")).delay, 200ms);
  EXPECT_EQ(show->outputs.at(id_of("world/out3")).deliveries.at(0).window, 10ms);
  EXPECT_EQ(show->secrets, "/etc/cup/secrets");
  EXPECT_EQ(node(show, "london/r2").store, "/etc/cup/stores/london/r2");
  EXPECT_EQ(node(show, "london/desk").api.listen.to_string(), "127.0.0.1:8080");
}

TEST(ShowFile, KeepsTheAsRunLogForThirtyDaysUnlessToldOtherwise) {
  EXPECT_EQ(parse_show(small_show())->as_run_life, 30 * 24h);
  EXPECT_EQ(parse_show("as_run_days = 90\n" + small_show())->as_run_life, 90 * 24h);
  EXPECT_FALSE(parse_show(small_show())->is_as_run_life_set);
  EXPECT_TRUE(parse_show("as_run_days = 30\n" + small_show())->is_as_run_life_set);
}

TEST(ShowFile, OneAddressCoversEveryPathAndWorker) {
  const ShowPtr show = parse_show(replaced(small_show(), "cameras = 4", "cameras = 4\nworkers = 3"));
  const auto& paths = node(show, "v1").paths;
  ASSERT_EQ(paths.size(), 5);
  EXPECT_EQ(paths[1].address.to_string(), "10.1.1.1:7004");
  EXPECT_EQ(paths[4].bind.to_string(), "10.1.1.1:7016");
}

TEST(ShowFile, AVenueBehindNatGivesOnlyBinds) {
  const ShowPtr show = parse_show(
      replaced(
          small_show(), R"(address = "10.1.1.1:7000")",
          R"(path = [{ bind = "0.0.0.0:7000", interface = "fibre" }, { bind = "0.0.0.0:7000", interface = "lte" }])") +
      "[network]\npaths = 2");
  const auto& paths = node(show, "v1").paths;
  EXPECT_FALSE(paths[kLan].bind.is_set());
  EXPECT_FALSE(paths[2].address.is_set());
  EXPECT_EQ(paths[2].interface, "lte");
}

TEST(ShowFile, CamerasAndOutputsMayHaveNamesAndTablesOfTheirOwn) {
  std::string text = replaced(small_show(), "cameras = 4", R"(cameras = ["wide", "grúa"]
camera = [{ name = "grúa", mbps = 50 }, { name = "drone" }])");
  const ShowPtr show = parse_show(
      text + "[[production.output]]\nname = \"split\"\nlayers = 2\ninitial = [\"v1/drone\", \"v2/cam1\"]");
  EXPECT_THAT(names(*show, show->sites.at(id_of("v1")).cameras),
              ElementsAre("v1/wide", "v1/grúa", "v1/drone"));
  EXPECT_EQ(show->cameras.at(id_of("v1/grúa")).mbps, 50);
  EXPECT_THAT(names(*show, show->outputs.at(id_of("world/split")).initial),
              ElementsAre("v1/drone", "v2/cam1"));
}

TEST(ShowFile, LaterLinksWinPathByPath) {
  const ShowPtr show = parse_show(small_show() + R"(
[network]
delay_ms = [10, 20, 30, 40]
[[link]]
between = ["*", "london"]
paths = [4]
delay_ms = 45
[[link]]
between = ["v1", "london"]
paths = [1, 2]
delay_ms = 75
return_delay_ms = [60, 61.5]
mtu = 1400)");
  EXPECT_THAT(show->usual_delays.at({id_of("v1"), id_of("london")}),
              ElementsAre(0ms, 75ms, 75ms, 30ms, 45ms));
  EXPECT_THAT(show->usual_delays.at({id_of("london"), id_of("v1")}),
              ElementsAre(0ms, 60ms, 61500us, 30ms, 45ms));
  EXPECT_EQ(show->usual_delay(id_of("v2"), id_of("london")), 45ms);
  EXPECT_EQ(show->mtu, 1400);
}

TEST(ShowFile, CarriesCamerasAndWholeVenues) {
  const ShowPtr show = parse_show(small_show() + R"(carry = ["v2", "v1/cam3"])");
  EXPECT_THAT(names(*show, show->productions.at(id_of("world")).carried),
              ElementsAre("v1/cam3", "v2/cam1", "v2/cam2", "v2/cam3", "v2/cam4"));
}

TEST(ShowFile, WorkersFollowEachNodesLoad) {
  const std::string text =
      replaced(replaced(small_show(), "cameras = 4", "cameras = 24"), "outputs = 3", "outputs = 12");
  const ShowPtr show = parse_show(text);
  EXPECT_EQ(node(parse_show(text + "[network]\nprotection = \"duplicate\"\n"), "london/r1").workers, 3);
  EXPECT_EQ(node(show, "v1").workers, 2);
  EXPECT_EQ(node(show, "v2").workers, 1);
  EXPECT_EQ(node(show, "london/r1").workers, 2);
  EXPECT_EQ(node(show, "london/receiver").workers, 2);
  EXPECT_EQ(node(show, "london/desk").workers, 1);
}

/// Twelve outputs, whose frames must leave their gateways in a hurry.
std::string hurried_show() {
  return replaced(small_show(), "outputs = 3", "outputs = 12\ndelay_ms = 70") + "[network]\ndelay_ms = 50\n";
}

TEST(ShowFile, OnlyFramesInAHurryBringSpareWorkers) {
  const ShowPtr hurried = parse_show(hurried_show());
  EXPECT_EQ(node(hurried, "london/r1").workers, 3);
  EXPECT_EQ(node(hurried, "london/receiver").workers, 4);
  const ShowPtr patient = parse_show(replaced(hurried_show(), "delay_ms = 70", "delay_ms = 200"));
  EXPECT_EQ(node(patient, "london/r1").workers, 2);
  EXPECT_EQ(node(patient, "london/receiver").workers, 2);
}

TEST(ShowFile, NoRouterOfABusyHubIsLeftWithOneWorker) {
  // With seven outputs, two routers make five each, which is too much for one worker. The third makes four.
  for (const auto& [outputs, workers] : {std::pair{"outputs = 6", 1}, {"outputs = 7", 2}}) {
    const ShowPtr show = parse_show(replaced(small_show(), "outputs = 3", outputs));
    for (const char* router : {"london/r1", "london/r2", "london/r3"})
      EXPECT_EQ(node(show, router).workers, workers) << router << ", " << outputs;
  }
}

TEST(ShowFile, AVenueHasWorkersForWhatItSends) {
  const std::string text = replaced(small_show(), "cameras = 4", "cameras = 12");
  EXPECT_EQ(node(parse_show(text), "v1").workers, 1);
  EXPECT_EQ(node(parse_show(text + "carry = \"all\""), "v1").workers, 2);
}

TEST(ShowFile, AVenueHasMoreWorkersForWhatLeavesInSlices) {
  const std::string text = replaced(small_show(), "cameras = 4", "cameras = 20") + "carry = \"all\"\n";
  const auto workers_at = [&](const std::string& delay_ms) {
    const std::string more = "delay_ms = " + delay_ms + "\n[video]\nscan = true\n[network]\ndelay_ms = 50\n";
    return node(parse_show(text + more), "v1").workers;
  };
  EXPECT_EQ(workers_at("200"), 2);
  EXPECT_EQ(workers_at("85"), 3);
}

TEST(ShowFile, PortsThatLieCloseTogetherMeanFewerWorkersAndNoRefusal) {
  const auto with_desk_at = [](const std::string& port) {
    return parse_show(replaced(hurried_show(), "10.2.1.101:7000", "10.2.1.100:" + port));
  };
  EXPECT_EQ(node(with_desk_at("7025"), "london/receiver").workers, 4);
  EXPECT_EQ(node(with_desk_at("7015"), "london/receiver").workers, 2);
  EXPECT_THAT(refusal([&] { with_desk_at("7014"); }), HasSubstr("also uses"));
}

TEST(ShowFile, TheDigestCoversWhatNodesShareAndNothingElse) {
  const auto digest = [](const std::string& text) { return parse_show(text)->digest; };
  const auto plain = digest(small_show());
  EXPECT_EQ(plain, digest("stores = \"/var/x\" # mine\n" + small_show() + "delay_ms = 200.0"));
  EXPECT_NE(plain, digest(small_show() + "delay_ms = 201"));
  EXPECT_NE(plain, digest(small_show() + "venues = \"v1\""));
  EXPECT_NE(plain, digest(replaced(small_show(), "cameras = 4", "cameras = 5")));
}

TEST(ShowFile, ReadsTheSameAsWindowsSavesIt) {
  std::string text = "\xEF\xBB\xBF";
  for (const char c : small_show()) text += c == '\n' ? "\r\n" : std::string(1, c);
  EXPECT_EQ(parse_show(text)->digest, parse_show(small_show())->digest);
}

TEST(ShowFile, NamesAnEncodingThatIsNotUtf8) {
  EXPECT_THAT(mistake_in(replaced(small_show(), "london", "m\xE1laga")), HasSubstr("is not UTF-8"));
  EXPECT_THAT(mistake_in(std::string("\xFF\xFEn\0a\0m\0e\0", 10)), HasSubstr("UTF-16"));
}

TEST(ShowFile, AnErrorGivesTheFileLineAndKey) {
  EXPECT_EQ(mistake_in(replaced(small_show(), "cameras = 4", "cameras = 2.5")),
            "show.toml:4: venue.cameras: must be a whole number from 0 to 1000, not 2.5");
  EXPECT_EQ(mistake_in(small_show() + "delay = 100"),
            "show.toml:23: production.delay: unknown key; did you mean delay_change or delay_ms?");
}

struct Mistake {
  std::string from;  ///< Empty to add `to` at the end.
  std::string to;
  std::string cause;
};

TEST(ShowFile, NamesTheCauseOfEachMistake) {
  const std::vector<Mistake> mistakes{
      {"name = \"v1\"", "nmae = \"v1\"", "is nmae on line 3 meant for it?"},
      {"name = \"v2\"", "name = \"v1\"", "\"v1\" is already named at show.toml:3"},
      {"name = \"v2\"", "name = \"../v2\"", "must be a name"},
      {"london", "ma\u0301laga", "composed form"},
      {"cameras = 4", R"(cameras = ["a", "a"])", "\"v1/a\" is already named"},
      {"cameras = 4", "cameras = 4\nmbps = 9000", "the limit is 16 MiB"},
      {"cameras = 4", "cameras = 4\nmbps = nan", "must be a number"},
      {"cameras = 4", "camras = 4", "did you mean camera or cameras?"},
      {"10.1.1.1:7000", "wembley example:7000", "must be an IP address or host name and a port"},
      {"10.1.1.1:7000", "10.1.1.1:65530", "would pass 65535"},
      {"10.1.1.1:7000", "0.0.0.0:7000", "give it as bind"},
      {"10.1.1.1:7000", "[fd00::1]:7000", "v2 on path 1 uses IPv4, where v1 uses IPv6"},
      {"10.2.1.2:7000", "10.2.1.1:7009", "which london/r1 on path 4 also uses"},
      {"address = \"10.2.1.2:7000\"", "bind = \"10.2.1.2:7000\"", "london/r2 on its LAN needs an address"},
      {"address = \"10.1.1.1:7000\"", "path = [\"10.1.1.1:7000\"]", "each of the show's 4 paths"},
      {"[[hub.router]]\naddress = \"10.2.1.3:7000\"", "", "needs three routers in its home hub"},
      {"receiver = { address = \"10.2.1.100:7000\" }", "", "london has no [[hub.receiver]]"},
      {"", "survive = \"hub\"", "needs routers in three hubs"},
      {"", "survive = \"all\"", R"(must be "hub" or "router", not "all")"},
      {"", "hub = \"v1\"", "is a venue, not a hub"},
      {"", "deliver = \"paris\"", "the show has no hub or venue \"paris\""},
      {"", "deliver = \"london/r1\"", "is a router, not a receiver"},
      {"", "venues = \"v1\"\ncarry = [\"v2/cam1\"]", "is not at one of the venues of world"},
      {"", R"(routers = ["london/r1", "london/r1", "london/r2"])", "is named twice"},
      {"", "window_ms = { paris = 40 }", "window_ms.paris: unknown key"},
      {"", "delay_change = { delay_ms = 300 }", "delay_change.frame: is missing"},
      {"", "[video]\nfps = 59.9", "60000/1001"},
      {"", "[network]\ndelay_ms = [20, 80]", "one for each of the 4 paths"},
      {"", "[[production]]\nname = \"world\"", "another production"},
      {"", "outputs = 4", "cannot redefine"},
  };
  for (const auto& [from, to, cause] : mistakes) {
    EXPECT_THAT(mistake_in(from.empty() ? small_show() + to : replaced(small_show(), from, to)),
                HasSubstr(cause))
        << to;
  }
}

TEST(ShowFile, RefusesTwoNamesWithOneId) {
  std::map<Id, std::string> seen;
  for (int n = 0;; ++n) {
    const std::string name = fmt::format("camera-{}-x", n);
    const auto [other, fresh] = seen.emplace(id_of("v1/" + name), name);
    if (fresh) continue;
    const auto cameras = fmt::format(R"(cameras = ["{}", "{}"])", name, other->second);
    EXPECT_THAT(mistake_in(replaced(small_show(), "cameras = 4", cameras)), HasSubstr("hash to the same id"));
    return;
  }
}

TEST(ShowFile, HoldsTenTimesKestrel) {
  std::string text = "name = \"large\"\n";
  for (int venue = 1; venue <= 80; ++venue) text += venue_text(venue, 25);
  for (int hub = 1; hub <= 12; ++hub) text += hub_text(fmt::format("h{}", hub), hub, 7);
  for (int n = 0; n < 50; ++n)
    text += fmt::format("[[production]]\nname = \"p{}\"\nhub = \"h{}\"\noutputs = 6\n", n, n % 12 + 1);
  const ShowPtr show = parse_show(text);
  EXPECT_EQ(show->cameras.size(), 2000);
  std::set<Id> initial;
  for (const auto& [id, output] : show->outputs) initial.insert(output.initial.at(0));
  EXPECT_EQ(initial.size(), 300);
}

}  // namespace
}  // namespace framelock
