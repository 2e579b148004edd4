#include "show/running_show.h"

#include <gtest/gtest-spi.h>
#include <sys/resource.h>

#include <csignal>

#include "show/secrets.h"
#include "show/shows.h"
#include "support/scratch.h"

namespace framelock {
namespace {

using testing::HasSubstr;

/// A venue that is running. Each later `RunningShow` is the same venue, started again.
class LastGoodFile : public testing::Test {
 protected:
  LastGoodFile() {
    scratch.write("show.toml", first);
    start("v1");
    running->note_started();
  }

  bool reload(const std::string& text) {
    scratch.write("show.toml", text);
    return running->reload(std::nullopt, ask);
  }
  void start(const std::string& node) { running.emplace(file, node, ShowTime(), ask); }
  void restart() {
    start("v1");
    running->note_started();
  }
  void expect_running(const std::string& text, const std::string& refusal) {
    EXPECT_EQ(running->show()->digest, parse_show(text, file)->digest);
    EXPECT_EQ(running->refusal().empty(), refusal.empty()) << running->refusal();
    EXPECT_THAT(running->refusal(), HasSubstr(refusal));
  }

  Scratch scratch;
  std::filesystem::path file = scratch / "show.toml";
  std::string first = three_hub_show();
  RoutersWord routers_say;
  RunningShow::Ask ask = [this](const ShowPtr& /*from*/, Id /*self*/, const ShowPtr& /*next*/) {
    return routers_say;
  };
  std::optional<RunningShow> running;
};

TEST_F(LastGoodFile, IsTheLastOneReloadedAndStandsInForABrokenOrMissingFile) {
  const std::string second = first + "[network]\ndelay_ms = 70\n";
  ASSERT_TRUE(reload(second)) << running->refusal();
  EXPECT_FALSE(reload("[[venue"));
  running->note_stopped();
  restart();
  expect_running(second, "show.toml:1");
  std::filesystem::remove(file);
  restart();
  expect_running(second, "No such file");
  EXPECT_TRUE(reload(first));
  expect_running(first, "");
}

TEST_F(LastGoodFile, IsKnownToTheNextStartWhichTakesAnother) {
  scratch.write("show.toml", first + "[network]\ndelay_ms = 70\n");
  start("v1");
  EXPECT_EQ(running->last_show()->digest, parse_show(first, file)->digest);
  EXPECT_NE(running->last_show()->digest, running->show()->digest);
}

TEST_F(LastGoodFile, StandsInAtADeskWhoseNumbersARestartWouldMove) {
  const auto start_desk = [&](const std::string& text) {
    scratch.write("show.toml", text);
    start("london/desk");
    running->note_started();
    running->note_stopped();
  };
  const std::string lit = replaced(small_show(), "desk = {", R"(desk = { tally = { to = "10.2.1.9:8900" },)");
  start_desk(lit);
  const std::string five = replaced(lit, "cameras = 4", "cameras = 5");
  start_desk(five);
  expect_running(lit, "v2/cam1 would go from number 4 to 5");
  const std::string listed = replaced(five, "desk = {", R"(desk = { numbering.cameras = ["*", "v1/cam5"],)");
  start_desk(listed);
  expect_running(listed, "");
}

TEST_F(LastGoodFile, KeepsItsHostsForARestartWhileTheNameServerIsDown) {
  scratch.write("show.toml", replaced(first, "10.1.1.1:7000", "wembley.example:7000"));
  running.emplace(file, "v1", ShowTime(), ask, "",
                  [](const std::string& /*name*/) { return std::vector{*Address::parse_ip("10.1.1.1")}; });
  running->note_started();
  for (int restart = 0; restart < 2; ++restart) {
    running.emplace(file, "v1", ShowTime(), ask, "",
                    [](const std::string& /*name*/) { return std::nullopt; });
    running->note_started();
    expect_running(first, "");
  }
}

TEST_F(LastGoodFile, StandsInForAChangeNotAllowedOnAirUntilAPersonStopsTheNode) {
  const std::string narrower = first + "[network]\nmtu = 1400\n";
  EXPECT_FALSE(reload(narrower));
  for (int crash = 0; crash < 2; ++crash) {
    restart();
    expect_running(first, "MTU cannot change on air");
  }
  running->note_stopped();
  restart();
  expect_running(narrower, "");
}

TEST_F(LastGoodFile, StandsInAfterACrashForAChangeNotAllowedOnAirThatNobodyReloaded) {
  for (const std::string& other : {first + "[video]\nfps = 25\n", "stores = \"bigger\"\n" + first}) {
    scratch.write("show.toml", other);
    restart();
    expect_running(first, "The new show file is refused");
  }
}

TEST_F(LastGoodFile, GivesWayAfterACrashOnceTheStoresHaveReallyMoved) {
  namespace fs = std::filesystem;
  const auto with_stores = [&](const std::string& folder) { return "stores = \"" + folder + "\"\n" + first; };
  const auto expect_start_in = [&](const std::string& node, const std::string& folder) {
    start(node);
    EXPECT_EQ(lookup_named(running->show()->nodes, node)->store, scratch / folder / node);
  };
  const Show show = *running->show();
  const std::string router = show.name_of(show.productions.begin()->second.routers[0]);
  const auto is_desk = [&](Id id) { return show.nodes.at(id).role == Role::kDesk; };
  const std::string desk = show.name_of(*std::ranges::find_if(show.node_order, is_desk));
  scratch.write("show.toml", with_stores("small"));
  for (const std::string& node : {router, desk}) {
    start(node);
    running->note_started();
  }
  fs::create_directories(scratch / "small" / router);
  scratch.write("small/" + router + "/schedule.db", "takes");
  scratch.write("show.toml", with_stores("large"));
  for (const std::string& node : {router, desk}) expect_start_in(node, "small");

  fs::copy(scratch / "small", scratch / "large", fs::copy_options::recursive);
  for (const std::string& node : {router, desk}) expect_start_in(node, "large");
  scratch.write("small/" + router + "/schedule.db-wal", "a later take");
  for (const std::string& node : {router, desk}) expect_start_in(node, "small");

  fs::remove_all(scratch / "small");
  for (const std::string& node : {router, desk}) expect_start_in(node, "large");
  scratch.write("show.toml", with_stores("large") + "[network]\nmtu = 1400\n");
  routers_say = {.is_old_on_air = true};
  expect_start_in(router, "small");
}

TEST_F(LastGoodFile, GivesWayIfItCannotStartUnlessTheRoutersAreOnAirOnIt) {
  const std::string narrower = first + "[network]\nmtu = 1400\n";
  scratch.write("show.toml", narrower);
  restart();
  EXPECT_FALSE(running->give_way()) << "it has started";
  routers_say = {.is_old_on_air = true};
  start("v1");
  EXPECT_FALSE(running->give_way());
  routers_say = {};
  start("v1");
  EXPECT_TRUE(running->give_way());
  expect_running(narrower, "");
  EXPECT_FALSE(running->give_way());
  start("v1");
  expect_running(first, "MTU cannot change on air");  // Neither could start, so nothing has changed.
}

TEST_F(LastGoodFile, StandsInAfterAnOrderlyStopWhileTheRoutersAreOnAirOnIt) {
  scratch.write("show.toml", first + "[network]\nmtu = 1400\n");
  running->note_stopped();
  routers_say = {.is_old_on_air = true};
  restart();
  expect_running(first, "MTU cannot change on air");
}

TEST_F(LastGoodFile, KnownBugStandsInAfterAnOrderlyStopWhileTheRoutersCannotBeReached) {
  const std::string narrower = first + "[network]\nmtu = 1400\n";
  ASSERT_FALSE(reload(narrower));
  running->note_stopped();
  routers_say = {"they do not say"};
  restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(running->refusal(), ""), "refusal");
}

TEST_F(LastGoodFile, KnownBugAStartThatWaitsOverNewLayersTakesTheReloadThatPutsThemBack) {
  scratch.write("show.toml", small_show() + "layers = 2\n");
  running->note_stopped();
  restart();
  ASSERT_EQ(running->show()->outputs.begin()->second.initial.size(), 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reload(small_show())) << running->refusal(), "number of layers");
}

