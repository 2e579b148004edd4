// Outputs that are made by routers which do not vote (docs/carriers.md).
#include "changes.h"
#include "node/seatings.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Names kInB{"b/r1", "b/r2", "b/r3"};

std::string line(const std::string& key, const Names& routers) {
  return fmt::format(R"({} = ["{}"])", key, fmt::join(routers, R"(",")"));
}

/// a/r1 to a/r3 vote for "home", and its output is on camera 4.
class Stage {
 public:
  explicit Stage(const Names& named = {"a/r4", "a/r5"}, const std::string& more = "", int receivers = 1)
      : carriers(named.empty() ? "" : line("carriers", named)),
        studio(drill::parse_drill(fmt::format(R"(video = {{ mbps = 3 }}
          venue = [{{ name = "v1", cameras = 4 }}]
          hub = [{{ name = "a", routers = 7, receivers = {} }}, {{ name = "b", routers = 3 }}]
          network = {{ delay_ms = 40, loss = 0 }}
          [[production]]
          name = "home"
          outputs = 1
          delay_ms = 300
          {}
          {}
          {})",
                                              receivers, line("routers", kRouters), carriers, more))) {
    studio.press(Take{to(4)});
    studio.world.run_for(2s);
    first = studio.leaving_in(0s);
  }

  std::string carried_by(const Names& routers) const {
    const std::string text = replaced(opening, carriers, "");
    return routers.empty() ? text : replaced(text, "output = [", line("carriers", routers) + "\noutput = [");
  }
  void apply(const std::string& text, Insistence insistence = Insistence::kAsk) {
    const ApplyAnswer answer = apply_text(studio, text, insistence, "b/desk");
    EXPECT_EQ(answer.result, ApplyResult::kApplied) << testing::PrintToString(answer.objections);
  }
  double metric(const std::string& node, std::string_view name) const {
    Machine& machine = machine_of(studio, node);
    if (machine.node() == nullptr) return 0;
    const Status status = machine.node()->status(machine.now());
    const auto found = std::ranges::find(status.metrics, name, &Metric::name);
    return found != status.metrics.end() ? found->value : 0;
  }
  /// The routers that are making the output.
  Names makers() const {
    Names names;
    for (const Id router : studio.show->sites.at(id_of("a")).routers) {
      if (metric(studio.show->name_of(router), "outputs_made") > 0)
        names.push_back(studio.show->name_of(router));
    }
    return names;
  }
  /// Nothing passes between the two sides.
  void part(const Names& one, const Names& other) {
    studio.world.tap = [this, one, other](const Machine& sender, const Address& /*from*/,
                                          const Batch& batch) {
      const auto is_to = [&](const std::string& name) {
        return std::ranges::any_of(studio.show->nodes.at(id_of(name)).paths, [&](const Endpoint& path) {
          return path.address == batch.peer || path.address.plus(1) == batch.peer;
        });
      };
      const auto is_from = [&](const std::string& name) { return name == sender.config().name; };
      return !(std::ranges::any_of(one, is_from) && std::ranges::any_of(other, is_to)) &&
             !(std::ranges::any_of(other, is_from) && std::ranges::any_of(one, is_to));
    };
  }
  void cut_about() {
    for (const int camera : {1, 2, 3, 4}) {
      const Answer answer = studio.press(Take{to(camera)});
      ASSERT_EQ(answer.result, Result::kAck);
      EXPECT_EQ(studio.shown(answer.frame), fmt::format("v1/cam{}", camera));
    }
  }
  /// From press to the frame of a cold camera.
  FrameNumber cold_cut() {
    studio.world.run_for(3s);
    const FrameNumber pressed = studio.leaving_in(0s);
    const FrameNumber frame = studio.press(Take{to(2)}).frame;
    EXPECT_EQ(studio.shown(frame), "v1/cam2");
    return frame - pressed;
  }

  std::string carriers;
  Studio studio;
  std::string opening = text_at(studio);
  FrameNumber first = 0;
};

class Carried : public testing::Test, public Stage {};

