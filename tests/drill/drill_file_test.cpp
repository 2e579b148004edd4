#include <set>

#include "drill/file/event_names.h"
#include "drill/operators/script.h"
#include "drill/plan/network.h"
#include "drill/plan/staging.h"
#include "drill/stage.h"
#include "show/changes/reload.h"
#include "show/setting.h"
#include "show/show_file.h"

namespace framelock::drill {
namespace {

using testing::HasSubstr;

std::vector<std::filesystem::path> files_in(const char* folder) {
  std::vector<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator(std::filesystem::path(SOURCE_DIR) / folder)) {
    if (entry.path().extension() == ".toml") files.push_back(entry.path());
  }
  return files;
}

Drill kestrel() { return parse_drill(read_text_file(SOURCE_DIR "/drills/kestrel.toml")); }

std::string mistake_in(const std::string& more) {
  try {
    parse_drill(kSmallDrill + more, "a.toml");
  } catch (const InputError& error) {
    return error.what();
  }
  return "no mistake";
}

TEST(DrillFile, NamesThePlaceAndCauseOfEachMistake) {
  const std::string event = "[[event]]\nat_s = 1\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"[network]\njiter_ms = 1", "a.toml:7: network.jiter_ms: unknown key"},
      {"[network]\nloss = 1.5", "a.toml:7: network.loss: must be a number from 0 to 1"},
      {"[network]\npaths = 2.5", "a.toml:7: network.paths: must be a whole number"},
      {"[network]\ndelay_ms = [80, 20]", "lower end first"},
      {"[network]\nspikes_per_minute = -1", "network.spikes_per_minute: must be a number from 0 to 600"},
      {"[network]\noutage_ms = [300, 50]", "network.outage_ms: must give the lower end first"},
      {"[network]\nshared_trouble = 30", "network.shared_trouble: must be a number from 0 to 1"},
      {"[[link]]\nbetween = ['v1', 'paris']",
       "a.toml:7: link.between: there is no venue or hub called \"paris\""},
      {"[[link]]\nbetween = ['v1']", "must name two sites"},
      {event + "do = 'explode'", "a.toml:8: event.do: must be \"jitter\" or"},
      {event + "do = 'cut'", "either `site` or `between`"},
      {event + "do = 'cut'\nsite = 'v1'\npaths = [5]", "from 1 to 4"},
      {event + "do = 'cut'\nsite = 'v1'\nextra_ms = 5", "a.toml:10: event.extra_ms: unknown key"},
      {event + "do = 'cut'\nsite = 'v1'\nnode = 'v1'", "either `site` or `between` or `node`"},
      {event + "do = 'cut'\nsite = 'v1'\ninbound = true", "event.inbound: needs `node`"},
      {event + "do = 'cut'\nnode = 'v1'\ninbound = true\none_way = true", "cannot go with `one_way`"},
      {event + "do = 'jitter'\nsite = 'v1'", "event.extra_ms: is missing"},
      {event + "do = 'kill'\nnode = 'london/r4'", "no node, venue or hub with routers called \"london/r4\""},
      {event + "do = 'kill'\nnode = 'v1'\nexcuses = ['v3']",
       "no venue, camera, production or receiver called \"v3\""},
      {event + "do = 'camera_off'\ncamera = 'v1/cam5'", "no camera called \"v1/cam5\""},
      {event + "do = 'twin'\nnode = 'london'", "must name one router"},
      {"[random_faults]\ndo = ['burst']", "cannot be drawn at random"}};
  for (const auto& [text, words] : cases) EXPECT_THAT(mistake_in(text), HasSubstr(words));
}

TEST(DrillFile, TakesIntegersAndFloatsAlikeAndTheCommandLineFirst) {
  const std::string text =
      "seed = 7.0\n" + kSmallDrill +
      "[network]\npaths = 2.0\nloss = 0\n[[event]]\nat_s = 5\ndo = 'burst'\nswitches = 1e2";
  const Drill drill = parse_drill(text);
  EXPECT_EQ(drill.seed, 7U);
  EXPECT_EQ(drill.network.paths, 2);
  EXPECT_EQ(drill.events.at(0).switches, 100);

  const Drill changed =
      parse_drill(text, "a.toml", {.mbps = 25, .duration_s = 4.5, .delay_ms = 105, .seed = 9});
  EXPECT_EQ(std::tuple(changed.mbps, changed.duration, changed.productions[0].delay, changed.seed),
            std::tuple(25, 4500ms, 105ms, 9U));
  EXPECT_THAT(changed.events, testing::IsEmpty());
}