TEST_F(LastGoodFile, GivesWayToAnyFileThatTheRoutersRun) {
  const std::string narrower = first + "[network]\nmtu = 1400\n";
  EXPECT_FALSE(reload(narrower));
  routers_say = {.is_taken = true};
  restart();
  expect_running(narrower, "");
}

TEST_F(LastGoodFile, StillWaitsToFollowTheRoutersAfterAReloadOfTheSameFile) {
  const std::string narrower = first + "[network]\nmtu = 1400\n";
  scratch.write("show.toml", narrower);
  restart();
  const ShowPtr awaited = running->put_off();
  ASSERT_TRUE(awaited);
  EXPECT_FALSE(reload(narrower));
  EXPECT_EQ(running->put_off(), awaited);
  EXPECT_TRUE(reload(first));
  EXPECT_FALSE(running->put_off());
}

TEST_F(LastGoodFile, KeepsACameraWhileTheRoutersAreSilentAndThenFollowsThem) {
  const std::string fewer = replaced(first, "cameras = 4", "cameras = 3");
  scratch.write("show.toml", fewer);
  routers_say = {"they do not say"};
  for (const bool is_orderly : {false, true}) {
    if (is_orderly) running->note_stopped();
    restart();
    expect_running(first, "they do not say");
  }
  ASSERT_TRUE(running->put_off());
  EXPECT_TRUE(running->follow(std::nullopt));
  expect_running(fewer, "");
}

