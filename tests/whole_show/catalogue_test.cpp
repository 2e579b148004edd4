// How a file comes into force, and reaches every node.
#include <numeric>

#include "node/versions.h"
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Names kNodes{"a/r1", "a/r2", "a/r3", "a/desk", "b/desk", "a/receiver", "v1"};

void expect_all_on(const Studio& studio, std::uint64_t version, const std::string& text) {
  for (const std::string& node : kNodes) {
    EXPECT_EQ(version_at(studio, node), version) << node;
    EXPECT_EQ(text_at(studio, node), text) << node;
  }
}

ApplyAnswer apply_signed(Studio& studio, const ShowFile& file, const std::string& through = "a/desk") {
  const auto answer = std::make_shared<std::optional<ApplyAnswer>>();
  machine_of(studio, through).node()->apply(file, [answer](const ApplyAnswer& given) { *answer = given; });
  return await(studio, answer);
}

ShowFile approved(Studio& studio, const std::string& text) {
  return studio.cluster.engineer().approve(*machine_of(studio, "a/desk").node()->version(), text,
                                           Insistence::kAsk);
}

TEST(Catalogue, AFileThatOnlyAddsIsOneVersionAtEveryNodeAndCostsNoFrame) {
  Studio studio;
  const FrameNumber first = studio.leaving_in(0s);
  const std::string next = with_camera(text_at(studio), 5);
  const ApplyAnswer answer = apply_text(studio, next, Insistence::kAsk, "b/desk");
  EXPECT_EQ(answer.result, ApplyResult::kApplied);
  EXPECT_EQ(answer.version, 2);
  EXPECT_THAT(answer.frames, ElementsAre(testing::Pair(kHome, testing::Gt(first))));
  expect_all_on(studio, 2, next);
  const Answer take = studio.press(Take{to(5)});
  EXPECT_EQ(studio.shown(take.frame), studio.show->name_of(id_of("v1/cam5")));
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST(Catalogue, ANewCameraCanBeTakenAsSoonAsTheDeskHasIt) {
  Studio studio;
  const Id replica = studio.show->outputs.at(kOutput).replicas[0];
  studio.cluster.machine(replica).node()->set_on_version([](const VersionPtr& /*version*/) {});
  begin_apply(studio, with_camera(text_at(studio), 5));
  studio.world.run_until([&] { return version_at(studio, "a/desk") == 2; }, 5s);
  studio.world.run_for(2500ms);  // The other two are still waiting for the third.
  EXPECT_EQ(studio.press(Take{to(2)}).reason, Reason::kNone);
  EXPECT_EQ(studio.press(Preview{to(5)}).reason, Reason::kNone);
}

TEST(Catalogue, ATakeOfANewCameraLosesNoFrameHoweverLateItsGatewayHasTheVersion) {
  for (const std::string carry : {"needed", "all"}) {
    Studio studio;
    const std::string text = replaced(text_at(studio), R"(carry = "needed")", "carry = \"" + carry + '"');
    apply_text(studio, text);
    Node& gateway = *machine_of(studio, "v1").node();
    gateway.set_on_version([&](const VersionPtr& version) {
      studio.world.after(500ms, [&, version] { gateway.reload(studio.cluster.engineer().read(*version)); });
    });
    const FrameNumber first = studio.leaving_in(0s);
    const std::uint64_t next = version_at(studio, "a/desk") + 1;
    begin_apply(studio, with_camera(text, 5));
    studio.world.run_until([&] { return version_at(studio, "a/desk") == next; }, 5s);
    const Answer take = studio.press(Take{to(5)});
    EXPECT_EQ(studio.shown(take.frame + 25), studio.show->name_of(id_of("v1/cam5"))) << carry;
    EXPECT_EQ(repeats_from(studio, first), 0) << carry;
  }
}

TEST(Catalogue, FilesThatComeFasterThanTheyAirCostNoFrame) {
  Studio studio("", R"(, { name = "slow", outputs = 1, delay_ms = 2000 })");
  const Id output = id_of("slow/out1");
  studio.world.run_for(3s);
  const FrameNumber first = studio.show->rate.frame_at(studio.world.now() - 2s);
  const std::string opening = text_at(studio);
  const auto apply_at_once = [&](const std::string& text) {
    const std::uint64_t next = version_at(studio, "a/desk") + 1;
    begin_apply(studio, text + fmt::format("\n# {}", next), Insistence::kForce);
    studio.world.run_until([&] { return version_at(studio, "a/desk") == next; }, 5s);
  };
  for (int files = 0; files < 8; ++files) apply_at_once(without_camera(opening, 4));
  apply_at_once(opening);
  const Take take{{{output, {id_of("v1/cam4")}}}};
  studio.submit({.operator_name = "anna", .sender = "anna", .production = id_of("slow"), .action = take});
  studio.world.run_for(4s);
  EXPECT_EQ(repeats_from(studio, first, output), 0);
}

TEST(Catalogue, TheFileInForceMakesNoNewVersion) {
  Studio studio;
  const ApplyAnswer answer = apply_text(studio, text_at(studio));
  EXPECT_EQ(answer.result, ApplyResult::kApplied);
  EXPECT_EQ(answer.version, 1);
}

TEST(Catalogue, OfTwoFilesOnOneVersionOneIsAppliedAndTheOtherOvertaken) {
  for (Duration lag = 0ms; lag < 600ms; lag += 40ms) {
    Studio studio;
    const std::array texts{without_camera(text_at(studio), 4), with_camera(text_at(studio), 5)};
    const ShowFile second = approved(studio, texts[1]);
    const auto first = begin_apply(studio, texts[0], Insistence::kAsk, "b/desk");
    studio.world.run_for(lag);
    const std::array results{apply_signed(studio, second).result, await(studio, first).result};
    ASSERT_THAT(results, testing::UnorderedElementsAre(ApplyResult::kApplied, ApplyResult::kOvertaken));
    studio.world.run_for(1s);
    results[0] == ApplyResult::kApplied ? expect_all_on(studio, 2, texts[1])
                                        : expect_all_on(studio, 3, texts[0]);
  }
}

TEST(Catalogue, EveryNodeThatBringsOneFileGetsTheOneVerdictHoweverLate) {
  for (const auto& [camera, result] : {std::pair{4, ApplyResult::kApplied}, {1, ApplyResult::kRefused}}) {
    Studio studio;
    const ShowFile file = approved(studio, without_camera(text_at(studio), camera));
    std::vector<ApplyResult> results;
    for (const std::string& node : kNodes)
      machine_of(studio, node).node()->apply(file, [&](const ApplyAnswer& answer) {
        results.push_back(answer.result);
      });
    studio.world.run_for(5s);
    results.push_back(apply_signed(studio, file).result);
    EXPECT_EQ(results, std::vector(kNodes.size() + 1, result));
    EXPECT_EQ(version_at(studio, "v1"), 3);
  }
}

TEST(Catalogue, RefusesAFileThatTheShowsKeyHasNotSigned) {
  Studio studio;
  ShowFile altered = approved(studio, without_camera(text_at(studio), 1));
  altered.approval.asked.clear();
  ShowFile of_another_key = altered;
  of_another_key.show_key = SigningKey{}.public_key();
  sign(of_another_key, studio.cluster.engineer().first_version().show, SigningKey{});
  for (const ShowFile& file : {altered, of_another_key})
    EXPECT_THAT(apply_signed(studio, file).objections,
                ElementsAre(HasSubstr("not signed with this show's key")));
  EXPECT_EQ(version_at(studio, "a/r1"), 1);
}

TEST(Catalogue, FetchesNothingOfAFileThatIsNotSigned) {
  for (const bool orders_catalogue : {false, true}) {
    Studio studio;
    std::size_t bytes_sent = 0;
    studio.world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& batch) {
      if (sender.config().name == "a/desk") bytes_sent += batch.bytes.size();
      return true;
    };
    ShowFile file = approved(studio, with_camera(text_at(studio), 5));
    file.approval.orders_catalogue = orders_catalogue;
    studio.cluster.engineer().sign(file);
    file.stills["still/slate.png"] = Buffer(1 << 20);
    EXPECT_EQ(apply_signed(studio, file).result, ApplyResult::kRefused);
    EXPECT_LT(bytes_sent, 20'000);
  }
}

TEST(Catalogue, NoNodeTakesARoutersVersionWhoseFileIsAlteredOrHasBeenReplaced) {
  for (const bool is_altered : {false, true}) {
    Studio studio;
    Version version = *studio.desk().version();
    apply_text(studio, with_camera(text_at(studio), 5));
    if (is_altered) (version = *studio.desk().version()).file.text += "\n# Altered.";
    version.number = 7;
    stop(studio, {"a/r2"});
    studio.cluster.disk(id_of("a/r2")).contents.records.put(std::string(kVersionRecord), encode(version));
    start(studio, {"a/r2"});
    studio.world.run_for(4s);
    for (const std::string& node : kNodes)
      EXPECT_EQ(version_at(studio, node), node == "a/r2" ? 7 : 2) << node;
  }
}

TEST(Catalogue, CopiesFilesAsideHoweverLongThatTakes) {
  Studio studio;
  int jobs = 0;
  for (const std::string& node : kNodes) {
    machine_of(studio, node).node()->versions().run_aside = [&](std::function<void()> job) {
      ++jobs;
      studio.world.after(1500ms, std::move(job));
    };
  }
  const FrameNumber first = studio.leaving_in(0s);
  const std::string next = with_camera(text_at(studio), 5);
  EXPECT_EQ(apply_text(studio, next).result, ApplyResult::kApplied);
  studio.world.run_for(2s);
  expect_all_on(studio, 2, next);
  EXPECT_GE(jobs, std::ssize(kNodes) + std::ssize(kRouters));
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST(Catalogue, ARetryOfAFileThatHasSinceBeenUndoneChangesNothing) {
  Studio studio;
  const std::string opening = text_at(studio);
  const ShowFile file = approved(studio, with_camera(opening, 5));
  ASSERT_EQ(apply_signed(studio, file).version, 2);
  ASSERT_EQ(apply_text(studio, opening, Insistence::kForce).version, 3);
  EXPECT_EQ(apply_signed(studio, file).version, 2);
  expect_all_on(studio, 3, opening);
}

TEST(Catalogue, AFileThatAddsManyLevelsIsAdoptedByInstalmentsAndCostsNoFrame) {
  Studio studio("", R"(, { name = "far", outputs = 1, deliver = ["b"] })", 0.01, 1);
  std::string levels;
  for (std::size_t level = 0; level < kMaxSoundLevels; ++level) levels += R"({ format = "L24/48000/1" },)";
  std::string outputs = "output = [";
  for (int output = 2; output <= 100; ++output)
    outputs += fmt::format(R"({{ name = "out{}", initial = "v1/cam1", deliver = "b", sound = [{}] }},)",
                           output, levels);
  stop(studio, {"b/receiver"});
  const FrameNumber first = studio.leaving_in(0s);
  EXPECT_TRUE(apply_text(studio, replaced(text_at(studio), "output = [", outputs)).frames.contains(kHome));
  EXPECT_EQ(studio.view().view->outputs.size(), 100);
  EXPECT_EQ(studio.shown(studio.press(Take{to(2)}).frame), "v1/cam2");
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST(Catalogue, SpreadsNoVersionThatAPowerCutCouldUndo) {
  for (Duration lag = 0ms; lag < 250ms; lag += 15ms) {
    Studio studio;
    begin_apply(studio, with_camera(text_at(studio), 5));
    studio.world.run_for(lag);
    for (const std::string& router : kRouters) studio.cluster.disk(id_of(router)).full = 1;
    studio.world.run_for(1500ms);
    stop(studio, kRouters);
    const std::uint64_t spread = studio.desk().version()->number;
    if (spread == 1) continue;
    stop(studio, {"a/desk", "b/desk"});  // They would give it back.
    for (const std::string& router : kRouters) studio.cluster.disk(id_of(router)).full = 0;
    restart(studio);
    ASSERT_EQ(version_at(studio, "a/r1"), spread) << to_ms(lag);
  }
}

TEST(Catalogue, MakesNoVersionUntilTwoDisksHaveTheFile) {
  Studio studio;
  const std::string before = text_at(studio);
  for (const char* router : {"a/r1", "a/r3"}) ++studio.cluster.disk(id_of(router)).full;
  EXPECT_EQ(apply_text(studio, with_camera(before, 5)).result, ApplyResult::kUnknown);
  studio.world.run_for(2s);
  --studio.cluster.disk(id_of("a/r1")).full;
  studio.world.run_for(5s);
  expect_all_on(studio, 1, before);  // Whoever applied it has given up.

  EXPECT_EQ(apply_text(studio, with_camera(before, 5)).result, ApplyResult::kApplied);
  studio.world.run_for(1s);
  expect_all_on(studio, 2, with_camera(before, 5));
  EXPECT_THAT(alarms(studio, "a/r3", "show_unsaved"), HasSubstr("Version 2"));
}

TEST(Catalogue, APowerCutAtAnyMomentLeavesEveryNodeOnOneFileWhichIsTheNewOneIfThatWasSaid) {
  std::set<std::uint64_t> versions;
  for (Duration lag = 0ms; lag < 900ms; lag += 15ms) {
    SCOPED_TRACE(to_ms(lag));
    Studio studio;
    const std::string before = text_at(studio);
    const std::string next = without_camera(before, 4);
    const auto answer = begin_apply(studio, next);
    studio.world.run_for(lag);
    stop(studio, kNodes);
    studio.cluster.disk(id_of(kRouters[lag / 15ms % 3])).contents = {};
    start(studio, kNodes);
    studio.world.run_for(8s);
    const std::uint64_t version = version_at(studio, "a/r1");
    expect_all_on(studio, version, version == 1 ? before : next);
    EXPECT_TRUE(version == 3 || (version == 1 && !answer->has_value()));
    EXPECT_EQ(studio.press(Take{to(4)}).result == Result::kAck, version == 1);
    versions.insert(version);
  }
  EXPECT_EQ(versions.size(), 2);
}

TEST(Catalogue, ANodeThatWasAwaySkipsToTheNewestVersionWhateverItsDisk) {
  for (const std::string node : {"a/r2", "v1", "a/receiver", "b/desk"}) {
    for (const bool is_emptied : {false, true}) {
      SCOPED_TRACE(node);
      Studio studio;
      stop(studio, {node});
      if (is_emptied) studio.cluster.disk(id_of(node)).contents = {};
      for (const int camera : {5, 6}) apply_text(studio, with_camera(text_at(studio), camera));
      start(studio, {node});
      studio.world.run_for(3s);
      expect_all_on(studio, 3, text_at(studio));
      EXPECT_EQ(studio.shown(studio.press(Take{to(6)}).frame), studio.show->name_of(id_of("v1/cam6")));
    }
  }
}

TEST(Catalogue, ANodeThatStartsCutOffRunsItsSavedVersion) {
  Studio studio;
  apply_text(studio, with_camera(text_at(studio), 5));
  isolate(studio, {"v1"}, 1min);
  restart(studio, {"v1"});
  EXPECT_EQ(version_at(studio, "v1"), 2);
}

TEST(Catalogue, ANodeThatStaysBehindIsNamed) {
  Studio studio;
  machine_of(studio, "v1").node()->set_on_version([](const VersionPtr& /*version*/) {});
  apply_text(studio, with_camera(text_at(studio), 5));
  EXPECT_THAT(alarms(studio, "a/r1", "show_differs"), IsEmpty());
  studio.world.run_for(5s);
  EXPECT_EQ(alarms(studio, "a/r1", "show_differs"),
            "v1 runs version 1 of the show, and this node version 2.");
}

TEST(Catalogue, ThatIsDownChangesNothingAndCostsNoFrame) {
  Studio studio("", R"(, { name = "away", outputs = 1 })", 0.1, 0, "", "", 6);
  const Show& show = machine_of(studio, "a/desk").node()->show();
  const Id apart = show.productions.at(kHome).routers == show.catalogue ? id_of("away/out1") : kOutput;
  const std::string survivor = show.name_of(show.catalogue[2]);
  const FrameNumber first = studio.leaving_in(0s);
  for (const Id router : std::span(show.catalogue).first(2)) studio.cluster.stop(router);
  EXPECT_EQ(apply_text(studio, with_camera(text_at(studio), 5)).result, ApplyResult::kUnknown);
  EXPECT_THAT(alarms(studio, survivor, "catalogue_down"), HasSubstr("not in touch"));
  EXPECT_EQ(version_at(studio, survivor), 1);
  EXPECT_EQ(repeats_from(studio, first, apart), 0);
}

TEST(Catalogue, ALargeStillCrossesEachLinkOnceAndCostsNoFrame) {
  Studio studio;
  const FrameNumber first = studio.leaving_in(0s);
  std::size_t bytes_to_venue = 0;
  const NodeConfig& venue = machine_of(studio, "v1").config();
  studio.world.tap = [&](const Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    if (batch.peer == venue.paths.at(batch.path).address) bytes_to_venue += batch.bytes.size();
    return true;
  };
  constexpr std::size_t kStillBytes = 3 << 20;
  for (const int camera : {5, 6, 7}) {
    ShowFile file = approved(studio, with_camera(text_at(studio), camera));
    Buffer& still = file.stills["still/slate.png"] = Buffer(kStillBytes);
    std::iota(still.begin(), still.end(), 0);
    studio.cluster.engineer().sign(file);
    ASSERT_EQ(apply_signed(studio, file, "b/desk").result, ApplyResult::kApplied);
    studio.world.run_for(5s);
    EXPECT_EQ(machine_of(studio, "v1").node()->version()->file, file);
  }
  EXPECT_GT(bytes_to_venue, kStillBytes);
  EXPECT_LT(bytes_to_venue, 2 * kStillBytes);
  EXPECT_EQ(repeats_from(studio, first), 0);
}

TEST(Catalogue, ARouterOnAnotherShowsDiskIsNotHeardAndBothSidesSaySo) {
  Studio studio;
  stop(studio, {"a/r2"});
  Version foreign = Engineer(99, with_camera(text_at(studio), 9)).first_version();
  foreign.number = 7;
  studio.cluster.disk(id_of("a/r2")).contents.records.put(std::string(kVersionRecord), encode(foreign));
  start(studio, {"a/r2"});
  studio.world.run_for(4s);
  EXPECT_THAT(alarms(studio, "a/r1", "other_show"), HasSubstr("a/r2"));
  EXPECT_THAT(alarms(studio, "a/r2", "other_show"), HasSubstr("a/r1"));
  EXPECT_EQ(apply_text(studio, with_camera(text_at(studio), 5)).version, 2);
  EXPECT_EQ(version_at(studio, "a/r2"), 7);
}

}  // namespace
}  // namespace framelock::sim
