// Teams that book, rig, cut and end their own productions, side by side.
#include "show/teams.h"

#include <random>

#include "access/grant_in_show.h"
#include "access/team_key.h"
#include "desk/team_changes.h"
#include "node/versions.h"
#include "show/changes/amendment.h"
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;
using State = ProductionState;
using Said = TeamAnswer::Result;

const Names kTeams{"red", "blue", "green", "gold"};
const std::string kOneOutput = R"({"outputs":1})";

/// The studio, whose teams share a second venue.
struct Centre : Studio {
  explicit Centre(std::uint64_t seed = 1, int routers = 3)
      : Studio(drill::parse_drill(fmt::format("seed = {}", seed) + R"(
          video = { mbps = 0.05, fps = 25 }
          venue = [{ name = "v1", cameras = 4 }, { name = "v2", cameras = 4 }]
          network = { delay_ms = 20, loss = 0 }
          production = [{ name = "home", outputs = 1 }]
          hub = [{ name = "a", routers = )" +
                                  std::to_string(routers) + R"( }, { name = "b", routers = 0 }])")) {
    std::string text = text_at(*this);
    for (const std::string& team : kTeams) text += team_text(team, "v2");
    EXPECT_EQ(apply_text(*this, text).result, ApplyResult::kApplied);
  }

  TeamAnswer change(const TeamRequest& request, const std::string& hub = "a") {
    return ask<TeamAnswer>(
        hub, [&](Desk& desk, MonoTime now, auto done) { desk.team_changes().submit(now, request, done); });
  }
  bool catch_up(const std::string& hub) {
    return ask<bool>(hub, [](Desk& desk, MonoTime now, auto done) {
      desk.team_changes().catch_up().wait(now, 10s, done);
    });
  }
  static Press take_on(const std::string& production, int camera) {
    const Changes changes{{id_of(production + "/out1"), {id_of(fmt::format("v2/cam{}", camera))}}};
    return {.operator_name = production,
            .sender = production,
            .production = id_of(production),
            .action = Take{changes}};
  }
  /// Once the production has started.
  FrameNumber cut(const std::string& production, int camera) {
    world.run_for(3s);
    const Answer answer = submit(take_on(production, camera));
    EXPECT_EQ(answer.reason, Reason::kNone);
    world.run_for(2s);
    return answer.frame;
  }
  /// The frames of the takes that a token for that production finds in the log.
  std::vector<FrameNumber> takes_seen(const std::string& production, const Grant& grant) {
    const AsRunRequest request{.query = {.search = {.productions = {production}}},
                               .least_eras = least_eras_for(desk().show(), grant)};
    const auto log = ask<AsRunResult>(
        "a", [&](Desk& desk, MonoTime now, auto done) { desk.fetch_as_run(now, request, done); });
    EXPECT_EQ(log.failure, "");
    std::vector<FrameNumber> frames;
    for (const AsRun& row : log.cuts) {
      if (row.operator_name == production) frames.push_back(row.frame());
    }
    return frames;
  }
};

TEST(Teams, AProductionThatTakesANameHasNoneOfTheEarlierOnesLog) {
  Centre centre;
  const Grant own{.productions = {"red-1"}};
  const auto open = [&] {
    return centre.change(request_for("red-1", {}, State::kLive, kOneOutput)).production;
  };
  const auto move = [&](const ListedProduction& was, State state) {
    TeamRequest request = request_for("red-1", was.revision, state);
    request.force = true;
    return centre.change(request).production;
  };
  const ListedProduction early = open();
  const FrameNumber first = centre.cut("red-1", 4);
  move(early, State::kEnded);
  centre.world.run_for(2s);
  EXPECT_THAT(centre.takes_seen("red-1", own), ElementsAre(first));

  const ListedProduction late = open();
  const FrameNumber second = centre.cut("red-1", 3);
  EXPECT_THAT(centre.takes_seen("red-1", own), ElementsAre(second));
  // It is the same production, though it goes back to being booked for a while.
  move(move(late, State::kBooked), State::kRigging);
  const FrameNumber third = centre.cut("red-1", 2);
  EXPECT_THAT(centre.takes_seen("red-1", own), ElementsAre(second, third));
  EXPECT_THAT(centre.takes_seen("red-1", {.productions = {kEveryProduction}}),
              ElementsAre(first, second, third));
}

TEST(Teams, OfTwoChangesToOneProductionOneIsDoneAndTheOtherIsStale) {
  Centre centre;
  const std::uint64_t revision = centre.change(request_for("red-1", {}, {}, kOneOutput)).production.revision;
  std::vector<Said> results;
  for (const auto& [hub, state] : {std::pair{"a", State::kLive}, {"b", State::kEnded}}) {
    Desk& desk = centre.desk(hub);
    desk.post([&, request = request_for("red-1", revision, state)](MonoTime now) {
      desk.team_changes().submit(now, request,
                                 [&](const TeamAnswer& answer) { results.push_back(answer.result); });
    });
  }
  centre.world.run_for(3s);
  EXPECT_THAT(results, testing::UnorderedElementsAre(Said::kDone, Said::kStale));
}

TEST(Teams, AFarDeskThatHasCaughtUpHasWhatWasJustAcknowledged) {
  Centre centre;
  for (const std::string& router : kRouters) {
    stop(centre, {router});
    for (const std::string& team : kTeams) {
      const std::string name = team + "-" + router.substr(2);
      ASSERT_EQ(centre.change(request_for(name, {}, {}, kOneOutput)).result, Said::kDone);
      EXPECT_TRUE(centre.catch_up("b"));
      EXPECT_TRUE(roster_of(centre.desk("b").show()).productions.contains(name)) << name;
    }
    start(centre, {router});
    centre.world.run_for(5s);
  }
}

TEST(Teams, AFarDeskJudgesAChangeByWhatWasJustAcknowledged) {
  Centre centre;
  ASSERT_EQ(centre.change(request_for("red-1", {}, {}, kOneOutput)).result, Said::kDone);
  TeamRequest request = request_for("red-1", {}, {});
  request.tokens["anna"] = CrewToken{std::string(64, 'a'), true};
  EXPECT_EQ(centre.change(request, "b").result, Said::kDone);
}

TEST(Teams, WithNoCatalogueADeskIsSureOfNothingAndSendsNoChange) {
  Centre centre;
  stop(centre, {"a/r1", "a/r2"});
  EXPECT_FALSE(centre.catch_up("a"));
  EXPECT_EQ(centre.change(request_for("red-1", {}, {}, kOneOutput)).result, Said::kUnavailable);
  start(centre, {"a/r1", "a/r2"});
  EXPECT_TRUE(centre.catch_up("a"));
  EXPECT_FALSE(roster_of(centre.desk().show()).productions.contains("red-1"));
}

TEST(Teams, ADeadProductionHoldsUpNoChangeAndCanBeEnded) {
  Centre centre(1, 6);
  const std::uint64_t revision =
      centre.change(request_for("red-1", {}, State::kLive, kOneOutput)).production.revision;
  centre.cut("red-1", 2);
  const Show show = centre.desk().show();
  for (const Id router : show.productions.at(id_of("red-1")).routers) {
    ASSERT_EQ(std::ranges::count(show.catalogue, router), 0);
    centre.cluster.stop(router);
  }
  const auto time_of = [&](const auto& action) {
    const ShowTime began = centre.world.now();
    action();
    return centre.world.now() - began;
  };
  EXPECT_LT(time_of([&] {
              const ApplyAnswer answer =
                  await(centre, begin_apply(centre, "# A comment.\n" + text_at(centre)));
              EXPECT_THAT(answer.frames, ElementsAre(testing::Key(kHome)));
            }),
            2s);
  for (const TeamRequest& request :
       {request_for("blue-1", {}, {}, kOneOutput), request_for("red-1", revision, State::kEnded)})
    EXPECT_LT(time_of([&] { EXPECT_EQ(centre.change(request).result, Said::kDone); }), 1s);
}

TEST(Teams, AStolenDeskWithATeamsKeyEndsNoOtherTeamsProduction) {
  Centre centre;
  centre.change(request_for("blue-1", {}, State::kLive, kOneOutput), "b");
  Desk& desk = centre.desk("b");
  const Version in_force = *desk.version();
  const std::uint64_t next = in_force.number + 1;
  ShowFile file =
      amend(in_force, *read_show(in_force),
            {{"blue-1", {State::kEnded, "blue", next}}, {"red-1", {State::kLive, "red", next, kOneOutput}}})
          .file;
  file.approval.teams.erase("blue");
  sign_as_team(file, in_force.show, "red", key_of_team("red"));
  const auto answer = std::make_shared<std::optional<ApplyAnswer>>();
  desk.apply(file, [answer](const ApplyAnswer& given) { *answer = given; });
  EXPECT_EQ(await(centre, answer).result, ApplyResult::kRefused);

  // Nor can it go round the catalogue.
  desk.post([&](MonoTime now) {
    Parts parts;
    const VersionListing listing = take_apart(Version{in_force.show, next, file}, parts);
    desk.versions().offer(now, listing, parts);
  });
  centre.world.run_for(5s);
  ASSERT_EQ(version_at(centre, "b/desk"), next);
  for (const char* node : {"a/r1", "a/r2", "a/r3", "a/desk", "a/receiver", "v2"})
    EXPECT_EQ(version_at(centre, node), in_force.number) << node;
}

TEST(Teams, ADeskThatHasMissedAVersionSendsNoCommandUnderACrewsToken) {
  Centre centre;
  TeamRequest request = request_for("red-1", {}, State::kLive, kOneOutput);
  Press press = Centre::take_on("red-1", 2);
  press.token_hash = std::string(64, 'a');
  request.tokens["anna"] = CrewToken{press.token_hash, true};
  centre.change(request);
  centre.world.run_for(3s);
  ASSERT_EQ(centre.submit(press, "b").result, Result::kAck);
  centre.desk("b").set_on_version([](const VersionPtr& /*version*/) {});
  request = request_for("red-1", {}, {});
  request.tokens["anna"] = std::nullopt;
  ASSERT_EQ(centre.change(request).result, Said::kDone);
  centre.world.run_for(kTokenLease + 100ms);
  EXPECT_NE(centre.submit(press, "b").result, Result::kAck);
}

TEST(Teams, ThatNeverPauseLetAnEngineersFileInAtTheirOwnDesk) {
  Centre centre;
  Desk& desk = centre.desk();
  std::uint64_t revision = centre.change(request_for("red-1", {}, {}, kOneOutput)).production.revision;
  int changes = 0;
  bool is_waiting = false;
  const auto keep_busy = [&] {
    if (std::exchange(is_waiting, true)) return;
    const std::string settings = fmt::format(R"({{"outputs":{}}})", 2 + changes % 2);
    desk.post([&, request = request_for("red-1", revision, {}, settings)](MonoTime now) {
      desk.team_changes().submit(now, request, [&](const TeamAnswer& answer) {
        EXPECT_EQ(answer.result, Said::kDone) << answer.cause;
        revision = answer.production.revision;
        ++changes;
        is_waiting = false;
      });
    });
  };
  const auto run_for = [&](Duration time) {
    for (; time > 0s; time -= 10ms) {
      keep_busy();
      centre.world.run_for(10ms);
    }
  };
  // The engineer is slower than the desk, and takes this long to bring a file.
  const auto try_to_apply = [&] {
    const Version in_force = *desk.version();
    const ShowFile file =
        centre.cluster.engineer().approve(in_force, "# A comment.\n" + in_force.file.text, Insistence::kAsk);
    run_for(700ms);
    const auto answer = std::make_shared<std::optional<ApplyAnswer>>();
    desk.apply(file, [answer](const ApplyAnswer& given) { *answer = given; });
    while (!*answer) run_for(10ms);
    return (*answer)->result;
  };
  run_for(1s);
  ASSERT_EQ(try_to_apply(), ApplyResult::kOvertaken);
  // A team's file may have been vouched for already.
  EXPECT_TRUE(try_to_apply() == ApplyResult::kApplied || try_to_apply() == ApplyResult::kApplied);
  const int before = changes;
  run_for(2s);
  EXPECT_GE(changes, before + 3);
}

/// Takes one production through its life, at whichever desk is running.
class Crew {
 public:
  Crew(Centre& centre, std::string name, std::mt19937_64& chance)
      : centre_(centre), name_(std::move(name)), chance_(chance) {
    pause(6s);
  }

