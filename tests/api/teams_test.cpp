// What a team may do to the show, and what the catalogue's routers let through.
#include "show/teams.h"

#include "access/grant_in_show.h"
#include "access/team_key.h"
#include "desk/api/token_scope.h"
#include "desk/team_batch.h"
#include "desk/version_history.h"
#include "node/muting.h"
#include "show/changes/amendment.h"
#include "show/file_parts.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::Optional;
using State = ProductionState;
using Said = TeamAnswer::Result;

const std::string kOneOutput = R"({"outputs":1})";

std::string sending_to(const std::string& address) {
  return R"({"output":[{"name":"out","format":"jpeg 640x360","rtp":{"to":")" + address + R"("}}]})";
}

class Teams : public testing::Test {
 protected:
  Teams() { apply(plant); }

  void apply(const std::string& text) {
    ShowFile file = pack_show_text(text, version.number == 0 ? nullptr : &version.file);
    file.approval = {.follows = version.number};
    sign(file, version.show, show_key);
    take(std::move(file));
  }
  void take(ShowFile file) {
    if (version.number > 0) {
      EXPECT_EQ(why_not_teams_will(version, file), std::nullopt);
    }
    EXPECT_TRUE(is_approved(file, version.show, show_key.public_key()));
    const Version next{version.show, version.number + 1, std::move(file)};
    keep_history(records, version, next);
    version = next;
    show = read_show(version);
  }
  std::vector<TeamAnswer> ask_together(const std::vector<TeamRequest>& requests) {
    TeamBatch batch = make_team_batch(version, requests, ShowTime(1h));
    if (batch.file) take(*std::move(batch.file));
    return batch.answers;
  }
  TeamAnswer ask(const TeamRequest& request) { return ask_together({request}).front(); }
  std::uint64_t revision(const std::string& name) const {
    return roster_of(*show).productions.at(name).revision;
  }
  TeamAnswer create(const std::string& name, State state, const std::string& settings = kOneOutput) {
    return ask(request_for(name, {}, state, settings));
  }
  TeamAnswer move(const std::string& name, State state) {
    return ask(request_for(name, revision(name), state));
  }
  /// The file that would rig red-1, signed by nobody.
  ShowFile rigging() const {
    return amend(version, *show, {{"red-1", {State::kRigging, "red", version.number + 1, kOneOutput}}}).file;
  }
  std::vector<std::string> alarms_left(const std::string& witness, const std::vector<std::string>& subjects) {
    Status status;
    for (const std::string& subject : subjects) status.alarm("trouble", subject, "");
    mute_what_is_not_live(*show, *lookup_named(show->nodes, witness), status);
    EXPECT_EQ(status.alarms.size() + status.metrics.size(), subjects.size());
    std::vector<std::string> left;
    for (const Alarm& alarm : status.alarms) left.push_back(alarm.subject);
    return left;
  }

  const std::string rtp_venue =
      "[[venue]]\nname = \"v3\"\naddress = \"10.1.3.1:7000\"\n"
      "camera = [{ name = \"cam\", format = \"jpeg 640x360\", rtp = \"10.1.3.1:5004\" }]\n";
  const std::string plant = small_show() + "venues = [\"v1\"]\n" + rtp_venue + team_text("red", "v2") +
                            "productions = 2\noutputs = 3\n" + team_text("blue", "v3") +
                            "rtp_to = \"239.1.2.0/23\"\n" + team_text("green", "v3") +
                            "rtp_to = \"239.1.3.7\"\n";
  SigningKey show_key = key_of_team("the plant");
  Version version{ShowId{7}};
  ShowPtr show;
  VolatileRecords records;
};

TEST_F(Teams, AreToldThatAProductionDoesNotFitAndNotWhoseWorkIsInTheWay) {
  const std::string router = "address = \"10.2.1.1:7000\"\n";
  apply(replaced(replaced(plant, router, router + "cores = 1\n"), "outputs = 3\n\n[[team]]",
                 "outputs = 300\n[[team]]"));
  const TeamAnswer answer = create("red-1", State::kLive, R"({"outputs":200})");
  EXPECT_EQ(answer.result, Said::kConflict);
  EXPECT_THAT(answer.cause, HasSubstr("does not fit"));
  EXPECT_THAT(answer.cause, Not(HasSubstr("world")));
}