TEST(DrillFile, PassesSpikesAndOutagesOnToTheEmulator) {
  const Drill drill = parse_drill(
      kSmallDrill +
      "[network]\nspikes_per_minute = 3\noutages_per_minute = 2\noutage_ms = 70\nshared_trouble = 0.5");
  const auto [spikes, outages, shared_share] = Staging(drill).emulator_plan().network.trouble;
  EXPECT_EQ(std::tuple(spikes.per_minute, spikes.shortest, spikes.longest), std::tuple(3, 30ms, 50ms));
  EXPECT_EQ(std::tuple(outages.per_minute, outages.shortest, outages.longest), std::tuple(2, 70ms, 70ms));
  EXPECT_EQ(shared_share, 0.5);
}

TEST(DrillFile, TellsTheEmulatorWhichRoutersHoldAProductionsCameras) {
  std::map<Id, double> mbps;
  const EmulatorPlan plan = Staging(kestrel()).emulator_plan();
  for (const EmulatedNode& node : plan.nodes) mbps[node.id] = node.inbound_mbps;
  // All three share the cameras of four outputs, and the first alone has those of eight more.
  EXPECT_DOUBLE_EQ(mbps.at(id_of("london/r1")), 7 * mbps.at(id_of("london/r2")));
}

TEST(DrillFile, SendsALanThroughTheEmulatorOnlyForAFaultOfOneOfItsMachines) {
  const auto emulates_lan = [](const std::string& place) {
    const Drill drill = parse_drill(kSmallDrill + "[[event]]\nat_s = 1\ndo = 'cut'\n" + place);
    return std::ranges::any_of(Staging(drill).emulator_plan().nodes, [](const EmulatedNode& node) {
      return node.at_hub && node.paths[kLan].front != node.paths[kLan].real;
    });
  };
  EXPECT_TRUE(emulates_lan("node = 'london/r1'\ninbound = true"));
  EXPECT_FALSE(emulates_lan("node = 'london/r1'\npaths = [1]"));
  EXPECT_FALSE(emulates_lan("node = 'v1'"));
  EXPECT_FALSE(emulates_lan("site = 'london'"));
}

TEST(DrillFile, TakesAHubForItsRoutersAlone) {
  const Drill drill = parse_drill(
      kSmallDrill + "[[event]]\nat_s = 1\ndo = 'restart'\nevery_s = 2\nnode = ['london', 'v1', 'london/r2']");
  ASSERT_EQ(drill.events.size(), 4U);
  EXPECT_THAT(drill.events[2].nodes, testing::ElementsAre("london/r3"));
  EXPECT_EQ(drill.events[3].at, 7s);
}

TEST(DrillFile, TakesAVenueForBothItsGatewaysAndDrawsFaultsOnlyForTwins) {
  const Drill drill = parse_drill(R"(
      duration_s = 2000
      venue = [{ name = "v1", gateways = 2 }, { name = "v2" }]
      hub = [{ name = "a" }]
      production = [{ name = "world" }]
      random_faults = { do = "kill" }
      event = [{ at_s = 0, do = "pause", node = "v1" }])");
  EXPECT_THAT(drill.events.front().nodes, testing::ElementsAre("v1/g1", "v1/g2"));
  std::set<std::string> hit;
  for (const Event& event : std::span(drill.events).subspan(1)) hit.insert(event.nodes.front());
  EXPECT_THAT(hit, testing::ElementsAre("a/r1", "a/r2", "a/r3", "v1/g1", "v1/g2"));
}

TEST(DrillFile, DrawsRandomFaultsOneAtATime) {
  const std::string text = kSmallDrill + "[random_faults]\nevery_s = 10";
  const Drill drill = parse_drill(text, "a.toml", {.duration_s = 2000});
  ASSERT_EQ(drill.events.size(), 200U);
  std::set<EventKind> kinds;
  Duration recovered{};
  for (const Event& event : drill.events) {
    EXPECT_GE(event.at, recovered);
    EXPECT_EQ(event.nodes.size() + event.links.paths.size(), 1U);
    recovered = event.at + event.lasts.value_or(1h) + 3s;
    kinds.insert(event.kind);
  }
  EXPECT_EQ(kinds.size(), 12U);
  EXPECT_NE(parse_drill(text, "a.toml", {.seed = 2}).events[0].at, drill.events[0].at);
}