  bool has_ended() const { return step_ == kSteps.size(); }
  void poll() {
    if (desk_ != nullptr && (desk_->node() == nullptr || desk_->runs() != desk_run_)) {
      desk_ = nullptr;
      is_unsure_ = true;
      resume_at_ = centre_.world.now() + 3s;
    }
    if (desk_ != nullptr || has_ended() || centre_.world.now() < resume_at_) return;
    Machine& machine = machine_of(centre_, chance_() % 2 == 0 ? "a/desk" : "b/desk");
    if (machine.node() == nullptr) return;
    desk_ = &machine;
    desk_run_ = machine.runs();
    auto& desk = static_cast<Desk&>(*machine.node());
    desk.post([this, &desk](MonoTime now) { kSteps.at(step_) ? change(desk, now) : take(desk, now); });
  }

  const std::string& name() const { return name_; }
  std::uint64_t revision = 0;
  std::vector<FrameNumber> takes;  ///< That were acknowledged.
  Duration slowest{};

 private:
  /// Nothing stands for a take.
  static constexpr std::array<std::optional<State>, 6> kSteps{State::kBooked, State::kRigging, std::nullopt,
                                                              State::kLive,   std::nullopt,    State::kEnded};

  void pause(Duration most) { resume_at_ = centre_.world.now() + Duration(chance_() % most.count()); }
  void go_on() {
    ++step_;
    is_unsure_ = false;
    pause(1s);
  }
  void change(Desk& desk, MonoTime now) {
    const State state = *kSteps.at(step_);
    const TeamRequest request =
        step_ == 0 ? request_for(name_, {}, state, kOneOutput) : request_for(name_, revision, state);
    desk.team_changes().submit(
        now, request, [=, this, &desk, began = centre_.world.now()](const TeamAnswer& answer) {
          desk_ = nullptr;
          slowest = std::max(slowest, centre_.world.now() - began);
          const ListedProduction* listed = lookup(roster_of(desk.show()).productions, name_);
          // The desk that died may have done it.
          EXPECT_TRUE(answer.result == Said::kDone ||
                      (is_unsure_ && listed != nullptr && listed->state == state))
              << name_ << ": " << answer.cause;
          if (listed != nullptr) revision = listed->revision;
          go_on();
        });
  }
  void take(Desk& desk, MonoTime now) {
    if (!desk.show().productions.contains(id_of(name_))) {
      desk_ = nullptr;
      return;
    }
    desk.submit(now, Centre::take_on(name_, 1 + static_cast<int>(++tries_ % 4)),
                [this](const Answer& answer) {
                  desk_ = nullptr;
                  if (answer.result != Result::kAck) return pause(1s);
                  takes.push_back(answer.frame);
                  go_on();
                  resume_at_ += 1500ms;  // Until it has aired.
                });
  }

