// What routers say of their own outages, when their disks have been put back.
#include <gmock/gmock.h>

#include "incident/scene.h"

namespace framelock {
namespace {

class OldPulses : public Scene {
 protected:
  OldPulses() {
    use(replaced(three_hub_show(), "outputs = 3", "outputs = 3\nhub = \"london\"\nsurvive = \"router\""));
  }
};

TEST_F(OldPulses, MakeNoBlackoutOfRoutersThatAPeerMissedInTurn) {
  const auto missed = {std::pair("london/r1", 40), std::pair("london/r2", 70)};
  for (const auto& [name, from] : missed) miss({"london/r3"}, {name}, from, from + 10);
  Facts facts = facts_at(100);
  for (const auto& [name, from] : missed) {
    facts.push_back(std::make_shared<const Fact>(
        own_outage(*show, show->nodes.at(id_of(name)), 2, kDawn + 10s, kDawn + (from + 10) * 1s)));
  }
  EXPECT_THAT(shared_outages(facts), testing::IsEmpty());
}

TEST_F(OldPulses, AreNotSuspectedByAPeerThatWasDownToo) {
  crash({"london/r1", "london/r2"}, 10, 60);
  crash({"london/r3"}, 10, 30);
  miss({"london/r3"}, {"london/r1", "london/r2"}, 30, 60);
  const Facts shared = shared_outages(facts_at(100));
  EXPECT_THAT(shared, testing::SizeIs(3));
  for (const FactPtr& outage : shared) EXPECT_EQ(outage->start, kDawn + 10s);
}

}  // namespace
}  // namespace framelock