TEST(DrillFile, EveryShippedDrillStagesAndEachChangeIsOneThatNodesAccept) {
  for (const char* folder : {"drills", "tests/drills"}) {
    for (const auto& file : files_in(folder)) {
      SCOPED_TRACE(file);
      const Drill drill = parse_drill(read_text_file(file), file);
      const Staging staging(drill);
      Lineup lineup = staging.opening();
      const ShowPtr running = parse_show(staging.show_text(lineup));
      for (const Event& event : drill.events) lineup.apply(drill, event, ShowTime(event.at));
      EXPECT_NO_THROW(check_reload(*running, *parse_show(staging.show_text(lineup)), nullptr, ShowTime()));
    }
  }
}

TEST(DrillFile, TheSmallDrillsCoverEveryEvent) {
  std::set<EventKind> played;
  for (const auto& file : files_in("tests/drills")) {
    for (const Event& event : parse_drill(read_text_file(file)).events) played.insert(event.kind);
  }
  for (const auto& [name, kind] : kEventNames) EXPECT_TRUE(played.contains(kind)) << name;
}

TEST(DrillNetwork, DrawsEachPathsDelayFromTheSeedAndLetsLaterLinksWin) {
  const std::string text = kSmallDrill + R"(
link = [{ between = ["london", "*"], paths = [1, 2], delay_ms = 75, return_delay_ms = 60, mtu = 1400 },
        { between = ["v2", "london"], paths = [2], delay_ms = 90, loss = 0.1 }])";
  const auto links_of = [&](std::uint64_t seed) {
    std::map<LinkName, LinkSettings> links;
    for (const LinkSettings& link : plan_network(parse_drill(text, "a.toml", {.seed = seed})).links)
      links[link.name] = link;
    return links;
  };
  const auto links = links_of(1);
  const Id v2 = id_of("v2");
  const Id london = id_of("london");
  EXPECT_EQ(links.size(), 16U);
  EXPECT_EQ(links.at({london, v2, 1}).delay, 75ms);
  EXPECT_EQ(links.at({v2, london, 1}).delay, 60ms);
  const LinkSettings& twice = links.at({london, v2, 2});
  EXPECT_EQ(std::tuple(twice.delay, twice.loss, twice.mtu), std::tuple(90ms, 0.1, 1400U));

  const Duration drawn = links.at({v2, london, 3}).delay;
  EXPECT_TRUE(drawn >= 20ms && drawn <= 80ms);
  EXPECT_EQ(links.at({london, v2, 3}).delay, drawn);
  EXPECT_NE(links.at({v2, london, 4}).delay, drawn);
  EXPECT_EQ(links_of(1).at({v2, london, 3}).delay, drawn);
  EXPECT_NE(links_of(2).at({v2, london, 3}).delay, drawn);
}

TEST(DrillStaging, TellsTheNodesNothingOfEventsLossesOrClocks) {
  const Drill stormy = kestrel();
  Drill calm = stormy;
  calm.events.clear();
  calm.network.loss = 0;
  calm.network.jitter = 0ms;
  calm.venues[0].clock_offset = 1s;
  EXPECT_EQ(Staging(stormy).show_text(Lineup::of(stormy)), Staging(calm).show_text(Lineup::of(calm)));
}

TEST(DrillStaging, PlacesRoutersAndStartsOutputsOnDifferentCameras) {
  const Drill drill = kestrel();
  const ShowPtr show = Staging(drill).whole_show(Lineup());
  std::set<Id> cameras;
  for (const auto& [id, output] : show->outputs) cameras.insert(output.initial.begin(), output.initial.end());
  EXPECT_EQ(cameras.size(), 32U);
  const auto replicas = show->outputs.at(id_of("world/out1")).replicas;
  EXPECT_EQ(show->nodes.at(replicas[0]).site, id_of("london"));
  EXPECT_EQ(show->nodes.at(replicas[1]).site, id_of("madrid"));
  std::set<Id> makers;
  for (const Id output : show->productions.at(id_of("uk")).outputs) {
    makers.insert(show->outputs.at(output).replicas.begin(), show->outputs.at(output).replicas.end());
  }
  EXPECT_EQ(makers.size(), 3U);
}