  Centre& centre_;
  std::string name_;
  std::mt19937_64& chance_;
  std::size_t step_ = 0;
  std::size_t tries_ = 0;
  Machine* desk_ = nullptr;  ///< Whose answer it waits for.
  std::uint64_t desk_run_ = 0;
  bool is_unsure_ = false;
  ShowTime resume_at_;
};

class ADayOfTeams : public testing::TestWithParam<int> {};

TEST_P(ADayOfTeams, RefusesNoChangeAndLosesNothingWhileRoutersAndDesksDie) {
  std::mt19937_64 chance(GetParam());
  Centre centre(GetParam());
  const FrameNumber first = centre.leaving_in(0s);
  std::list<Crew> crews;
  for (const std::string& team : kTeams) {
    for (const char* match : {"-1", "-2", "-3"}) crews.emplace_back(centre, team + match, chance);
  }
  const auto run_for = [&](Duration time) {
    for (; time > 0s; time -= 10ms) {
      for (Crew& crew : crews) crew.poll();
      centre.world.run_for(10ms);
    }
  };
  for (int round = 0; !std::ranges::all_of(crews, &Crew::has_ended); ++round) {
    ASSERT_LT(round, 10);
    const Names router{kRouters.at(chance() % 3)};
    const Names desk{chance() % 2 == 0 ? "a/desk" : "b/desk"};
    for (const auto& action : {stop, start}) {
      for (const Names& node : {router, desk}) {
        run_for(Duration(chance() % Duration(2s).count()));
        action(centre, node);
      }
    }
    run_for(3s);
  }
  EXPECT_EQ(repeats_from(centre, first), 0);
  for (Crew& crew : crews) {
    EXPECT_LT(crew.slowest, 2s) << crew.name();
    EXPECT_EQ(roster_of(centre.desk().show()).productions.at(crew.name()),
              (ListedProduction{State::kEnded, crew.name().substr(0, crew.name().find('-')), crew.revision}));
    EXPECT_THAT(centre.takes_seen(crew.name(), {.productions = {crew.name()}}),
                testing::IsSupersetOf(crew.takes))
        << crew.name();
  }
}

/// FRAMELOCK_TEAM_DAYS asks for a longer search.
int days() {
  const char* const asked = std::getenv("FRAMELOCK_TEAM_DAYS");  // NOLINT(concurrency-mt-unsafe): one thread.
  return asked != nullptr ? std::stoi(asked) : 60;
}

INSTANTIATE_TEST_SUITE_P(Seeds, ADayOfTeams, testing::Range(1, 1 + days()));

}  // namespace
}  // namespace framelock::sim