TEST_F(Teams, OnlyARiggingOrLiveProductionHasRouters) {
  ASSERT_EQ(ask(request_for("red-1", {}, {}, kOneOutput)).production.state, State::kBooked);
  EXPECT_THAT(names(*show, show->production_order), ElementsAre("world"));
  ASSERT_EQ(move("red-1", State::kRigging).result, Said::kDone);
  const Production rigged = show->productions.at(id_of("red-1"));
  EXPECT_THAT(names(*show, rigged.venues), ElementsAre("v2"));
  ASSERT_EQ(move("red-1", State::kLive).result, Said::kDone);
  EXPECT_EQ(show->productions.at(rigged.id).added, rigged.added);
  EXPECT_THAT(show->endings, IsEmpty());
  ASSERT_EQ(move("red-1", State::kEnded).result, Said::kDone);
  EXPECT_THAT(names(*show, show->production_order), ElementsAre("world"));
  EXPECT_EQ(move("red-1", State::kLive).result, Said::kConflict);
}

TEST_F(Teams, OnlyWhatIsLiveRaisesAlarms) {
  const std::vector<std::string> subjects{"red-1",   "red-1/out1/sound1", "v2",
                                          "v2/cam1", "v1/cam1",           "london/r1"};
  create("red-1", State::kRigging);
  EXPECT_THAT(alarms_left("london/r2", subjects), ElementsAre("v1/cam1", "london/r1"));
  EXPECT_THAT(alarms_left("v2", {"london/r1"}), IsEmpty());
  move("red-1", State::kLive);
  EXPECT_EQ(alarms_left("london/r2", subjects), subjects);
  EXPECT_THAT(alarms_left("v2", {"london/r1"}), ElementsAre("london/r1"));
}

TEST_F(Teams, AProductionWithItsHubsNameMutesNoRouter) {
  apply(plant + "[[production]]\nname = \"london\"\nstate = \"rigging\"\noutputs = 1\nvenues = \"v1\"");
  EXPECT_THAT(alarms_left("london/r2", {"london/r1", "london/out1", "v1"}), ElementsAre("london/r1", "v1"));
}

TEST_F(Teams, ThePlantsBookedProductionIsCheckedAndMayShareAnAddress) {
  const auto production = [](const std::string& name, const std::string& state) {
    return fmt::format("[[production]]\nname = \"{}\"\nstate = \"{}\"\nvenues = \"v3\"\n", name, state) +
           "output = [{ name = \"out\", format = \"jpeg 640x360\", rtp = { to = \"239.9.9.9:5004\" } }]\n";
  };
  const std::string day = plant + production("early", "live") + production("late", "booked");
  apply(day);
  EXPECT_THAT(names(*show, show->production_order), ElementsAre("world", "early"));
  EXPECT_THAT(refusal([&] { apply(day + "dleay_ms = 5"); }), HasSubstr("did you mean delay_ms?"));
  EXPECT_THAT(refusal([&] { apply(replaced(day, "booked", "live")); }), HasSubstr("239.9.9.9"));
  EXPECT_THAT(refusal([&] { apply(replaced(day, "booked", "bokked")); }), HasSubstr("state: must be"));
  EXPECT_THAT(refusal([&] { apply(plant + production("red-9", "live")); }), HasSubstr("are red's"));
}

TEST_F(Teams, AChangeNeedsTheRevisionInForce) {
  const std::uint64_t first = create("red-1", State::kBooked).production.revision;
  create("blue-1", State::kBooked);
  EXPECT_EQ(create("red-1", State::kBooked).result, Said::kNeedsRevision);
  EXPECT_EQ(ask(request_for("red-1", first, State::kRigging)).result, Said::kDone);
  EXPECT_EQ(ask(request_for("red-1", first, State::kEnded)).result, Said::kStale);
  EXPECT_EQ(ask(request_for("red-2", first, State::kEnded)).result, Said::kMissing);
}