TEST_F(LastGoodFile, KnownBugStandsInAfterAPowerCutForAnEditThatRemovesAnOutput) {
  routers_say = {"they do not say"};
  for (const std::string& text : {small_show(), replaced(small_show(), "outputs = 3", "outputs = 2")}) {
    scratch.write("show.toml", text);
    start("london/r1");
    running->note_started();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(running->show()->digest, parse_show(small_show(), file)->digest),
                          "digest");
}

TEST_F(LastGoodFile, IsNeverOneWhoseSecretsAreNotThere) {
  write_missing_bundles(*running->show());
  EXPECT_FALSE(reload("secrets = \"secret\"\n" + first));
  running->note_stopped();
  restart();
  expect_running(first, "v1.bundle");
  EXPECT_EQ(running->show()->secrets, scratch / "secrets");
}

TEST_F(LastGoodFile, KeepsItsHostsWhenANameGainsASecondAddress) {
  scratch.write("show.toml", replaced(first, "10.1.1.1:7000", "wembley.example:7000"));
  std::vector<Address> addresses;
  for (const char* ip : {"10.1.1.1", "10.1.1.2"}) {
    addresses.push_back(*Address::parse_ip(ip));
    running.emplace(file, "v1", ShowTime(), ask, "", [&](const std::string& /*name*/) { return addresses; });
    running->note_started();
  }
  expect_running(first, "has several addresses");
}

TEST_F(LastGoodFile, GivesWayAfterACrashToTheSameFileWithNewAddressesForItsNames) {
  const std::string named = replaced(replaced(small_show(), "10.2.1.1:7000", "hub.example:7001"),
                                     "10.2.1.2:7000", "hub.example:7100");
  const auto start_at = [&](const char* ip) {
    running.emplace(file, "london/r1", ShowTime(), ask, "",
                    [&](const std::string& /*name*/) { return std::vector{*Address::parse_ip(ip)}; });
    running->note_started();
  };
  scratch.write("show.toml", named);
  start_at("10.2.1.1");
  start_at("10.2.1.2");
  EXPECT_EQ(running->refusal(), "");
}

