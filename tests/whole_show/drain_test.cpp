// Drains, their ends and rebalancing, on air and under cuts (docs/machines.md).
#include "node/drain.h"

#include <cmath>

#include "changes.h"
#include "show/changes/redeal.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// "home" has six outputs, in a hub of five routers. Its venue and its receivers are twins.
class Plant {
 public:
  explicit Plant(const std::string& production_keys = "")
      : studio(drill::parse_drill(fmt::format(R"(video = {{ mbps = 2 }}
          venue = [{{ name = "v1", cameras = 4, gateways = 2 }}]
          hub = [{{ name = "a", routers = 5, receivers = 2 }}]
          network = {{ delay_ms = 40, loss = 0 }}
          production = [{{ name = "home", outputs = 6, delay_ms = 300 {} }}])",
                                              production_keys))) {
    studio.world.run_for(1s);
    first = studio.leaving_in(0s);
  }

  const Show& show() const { return studio.desk().show(); }

  /// Returns once the catalogue has it.
  void redeal(const RedealRequest& request) {
    Node& desk = studio.desk();
    const Version& in_force = *desk.version();
    ShowFile file = prepare_redeal(in_force, LocalSettings{}.origin, {.id = in_force.show}, request).file;
    studio.cluster.engineer().sign(file);
    const auto answer = std::make_shared<std::optional<ApplyAnswer>>();
    desk.apply(file, [answer](const ApplyAnswer& given) { *answer = given; });
    const ApplyAnswer given = await(studio, answer);
    ASSERT_EQ(given.result, ApplyResult::kApplied);
    studio.world.run_until([&] { return show().version == given.version; }, 5s);
  }

  std::map<Id, Status> statuses() const {
    std::map<Id, Status> all;
    for (const auto& [id, node] : show().nodes) {
      Machine& machine = studio.cluster.machine(id);
      if (machine.node() != nullptr) all[id] = machine.node()->status(machine.now());
    }
    return all;
  }
  Names obstacles(const std::string& node) const {
    DrainCheck check(show());
    for (const auto& [id, status] : statuses()) check.hear(id, status);
    return check.obstacles(show().nodes.at(id_of(node)));
  }
  Names all_alarms() const {
    Names texts;
    for (const auto& [id, status] : statuses()) {
      for (const Alarm& alarm : status.alarms) texts.push_back(show().name_of(id) + ": " + alarm.text);
    }
    return texts;
  }
  double metric(const std::string& node, std::string_view name) const {
    const Status status = statuses().at(id_of(node));
    const auto found = std::ranges::find(status.metrics, name, &Metric::name);
    return found != status.metrics.end() ? found->value : std::nan("");
  }

  /// To a cold camera, which must be on air on the frame that the answer names.
  void cut() {
    camera = camera % 4 + 1;
    const Answer answer = studio.press(Take{to(camera)});
    ASSERT_EQ(answer.result, Result::kAck);
    EXPECT_EQ(studio.shown(answer.frame), fmt::format("v1/cam{}", camera));
  }
  void cut_for(Duration lasts) {
    for (const ShowTime end = studio.world.now() + lasts; studio.world.now() < end;) cut();
  }
  /// As the command waits.
  void cut_until_drained(const std::string& node) {
    for (int cuts = 0; cuts < 100 && !obstacles(node).empty(); ++cuts) cut();
    cut_for(kMaxDelay);
    EXPECT_THAT(obstacles(node), IsEmpty());
  }
  void expect_no_repeat() const {
    for (const Id output : show().productions.at(kHome).outputs)
      EXPECT_EQ(repeats_from(studio, first, output), 0) << show().name_of(output);
  }
  bool makes_outputs(const std::string& router) const {
    return std::ranges::any_of(show().outputs, [&](const auto& output) {
      return std::ranges::count(output.second.replicas, id_of(router)) > 0;
    });
  }

  /// Empties the router, switches it off, and gives it work again.
  void service(const std::string& router) {
    ASSERT_TRUE(makes_outputs(router));
    redeal({.drain = {id_of(router)}});
    EXPECT_THAT(obstacles(router), testing::Contains(HasSubstr("it has a seat of ")));
    cut_until_drained(router);
    const double packets = metric(router, "media_packets_merged_total");
    cut_for(1s);
    EXPECT_EQ(metric(router, "media_packets_merged_total"), packets) << "no picture goes through it";

    stop(studio, {router});
    cut_for(6s);
    EXPECT_THAT(all_alarms(), IsEmpty());

    start(studio, {router});
    cut_for(3s);
    redeal({.undrain = {id_of(router)}});
    cut_for(1s);
    EXPECT_FALSE(makes_outputs(router)) << "nothing moves unasked";
  }

  Studio studio;
  FrameNumber first = 0;
  int camera = 1;
};

TEST(Drain, EmptiesAVoterThatCarriesWithNoRepeatAndNoAlarm) {
  Plant plant;
  plant.service("a/r1");
  plant.expect_no_repeat();
  stop(plant.studio, {"a/r2"});
  plant.cut_for(3s);
  EXPECT_THAT(alarms(plant.studio, "a/r3", "peer_down"), HasSubstr("a/r2")) << "others still raise theirs";
}