TEST_F(Teams, WhatATeamMayNotDoIsRefusedAndChangesNothing) {
  create("green-1", State::kLive, sending_to("239.1.3.7:5004"));
  const std::uint64_t before = version.number;
  for (const auto& [name, settings, cause] : std::vector<std::array<std::string, 3>>{
           {"red-1", R"({"outputs":1,"venues":["v1"]})", "not one of the venues of red"},
           {"red-1", R"({"outputs":1,"carry":["v1/cam1"]})", "v1"},
           {"red-1", R"({"outputs":1,"cascade":["world/out1"]})", "not an output of red"},
           {"red-1", R"({"outputs":1,"routers":["london/r1"]})", "not a key that a team may set"},
           {"red-1", R"({"output":[{"name":"a","rtp":{"sdp":"x"}}]})", "sdp: is not a key"},
           {"red-1", R"({"outputs":1,"fallback":"black"})", "lists under `stills`"},
           {"red-1", R"({"outputs":1,"name":"world"})", "is not a setting"},
           {"red-1", R"({"outputs":1,"to":1})", "unknown key"},
           {"red-1", R"({"outputs":null})", "null"},
           {"red-1", R"({"outputs":18446744073709551615})", "whole number"},
           {"red-1", R"({"outputs":["a\"]\n[[hub]]"]})", "must be a name"},
           {"red-1", "{}", "at least one output"},
           {"red-1", R"({"label":")" + std::string(kMaxSettingsBytes, 'a') + "\"}", "16 KiB"},
           {"red-1/x", kOneOutput, "must be a name"},
           {"blue-1", sending_to("239.1.4.0:5004"), "not in the `rtp_to` of blue"}}) {
    for (const State state : {State::kBooked, State::kLive}) {
      const TeamAnswer answer = create(name, state, settings);
      EXPECT_EQ(answer.result, Said::kInvalid) << settings;
      EXPECT_THAT(answer.cause, HasSubstr(cause));
    }
  }
  const TeamAnswer clash = create("blue-1", State::kLive, sending_to("239.1.3.7:5004"));
  EXPECT_EQ(clash.result, Said::kInvalid);
  EXPECT_THAT(clash.cause, Not(HasSubstr("green")));
  for (const char* name : {"green-1", "green-2", "world"}) {
    TeamRequest request = request_for(name, revision("green-1"), State::kEnded);
    request.key = key_of_team("red");
    EXPECT_EQ(ask(request).cause, name + std::string(R"(: the names of red begin with "red-")"));
  }
  EXPECT_EQ(create("grey-1", State::kBooked).result, Said::kForbidden);
  EXPECT_EQ(version.number, before);
}

TEST_F(Teams, TextStaysText) {
  ASSERT_EQ(create("red-\"]] #", State::kLive, R"({"outputs":["a\" = 1 # '"]})").result, Said::kDone);
  EXPECT_NE(lookup_named(show->outputs, "red-\"]] #/a\" = 1 # '"), nullptr);
}

TEST_F(Teams, AQuotaCountsWhatRunsAndALoweredOneStopsNothing) {
  for (const char* name : {"red-1", "red-2"}) ASSERT_EQ(create(name, State::kLive).result, Said::kDone);
  ASSERT_EQ(create("red-3", State::kBooked).result, Said::kDone);
  EXPECT_THAT(move("red-3", State::kRigging).cause, HasSubstr("2 productions rigging or live, not 3"));
  EXPECT_THAT(ask(request_for("red-1", revision("red-1"), {}, R"({"outputs":3})")).cause,
              HasSubstr("3 outputs rigging or live, not 4"));
  apply(replaced(plant, "productions = 2", "productions = 0"));
  EXPECT_EQ(move("red-1", State::kEnded).result, Said::kDone);
  EXPECT_TRUE(show->productions.contains(id_of("red-2")));
}

TEST_F(Teams, TakingFromALiveProductionNeedsForce) {
  create("red-1", State::kLive, R"({"outputs":2})");
  TeamRequest request = request_for("red-1", revision("red-1"), {}, kOneOutput);
  EXPECT_EQ(ask(request).result, Said::kConflict);
  EXPECT_EQ(move("red-1", State::kBooked).result, Said::kConflict);
  request.force = true;
  EXPECT_EQ(ask(request).result, Said::kDone);
}

TEST_F(Teams, OneVersionTakesSeveralTeamsChangesThoughOneIsWrong) {
  const std::uint64_t before = version.number;
  const auto answers = ask_together({request_for("red-1", {}, State::kLive, kOneOutput),
                                     request_for("blue-1", {}, State::kLive, "{}"),
                                     request_for("green-1", {}, State::kLive, kOneOutput)});
  EXPECT_EQ(answers[1].result, Said::kInvalid);
  EXPECT_EQ(version.number, before + 1);
  EXPECT_THAT(names(*show, show->production_order), ElementsAre("world", "green-1", "red-1"));
}

TEST_F(Teams, ThePlantsFileCarriesThemOnAndDropsThemOnlyWithTheirTeam) {
  create("red-1", State::kLive);
  EXPECT_EQ(digest_of(pack_show_text(plant, &version.file)), digest_of(version.file));
  apply(plant + "# A comment.");
  EXPECT_TRUE(show->productions.contains(id_of("red-1")));

  ShowFile altered = pack_show_text(plant, &version.file);
  altered.pins.roster.of_teams.at("red-1").tokens["thief"] = {std::string(64, 'a'), true};
  EXPECT_THAT(why_not_teams_will(version, altered), Optional(HasSubstr("only that team's key")));
  altered.pins.roster.of_teams.clear();
  EXPECT_THAT(why_not_teams_will(version, altered), Optional(HasSubstr("only that team's key")));

  apply(replaced(plant, "name = \"red\"", "name = \"pink\""));
  EXPECT_THAT(names(*show, show->production_order), ElementsAre("world"));
}