TEST_F(LastGoodFile, TellsWhichProcessHasComeUpOnWhichText) {
  EXPECT_TRUE(RunningShow::has_started(file, "v1", getpid()));
  EXPECT_FALSE(RunningShow::has_started(file, "v1", getppid()));
  routers_say = {"it is on air"};
  EXPECT_FALSE(reload(replaced(first, "cameras = 4", "cameras = 3")));
  EXPECT_TRUE(RunningShow::runs(file, "v1", first));
}

/// While it lasts, this process can make files but put nothing in them.
class FullDisk {
 public:
  FullDisk() {
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit none{0, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &none);
  }
  ~FullDisk() {
    setrlimit(RLIMIT_FSIZE, &before_);
    static_cast<void>(std::signal(SIGXFSZ, handler_));
  }

 private:
  sighandler_t handler_ = std::signal(SIGXFSZ, SIG_IGN);
  rlimit before_{};
};

TEST_F(LastGoodFile, DoesNotUndoAReloadThatAFullDiskCouldNotSave) {
  const std::string second = replaced(first, "cameras = 4", "cameras = 3");
  scratch.write("show.toml", second);
  {
    const FullDisk full;
    running->reload(std::nullopt, ask);
  }
  EXPECT_TRUE(RunningShow::runs(file, "v1", second));
  EXPECT_FALSE(RunningShow::runs(file, "v1", first));
  routers_say = {"no router answers"};
  restart();
  expect_running(second, "");
}

TEST_F(LastGoodFile, KnowsOfACrashAfterAStartOnAFullDisk) {
  running->note_stopped();
  {
    const FullDisk full;
    restart();
  }
  EXPECT_TRUE(RunningShow::has_crashed(file, "v1"));
  running->note_stopped();
  EXPECT_FALSE(RunningShow::has_crashed(file, "v1"));
}

TEST_F(LastGoodFile, CanBeFoundWithoutANodesName) {
  scratch.write("show.toml", "[[venue");
  EXPECT_EQ(RunningShow::last_good(file)->digest, running->show()->digest);
  EXPECT_EQ(RunningShow::last_good(scratch / "other.toml"), nullptr);
}

TEST_F(LastGoodFile, GivesWayToAFileThatOnlyNeededARestart) {
  const std::string moved = replaced(first, "name = \"v1\"", "name = \"v1\"\nmetrics = \"127.0.0.1:9100\"");
  EXPECT_FALSE(reload(moved));
  expect_running(first, "must be restarted");
  restart();
  expect_running(moved, "");
}

TEST_F(LastGoodFile, ARenamedNodeStartsUnderAnyNameThatItHasHad) {
  const auto named = [&](const std::string& name) {
    return replaced(first, "name = \"v1\"", "id = \"v1\"\nname = \"" + name + "\"");
  };
  ASSERT_TRUE(reload(named("lyon")));
  start("lyon");
  running->note_started();
  ASSERT_TRUE(reload(named("paris")));
  running->note_stopped();
  for (const char* name : {"v1", "lyon", "paris"}) {
    start(name);
    EXPECT_EQ(running->node_name(), "paris");
    expect_running(named("paris"), "");
  }
  scratch.write("show.toml", "[[venue");
  for (const char* name : {"lyon", "paris"}) {
    start(name);
    EXPECT_EQ(running->node_name(), "paris");
    expect_running(named("paris"), "show.toml:1");
  }
  scratch.write("fresh.toml", named("paris"));
  EXPECT_EQ(RunningShow(scratch / "fresh.toml", "v1", ShowTime(), ask).node_name(), "paris");
}