TEST_F(Carried, OutputsRideOutTheLossOfAVoterAndAReplicaTogether) {
  EXPECT_THAT(makers(), ElementsAre("a/r4", "a/r5"));
  cut_about();
  stop(studio, {"a/r1", "a/r4"});
  cut_about();
  start(studio, {"a/r1", "a/r4"});
  studio.world.run_for(4s);
  stop(studio, {"a/r2", "a/r5"});
  cut_about();
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST_F(Carried, OneVoterInReachIsEnough) {
  part({"a/r1", "a/r2"}, {"a/r4", "a/r5"});
  cut_about();
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST_F(Carried, ACarrierThatHearsNoVoterSendsNothingAndSaysSo) {
  part(kRouters, {"a/r4"});
  cut_about();
  EXPECT_THAT(alarms(studio, "a/r4", "schedule_stalled"), HasSubstr("No voter"));
  EXPECT_EQ(metric("a/r4", "carrier_at_work"), 0);
  EXPECT_EQ(metric("a/r5", "carrier_at_work"), 1);
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST_F(Carried, AColdTakeLandsOnFramesThatTheReplicasSayTheyHave) {
  EXPECT_LE(cold_cut(), Stage(Names()).cold_cut() + 1);
}

TEST(Carriers, BothReplicasCanBeReplacedAtOnce) {
  for (const int receivers : {1, 2}) {
    Stage stage({"a/r4", "a/r5"}, "", receivers);
    stage.apply(stage.carried_by({"a/r6", "a/r7"}));
    stage.cut_about();
    stage.studio.world.run_for(1s);
    EXPECT_THAT(stage.makers(), ElementsAre("a/r6", "a/r7"));
    stop(stage.studio, {"a/r4", "a/r5", "a/r6"});
    stage.cut_about();
    EXPECT_EQ(repeats_from(stage.studio, stage.first), 0);
  }
}

TEST_F(Carried, OutputsCanGoToCarriersInAnotherHubAndBack) {
  for (const Names& routers : {Names{"b/r1", "b/r2"}, Names{"a/r6", "a/r7"}}) {
    apply(carried_by(routers));
    for (int round = 0; round < 4; ++round) cut_about();
    for (const std::string& router : routers) EXPECT_EQ(metric(router, "outputs_made"), 1);
    EXPECT_EQ(metric("a/r4", "outputs_made"), 0);
    EXPECT_EQ(repeats_from(studio, first), 0);
  }
}

TEST_F(Carried, ADrainedRouterGoesOnUntilItsSuccessorHasFrames) {
  part({"a/r6"}, {"v1", "a/r1", "a/r2", "a/r3"});
  apply(carried_by({"a/r5", "a/r6"}));
  studio.world.run_for(5s);
  stop(studio, {"a/r5"});
  cut_about();
  EXPECT_THAT(makers(), testing::Contains("a/r4"));
  studio.world.tap = nullptr;
  start(studio, {"a/r5"});
  studio.world.run_for(6s);
  EXPECT_THAT(makers(), ElementsAre("a/r5", "a/r6"));
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST(Carriers, AVoterThatGivesUpItsSeatMakesItsOutputsUntilItsSuccessorDoes) {
  Stage stage(Names{});
  const Names replicas = stage.makers();
  Names routers = kRouters;
  std::ranges::replace(routers, replicas.at(0), std::string("a/r4"));
  stage.part({replicas.at(1)}, {"a/receiver"});
  stage.apply(replaced(stage.opening, line("routers", kRouters), line("routers", routers)));
  for (int round = 0; round < 4; ++round) stage.cut_about();
  ASSERT_EQ(stage.metric("a/r4", "schedule_votes"), 1);
  stage.studio.world.tap = nullptr;
  stage.studio.world.run_for(3s);
  EXPECT_THAT(stage.makers(), testing::AllOf(testing::SizeIs(2), testing::IsSubsetOf(routers)));
  EXPECT_EQ(repeats_from(stage.studio, stage.first), 0);
}

TEST(Carriers, CanBeGivenTheOutputsOfVotersAndGiveThemBack) {
  Stage stage(Names{});
  stage.apply(stage.carried_by({"a/r6", "a/r7"}));
  stage.cut_about();
  stage.studio.world.run_for(1s);
  EXPECT_THAT(stage.makers(), ElementsAre("a/r6", "a/r7"));
  stage.apply(stage.carried_by({}));
  stage.cut_about();
  stage.studio.world.run_for(1s);
  EXPECT_THAT(stage.makers(), testing::AllOf(testing::SizeIs(2), testing::IsSubsetOf(kRouters)));
  EXPECT_EQ(repeats_from(stage.studio, stage.first), 0);
}

TEST(Carriers, AReserveTakesADeadReplicasPlaceUntilItIsBack) {
  Stage stage({"a/r4", "a/r5", "a/r6"});
  const Names replicas = stage.makers();
  ASSERT_EQ(replicas.size(), 2U);
  stop(stage.studio, {replicas[0]});
  stage.studio.world.run_for(8s);
  stop(stage.studio, {replicas[1]});
  stage.cut_about();
  start(stage.studio, replicas);
  stage.studio.world.run_for(6s);
  EXPECT_EQ(stage.makers(), replicas);
  EXPECT_EQ(repeats_from(stage.studio, stage.first), 0);
}

TEST_F(Carried, TheVotersCanMoveAwayAndTheOutputsStay) {
  apply(replaced(opening, line("routers", kRouters), line("routers", kInB)));
  const auto have_moved = [&] {
    return std::ranges::is_permutation(studio.desk().show().productions.at(kHome).routers,
                                       std::array{id_of("b/r1"), id_of("b/r2"), id_of("b/r3")});
  };
  for (int round = 0; round < 20 && !have_moved(); ++round) cut_about();
  EXPECT_TRUE(have_moved());
  stop(studio, kRouters);
  cut_about();
  EXPECT_THAT(makers(), ElementsAre("a/r4", "a/r5"));
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST(Carriers, VotersFallBackOnlyWhenBothReplicasLackTheSource) {
  Stage stage({"a/r4", "a/r5"}, "fallback = [\"v1/cam2\", \"bars\"]\nfallback_after_ms = 200");
  Studio& studio = stage.studio;
  stage.part({"a/r4"}, {"v1", "a/r5", "a/r6", "a/r7"});
  EXPECT_EQ(studio.shown(studio.leaving_in(3s)), "v1/cam4");
  studio.world.tap = nullptr;
  studio.world.run_for(2s);
  stop(studio, {"v1"});
  studio.world.run_for(3s);
  EXPECT_THAT(alarms(studio, "a/r1", "on_fallback"), HasSubstr("bars when v1/cam4 was lost"));
}

/// With leases, a receiver would play none of those frames in any case.
class CarriedUnleased : public testing::Test, public Stage {
 protected:
  CarriedUnleased() : Stage({"a/r4", "a/r5"}, "slack_ms = 0") {}
};

TEST_F(CarriedUnleased, ListsOfVotersThatAnOrderHasReplacedAreDropped) {
  // The old voters run on, and only a/r4 hears them. It hears of the order from the receiver alone.
  Names old_side = kRouters;
  old_side.emplace_back("a/r4");
  Names new_side{"a/r5", "a/r6", "a/r7", "a/desk", "b/desk", "b/r1", "b/r2", "b/r3"};
  part(old_side, new_side);
  studio.world.run_for(3s);
  apply(replaced(opening, line("routers", kRouters), line("routers", kInB)) + "\n[catalogue]\n" +
            line("routers", kInB),
        Insistence::kOrderCatalogue);
  studio.world.run_for(5s);
  ASSERT_EQ(metric("a/r4", "carrier_at_work"), 1);
  studio.desk("b").post([this](MonoTime now) { studio.desk("b").order_start(now, kHome); });
  studio.world.run_for(7s);
  ASSERT_EQ(metric("a/r1", "schedule_on_time"), 1);
  const Answer answer = studio.press(Take{to(2)});
  EXPECT_EQ(studio.shown(answer.frame + 20), "v1/cam2");
  EXPECT_EQ(repeats_from(studio, answer.frame), 0);
  EXPECT_THAT(alarms(studio, "a/r5", "schedule_stalled"), IsEmpty());
}

}  // namespace
}  // namespace framelock::sim