TEST_F(Teams, RoutersLetThroughOnlyWhatTheSigningTeamMayDo) {
  create("blue-1", State::kLive);
  const auto verdict = [&](const std::string& signer, const std::function<void(ShowFile&)>& alter) {
    ShowFile file = rigging();
    alter(file);
    sign_as_team(file, version.show, "red", key_of_team(signer));
    return why_not_teams_will(version, file).value_or("taken");
  };
  EXPECT_EQ(verdict("red", [](ShowFile&) {}), "taken");
  EXPECT_THAT(verdict("blue", [](ShowFile&) {}), HasSubstr("has not signed"));
  for (const auto& alter : std::vector<std::function<void(ShowFile&)>>{
           [](ShowFile& file) { file.pins.roster.of_teams.erase("blue-1"); },
           [](ShowFile& file) { file.pins.roster.of_teams["blue-1"] = file.pins.roster.of_teams["red-1"]; },
           [](ShowFile& file) { file.pins.roster.of_teams["blue-1"].revision += 1; },
           [](ShowFile& file) { file.pins.workers.begin()->second += 1; },
           [](ShowFile& file) { file.pins.added[id_of("world")] += 1; },
           [](ShowFile& file) { file.text += "# More."; },
           [](ShowFile& file) { file.approval.asked = {id_of("world")}; },
           [](ShowFile& file) { file.approval.is_off_air = true; }})
    EXPECT_NE(verdict("red", alter), "taken");
}

TEST_F(Teams, NoNodePutsTogetherAFileWhosePlantTheShowsKeyHasNotSigned) {
  ShowFile file = rigging();
  Parts parts;
  const FileListing honest = take_apart(file, parts);
  EXPECT_EQ(assemble(honest, parts), file);
  file.text += "# More.";
  FileListing forged = take_apart(file, parts);
  EXPECT_FALSE(is_approved(forged, version.show, show_key.public_key()));
  forged.plant = honest.plant;
  EXPECT_EQ(assemble(forged, parts), std::nullopt);
  file = rigging();
  file.approval.orders_catalogue = true;
  EXPECT_FALSE(is_approved(file, version.show, show_key.public_key()));
}

TEST_F(Teams, ACrewsTokenSeesOneProductionAndEndsWithIt) {
  for (const char* name : {"red-1", "red-2", "blue-1"}) create(name, State::kBooked);
  const std::string hash(64, 'a');
  TeamRequest request = request_for("red-1", {}, {});
  request.tokens["anna"] = CrewToken{hash, true};
  ASSERT_EQ(ask(request).result, Said::kDone);
  EXPECT_EQ(ask(request).result, Said::kConflict);
  const Grant anna = team_grants(*show).at(hash);
  EXPECT_EQ(anna, (Grant{"red:anna", {"red-1"}}));
  EXPECT_TRUE(TokenScope(*show, anna).hides_name("blue-1"));
  move("red-1", State::kEnded);
  EXPECT_THAT(team_grants(*show).at(hash_of_team(key_of_team("red").public_key())).productions,
              ElementsAre("red-1", "red-2"));
  create("red-1", State::kLive);
  EXPECT_FALSE(team_grants(*show).contains(hash));
}

TEST_F(Teams, ADeskKeepsEarlierFilesAndRevisions) {
  const std::uint64_t booked = create("red-1", State::kBooked).production.revision;
  move("red-1", State::kLive);
  apply(plant + "# Second.");
  apply(plant + "# Third.");
  for (const std::uint64_t number : {1, 2, 3}) EXPECT_EQ(earlier_version(records, number)->file.text, plant);
  EXPECT_EQ(earlier_version(records, 4)->file.text, plant + "# Second.");
  EXPECT_EQ(earlier_version(records, 6), std::nullopt);
  EXPECT_EQ(earlier_revision(records, "red-1", booked)->state, State::kBooked);
  EXPECT_EQ(earlier_revision(records, "red-2", booked), std::nullopt);
}

TEST(Names, AnAccentThatIsTypedApartIsTheSameName) {
  const ShowPtr show =
      parse_show(replaced(small_show(), "london", "ma\u0301laga") + "hub = \"m\u00e1laga\"", "a.toml");
  EXPECT_EQ(show->sites.at(show->hub_order.front()).name, "m\u00e1laga");
  EXPECT_EQ(lookup_named(show->nodes, "ma\u0301laga/r1"), &show->nodes.at(id_of("m\u00e1laga/r1")));
  const std::string twice = replaced(small_show(), "cameras = 4", "cameras = [\"\u00e9\", \"e\u0301\"]");
  EXPECT_THAT(refusal([&] { parse_show(twice, "a.toml"); }), HasSubstr("is already named"));
}

}  // namespace
}  // namespace framelock