TEST(DrillScript, HasTheSharesThatTheFileAsksFor) {
  Drill drill = kestrel();
  drill.duration = 30min;
  const ShowPtr show = Staging(drill).whole_show(Lineup());
  const Script script = write_script(drill, *show);
  std::map<std::string, double> counts;
  std::map<Id, int> uses;
  for (const Cue& cue : script.cues) {
    if (cue.preview) continue;
    ++counts["all"];
    counts["warm"] += cue.warm ? 1 : 0;
    counts["exact"] += cue.exact_ahead ? 1 : 0;
    counts["salvo"] += cue.changes.size() > 1 ? 1 : 0;
    counts["remote"] +=
        show->nodes.at(script.operators[cue.by].desk).site != show->productions.at(cue.production).hub ? 1
                                                                                                       : 0;
    ++uses[cue.changes.begin()->second.front()];
  }
  ASSERT_EQ(counts["all"], 30 * 400 + 400);
  EXPECT_NEAR(counts["warm"] / 12'000, 0.5, 0.02);
  EXPECT_NEAR(counts["exact"] / counts["all"], 0.1, 0.01);
  EXPECT_NEAR(counts["salvo"] / counts["all"], 0.05, 0.01);
  EXPECT_NEAR(counts["remote"] / counts["all"], 0.2, 0.015);
  // The first of 192 ranks, at an exponent of 1.1.
  int most = 0;
  for (const auto& [camera, count] : uses) most = std::max(most, count);
  EXPECT_NEAR(most / counts["all"], 0.214, 0.015);
}

TEST(DrillScript, KeepsAWarmSwitchsCamerasOnPreviewForTheSecondBefore) {
  const Drill drill = kestrel();
  std::map<Id, std::pair<Duration, std::vector<Id>>> previews;
  int warm = 0;
  for (const Cue& cue : write_script(drill, *Staging(drill).whole_show(Lineup())).cues) {
    for (const auto& [output, cameras] : cue.changes) {
      if (cue.preview) previews[output] = {cue.at, cameras};
      if (!cue.warm) continue;
      EXPECT_EQ(previews[output], std::pair(cue.at - 1s, cameras));
      ++warm;
    }
  }
  EXPECT_GT(warm, 100);
}

TEST(DrillFile, NamesEachMistakeOfHostsAndOfWhatComesAndGoes) {
  const auto events = [](const std::string& first, const std::string& second) {
    return "event = [{ at_s = 1, " + first + " }, { at_s = 2, " + second + " }]";
  };
  const std::string add = "do = 'add_venue', venue = 'v2'";
  const std::string kill = "do = 'kill', node = 'v2'";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"host = [{ name = 'v1', nodes = 'london' }]", "already a site or host"},
      {"host = [{ name = 'a', nodes = 'london' }, { name = 'b', nodes = '*' }]", "london/r1 is already on a"},
      {events(kill, add), "v2 is not in the show at that time"},
      {events(add, kill), "v2 has until 6 s to start"},
      {events(add, add), "may be added only once"},
      {events("do = 'remove_venue', venue = 'v2'", "do = 'camera_off', camera = 'v2/cam1'"),
       "not in the show"},
      {events(add, "do = 'remove_hub', hub = 'v1'"), "must name a hub"},
      {events(add, "do = 'move', node = 'london/desk'"), "cannot be a desk"},
      {events(add, "do = 'move_production', production = 'world', routers = 'london/r1'"), "three routers"}};
  for (const auto& [text, cause] : cases) EXPECT_THAT(mistake_in(text), HasSubstr(cause));
}

TEST(DrillFile, AProductionMayNameThreeRoutersThatSuitWhatItSurvives) {
  const auto with_routers = [](const std::string& routers) {
    return parse_drill(
        "venue = [{ name = 'v1' }]\nhub = [{ name = 'a', routers = 4 }, { name = 'b' }]\n"
        "production = [{ name = 'p', routers = [" +
        routers + "] }]");
  };
  const Drill drill = with_routers("'a/r4', 'a/r2', 'a/r3'");
  EXPECT_THAT(Staging(drill).whole_show({})->productions.at(id_of("p")).routers,
              testing::Contains(id_of("a/r4")));
  for (const char* wrong : {"'a/r1', 'a/r2'", "'a/r1', 'a/r2', 'b/r1'", "'a/r1', 'a/r2', 'a/desk'"})
    EXPECT_THROW(with_routers(wrong), InputError) << wrong;
}

Drill saturday(const Overrides& overrides = {}) {
  return parse_drill(read_text_file(SOURCE_DIR "/drills/world-saturday.toml"), "a.toml", overrides);
}