TEST(Drain, EmptiesACarrierAndRebalancingFillsItAgain) {
  Plant plant(R"(, carriers = "a")");
  plant.service("a/r1");
  plant.redeal({.redeal = Redeal::kRouters});
  plant.cut_for(4s);
  EXPECT_GT(plant.metric("a/r1", "outputs_made"), 0);
  EXPECT_THAT(plant.all_alarms(), IsEmpty());
  plant.expect_no_repeat();
}

/// Neither votes. The one that dies is the other replica of some outputs, and is to take over others.
TEST(Drain, AnotherCarrierMayDieAtAnyMomentOfIt) {
  for (const Duration after : {0ms, 150ms, 300ms, 600ms, 1000ms, 1500ms}) {
    SCOPED_TRACE(to_ms(after));
    Plant plant(R"(, routers = ["a/r1", "a/r2", "a/r3"], carriers = ["a/r3", "a/r4", "a/r5"])");
    plant.redeal({.drain = {id_of("a/r4")}});
    EXPECT_THAT(plant.obstacles("a/r4"), testing::Contains(HasSubstr("it makes ")));
    plant.studio.world.after(after, [&] { stop(plant.studio, {"a/r5"}); });
    plant.cut_for(5s);
    plant.expect_no_repeat();
  }
}

TEST(Drain, RebalancingMovesVotersAndTheirOutputsWithNoRepeat) {
  Plant plant(
      R"(, routers = ["a/r1", "a/r2", "a/r3"] }, { name = "other", outputs = 9, routers = ["a/r1", "a/r2", "a/r3"])");
  std::string text = text_at(plant.studio);
  const std::size_t named = text.find("routers = ");
  ASSERT_EQ(apply_text(plant.studio, text.erase(named, text.find('\n', named) - named)).result,
            ApplyResult::kApplied);
  ASSERT_FALSE(plant.makes_outputs("a/r4"));
  plant.redeal({.redeal = Redeal::kRouters});
  plant.cut_for(15s);
  EXPECT_TRUE(plant.makes_outputs("a/r4") && plant.makes_outputs("a/r5"));
  EXPECT_THAT(plant.all_alarms(), IsEmpty());
  plant.expect_no_repeat();
}

TEST(Drain, ARouterThatDiesWithItsSeatStillRaisesAnAlarm) {
  Plant plant;
  stop(plant.studio, {"a/r1", "a/r4", "a/r5"});
  plant.redeal({.drain = {id_of("a/r1")}});
  plant.cut_for(3s);
  EXPECT_THAT(plant.obstacles("a/r1"), ElementsAre("it has a seat of home and of the catalogue"));
  EXPECT_THAT(alarms(plant.studio, "a/r2", "peer_down"), HasSubstr("a/r1"));
}

TEST(Drain, AGatewaysTwinSendsEverythingBeforeItStops) {
  Plant plant;
  const auto sent_in_a_second = [&] {
    const double before = plant.metric("v1/g1", "media_packets_sent_total");
    plant.studio.world.run_for(1s);
    return plant.metric("v1/g1", "media_packets_sent_total") - before;
  };
  const double shared = sent_in_a_second();
  plant.redeal({.drain = {id_of("v1/g2")}});
  plant.studio.world.run_for(kMaxDelay);
  EXPECT_THAT(plant.obstacles("v1/g2"), IsEmpty());
  const double drained = sent_in_a_second();
  stop(plant.studio, {"v1/g2"});
  plant.studio.world.run_for(4s);
  EXPECT_GT(drained, 1.2 * shared);
  EXPECT_NEAR(sent_in_a_second(), drained, drained / 20) << "it had nothing left to take over";
  plant.cut_for(2s);
  EXPECT_THAT(plant.all_alarms(), IsEmpty());
  plant.expect_no_repeat();
}

TEST(Drain, ATwinThatALaterFileLeavesAloneIsNeededAgain) {
  Plant plant;
  plant.redeal({.drain = {id_of("a/receiver")}});
  ASSERT_TRUE(is_excused(plant.show(), plant.show().nodes.at(id_of("a/receiver"))));
  std::string text = text_at(plant.studio);
  const std::size_t twin = text.rfind("[[hub.receiver]]");
  ASSERT_EQ(apply_text(plant.studio, text.erase(twin, text.find("[[hub.desk]]") - twin)).result,
            ApplyResult::kApplied);
  EXPECT_THAT(plant.obstacles("a/receiver"), ElementsAre("it has no twin to do its work"));
  stop(plant.studio, {"a/receiver"});
  plant.studio.world.run_for(3s);
  EXPECT_THAT(alarms(plant.studio, "a/r1", "peer_down"), HasSubstr("a/receiver"));
}

TEST(Drain, AReceiverMayStopOnlyWhileItsTwinIsWell) {
  Plant plant;
  plant.redeal({.drain = {id_of("a/receiver2")}});
  plant.cut_until_drained("a/receiver2");
  stop(plant.studio, {"a/receiver2"});
  plant.cut_for(5s);
  EXPECT_THAT(plant.all_alarms(), IsEmpty());
  plant.expect_no_repeat();
  stop(plant.studio, {"a/receiver"});
  EXPECT_THAT(plant.obstacles("a/receiver2"), ElementsAre("its twin, a/receiver, does not answer"));
}

}  // namespace
}  // namespace framelock::sim
