// Reports that make an outage seem to have been, when viewers lost nothing.
#include <gmock/gmock.h>

#include "incident/scene.h"
#include "incident/wording.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FalseWitness : public Scene {
 protected:
  FalseWitness() {
    use(replaced(three_hub_show(), "outputs = 3", "outputs = 3\nhub = \"london\"\nsurvive = \"router\""));
  }

  /// Each of London's routers is down for 100 ms, `apart` after the one before. Its last pulse was 900 ms
  /// old.
  std::vector<Incident> restarts(Duration apart, bool is_orderly) const {
    Facts facts = facts_at(100);
    ShowTime at = kDawn + 20s;
    for (const char* name : {"london/r1", "london/r2", "london/r3"}) {
      const Fact outage = own_outage(*show, show->nodes.at(id_of(name)), 2, at - 900ms, at + 100ms);
      facts.push_back(std::make_shared<const Fact>(is_orderly ? as_orderly_stop(outage) : outage));
      at += apart;
    }
    return Incidents(facts, kDawn + 100s).find({}).incidents;
  }
};

TEST_F(FalseWitness, NodesThatWakeBlameNobodyForTheirOwnStop) {
  freeze({"madrid/receiver", "madrid/desk"}, 10, 21);
  const Incident incident = only(60);
  EXPECT_EQ(incident.title, "Nodes down: madrid/desk and madrid/receiver");
  for (const FactPtr& fact : incident.facts) EXPECT_EQ(first_part(fact->subject), "madrid");
}

TEST_F(FalseWitness, AHiccupJustBeforeAnOutageDoesNotTakeItsCost) {
  kill({"london/r1", "london/r2", "london/r3"}, 13, 40);
  repeat("world/out1", "silent", 10, 11);
  repeat("world/out1", "silent", 13, 40);
  for (const int second : {30, 100}) {
    const Incident incident = only(second);
    EXPECT_EQ(incident.kind, "hub");
    EXPECT_TRUE(incident.costs.contains("world/out1"));
  }
}

TEST_F(FalseWitness, ANodeThatWakesDoesNotProlongWhatEndedMeanwhile) {
  kill({"london/r3"}, 10, 20);
  freeze({"oslo/desk"}, 15, 50);
  const std::vector<Incident> incidents = at(100);
  ASSERT_THAT(titles(100), ElementsAre("Router down: london/r3", "Desk down: oslo/desk"));
  EXPECT_EQ(incidents[0].end, kDawn + 20s);
  for (const FactPtr& fact : facts_at(100))
    EXPECT_TRUE(fact->subject != "london/r3" || fact->end <= kDawn + 20s) << fact->witness;
}

TEST_F(FalseWitness, ANodeThatWakesTellsOfWhatLastsFromThenOn) {
  freeze({"oslo/desk"}, 10, 30);
  miss({"oslo/desk"}, {"oslo/receiver"}, 30, 50);
  const Incident incident = at(45).at(0);
  EXPECT_EQ(incident.title, "Receiver down: oslo/receiver");
  EXPECT_EQ(incident.start, kDawn + 30s);
}

TEST_F(FalseWitness, RoutersThatAreMissedCostOnlyWhatTheReceiverCounts) {
  miss({"madrid/desk"}, {"london/r1", "london/r2"}, 10, 30);
  EXPECT_EQ(cost_in_words(only(60)), "nothing on air");
  EXPECT_EQ(only(60).severity, Severity::kAtRisk);
  EXPECT_THAT(only(60).protection,
              ElementsAre("world: 1 of 3 routers left, but no receiver has told of a loss."));
  repeat("world/out1", "silent", 10, 12);
  EXPECT_EQ(cost_in_words(only(60)), "100 frames on 1 output");
}

TEST_F(FalseWitness, AReceiverThatRanAllTheWhileCostsOnlyWhatItCounts) {
  part({"london/r1", "london/r2", "london/r3"}, {"london/receiver"}, 10, 30);
  EXPECT_EQ(cost_in_words(only(60)), "nothing on air");
}

TEST_F(FalseWitness, RoutersThatRestartInTurnWereNotDownTogether) {
  for (Duration apart = 200ms; apart < 2s; apart += 100ms) {
    for (const bool is_orderly : {true, false})
      EXPECT_THAT(restarts(apart, is_orderly), IsEmpty()) << to_ms(apart);
  }
}

TEST_F(FalseWitness, RoutersThatRestartAtOnceWereIfTheReceiverSaysSo) {
  repeat("world/out1", "silent", 20, 22);
  EXPECT_EQ(restarts(0ms, false).at(0).title, "All routers down: london");
}

TEST_F(FalseWitness, ACutPathMayBeBehindTheCostOfTheFullOnes) {
  raise("v1", 10, 22, {"path_down", "london/r1", "It is down.", "1"});
  raise("v1", 11, 25, {"congested", "london", "They are full."});
  starve("world/out1", "v1/cam1", 11, 21);
  const std::vector<Incident> incidents = at(60);
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_EQ(incidents[0].title, "Full paths from v1");
  EXPECT_THAT(incidents[0].cause, HasSubstr("A path was down meanwhile"));
  EXPECT_EQ(cost_in_words(incidents[1]), "perhaps 500 frames on 1 output");
}

TEST_F(FalseWitness, ARouterThatJoinsAsItShouldIsNoIncident) {
  raise("madrid/r1", 10, 13, {"schedule_not_joined", "world", "It does not vote yet."});
  EXPECT_THAT(titles(60), IsEmpty());
  raise("madrid/r2", 30, 50, {"schedule_not_joined", "world", "It does not vote yet."});
  EXPECT_THAT(titles(60), ElementsAre("A router has not joined world"));
}

}  // namespace
}  // namespace framelock