TEST(DrillFile, AWorldSaturdayHasItsSizesAndItsRatesScaleTogether) {
  const Drill drill = saturday({.mbps = 30});
  const ShowPtr show = Staging(drill).whole_show({});
  std::map<long, int> cameras;
  for (const auto& [id, camera] : show->cameras) ++cameras[std::lround(camera.mbps)];
  // Events add a camera and an output.
  EXPECT_EQ(cameras, (std::map<long, int>{{6, 200}, {30, 161}, {150, 40}}));
  EXPECT_EQ(show->outputs.size(), 201);
  EXPECT_EQ(show->productions.size(), 50);
  EXPECT_EQ(show->sounds.size(), 45);
  EXPECT_EQ(show->sounds.at(id_of("v1/mix")).format.channels, 6);
  EXPECT_EQ(show->nodes.size(), 130);
  EXPECT_EQ(saturday({.duration_s = 5}).venues.size(), 44);
}

TEST(DrillFile, EveryMachineKeepsStoppingButNeverWithOneThatCoversForIt) {
  std::map<std::string, int> stops;
  std::map<std::string, Duration> team_is_whole;
  for (const Event& event : saturday().events) {
    for (const std::string& node : event.nodes) {
      Duration& whole = team_is_whole[node.substr(0, node.find_last_not_of("0123456789") + 1)];
      EXPECT_TRUE(event.at >= whole || !event.excuses.empty()) << node << " at " << to_seconds(event.at);
      whole = event.at + *event.lasts;
      stops[node] += event.is_routine && event.lasts <= 120ms ? 1 : 0;
    }
  }
  EXPECT_EQ(stops.size(), 130);
  EXPECT_THAT(stops, testing::Each(testing::Pair(testing::_, testing::Gt(25))));
}

TEST(DrillFile, AWorldSaturdayHasProductionsThatMustOutliveAWholeHub) {
  const Drill drill = saturday();
  constexpr std::size_t kRoutersAndReceivers = 8;
  const auto failure = std::ranges::find(drill.events, kRoutersAndReceivers,
                                         [](const Event& event) { return event.nodes.size(); });
  ASSERT_NE(failure, drill.events.end());
  EXPECT_EQ(std::ranges::count_if(drill.productions, &ProductionSpec::survive_hub), 4);
  for (const ProductionSpec& production : drill.productions) {
    if (!production.survive_hub) continue;
    EXPECT_THAT(failure->excuses, testing::Not(testing::Contains(production.name)));
    Duration whole_from{};
    for (const Event& event : drill.events) {
      if (std::ranges::find_first_of(event.nodes, production.routers) == event.nodes.end()) continue;
      EXPECT_GE(event.at, std::exchange(whole_from, event.at + *event.lasts)) << production.name;
    }
  }
}

std::int64_t failures_of(const std::string& more, const Costs& costs) {
  Verdict verdict;
  judge_costs(Terms::of(parse_drill(kSmallDrill + more), {}), costs, verdict);
  return verdict.checks[kExpected].failures;
}

TEST(DrillCosts, BytesOrCoresBeyondTheirLimitsFailTheSixthCheck) {
  const std::string limits = "expect = { max_bytes_ratio = 2, max_cores = 3 }";
  const Id v1 = id_of("v1");
  EXPECT_EQ(failures_of(limits, {{{v1, 200}}, {{v1, 100}}, 3}), 0);
  EXPECT_EQ(failures_of(limits, {{{v1, 201}}, {{v1, 100}}, 3}), 1);
  EXPECT_EQ(failures_of(limits, {{{v1, 201}}, {{v1, 100}}, 3.1}), 2);
  EXPECT_EQ(failures_of("", {{{v1, 201}}, {{v1, 100}}, 3.1}), 0);
}

TEST(DrillCosts, EachNumberOfPathsHasItsOwnLimit) {
  const std::string limits = R"(link = [{ between = ["v2", "*"], paths = [3, 4], loss = 1 }]
expect.max_bytes_ratio_by_paths = { 2 = 2.4, 4 = 1.6 })";
  const Id v1 = id_of("v1");
  const Id v2 = id_of("v2");
  const VenueBytes needed{{v1, 1000}, {v2, 10}};
  EXPECT_EQ(failures_of(limits, {{{v1, 1600}, {v2, 24}}, needed}), 0);
  EXPECT_EQ(failures_of(limits, {{{v1, 1400}, {v2, 25}}, needed}), 1);
  EXPECT_EQ(failures_of(limits, {{{v1, 1601}, {v2, 20}}, needed}), 1);
}

}  // namespace
}  // namespace framelock::drill