TEST_F(LastGoodFile, ARenamedNodeStaysItselfWhenAnotherGetsItsOldName) {
  write_missing_bundles(*running->show());
  const std::string lyon = replaced(first, "name = \"v1\"", "id = \"v1\"\nname = \"lyon\"");
  ASSERT_TRUE(reload(lyon));
  ASSERT_TRUE(reload(lyon + replaced(venue_text(3, 1), "name = \"v3\"", "id = \"v3\"\nname = \"v1\"")));
  restart();
  EXPECT_EQ(running->node_name(), "lyon");
}

TEST_F(LastGoodFile, KnownBugARenamedNodeStaysItselfBesideTheBundleOfTheOneWithItsOldName) {
  write_missing_bundles(*running->show());
  const std::string lyon = replaced(first, "name = \"v1\"", "id = \"v1\"\nname = \"lyon\"");
  ASSERT_TRUE(reload(lyon));
  ASSERT_TRUE(reload(lyon + replaced(venue_text(3, 1), "name = \"v3\"", "id = \"v3\"\nname = \"v1\"")));
  write_missing_bundles(*running->show());
  restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(running->node_name(), "lyon"), "lyon");
}

TEST_F(LastGoodFile, StandsInForAFileThatLacksTheNodeUntilAPersonStopsIt) {
  const std::string without = replaced(first, "name = \"v1\"", "name = \"lyon\"");
  scratch.write("show.toml", without);
  restart();
  expect_running(first, "v1 is no longer in the show");
  running->note_stopped();
  start("v1");
  expect_running(without, "");
}

TEST_F(LastGoodFile, KnownBugForgetsACrashOnceTheNodeHasRunFromAnotherFile) {
  const std::string narrower = first + "[network]\nmtu = 1400\n";
  scratch.write("new.toml", narrower);
  running.emplace(scratch / "new.toml", "v1", ShowTime(), ask);
  EXPECT_TRUE(RunningShow::has_crashed(file, "v1")) << "it has yet to come up";
  running->note_started();
  EXPECT_TRUE(RunningShow::has_crashed(scratch / "new.toml", "v1"));
  running->note_stopped();
  std::filesystem::rename(scratch / "new.toml", file);
  restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(running->refusal(), ""), "MTU cannot change on air");
}

TEST_F(LastGoodFile, RemembersACrashThoughTheNodeHasRunByALinkToItsFile) {
  std::filesystem::create_symlink("show.toml", scratch / "live.toml");
  running.emplace(scratch / "live.toml", "v1", ShowTime(), ask);
  running->note_started();
  scratch.write("show.toml", first + "[network]\nmtu = 1400\n");
  EXPECT_TRUE(RunningShow::has_crashed(file, "v1"));
  restart();
  expect_running(first, "MTU cannot change on air");
}

TEST_F(LastGoodFile, RemembersACrashWhateverOtherNodesAndShowsRun) {
  const auto run = [&](const std::string& text, const std::string& node) {
    scratch.write("other.toml", text);
    RunningShow other(scratch / "other.toml", node, ShowTime(), ask);
    other.note_started();
    other.note_stopped();
    EXPECT_EQ(other.refusal(), "");
    EXPECT_TRUE(RunningShow::has_crashed(file, "v1")) << text;
  };
  run(first, "v2");
  run("stores = \"rehearsal\"\n" + first, "v1");
  run(replaced(first, "10.1.1.1:7000", "10.1.1.1:7100"), "v1");
  run(replaced(first, "name = \"" + running->show()->name, "name = \"another"), "v1");
}

TEST_F(LastGoodFile, BelongsToOneNodeOfOneShow) {
  scratch.write("show.toml", "[[venue");
  scratch.write("other.toml", "[[venue");
  EXPECT_THROW(RunningShow(file, "v2", ShowTime(), ask), InputError);
  EXPECT_THROW(RunningShow(scratch / "other.toml", "v1", ShowTime(), ask), InputError);
}

}  // namespace
}  // namespace framelock
