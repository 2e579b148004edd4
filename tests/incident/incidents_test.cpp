#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <regex>

#include "access/grant_in_show.h"
#include "incident/context.h"
#include "incident/incident_log.h"
#include "incident/scene.h"
#include "incident/wording.h"
#include "show/setting.h"
#include "show/version.h"

namespace framelock {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::vector<std::string> kLondon{"london/r1", "london/r2", "london/r3", "london/receiver",
                                       "london/desk"};

class OneFault : public Scene {
 protected:
  void SetUp() override {
    use(replaced(three_hub_show(), "outputs = 3", "outputs = 3\nhub = \"london\"\nsurvive = \"router\""));
  }
  void use_twin_receivers() {
    use(replaced(small_show(), "receiver = { address = \"10.2.1.100:7000\" }",
                 "receiver = [{ address = \"10.2.1.100:7000\" }, { address = \"10.2.1.99:7000\", twin_of = "
                 "\"receiver\" }]"));
  }
  /// A twin skips five frames, some time in the second before `second`.
  void hold_up(const std::string& twin, int second) {
    raise(twin, second, second + 5, {"repeats", "world/out1", "Frames were skipped."});
    script(twin, [=](int now, Status& status) {
      status.add("output_frames_total", {{"output", "world/out1"}, {"kind", "skipped"}},
                 now < second ? 0 : 5);
    });
  }
  void lose_path(const std::string& one, const std::string& other, const char* path, int from, int to) {
    raise(one, from, to, {"path_down", other, "It is down.", path});
    raise(other, from, to, {"path_down", one, "It is down.", path});
  }
};
using TwoFaults = OneFault;

TEST_F(OneFault, ADeadRouterIsOneIncidentThroughItsRestart) {
  kill({"london/r3"}, 10, 30);
  raise("v1", 10, 11, {"path_down", "london/r3", "It is down.", "2"});
  raise("london/r3", 31, 32, {"schedule_not_joined", "world", "It waits."});
  raise("london/r3", 31, 31, {"clock_unlocked", "london/r3", "It has no time."});
  const Incident standing = only(20);
  EXPECT_EQ(standing.title, "Router down: london/r3");
  EXPECT_EQ(standing.severity, Severity::kAtRisk);
  EXPECT_EQ(standing.end, std::nullopt);
  EXPECT_THAT(standing.cause, HasSubstr("16 nodes at 5 sites"));
  EXPECT_THAT(standing.protection, ElementsAre("world: 2 of 3 routers left, and no spare."));
  EXPECT_THAT(standing.costs, IsEmpty());
  const Incident over = only(100);
  EXPECT_EQ(over.start, kDawn + 10s);
  EXPECT_EQ(over.end, kDawn + 30s);
  EXPECT_EQ(over.protection, standing.protection);
}

TEST_F(OneFault, AVenueThatIsCutOffIsToBlameThoughItMissesEveryone) {
  part({"v1"}, all_but({"v1", "v2"}), 10, 30);
  raise("v1", 15, 30, {"clock_coasting", "v1", "No time."});
  starve("world/out1", "v1/cam1", 10, 30);
  starve("world/out2", "v1/cam2", 22, 24);
  const Incident incident = only(100);
  EXPECT_EQ(incident.title, "Venue down: v1");
  EXPECT_EQ(incident.end, kDawn + 30s);
  EXPECT_EQ(cost_in_words(incident), "1100 frames on 2 outputs");
  EXPECT_EQ(incident.costs.at("world/out2").frames, 100);
}

TEST_F(OneFault, AHubThatIsCutOffIsOneIncident) {
  miss(kLondon, {"v1", "v2", "madrid/r1", "madrid/r2", "oslo/r1"}, 10, 30);
  miss(all_but(kLondon), {"london/r1", "london/r2", "london/r3"}, 10, 30);
  for (const char* output : {"world/out1", "world/out2", "world/out3"}) starve(output, "v1/cam1", 10, 30);
  const Incident incident = only(100);
  EXPECT_EQ(incident.kind, "hub");
  EXPECT_EQ(cost_in_words(incident), "3000 frames on 3 outputs");
}

TEST_F(OneFault, AHubThatWakesIsNotALostLinkThoughOnlyOneSiteMissedItsReceiver) {
  use(replaced(three_hub_show(), "outputs = 3", "outputs = 3\nhub = \"london\"\nsurvive = \"hub\""));
  part(all_but(kLondon), {"london/r1", "london/r2", "london/r3"}, 10, 30);
  const Id far = show->outputs.at(id_of("world/out1")).replicas.at(1);
  part({show->name_of(far)}, {"london/receiver"}, 10, 30);
  for (const char* output : {"world/out1", "world/out2", "world/out3"}) repeat(output, "skipped", 10, 30);
  const Incident incident = only(100);
  EXPECT_EQ(incident.title, "All routers down: london (or cut off)");
  EXPECT_EQ(incident.severity, Severity::kOnAir);
  EXPECT_EQ(cost_in_words(incident), "3000 frames on 3 outputs");
}

TEST_F(OneFault, AHubThatHearsOnlyItselfSaysThatItIsCutOffAndNotThatAllElseIsDown) {
  use(replaced(three_hub_show(), "outputs = 3", "outputs = 3\nhub = \"london\"\nsurvive = \"hub\""));
  miss({"london/r1", "london/desk"}, {"v1", "v2", "madrid/r1", "madrid/receiver", "oslo/r1"}, 10, 30);
  starve("world/out1", "v1/cam1", 10, 30);
  EXPECT_EQ(only(20).title, "london/desk and london/r1 are cut off");
  EXPECT_EQ(cost_in_words(only(20)), "500 frames on 1 output");
  EXPECT_THAT(only(20).remedy, testing::Not(HasSubstr("another venue")));
}

TEST_F(OneFault, ADeskThatHearsNobodyDoesNotSayThatItsHubIsDown) {
  miss({"london/desk"}, {"london/r1", "london/r2", "london/r3", "madrid/r1", "oslo/r1"}, 10, 30);
  EXPECT_EQ(only(20).title, "london/desk is cut off");
  EXPECT_THAT(only(20).costs, IsEmpty());
}

TEST_F(OneFault, ADeafDeskIsOneIncidentThoughOthersMissItLater) {
  miss({"london/desk"}, {"london/r1", "london/r2", "london/r3"}, 10, 30);
  kill({"london/desk"}, 13, 30);
  EXPECT_EQ(only(60).title, "Desk down: london/desk");
}

TEST_F(TwoFaults, AReceiverDoesNotFillAVenuesPaths) {
  kill({"london/receiver"}, 10, 15);
  raise("v1", 18, 28, {"congested", "london", "They are full."});
  EXPECT_THAT(titles(26), ElementsAre("Full paths from v1", "Receiver down: london/receiver"));
}

TEST_F(OneFault, WhatADeadHubCostIsWorkedOutFromTheTime) {
  kill(kLondon, 10, 30);
  EXPECT_EQ(only(20).title, "All routers down: london (or cut off)");
  EXPECT_EQ(cost_in_words(only(20)), "about 1500 frames on 3 outputs");
  EXPECT_EQ(cost_in_words(only(100)), "about 3000 frames on 3 outputs");
  EXPECT_THAT(only(20).protection, Contains("world: 0 of 3 routers left, too few to stay on air."));
  EXPECT_THAT(only(20).protection, Contains("None for the viewers of london/receiver: no twin carries on."));
}

TEST_F(OneFault, ARestartThatIsTooQuickForAnAlarmCostsFramesUnlessThereIsASpare) {
  script("london/r1", [](int second, Status& status) {
    if (second < 20 || second > 29) return;
    for (const char* peer : {"london/receiver", "london/r2"}) {
      status.add("link_restart_age_seconds", {{"peer", peer}}, second - 19.75);
      status.add("link_restart_gap_seconds", {{"peer", peer}}, 0.5);
    }
  });
  const Incident incident = only(25);
  EXPECT_EQ(incident.title, "Restart of london/receiver");
  EXPECT_EQ(incident.start, kDawn + 19250ms);
  EXPECT_EQ(incident.end, kDawn + 19750ms);
  EXPECT_THAT(cost_in_words(incident), testing::StartsWith("about 50 frames on 2 outputs"));
}

TEST_F(OneFault, ADeadReceiverCostsItsOutputsUnlessOnlyADeskMissesIt) {
  miss({"madrid/desk"}, {"london/receiver"}, 10, 20);
  kill({"london/receiver"}, 50, 60);
  const auto incidents = at(100);
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_EQ(incidents[0].title, "Receiver down: london/receiver");
  EXPECT_EQ(cost_in_words(incidents[0]), "about 1500 frames on 3 outputs");
  EXPECT_THAT(incidents[1].costs, IsEmpty());
}

TEST_F(OneFault, ATwinGatewayLeavesItsVenueOnAir) {
  use(replaced(small_show(), "address = \"10.1.1.1:7000\"",
               "gateway = [{ address = \"10.1.1.1:7000\" }, { address = \"10.1.1.2:7000\" }]"));
  const std::string second = show->name_of(show->sites.at(id_of("v1")).gateways.at(1));
  kill({second}, 10, 30);
  EXPECT_EQ(only(20).kind, "gateway");
  EXPECT_THAT(only(20).protection, ElementsAre("The twin gateway carries on alone."));
  EXPECT_THAT(only(20).remedy, testing::Not(HasSubstr("cut away")));
  kill({show->name_of(show->sites.at(id_of("v1")).gateways.at(0))}, 22, 30);
  EXPECT_THAT(at(28).at(0).remedy, HasSubstr("cut away"));
}

TEST_F(OneFault, ADeadDeskIsANoticeWhileThereAreOthers) {
  kill({"oslo/desk"}, 10, 30);
  EXPECT_EQ(only(20).severity, Severity::kNotice);
  EXPECT_THAT(only(20).protection, ElementsAre("2 of 3 desks left."));
  raise("oslo/desk", 12, 31, {"tokens_unconfirmed", "oslo/desk", "No router confirms them."});
  EXPECT_EQ(only(60).severity, Severity::kNotice);
}

TEST_F(OneFault, TwoNodesThatMissOnlyEachOtherHaveLostTheirLink) {
  part({"london/r1"}, {"london/r2"}, 10, 30);
  EXPECT_EQ(only(20).title, "No link between london/r1 and london/r2");
}

TEST_F(OneFault, TwoSitesThatOthersStillReachHaveLostTheirLink) {
  use(replaced(three_hub_show(), "outputs = 3", "outputs = 3\nsurvive = \"hub\""));
  part(kLondon, {"madrid/r1", "madrid/r2", "madrid/r3"}, 10, 30);
  EXPECT_EQ(only(20).title, "No link between london and madrid");
  EXPECT_THAT(only(20).costs, IsEmpty());
  EXPECT_THAT(only(20).cause, HasSubstr("between london and madrid, though neither end is down"));
  EXPECT_THAT(only(20).remedy, testing::Not(HasSubstr("Cut")));
  part({"v1"}, {"london/r1", "london/desk"}, 60, 100);
  starve("world/out1", "v1/cam1", 80, 81);
  EXPECT_THAT(titles(90), ElementsAre("No link between london and v1", "No link between london and madrid"));
  EXPECT_THAT(at(90).at(0).remedy, HasSubstr("to another venue"));
}

TEST_F(OneFault, AFewLostProbesAreNoIncident) {
  lose_path("v1", "london/r1", "2", 10, 11);
  raise("v2", 10, 11, {"congested", "london", "Path 2 is full."});
  EXPECT_THAT(titles(20), IsEmpty());
}

TEST_F(TwoFaults, AWrongHostClockIsNotTheEffectOfAnOutage) {
  raise("v1", 10, 200, {"host_clock", "v1", "It is ahead."});
  kill(kLondon, 12, 20);
  EXPECT_THAT(titles(30), ElementsAre("Wrong host clock at v1", "All routers down: london (or cut off)"));
}

TEST_F(OneFault, APathIsDownAtTheSiteThatItsLinksShare) {
  for (const char* router : {"london/r1", "london/r2", "madrid/r1", "oslo/r1"})
    lose_path("v1", router, "2", 10, 60);
  EXPECT_EQ(only(20).title, "Path 2 at v1 is down");
  EXPECT_THAT(only(20).protection, ElementsAre("3 of 4 paths sound."));
  lose_path("v2", "london/r1", "2", 40, 45);
  for (const char* path : {"1", "3"}) lose_path("v1", "oslo/r1", path, 50, 60);
  EXPECT_THAT(titles(55), Contains("Path 2 between london and v2 is down"));
  EXPECT_THAT(at(55)[0].protection, ElementsAre("1 of 4 paths sound, and no spare."));
}

TEST_F(OneFault, APathIsPoorWhileItIsSlowOrKeepsLosingButNotAfterOneBurst) {
  script("v1", [](int second, Status& status) {
    const auto add = [&](const char* path, double delay, int lost) {
      const Labels labels{{"peer", "london/r1"}, {"path", path}};
      status.add("path_up", labels, 1);
      status.add("path_delay_seconds", labels, delay);
      status.add("path_probes_received_total", labels, 25 * second - lost);
      status.add("path_probes_lost_total", labels, lost);
    };
    add("1", 0.142, 0);
    add("2", 0.02, second);
    add("3", 0.02, second < 10 ? 0 : 20);
    add("4", 0.08, second / 4);
  });
  EXPECT_EQ(only(60).title, "Each of paths 1, 2 between london and v1 is slow or lossy");
}

TEST_F(OneFault, ASpellOfLossIsSoonToldWithItsOwnTimesAndLoss) {
  script("v1", [](int second, Status& status) {
    const Labels labels{{"peer", "london/r1"}, {"path", "2"}};
    status.add("path_up", labels, 1);
    status.add("media_path_packets_total", labels, 1000 * second);
    status.add("media_path_lost_total", labels, 5 * second + 95 * std::clamp(second - 20, 0, 12));
  });
  EXPECT_EQ(only(24).start, kDawn + 20s);
  EXPECT_EQ(only(38).end, kDawn + 32s);
  EXPECT_THAT(only(100).cause, HasSubstr("Path 2 to london/r1 loses 10% of its packets."));
}

TEST_F(OneFault, PathsThatComeBackOneByOneArePartOfTheirLostLink) {
  use(replaced(three_hub_show(), "outputs = 3", "outputs = 3\nsurvive = \"hub\""));
  part(kLondon, {"madrid/r1", "madrid/r2", "madrid/r3"}, 10, 30);
  raise("london/desk", 31, 32, {"path_down", "madrid/r2", "It is down.", "2", 21s});
  EXPECT_THAT(titles(40), ElementsAre("No link between london and madrid"));
}

TEST_F(OneFault, AHubWhosePathsAreAllSlowIsOneIncidentThatBlamesNoOtherRouter) {
  for (const char* far : {"london/r1", "madrid/r1"}) {
    for (const char* path : {"1", "2", "3", "4"})
      raise(far, 10, 60, {"path_poor", "oslo/r1", "It is slow.", path});
    raise(far, 11, 60, {"router_slow", "oslo/r1", "It is slow."});
    raise("oslo/r1", 11, 60, {"router_slow", far, "It is slow."});
  }
  EXPECT_EQ(only(30).title, "Each of paths 1, 2, 3, 4 at oslo is slow or lossy");
  EXPECT_THAT(only(30).protection, ElementsAre("0 of 4 paths sound, and no spare."));
}

TEST_F(OneFault, DarkTallyNamesItsVenue) {
  raise("v1", 10, 90, {"tally_stale", "world", "No router says."});
  EXPECT_EQ(only(20).title, "Tally is dark at v1");
}

TEST_F(OneFault, WhatOutlastsItsCauseIsNamedAsItWouldBeAlone) {
  raise("v1", 10, 20, {"no_signal", "v1/cam1", "None."});
  raise("london/r1", 11, 80, {"camera_late", "world/out1", "They were late.", "v1/cam1"});
  EXPECT_EQ(only(60).title, "Late frames from v1/cam1. Before that: No signal from v1/cam1");
}

TEST_F(OneFault, ALostLinkThatHitsNoOutputCallsForNoCut) {
  use(replaced(three_hub_show(), "outputs = 3", "outputs = 3\nhub = \"london\"\nsurvive = \"hub\""));
  part({"v1"}, {"london/r1", "london/r2"}, 10, 60);
  raise("london/r1", 11, 60, {"camera_late", "world/out1", "They were late.", "v1/cam1"});
  EXPECT_EQ(only(30).remedy, "Check the network and the firewalls between them.");
}

TEST_F(TwoFaults, FramesAreLostOnlyFromWhenTheLastSpareGoes) {
  kill({"london/r1"}, 10, 30);
  miss(all_but({"london/r1", "london/r2"}), {"london/r2"}, 14, 30);
  EXPECT_EQ(cost_in_words(only(20)), "perhaps about 900 frames on 3 outputs");
  crash({"london/receiver"}, 14, 30);
  miss({"london/r3", "madrid/desk"}, {"london/receiver"}, 14, 30);
  EXPECT_EQ(cost_in_words(only(60)), "about 2400 frames on 3 outputs");
}

TEST_F(OneFault, CamerasThatDieTogetherAreOneIncidentNamedForThoseStillDead) {
  for (const char* camera : {"v1/cam1", "v1/cam2", "v1/cam3", "v1/cam4"}) {
    raise("v1", 10, camera == std::string("v1/cam3") ? 90 : 30, {"no_signal", camera, "None."});
    raise("v1", 11, 30, {"rtp_no_signal", camera, "none"});
  }
  EXPECT_EQ(only(20).title, "No signal from v1/cam1, v1/cam2 and 2 more");
  EXPECT_EQ(only(60).title, "No signal from v1/cam3");
}

TEST_F(OneFault, AFallbackKeepsTheIncidentOpenAndSaysThatItsCauseIsOver) {
  raise("v1", 10, 20, {"no_signal", "v1/cam1", "None."});
  starve("world/out1", "v1/cam1", 10, 11);
  raise("london/r1", 11, 80, {"on_fallback", "world/out1", "It fell back.", "v1/cam1"});
  EXPECT_EQ(only(60).title, "Fallback on world/out1. Before that: No signal from v1/cam1");
  EXPECT_THAT(only(60).remedy, HasSubstr("back once the lost one has a signal"));
  EXPECT_EQ(cost_in_words(only(100)), "50 frames and fallback on 1 output");
  EXPECT_EQ(only(100).end, kDawn + 80s);
  EXPECT_THAT(only(100).cause, HasSubstr("over after 10 s. The rest of the time: Fallback on world/out1."));
}

TEST_F(OneFault, ClocksDisksAndRefusedFilesAreIncidentsToo) {
  raise("v2", 10, 90, {"host_clock", "v2", "It is 37 s behind."});
  raise("london/r2", 20, 90, {"store_failing", "/var/schedule.db", "Saving fails."});
  raise("london/r2", 21, 90, {"as_run_failing", "/var/as-run", "It is full."});
  for (const std::string& node : all_but({})) raise(node, 30, 90, {"show_refused", node, "Line 3."});
  script("oslo/r1", [](int second, Status& status) {
    status.add("store_syncs_total", {}, second);
    status.add("store_sync_seconds", {}, second < 40 ? 0.01 : 0.6);
  });
  EXPECT_THAT(titles(50), ElementsAre("The disk fails at london/r2", "The disk is slow at oslo/r1",
                                      HasSubstr("The new show file is refused"), "Wrong host clock at v2"));
}

TEST_F(OneFault, WhatEndsAsANodeStartsIsNoIncident) {
  raise("v1", 0, 2, {"clock_unlocked", "v1", "None yet."});
  raise("v2", 0, 20, {"clock_unlocked", "v2", "None yet."});
  EXPECT_EQ(only(30).title, "No show time at v2");
  EXPECT_EQ(only(30).start, kDawn);
}

TEST_F(TwoFaults, ALostSpareIsNotBlamedForLaterRepeats) {
  kill({"london/r3"}, 10, 200);
  starve("world/out1", "v2/cam1", 60, 62);
  raise("v1", 20, 200, {"no_signal", "v1/cam2", "None."});
  starve("world/out2", "v1/cam2", 100, 110);
  starve("world/out3", "v1/cam1", 150, 151);
  const auto incidents = at(180);
  EXPECT_THAT(titles(180), ElementsAre("No signal from v1/cam2", "Router down: london/r3",
                                       "Late frames from v2/cam1", "Late frames from v1/cam1"));
  EXPECT_EQ(incidents.at(0).frames(), 500);
  EXPECT_EQ(incidents.at(1).frames(), 0);
}

TEST_F(TwoFaults, WhatComesJustBeforeOrAfterAnOutageIsNotPartOfIt) {
  repeat("world/out1", "incomplete", 16, 17);
  kill({"london/r1"}, 20, 23);
  repeat("world/out2", "skipped", 21, 22);
  lose_path("v1", "london/r1", "2", 27, 31);
  EXPECT_THAT(titles(60), ElementsAre("Repeats on world/out2", "Repeats on world/out1",
                                      "Router down: london/r1", "Path 2 between london and v1 is down"));
}

TEST_F(OneFault, ATwinReceiverThatIsHeldUpCostsNoFrame) {
  use_twin_receivers();
  repeat("world/out1", "skipped", 10, 11);
  EXPECT_EQ(only(30).title, "One twin's leg is silent on world/out1");
  EXPECT_THAT(only(30).costs, IsEmpty());
}

TEST_F(OneFault, ATwinsOutageDoesNotLastAsLongAsItsAlarmLingers) {
  use_twin_receivers();
  kill({"london/receiver"}, 10, 12);
  raise("london/receiver", 12, 17, {"leg_silent", "world/out1", "It was silent."});
  EXPECT_EQ(only(30).end, kDawn + 12s);
}

TEST_F(TwoFaults, TwinsThatAreHeldUpTogetherCostFramesButNotInTurn) {
  use_twin_receivers();
  repeat("world/out1", "skipped", 10, 11);
  repeat("world/out1", "skipped", 11, 12, "london/receiver2");
  EXPECT_THAT(only(30).costs, IsEmpty());
  for (const char* twin : {"london/receiver", "london/receiver2"})
    repeat("world/out1", "skipped", 40, 41, twin);
  EXPECT_EQ(at(60).at(0).title, "Repeats on world/out1");
  EXPECT_EQ(cost_in_words(at(60).at(0)), "50 frames on 1 output");
}

TEST_F(TwoFaults, TheSecondTwinToBeHeldUpCostsTheFramesOnce) {
  use_twin_receivers();
  const Names routers{"london/r1", "london/r2", "london/r3"};
  miss(routers, {"london/receiver"}, 10, 30);
  repeat("world/out1", "skipped", 10, 30);
  raise("london/receiver2", 10, 30, {"twin_silent", "london/receiver", "It is silent."});
  miss(routers, {"london/receiver2"}, 20, 30);
  repeat("world/out1", "skipped", 20, 30, "london/receiver2");
  EXPECT_THAT(titles(60), ElementsAre("Receiver down: london/receiver2", "Receiver down: london/receiver"));
  EXPECT_EQ(at(60).at(0).costs.at("world/out1").frames, 500);
  EXPECT_THAT(at(60).at(1).costs, IsEmpty());
}

TEST_F(TwoFaults, ShortStallsOfTwinsInOneSecondMayHaveMet) {
  use_twin_receivers();
  hold_up("london/receiver", 10);
  hold_up("london/receiver2", 10);
  EXPECT_EQ(cost_in_words(only(30)), "perhaps up to 5 frames on 1 output");
  EXPECT_THAT(only(30).cause, HasSubstr("may have skipped the same frames"));
  EXPECT_EQ(only(30).severity, Severity::kAtRisk);
}

TEST_F(TwoFaults, ShortStallsOfTwinsInTurnCostNothing) {
  use_twin_receivers();
  hold_up("london/receiver", 10);
  hold_up("london/receiver2", 11);
  EXPECT_EQ(cost_in_words(only(30)), "nothing on air");
}

TEST_F(TwoFaults, TheOverlapOfTwinsLongStallsIsOnlyTheMostThatTheyCost) {
  use_twin_receivers();
  for (const char* twin : {"london/receiver", "london/receiver2"}) {
    for (const int second : {10, 12}) repeat("world/out1", "skipped", second, second + 1, twin);
  }
  EXPECT_EQ(cost_in_words(only(30)), "up to 150 frames on 1 output");
}

TEST_F(OneFault, FullPathsThatCostFramesDoNotSayThatOthersMakeUpForThem) {
  raise("v1", 10, 40, {"congested", "london", "Path 1 to london is full. The others make up for it."});
  starve("world/out1", "v1/cam1", 30, 32);
  EXPECT_THAT(only(20).cause, HasSubstr("make up for it"));
  EXPECT_THAT(only(60).cause, testing::Not(HasSubstr("make up for it")));
  EXPECT_EQ(only(60).title, "Full paths from v1");
}

TEST_F(OneFault, SlowPathsMayBeBehindTheCostOfFullOnes) {
  for (const char* path : {"1", "2"}) raise("v1", 10, 30, {"path_poor", "london/r1", "It is slow.", path});
  raise("v2", 20, 30, {"path_poor", "london/r1", "It is slow.", "3"});
  raise("v1", 11, 30, {"congested", "london", "They are full."});
  starve("world/out1", "v1/cam1", 11, 21);
  const auto incidents = at(60);
  ASSERT_EQ(incidents.size(), 3);
  EXPECT_EQ(incidents[0].title, "Full paths from v1 (or slow ones)");
  EXPECT_EQ(cost_in_words(incidents[0]), "500 frames on 1 output");
  EXPECT_EQ(cost_in_words(incidents[1]), "perhaps 500 frames on 1 output");
  EXPECT_THAT(incidents[1].cause, HasSubstr("may be behind"));
  EXPECT_EQ(incidents[1].frames(), 0);
  EXPECT_EQ(cost_in_words(incidents[2]), "nothing on air");
}

TEST_F(OneFault, AHubIsKnownNotToBeCutOffOnlyIfItsOwnNodesMissItsRouters) {
  miss(all_but(kLondon), {"london/r1", "london/r2", "london/r3"}, 10, 30);
  EXPECT_EQ(only(20).title, "All routers down: london (or cut off)");
  miss({"london/desk"}, {"london/r1", "london/r2", "london/r3"}, 10, 30);
  EXPECT_EQ(only(20).title, "All routers down: london");
}

TEST_F(OneFault, AnEstimateBesideAFarSmallerCountIsOnlyTheMost) {
  kill(kLondon, 10, 30);
  repeat("world/out1", "silent", 10, 11);
  EXPECT_EQ(cost_in_words(only(60)), "up to about 3000 frames (50 counted) on 3 outputs");
}

TEST_F(OneFault, RepeatsAsAHubComesBackCastNoDoubtOnItsEstimate) {
  kill(kLondon, 10, 30);
  repeat("world/out1", "silent", 30, 31);
  EXPECT_EQ(cost_in_words(only(60)), "about 3000 frames on 3 outputs");
}

TEST_F(OneFault, AReceiverThatMissesItsRoutersInTurnMayOnlyBeCutOff) {
  const Names routers{"london/r1", "london/r2", "london/r3"};
  miss(routers, {"london/receiver"}, 10, 30);
  EXPECT_THAT(only(20).cause, HasSubstr("which may be down or cut off"));
  miss({"london/receiver"}, routers, 10, 30);
  EXPECT_EQ(only(20).title, "Receiver down: london/receiver (or cut off)");
}

TEST_F(TwoFaults, AnAlarmThatHasLingeredDoesNotExplainALaterSilence) {
  kill(kLondon, 10, 15);
  raise("london/r1", 15, 21, {"camera_late", "world/out1", "They were late.", "v1/cam1"});
  raise("london/receiver", 24, 32, {"sound_missing", "world/out1/main", "It did not come."});
  EXPECT_THAT(titles(60), ElementsAre(HasSubstr("All routers down"), "Silence on world/out1/main"));
}

TEST_F(OneFault, AVenueCutOffFromItsOnlyHubIsToBlame) {
  use(small_show());
  raise("v1", 8, 40, {"no_signal", "v1/cam1", "None."});
  part({"v1"}, {"london/r1", "london/r2", "london/r3"}, 10, 13);
  EXPECT_THAT(titles(15), ElementsAre("No signal from v1/cam1", "Venue down: v1"));
}

TEST_F(TwoFaults, TheSecondRouterCostsTheFrames) {
  kill({"london/r3"}, 10, 200);
  miss(all_but({"london/r2", "london/r3"}), {"london/r2"}, 60, 80);
  raise("london/r1", 60, 81, {"schedule_stalled", "world", "It stalls."});
  for (const char* output : {"world/out1", "world/out2", "world/out3"}) repeat(output, "silent", 60, 81);
  EXPECT_THAT(titles(70), ElementsAre("Router down: london/r2", "Router down: london/r3"));
  EXPECT_THAT(at(70)[1].protection, ElementsAre("world: 1 of 3 routers left, too few to stay on air."));
  EXPECT_EQ(at(100)[0].frames(), 0);
  EXPECT_EQ(cost_in_words(at(100).at(1)), "3150 frames on 3 outputs");
}

TEST_F(TwoFaults, ARouterAndAVenueThatDieTogetherAreToldApart) {
  kill({"london/r3", "v1"}, 10, 30);
  starve("world/out1", "v1/cam1", 10, 30);
  EXPECT_THAT(titles(50), ElementsAre("Venue down: v1", "Router down: london/r3"));
  EXPECT_EQ(at(50)[1].frames(), 0);
}

TEST_F(TwoFaults, ARouterThatRestartsIsNotBlamedForAVenueThatItFindsDead) {
  miss({"london/r1", "london/r2", "london/desk"}, {"v1"}, 10, 200);
  miss(all_but({"london/r3", "v1"}), {"london/r3"}, 50, 60);
  miss({"london/r3"}, {"v1"}, 60, 200);
  EXPECT_THAT(titles(100), ElementsAre("Venue down: v1", "Router down: london/r3"));
  EXPECT_EQ(at(100)[1].end, kDawn + 60s);
}

TEST_F(TwoFaults, AProductionIsToldNothingOfAnEarlierOneOfItsName) {
  const std::string with_news = small_show() + "[[production]]\nname = \"news\"\noutputs = 1\n";
  const ShowFile early = pack_show_text(with_news);
  const ShowFile between = pack_show_text(small_show(), &early);
  const ShowFile late = pack_show_text(with_news, &between);
  Grant grant{.productions = {"news"}};
  bind_to_productions(grant, late.pins);
  const IncidentQuery news{.productions = grant.sights(),
                           .least_additions = least_additions(*read_show({.file = late}), grant)};
  show = read_show({.file = early});
  kill({"v1"}, 10, 20);
  EXPECT_THAT(titles(30), ElementsAre("Venue down: v1"));
  EXPECT_THAT(titles(30, news), ElementsAre());
  show = read_show({.file = late});
  EXPECT_THAT(titles(30, news), ElementsAre("Venue down: v1"));
}

TEST_F(TwoFaults, ATroubleThatOutlastsItsSeemingCauseIsOneOfItsOwn) {
  kill({"v1"}, 10, 20);
  raise("v1", 21, 100, {"no_signal", "v1/cam1", "None."});
  EXPECT_THAT(titles(60), ElementsAre("No signal from v1/cam1", "Venue down: v1"));
}

TEST_F(TwoFaults, AQueryGetsItsTimeItsProductionsAndTheLatest) {
  use(small_show() + "venues = [\"v1\"]\n[[production]]\nname = \"news\"\noutputs = 1\nvenues = [\"v2\"]\n");
  kill({"v1"}, 10, 20);
  kill({"v2"}, 40, 50);
  kill({"london/r1", "london/r2"}, 70, 80);
  for (const char* output : {"world/out1", "news/out1"}) repeat(output, "silent", 70, 80);
  const IncidentQuery news{.productions = std::set<std::string>{"news"}};
  EXPECT_THAT(titles(100, news), ElementsAre("Routers down: london/r1 and london/r2", "Venue down: v2"));
  EXPECT_EQ(cost_in_words(at(100, news)[0]), "500 frames on 1 output");
  EXPECT_THAT(at(100, news)[0].protection, ElementsAre(HasSubstr("news")));
  EXPECT_THAT(titles(100, {kDawn + 30s, kDawn + 60s}), ElementsAre("Venue down: v2"));
  const IncidentList latest = Incidents(facts_at(100), kDawn + 100s).find({.most = 2});
  EXPECT_TRUE(latest.more);
  EXPECT_EQ(latest.incidents.at(1).title, "Venue down: v2");
}

TEST_F(OneFault, EndsIfItsOnlyWitnessFallsSilent) {
  raise("v1", 10, 1000, {"no_signal", "v1/cam1", "None."});
  const auto end = Incidents(facts_at(50), kDawn + 100s).find({}).incidents.at(0).end;
  EXPECT_THAT(end, testing::Optional(testing::AllOf(testing::Gt(kDawn + 45s), testing::Le(kDawn + 50s))));
}

TEST_F(OneFault, EndsAsSoonAsItsOnlyWitnessHasRestarted) {
  raise("v1", 10, 1000, {"no_signal", "v1/cam1", "None."});
  Facts facts = facts_at(50);
  for (const Fact& fact :
       Witness(id_of("v1"), 2, false).follow(MonoTime(52s), {true, 1, {}, kDawn}, *show, {}))
    facts.push_back(std::make_shared<const Fact>(fact));
  const IncidentList list = Incidents(facts, kDawn + 53s).find({});
  ASSERT_EQ(list.incidents.size(), 1);
  EXPECT_TRUE(list.incidents[0].end);
}

TEST_F(OneFault, ALostMarkerIsPartOfTheOutageThatItMarks) {
  kill({"v1"}, 10, 40);
  starve("world/out1", "v1/cam1", 10, 40);
  repeat("world/out1", "silent", 25, 26);
  EXPECT_EQ(only(60).title, "Venue down: v1");
  EXPECT_EQ(only(60).frames(), 1500 + 50);
}

TEST_F(TwoFaults, ALimitKeepsWhatHitTheAir) {
  starve("world/out1", "v1/cam1", 10, 11);
  kill({"oslo/desk"}, 40, 50);
  EXPECT_THAT(titles(100, {.most = 1}), ElementsAre("Late frames from v1/cam1"));
}

TEST_F(TwoFaults, ALimitKeepsTheWorstHoweverManySmallOnesFollow) {
  kill(kLondon, 10, 30);
  for (int second = 60; second < 260; second += 20) starve("world/out1", "v1/cam1", second, second + 1);
  EXPECT_THAT(titles(300, {.most = 3}), ElementsAre(HasSubstr("All routers down"), testing::_, testing::_));
}

TEST_F(OneFault, APowerCutThatNobodyOutlivesIsToldWithItsTimeAndCost) {
  crash(all_but({}), 20, 40);
  const Incident incident = only(100);
  EXPECT_EQ(incident.title, "All routers down: london");
  EXPECT_EQ(incident.severity, Severity::kOnAir);
  EXPECT_EQ(incident.start, kDawn + 20s);
  EXPECT_EQ(incident.end, kDawn + 40s);
  EXPECT_EQ(cost_in_words(incident), "about 3000 frames on 3 outputs");
}

TEST_F(OneFault, APowerCutCostsFramesUntilTheLastRouterIsBack) {
  crash(all_but({"london/r3"}), 20, 40);
  crash({"london/r3"}, 20, 60);
  kill({"london/r3"}, 40, 60);
  for (const char* router : {"london/r1", "london/r2"})
    raise(router, 40, 60, {"schedule_not_joined", "world", "It waits."});
  repeat("world/out1", "silent", 42, 60);
  EXPECT_EQ(cost_in_words(only(100)), "about 6000 frames on 3 outputs");
}

TEST_F(OneFault, APowerCutCostsFramesUntilTheFirstPicture) {
  crash(all_but({}), 20, 23);
  first_picture_after = 4s;
  EXPECT_EQ(cost_in_words(only(100)), "about 900 frames on 3 outputs");
  EXPECT_EQ(only(100).end, kDawn + 26s);
}

TEST_F(OneFault, APowerCutIsNotToldAsOnlyWhatWasCountedAfterIt) {
  crash(all_but({}), 20, 22);
  first_picture_after = 5s;
  repeat("world/out1", "silent", 23, 26);
  const Cost cost = only(100).costs.at("world/out1");
  EXPECT_EQ(cost.frames, 300);
  EXPECT_TRUE(cost.is_estimate);
}

TEST_F(OneFault, APowerCutCostsFramesUntilItsReceiverIsBack) {
  crash(all_but({"london/receiver"}), 20, 40);
  crash({"london/receiver"}, 20, 60);
  miss({"london/r1", "london/r2", "london/r3"}, {"london/receiver"}, 40, 60);
  EXPECT_EQ(cost_in_words(only(100)), "about 6000 frames on 3 outputs");
}

TEST_F(TwoFaults, ATwinOrDeskThatStaysDownAfterAPowerCutIsAnIncidentOfItsOwn) {
  use_twin_receivers();
  crash(all_but({}), 20, 40);
  crash({"london/receiver", "london/desk"}, 20, 200);
  miss({"london/r1", "london/r2", "london/r3"}, {"london/receiver", "london/desk"}, 40, 200);
  const std::vector<Incident> incidents = at(100);
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_THAT(incidents[0].costs, IsEmpty());
  EXPECT_EQ(incidents[1].title, "All routers down: london");
  EXPECT_EQ(incidents[1].end, kDawn + 40s);
  EXPECT_EQ(cost_in_words(incidents[1]), "about 3000 frames on 3 outputs");
}

TEST_F(TwoFaults, AnOrderlyStopOfTheShowIsANoticeAndOfOneRouterIsNone) {
  Facts facts;
  const auto with_stop_of = [&](const char* name) {
    const Fact outage = own_outage(*show, show->nodes.at(id_of(name)), 2, kDawn + 19500ms, kDawn + 40s);
    facts.push_back(std::make_shared<const Fact>(as_orderly_stop(outage)));
    return Incidents(facts, kDawn + 100s).find({}).incidents;
  };
  EXPECT_TRUE(with_stop_of("london/r1").empty());
  const std::vector<Incident> incidents = with_stop_of("london/r2");
  ASSERT_EQ(incidents.size(), 1);
  EXPECT_EQ(incidents[0].title, "The show was stopped at london/r1 and london/r2");
  EXPECT_EQ(incidents[0].start, kDawn + 20s);
}

TEST_F(TwoFaults, TheTimeOnAirBetweenTwoPowerCutsIsNotLost) {
  Facts facts;
  for (const char* name : {"london/r1", "london/r2", "london/r3"}) {
    const NodeConfig& router = show->nodes.at(id_of(name));
    facts.push_back(std::make_shared<const Fact>(own_outage(*show, router, 2, kDawn + 19500ms, kDawn + 24s)));
    facts.push_back(std::make_shared<const Fact>(own_outage(*show, router, 3, kDawn + 32500ms, kDawn + 37s)));
  }
  const std::vector<Incident> incidents = Incidents(facts, kDawn + 100s).find({}).incidents;
  ASSERT_EQ(incidents.size(), 2);
  for (const Incident& each : incidents) EXPECT_EQ(cost_in_words(each), "about 600 frames on 3 outputs");
}

TEST_F(TwoFaults, PowerCutsInQuickSuccessionCountNoFrameTwice) {
  for (Duration on_air = 1200ms; on_air < 5s; on_air += 100ms) {
    for (const Duration off : {1s, 2s, 5s}) {
      Facts facts;
      const auto add = [&](Fact fact) { facts.push_back(std::make_shared<const Fact>(std::move(fact))); };
      for (const std::uint64_t run : {2, 3}) {
        const ShowTime start = kDawn + (run == 2 ? 0s : off + on_air);
        // Their last pulses differ.
        for (const auto& [name, error] :
             {std::pair("london/r1", -300ms), {"london/r2", 0ms}, {"london/r3", 0ms}})
          add(own_outage(*show, show->nodes.at(id_of(name)), run, start - 500ms + error,
                         start + off + error / 3));
        Fact starting{.id = {id_of("london/receiver"), run, 2},
                      .witness = "london/receiver",
                      .kind = kOutputStarting,
                      .subject = "world/out1",
                      .about = kOutputStarting,
                      .start = start + off,
                      .end = start + off + 500ms};
        starting.context = context_of(*show, show->nodes.at(starting.id.node), starting);
        add(starting);
      }
      SCOPED_TRACE(fmt::format("{} ms off, {} ms on", to_ms(off), to_ms(on_air)));
      const std::vector<Incident> incidents = Incidents(facts, kDawn + 100s).find({}).incidents;
      ASSERT_EQ(incidents.size(), 2);
      for (const Incident& each : incidents)
        ASSERT_NEAR(each.costs.at("world/out1").frames, 50 * to_seconds(off + 500ms), 10);
    }
  }
}

TEST_F(TwoFaults, ADeskThatIsLateDoesNotProlongAShortPowerCut) {
  crash(all_but({"london/desk"}), 20, 24);
  crash({"london/desk"}, 20, 36);
  miss({"v1"}, {"london/desk"}, 24, 36);
  const std::vector<Incident> incidents = at(100);
  ASSERT_THAT(titles(100), ElementsAre("All routers down: london", "Desk down: london/desk"));
  EXPECT_EQ(incidents[0].end, kDawn + 24s);
  for (const FactPtr& fact : incidents[1].facts) EXPECT_EQ(fact->subject, "london/desk");
}

TEST_F(OneFault, APowerCutIsNamedThoughItsReceiverIsMissedAfterwards) {
  crash(all_but({"london/receiver"}), 20, 24);
  crash({"london/receiver"}, 20, 36);
  miss({"london/r1", "london/r2", "london/r3"}, {"london/receiver"}, 24, 36);
  EXPECT_THAT(only(100).cause, HasSubstr("london/r3 ended with no orderly stop, as in a power cut"));
}

TEST_F(OneFault, AnOutageBeginsNoSoonerThanItsNodeWasLastHeard) {
  miss(all_but({"london/r3", "v1"}), {"london/r3"}, 20, 40);
  ASSERT_EQ(only(100).start, kDawn + 20s);
  // An idle link last heard it 2 s before the others did.
  raise("v1", 22, 40, {"peer_down", "london/r3", "It is down.", "", 4s});
  EXPECT_EQ(only(100).start, kDawn + 20s);
}

TEST_F(OneFault, AnOutageIsNotDatedByAWitnessThatStartedAfterIt) {
  miss(all_but({"london/r3", "london/desk"}), {"london/r3"}, 20, 40);
  crash({"london/desk"}, 10, 23);
  miss({"london/desk"}, {"london/r3"}, 23, 40);
  EXPECT_THAT(at(100), testing::Contains(testing::Field(&Incident::start, kDawn + 20s)));
}

TEST_F(TwoFaults, ASecondFaultThatComesSoonAfterIsAnIncidentOfItsOwn) {
  kill({"london/r3"}, 20, 40);
  kill({"london/desk"}, 24, 80);
  EXPECT_EQ(at(100).size(), 2);
}

TEST_F(TwoFaults, OfTwoSidecarsKeepTheirOwnNames) {
  raise("london/receiver", 20, 100, {"hand_off_no_taker", "world/out1/bbc", "Nobody calls."});
  raise("london/receiver", 21, 100, {"record_failing", "world/out1/record", "The disk is full."});
  EXPECT_THAT(titles(60), testing::UnorderedElementsAre("No taker for world/out1/bbc",
                                                        "Nothing is recorded by world/out1/record"));
}

TEST_F(OneFault, AnOrderlyStopIsOneIncidentThatSaysWhatItCost) {
  const Names routers{"london/r1", "london/r2", "london/r3"};
  const auto told = [&] {
    Facts facts = facts_at(100);
    for (const std::string& name : routers) {
      const Fact outage = own_outage(*show, show->nodes.at(id_of(name)), 2, kDawn + 19500ms, kDawn + 40s);
      facts.push_back(std::make_shared<const Fact>(as_orderly_stop(outage)));
    }
    return Incidents(facts, kDawn + 100s).find({}).incidents;
  };
  ASSERT_EQ(told().size(), 1);
  EXPECT_EQ(told()[0].title, "The show was stopped: world");
  EXPECT_EQ(cost_in_words(told()[0]), "all of that time off air");

  kill(routers, 20, 40);
  ASSERT_EQ(told().size(), 1);
  EXPECT_THAT(told()[0].cause, HasSubstr("had been stopped in good order"));
}

TEST_F(OneFault, AStartThatNeededAnOrderSaysAfterwardsWhatMayBeLost) {
  kill({"london/r1", "london/r2", "london/r3"}, 20, 40);
  raise("london/r1", 42, 50, {"start_needs_order", "world", "Two disks are new."});
  EXPECT_THAT(only(100).remedy, HasSubstr("After an order to start world, takes, bookings and locks"));
}

TEST_F(TwoFaults, IdleInputsAreNotSaidToHaveTheWrongRateOfAnother) {
  raise("v1", 20, 100, {"rtp_rate", "v1/cam1", "It sends 25 frames a second."});
  for (const char* idle : {"v1/cam2", "v1/cam3"}) {
    raise("v1", 20, 100, {"no_signal", idle, "Nothing comes."});
    raise("v1", 21, 100, {"rtp_no_signal", idle, "No packet has come."});
  }
  EXPECT_THAT(titles(60),
              testing::UnorderedElementsAre("Wrong rate from v1/cam1", "No signal from v1/cam2 and v1/cam3"));
}

TEST_F(OneFault, APowerCutTakesInAReceiverThatIsBackBeforeRoutersReportIt) {
  crash(all_but({"london/receiver"}), 20, 25);
  crash({"london/receiver"}, 20, 32);
  first_picture_after = 2s;
  EXPECT_EQ(cost_in_words(only(100)), "about 1950 frames on 3 outputs");
}

TEST_F(TwoFaults, AVenueThatIsDownWhileAReceiverStartsIsNotSaidToCostNothing) {
  crash({"london/receiver"}, 20, 23);
  kill({"london/receiver"}, 20, 22);
  miss({"london/r1", "london/r2", "london/desk"}, {"v1"}, 20, 26);
  first_picture_after = 4s;
  EXPECT_EQ(cost_in_words(at(100).at(1)), "perhaps frames that are told under another incident");
}

TEST_F(OneFault, APowerCutIsToldHoweverQuicklyItIsOver) {
  crash(all_but({}), 20, 20);
  first_picture_after = 3s;
  EXPECT_EQ(only(100).severity, Severity::kOnAir);
  EXPECT_EQ(cost_in_words(only(100)), "about 450 frames on 3 outputs");
}

TEST_F(OneFault, AReceiversOutageCostsFramesUntilItsFirstPicture) {
  crash({"london/receiver"}, 20, 23);
  kill({"london/receiver"}, 20, 22);
  first_picture_after = 2s;
  EXPECT_EQ(cost_in_words(only(100)), "about 600 frames on 3 outputs");
}

TEST_F(OneFault, AReceiversCrashThatNobodyTimedDidNotCostNothing) {
  crash({"london/receiver"}, 20, 20);
  first_picture_after = 2s;
  EXPECT_EQ(cost_in_words(only(100)), "an unknown number of frames");
}

TEST_F(OneFault, ATwinsWaitForItsFirstPictureCostsNothing) {
  use_twin_receivers();
  crash({"london/receiver"}, 20, 23);
  kill({"london/receiver"}, 20, 22);
  first_picture_after = 2s;
  EXPECT_EQ(cost_in_words(only(100)), "nothing on air");
}

TEST_F(TwoFaults, AnIdleLinksLateWordDoesNotJoinTwoCutsOfOnePath) {
  lose_path("v1", "london/r1", "2", 10, 20);
  lose_path("v1", "london/r1", "2", 28, 40);
  lose_path("v1", "london/r3", "2", 10, 23);
  raise("v1", 33, 40, {"path_down", "london/r3", "It is down.", "2", 9s});
  const auto incidents = at(100);
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_EQ(incidents[0].start, kDawn + 28s);
  EXPECT_EQ(incidents[1].end, kDawn + 20s);
}

TEST_F(TwoFaults, PathsThatFailAtOnceAndReturnApartAreTwoCuts) {
  lose_path("v1", "london/r1", "2", 10, 20);
  lose_path("v2", "london/r1", "2", 13, 60);
  EXPECT_THAT(titles(100),
              ElementsAre("Path 2 between london and v2 is down", "Path 2 between london and v1 is down"));
}

TEST_F(TwoFaults, PathsThatWereNeverDownTogetherAreTwoCuts) {
  lose_path("v1", "london/r1", "1", 10, 13);
  lose_path("v1", "london/r1", "2", 15, 19);
  EXPECT_THAT(titles(100), testing::SizeIs(2));
}

TEST_F(TwoFaults, AnOutageDoesNotEndWithItsWitnesses) {
  crash(all_but({"london/r3"}), 44, 60);
  crash({"london/r3"}, 10, 60);
  kill({"london/r3"}, 10, 50);
  const std::vector<Incident> incidents = at(100);
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_EQ(cost_in_words(incidents[0]), "about 2400 frames on 3 outputs");
  EXPECT_EQ(incidents[1].start, kDawn + 10s);
  EXPECT_EQ(incidents[1].end, kDawn + 60s);
}

TEST_F(OneFault, ARoutersOwnWordForItsOutageIsNotTakenAlone) {
  crash({"london/r1"}, 10, 90);
  kill({"london/r2"}, 40, 50);
  EXPECT_THAT(titles(100), ElementsAre("Router down: london/r2", "Crash and restart of london/r1"));
  EXPECT_THAT(at(100)[0].costs, IsEmpty());
}

TEST_F(TwoFaults, ARouterThatCannotJoinIsWaitingForTheOneThatIsStillDown) {
  miss(all_but({"london/r1", "london/r2"}), {"london/r2"}, 10, 200);
  miss(all_but({"london/r1", "london/r2"}), {"london/r1"}, 40, 43);
  raise("london/r3", 40, 200, {"schedule_stalled", "world", "It stalls."});
  raise("london/r1", 44, 200, {"schedule_not_joined", "world", "It waits."});
  for (const char* output : {"world/out1", "world/out2", "world/out3"}) repeat(output, "silent", 40, 200);
  EXPECT_THAT(at(46).at(0).remedy, HasSubstr("start every one that is down"));
  EXPECT_THAT(cost_in_words(at(46).at(1)), HasSubstr("told under another incident"));
  for (const int second : {53, 100}) {
    const Incident top = at(second).at(0);
    EXPECT_EQ(top.title, "Router down: london/r2");
    EXPECT_THAT(top.protection, ElementsAre("world: 1 of 3 routers left, too few to stay on air."));
    EXPECT_THAT(top.remedy, HasSubstr("start every one that is down"));
  }
  EXPECT_EQ(cost_in_words(at(100).at(0)), "9000 frames on 3 outputs");
}

TEST_F(OneFault, ATitleNamesEveryOutputThatIsLeftOnItsFallback) {
  raise("v1", 10, 20, {"no_signal", "v1/cam1", "None."});
  for (const char* output : {"world/out1", "world/out2"})
    raise("london/r1", 11, 100, {"on_fallback", output, "It fell back.", "v1/cam1"});
  EXPECT_THAT(only(50).title, HasSubstr("Fallback on world/out1 and world/out2"));
}

TEST_F(OneFault, ARefusedFileIsOneIncidentThroughADesksRestart) {
  for (const std::string& node : all_but({"london/desk"}))
    raise(node, 10, 90, {"show_refused", node, "Line 3."});
  raise("london/desk", 10, 30, {"show_refused", "london/desk", "Line 3."});
  raise("london/desk", 40, 90, {"show_refused", "london/desk", "Line 3."});
  EXPECT_THAT(only(60).cause, testing::Not(HasSubstr("It is over")));
}

TEST_F(OneFault, IsLoggedOnceAsItStartsAndOnceAsItEnds) {
  kill({"v1"}, 12, 100);
  starve("world/out1", "v1/cam1", 10, 14);
  IncidentLog log(kDawn);
  Names lines;
  for (int second = 0; second < 130; ++second) {
    for (const auto& line : log.follow(kDawn + second * 1s, facts_at(second))) lines.push_back(line.text);
  }
  EXPECT_THAT(lines,
              ElementsAre(HasSubstr("incident starts: Venue down: v1"),
                          "incident ends: Venue down: v1. It lasted 90 s, and cost 200 frames on 1 output."));
}

TEST_F(OneFault, ThatStoodOnATimeThatWasPutBackStandsNoLonger) {
  kill({"v1"}, 12, 100);
  const auto found = Incidents(facts_at(50), kDawn - 1h).find({}).incidents;
  ASSERT_EQ(found.size(), 1);
  EXPECT_TRUE(found[0].end);
}

TEST_F(OneFault, KnownBugOnATimeThatWasPutBackIsNotDatedInTheFuture) {
  kill({"v1"}, 12, 20);
  const ShowTime now = kDawn + 50s - 1h;
  const auto found = Incidents(facts_at(50), now).find({}).incidents;
  ASSERT_EQ(found.size(), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(found[0].start, now), "start");
}

TEST_F(OneFault, ThatStoodOnATimeThatWasPutBackStaysOverAsTimePassesIt) {
  kill({"v1"}, 12, 100);
  FactLog log(1 << 30);
  const auto learn = [&](int second) {
    for (const FactPtr& fact : facts_at(second)) log.add(*fact);
  };
  const auto is_over = [&](ShowTime now) {
    log.expire(now);
    return Incidents(log.all(), now).find({}).incidents.at(0).end.has_value();
  };
  learn(50);
  ASSERT_FALSE(is_over(kDawn + 50s));
  ASSERT_TRUE(is_over(kDawn - 1h));
  learn(50);  // From a keeper that has yet to lock.
  EXPECT_TRUE(is_over(kDawn + 40s));
  // If only this node's time was wrong, the witnesses' next word brings it back.
  learn(60);
  EXPECT_FALSE(is_over(kDawn + 60s));
}

TEST_F(OneFault, IsLoggedByAKeeperWhoseFirstTimeWasAhead) {
  kill({"v1"}, 12, 100);
  IncidentLog log(kDawn + 24h);
  log.follow(kDawn, {});
  EXPECT_EQ(log.follow(kDawn + 50s, facts_at(50)).size(), 1);
}

TEST(Kinds, CoverEveryAlarmThatANodeRaises) {
  const std::string page = read_text_file(SOURCE_DIR "/docs/alarms.md");
  const std::regex row(R"(\n\| `(\w+)` \|)");
  std::set<std::string> kinds(std::sregex_token_iterator(page.begin(), page.end(), row, 1), {});
  ASSERT_EQ(kinds.erase("node_silent"), 1);  // It is a part of one answer of a desk's.
  for (const std::string& kind : kinds) EXPECT_EQ(kind_of(kind).name, kind);
}

}  // namespace
}  // namespace framelock
