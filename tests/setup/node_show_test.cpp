// What a node starts on, and what it makes of edits, reloads and new versions. The catalogue here takes any
// file.
#include "setup/node_show.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "io/host_name.h"
#include "io/store.h"
#include "migration/notes.h"
#include "setup/founding.h"
#include "show/change.h"
#include "show/private_file.h"
#include "show/secrets.h"
#include "show/setting.h"
#include "show/shows.h"
#include "show/version_mark.h"
#include "support/scratch.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;
using Step = NodeShow::Step;
using testing::HasSubstr;

const std::vector<std::string> kRouters{"london/r1", "london/r2", "london/r3"};

/// A show in one folder, not yet founded. `node` is the one process that is running.
class NewFolder : public testing::Test {
 protected:
  NewFolder() {
    spdlog::set_level(spdlog::level::off);
    edit(first);
  }

  void edit(const std::string& text) {
    scratch.write("show.toml", text);
    refusal([&] { write_missing_bundles(*parse_show(text, file)); });
  }
  static Role role_of(const std::string& name) {
    return name.find("/r") == std::string::npos ? (name.ends_with("desk") ? Role::kDesk : Role::kVenue)
           : name.ends_with("receiver")         ? Role::kReceiver
                                                : Role::kRouter;
  }
  /// Any that was running has crashed.
  void start(const std::string& name) {
    node.reset();
    node.emplace(file, name, role_of(name), std::nullopt, names);
    node->note_started();
    request = node->next_request(std::nullopt);
  }
  void stop() {
    node->note_stopped();
    node.reset();
  }
  Step reload(const std::string& text) {
    edit(text);
    const Step step = node->reread();
    request = node->next_request(std::nullopt);
    return step;
  }
  /// The catalogue takes the node's request.
  Step commit() {
    EXPECT_EQ(request.value().approval.follows, in_force.number);
    EXPECT_TRUE(is_approved(*request, node->identity().id, node->identity().key));
    in_force = {node->identity().id, in_force.number + 1, *request};
    node->hear({ApplyResult::kApplied, in_force.number});
    const Step step = node->take(in_force);
    request = node->next_request(std::nullopt);
    return step;
  }
  /// From another file, as `framelock apply` would.
  void apply_elsewhere(const std::string& text) {
    const fs::path other = scratch.write("other.toml", text);
    write_missing_bundles(*load_show(other));
    const ShowKey key = read_show_key(scratch / "secrets").value();
    in_force = {key.id, in_force.number + 1, prepare_change(in_force, other, key, {.is_off_air = true}).file};
  }
  void lose_key() { fs::rename(scratch / "secrets/show.key", scratch / "show.key"); }

  std::string alarms() const {
    std::string all;
    for (const Alarm& alarm : node->alarms(true)) all += alarm.kind + ": " + alarm.text;
    return all;
  }
  void expect_running(const std::string& text, const std::string& alarm) {
    EXPECT_EQ(node->version().file.text, text);
    EXPECT_EQ(alarms().empty(), alarm.empty()) << alarms();
    EXPECT_THAT(alarms(), HasSubstr(alarm));
  }

  Scratch scratch;
  fs::path file = scratch / "show.toml";
  std::string first = small_show();
  std::string narrower = first + "[network]\nmtu = 1400\n";
  std::string farther = first + "[network]\ndelay_ms = 70\n";
  NameService names = [](const std::string& /*name*/) { return std::vector{*Address::parse_ip("10.1.1.1")}; };
  Version in_force;
  std::optional<NodeShow> node;
  std::optional<ShowFile> request;
};

/// Its routers have run and been stopped, and its gateway v1 is running.
class Folder : public NewFolder {
 protected:
  void SetUp() override {
    start("london/r1");
    commit();
    for (const std::string& router : kRouters) run_and_stop(router);
    start("v1");
    node->take(in_force);
  }
  void run_and_stop(const std::string& name) {
    start(name);
    node->take(in_force);
    stop();
  }
};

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

TEST_F(NewFolder, IsFoundedByARouterBesideTheKeyAndOnlyOnce) {
  start("v1");
  EXPECT_FALSE(request);
  EXPECT_THAT(alarms(), HasSubstr("no_version"));
  start("london/r1");
  commit();
  expect_running(first, "");

  node.reset();
  fs::remove_all(scratch / "stores");
  start("london/r1");
  EXPECT_FALSE(request) << "an empty store is no first start";
  EXPECT_THAT(alarms(), HasSubstr("has yet to be founded"));
  EXPECT_THAT(alarms(), HasSubstr("framelock apply --force --start-catalogue"));
}

TEST_F(NewFolder, IsNotFoundedWithoutItsKey) {
  lose_key();
  start("london/r1");
  EXPECT_FALSE(request);
}

TEST_F(NewFolder, ResumesItsFoundingWithTheSameFileAndThenTakesTheEdit) {
  start("london/r1");
  const ShowFile noted = request.value();
  edit(farther);
  start("london/r2");
  EXPECT_EQ(request, noted);
  node->hear({ApplyResult::kUnknown});
  EXPECT_EQ(node->next_request(std::nullopt), noted);
  commit();
  expect_running(first, "show_differs");
  reload(farther);
  commit();
  expect_running(farther, "");
}

TEST_F(NewFolder, FinishesItsFoundingBeforeItAppliesAnEdit) {
  start("london/r1");
  in_force = {node->identity().id, 1, request.value()};
  // A start applies an edit only after every router has stopped.
  for (const std::string& router : kRouters) {
    start(router);
    node->take(in_force);
    stop();
  }
  edit(farther);
  start("london/r1");
  EXPECT_EQ(request, in_force.file);
  node->hear({ApplyResult::kApplied, 1});
  EXPECT_EQ(node->next_request(std::nullopt).value().text, farther);
  EXPECT_TRUE(is_founded(scratch / "secrets"));
}

TEST_F(NewFolder, WaitsWithAnAlarmUntilTheNoteOfItsFoundingCanBeWritten) {
  {
    const FullDisk full;
    start("london/r1");
    EXPECT_FALSE(request);
    EXPECT_THAT(alarms(), HasSubstr("The show cannot be founded"));
  }
  EXPECT_TRUE(node->next_request(std::nullopt));
}

/// An earlier release has run `first` here.
class OldFolder : public NewFolder {
 protected:
  void leave_copy() const {
    write_private_file(migration::last_good_file(scratch / "stores", file, "london/r2"), first);
  }
  void leave_store() const {
    fs::create_directories(store.parent_path());
    fs::copy(SOURCE_DIR "/tests/store/fixtures/rich-show-1.0.0/schedule.db", store);
  }
  std::string verdict_on(const std::string& text, const std::string& router = "london/r1") {
    edit(text);
    return refusal([&] { start(router); });
  }
  std::string objection_to(const std::string& text) const {
    return node->upgrade_guard().value().objection_to(pack_show_text(text)).value_or("");
  }

  fs::path store = scratch / "stores/london/r1/schedule.db";
  std::string renamed = replaced(first, "name = \"world\"", "name = \"final\"");
};

TEST_F(OldFolder, StartsNoRouterOnAFileThatTakesFromTheLastGoodOne) {
  leave_copy();
  leave_store();
  EXPECT_THAT(verdict_on(replaced(first, "outputs = 3", "outputs = 2")), HasSubstr("takes an output"));
  EXPECT_THAT(verdict_on(renamed), HasSubstr("lacks the production world"));
  EXPECT_THAT(verdict_on("stores = \"large\"\n" + first), HasSubstr("leaves the store"));
  EXPECT_EQ(verdict_on(replaced(farther, "outputs = 3", "outputs = 5")), "nothing was refused");
  EXPECT_TRUE(request);
}

TEST_F(OldFolder, LeavesItToTheFoundingIfARouterMayOnlyHaveMissedTheLastEdit) {
  leave_copy();
  EXPECT_THAT(verdict_on(renamed, "london/r2"), HasSubstr("If only this router was off"));
  const std::string edited = replaced(first, "outputs = 3", "outputs = 2");
  ASSERT_EQ(verdict_on(edited, "london/r2"), "nothing was refused");
  EXPECT_THAT(objection_to(edited), HasSubstr("takes an output"));
}

TEST_F(OldFolder, StartsNoRouterOnAFileThatLacksWhatItsStoreHasLockedOrBooked) {
  leave_store();
  EXPECT_THAT(
      verdict_on(replaced(first, "outputs = 3", R"(output = [{ name = "out1" }, { name = "out3" }])")),
      HasSubstr("lacks an output of world that engineer has locked"));
  EXPECT_THAT(verdict_on(replaced(first, "\"v2\"", "\"v9\"")), HasSubstr("that engineer has booked"));
  EXPECT_EQ(verdict_on(first), "nothing was refused");
}

TEST_F(OldFolder, IsNotFoundedByARouterThatHasTheFirstReleasesBundleAndNoneOfItsStores) {
  const fs::path bundle = scratch / "secrets/london/r1.bundle";
  fs::remove_all(scratch / "secrets");
  for (const std::string& router : kRouters) {
    write_private_file(scratch / "secrets" / (router + ".bundle"),
                       "version = 1\ncircle = 0\nsecret = \"" + std::string(64, 'a') + "\"\n");
  }
  const auto objection_at = [&](const std::string& router, const std::string& stores) {
    const std::string text = "stores = \"" + stores + "\"\n" + first;
    EXPECT_EQ(verdict_on(text, router), "nothing was refused");
    return objection_to(text);
  };
  store = scratch / "old/london/r2/schedule.db";
  leave_store();
  EXPECT_THAT(objection_at("london/r2", "new"), HasSubstr("has no schedule of that release"));
  EXPECT_THAT(objection_at("london/r1", "old"), HasSubstr("has no schedule of that release"));
  fs::remove(bundle);
  EXPECT_EQ(objection_at("london/r1", "old"), "");
  EXPECT_EQ(objection_at("london/r2", "old"), "");
}

TEST_F(OldFolder, GoesByItsStoresIfNoFileWasKept) {
  leave_store();
  EXPECT_THAT(verdict_on(renamed), HasSubstr("has the production final, of which the store"));
  EXPECT_THAT(verdict_on("stores = \"large\"\n" + first), HasSubstr("leaves the store"));
  EXPECT_THAT(verdict_on(replaced(first, "name = \"london\"", "name = \"paris\""), "paris/r1"),
              HasSubstr("leaves the store"));
  EXPECT_EQ(verdict_on(farther), "nothing was refused");
}

TEST_F(OldFolder, ObjectsToAFoundingFromElsewhereEvenOnceItsStoreHasBeenMigrated) {
  leave_store();
  lose_key();
  start("london/r1");
  { const SqliteStore opened(store.parent_path(), real_platform(), *node->show()); }
  start("london/r1");
  EXPECT_THAT(objection_to(renamed), HasSubstr("lacks the production world"));
  EXPECT_EQ(objection_to(farther), "");
}

TEST_F(OldFolder, HasNoSayInTheFoundingOfAnotherShow) {
  leave_copy();
  start("london/r1");
  commit();
  become_another_show(*node->show());
  EXPECT_EQ(verdict_on(renamed), "nothing was refused");
}

TEST_F(NewFolder, IsFoundedOnAMendedFileAfterARefusal) {
  start("london/r1");
  node->hear({ApplyResult::kRefused, 0, {"it lacks a production"}});
  edit(farther);
  start("london/r1");
  EXPECT_EQ(request.value().text, farther);
}

TEST_F(Folder, StartsOnItsLastVersionWhateverHasBecomeOfTheFile) {
  reload(farther);
  commit();
  reload("[[venue");
  expect_running(farther, "show.toml:1");
  stop();
  start("v1");
  expect_running(farther, "show.toml:1");
  fs::remove(file);
  start("v1");
  expect_running(farther, "");
  reload(first);
  commit();
  expect_running(first, "");
}

TEST_F(Folder, AppliesNothingAtAStartAfterACrash) {
  const std::map<std::string, std::string> alarm_for{
      {narrower, "MTU cannot change on air"},
      {first + "[video]\nfps = 25\n", "fps cannot change on air"},
      {replaced(first, "outputs = 3", "outputs = 2"), "show_differs"},
      {replaced(first, "name = \"v1\"", "name = \"lyon\""), "show_differs"}};
  for (const char* name : {"london/r1", "v1"}) {
    edit(first);
    start(name);
    for (const auto& [text, alarm] : alarm_for) {
      edit(text);
      start(name);
      EXPECT_FALSE(request);
      expect_running(first, alarm);
    }
  }
}

TEST_F(Folder, TakesAChangeThatIsNotAllowedOnAirOnlyOnceEveryRouterHasBeenStopped) {
  reload(narrower);
  expect_running(first, "MTU cannot change on air");
  stop();
  start("v1");
  EXPECT_FALSE(request) << "only a router applies a file at its start";

  edit(first);
  start("london/r2");
  edit(narrower);
  start("london/r1");
  EXPECT_FALSE(request);
  expect_running(first, "MTU cannot change on air");
  stop();
  start("london/r2");
  stop();

  start("london/r1");
  const ShowFile asked = request.value();
  EXPECT_TRUE(asked.approval.is_off_air);
  start("london/r2");
  EXPECT_EQ(request, asked) << "all three ask for the same";
  EXPECT_EQ(commit(), Step::kRestart);
  expect_running(narrower, "");
  start("london/r2");
  EXPECT_TRUE(node->follows_crash());
}

TEST_F(Folder, AppliesNothingOnANewStore) {
  node.reset();
  fs::remove_all(scratch / "stores");
  edit(farther);
  start("london/r1");
  node->take(in_force);
  EXPECT_FALSE(node->next_request(std::nullopt));
  expect_running(first, "show_differs");
}

TEST_F(Folder, NeverUndoesAnothersChange) {
  apply_elsewhere(farther);
  EXPECT_EQ(node->take(in_force), Step::kReload);
  expect_running(farther, "");
  reload(first);
  EXPECT_FALSE(request);
  expect_running(farther, "");
  reload(replaced(first, "outputs = 3", "outputs = 4"));
  EXPECT_FALSE(request);
  expect_running(farther, "show_refused");

  reload(farther);
  expect_running(farther, "");
  reload(replaced(farther, "outputs = 3", "outputs = 4"));
  EXPECT_TRUE(request);
}

TEST_F(Folder, ReloadsNoOldCopyThatHasReplacedAFileWhichWasApplied) {
  apply_elsewhere(farther);
  const std::string marked = with_mark(farther, in_force.show, in_force.number);
  edit(marked);
  node->take(in_force);
  expect_running(farther, "");
  reload(replaced(first, "outputs = 3", "outputs = 4"));
  EXPECT_FALSE(request);
  expect_running(farther, "set network: delay_ms = 70");
  reload(replaced(marked, "delay_ms = 70", "delay_ms = 60"));
  EXPECT_TRUE(request);
}

TEST_F(Folder, AFileThatWasReloadedMayBeEditedAndAppliedButNoOldCopyOfIt) {
  reload(farther);
  commit();
  const auto undone = [&](const fs::path& path) {
    return prepare_change(in_force, path, read_show_key(scratch / "secrets").value(), {.host = host_name()})
        .undone;
  };
  edit(first);
  EXPECT_THAT(undone(file), testing::IsEmpty());
  EXPECT_THAT(undone(scratch.write("copy.toml", first)), testing::ElementsAre(HasSubstr("delay_ms = 70")));
}

TEST_F(Folder, AsksAgainAfterAnotherFileHasBeenRefusedButNotAfterItHasBeenApplied) {
  reload(farther);
  node->hear({ApplyResult::kOvertaken, 3});
  EXPECT_FALSE(node->next_request(std::nullopt));
  in_force.number = 3;
  node->take(in_force);
  EXPECT_EQ(node->next_request(std::nullopt).value().approval.follows, 3);

  node->hear({ApplyResult::kOvertaken, 4});
  apply_elsewhere(narrower);
  node->take(in_force);
  EXPECT_FALSE(node->next_request(std::nullopt));
  expect_running(narrower, "show_refused");
}

TEST_F(Folder, SharesTheVerdictOnAFileThatAnotherNodeHasProposedAndAsksAgainAtTheNextReload) {
  const std::string fewer = replaced(first, "cameras = 4", "cameras = 3");
  reload(fewer);
  EXPECT_THAT(request.value().approval.asked, testing::ElementsAre(id_of("world")));
  const ShowFile proposed = *request;
  start("london/desk");
  node->take(in_force);
  node->take({in_force.show, 2, in_force.file, proposed});
  reload(fewer);
  EXPECT_EQ(request, proposed);

  node->hear({ApplyResult::kRefused, 3, {"v1/cam4 is on air"}});
  in_force.number = 3;
  node->take(in_force);
  expect_running(first, "v1/cam4 is on air");
  reload(fewer);
  commit();
  expect_running(fewer, "");
}

TEST_F(Folder, RefusesAFileThatMovesPanelsNumbersEvenOffAir) {
  const std::string lit =
      replaced(first, "desk = {", R"(desk = { numbering.cameras = ["*"], tally = { to = "10.2.1.9:8900" },)");
  reload(lit);
  commit();
  for (const std::string& router : kRouters) run_and_stop(router);
  const std::string five = replaced(lit, "cameras = 4", "cameras = 5");
  edit(five);
  start("london/r1");
  expect_running(lit, "v2/cam1 would go from number 4 to 5");
  reload(replaced(five, R"(["*"])", R"(["*", "v1/cam5"])"));
  EXPECT_TRUE(request);
}

TEST_F(Folder, RefusesAFileWhoseSecretsAreNotThere) {
  scratch.write("show.toml", "secrets = \"secret\"\n" + first);
  node->reread();
  expect_running(first, "v1.bundle");
  stop();
  start("v1");
  expect_running(first, "v1.bundle");
  EXPECT_EQ(node->show()->secrets, scratch / "secrets");

  scratch.write("show.toml", first + venue_text(3, 1));
  node->reread();
  EXPECT_FALSE(node->next_request(std::nullopt));
  expect_running(first, "v3.bundle");
}

TEST_F(Folder, AppliesANewSlateUnderAnOldName) {
  const std::string with_slate = first + "fallback = \"slate.png\"\n";
  for (const char* picture : {"one", "two"}) {
    scratch.write("slate.png", picture);
    reload(with_slate);
    commit();
    EXPECT_EQ(node->show()->stills.at(id_of("still/slate.png")).bytes, Buffer(picture, picture + 3));
  }
  fs::remove(scratch / "slate.png");
  reload(with_slate);
  EXPECT_FALSE(request) << "a version keeps the slate that has gone from the folder";
}

/// Its gateway v1 and its first two routers have names.
class NamedFolder : public Folder {
 protected:
  NamedFolder() {
    for (const auto& [name, ip] : zone) first = replaced(first, ip + ":", name + ":");
    names = [this](const std::string& name) {
      ++questions;
      std::vector<Address> addresses;
      for (const auto& [known, ip] : zone) {
        if (known == name) addresses.push_back(Address::parse_ip(ip).value());
      }
      return addresses;
    };
    edit(first);
  }
  Step follow(bool do_peers_answer) {
    return node->follow_names(names, [=](const NodeConfig& /*peer*/) { return do_peers_answer; });
  }
  std::string ip_of(const char* name) const {
    return node->show()->nodes.at(id_of(name)).paths.at(1).address.ip_string();
  }

  std::multimap<std::string, std::string> zone{
      {"wembley", "10.1.1.1"}, {"r1", "10.2.1.1"}, {"r2", "10.2.1.2"}};
  int questions = 0;
};

TEST_F(NamedFolder, AsksNothingAtAStartAndKeepsNamesThatHaveGoneOrAreUnsure) {
  zone = {{"r1", "10.9.1.1"}, {"r1", "10.9.1.2"}};
  questions = 0;
  start("v1");
  reload(first);
  EXPECT_EQ(questions, 0);
  EXPECT_EQ(follow(false), Step::kNone);
  EXPECT_EQ(ip_of("london/r1") + " " + ip_of("v1"), "10.2.1.1 10.1.1.1");
  EXPECT_EQ(alarms(), "");
}

TEST_F(NamedFolder, FollowsPeersOnceTheyAreSilentAndRemembersWhere) {
  std::swap(zone.find("r1")->second, zone.find("r2")->second);
  EXPECT_EQ(follow(true), Step::kNone);
  EXPECT_EQ(follow(false), Step::kReload);
  EXPECT_EQ(ip_of("london/r1"), "10.2.1.2");
  zone.clear();
  start("v1");
  EXPECT_EQ(ip_of("london/r1"), "10.2.1.2");
}

TEST_F(NamedFolder, AppliesAChangeAfterTwoRoutersHaveMovedAndBindsNoAddressThatItLacks) {
  zone = {{"wembley", "192.0.2.9"}, {"r1", "192.0.2.1"}, {"r2", "192.0.2.2"}};
  reload(replaced(first, "outputs = 3", "outputs = 4"));
  EXPECT_EQ(commit(), Step::kReload);
  zone.clear();  // The version has told it.
  EXPECT_EQ(follow(false), Step::kReload);
  EXPECT_EQ(ip_of("london/r2") + " " + ip_of("v1"), "192.0.2.2 10.1.1.1");
}

TEST_F(NamedFolder, WaitsForANewNodesNameAndRefusesASlipInAnother) {
  reload(replaced(first, "r1:", "rl:"));
  EXPECT_THAT(alarms(), HasSubstr("rl is not a known host"));
  edit(small_show() + venue_text(3, 1));
  reload(first + replaced(venue_text(3, 1), "10.1.3.1", "anfield"));
  commit();
  EXPECT_THAT(alarms(), HasSubstr("name_unknown: anfield"));
  zone.emplace("anfield", "10.1.3.1");
  EXPECT_EQ(follow(false), Step::kReload);
  EXPECT_EQ(ip_of("v3") + alarms(), "10.1.3.1");
}

TEST_F(NamedFolder, FollowsTheNameOfItsOwnMetricsThoughNoVersionHasIt) {
  lose_key();
  zone.emplace("monitored", "127.0.0.2");
  edit(replaced(first, "name = \"v1\"", "name = \"v1\"\nmetrics = \"monitored:9100\""));
  start("v1");
  zone.find("monitored")->second = "127.0.0.3";
  EXPECT_EQ(follow(false), Step::kRestart);
  EXPECT_EQ(node->self().metrics.to_string(), "127.0.0.3:9100");
  zone.clear();
  for (const bool has_copy : {true, false}) {
    if (!has_copy) fs::remove(file);
    start("v1");
    EXPECT_EQ(node->self().metrics.to_string(), "127.0.0.3:9100");
  }
}

TEST_F(NamedFolder, DoesNotGoBackToTheOldAddressOfItsListenersNameAtTheNextVersion) {
  zone.emplace("monitored", "127.0.0.2");
  reload(replaced(first, "name = \"v1\"", "name = \"v1\"\nmetrics = \"monitored:9100\""));
  commit();
  fs::remove(file);
  zone.find("monitored")->second = "127.0.0.3";
  EXPECT_EQ(follow(false), Step::kRestart);
  ++in_force.number;
  in_force.file.hosts = replaced(in_force.file.hosts, "127.0.0.2", "127.0.0.3");
  EXPECT_EQ(node->take(in_force), Step::kReload);
  EXPECT_EQ(node->self().metrics.to_string(), "127.0.0.3:9100");
}

TEST_F(Folder, NeverStartsOnAKeyThatHasBeenReplaced) {
  const fs::path bundle = scratch / "secrets/v1.bundle";
  std::vector<std::string> replaced_bundles;
  for (int turn = 0; turn < 2; ++turn) {
    replaced_bundles.push_back(read_private_file(bundle));
    replace_show_key(*node->show());
    write_missing_bundles(*node->show());
    start("v1");
    ASSERT_EQ(node->identity(), read_show_key(scratch / "secrets").value().identity());
  }
  for (const std::string& old : replaced_bundles) {
    write_private_file(bundle, old);
    start("v1");
    EXPECT_EQ(node->identity(), read_show_key(scratch / "secrets").value().identity());
  }
}

TEST_F(Folder, TakesNoAddressFromTheCopyThatItHadInTheLastShow) {
  const fs::path next = scratch.write(
      "next.toml", replaced(replaced(first, "10.2.1.1:", "10.2.9.1:"), "10.2.1.2:", "10.2.9.2:"));
  const ShowKey key = become_another_show(*node->show());
  const Version founded{key.id, 1, begin_founding(next, scratch / "secrets", key, "anna", names)};
  lose_key();
  start("v1");
  node->take(founded);
  EXPECT_EQ(node->show()->nodes.at(id_of("london/r1")).paths.at(1).address.ip_string(), "10.2.9.1");
}

TEST_F(NewFolder, KeepsItsHomeUnderStoresIfNothingCanBeMadeBesideTheFile) {
  // Not even root can write there.
  const fs::path beside = scratch / "stores";
  fs::create_symlink("/proc/sys/kernel/ostype", beside);
  edit("stores = \"data\"\n" + first + "a slip of the hand\n");
  EXPECT_EQ(state_folder(file), scratch / "data");
  fs::remove(beside);
  EXPECT_EQ(state_folder(file), beside);
}

TEST_F(Folder, MeetsAtTheAddressesOfAnEditedFileUntilAVersionChangesThem) {
  lose_key();
  edit(replaced(first, "10.2.1.1:7000", "10.2.9.1:7000"));
  const auto address = [&] {
    return node->show()->nodes.at(id_of("london/r1")).paths.at(1).address.ip_string();
  };
  node->reread();
  EXPECT_EQ(address(), "10.2.1.1");
  for (int restart = 0; restart < 2; ++restart) {
    start("v1");
    EXPECT_EQ(address(), "10.2.9.1");
  }
  in_force.number = 2;
  node->take(in_force);
  EXPECT_EQ(address() + alarms(), "10.2.9.1");
  in_force.number = 3;
  in_force.file.text = replaced(first, "10.2.1.1:7000", "10.2.8.1:7000");
  node->take(in_force);
  EXPECT_EQ(address(), "10.2.8.1");
  start("v1");
  EXPECT_EQ(address(), "10.2.8.1");
}

TEST_F(Folder, KeepsAMachinesOwnSettingsThroughVersionsAndTakesTheRestFromThose) {
  const auto with = [](const std::string& text, const std::string& keys) {
    return replaced(text, "name = \"v1\"", "name = \"v1\"\n" + keys);
  };
  apply_elsewhere(with(farther, "metrics = \"127.0.0.1:9100\"\ninterface = \"eth0\""));
  lose_key();
  EXPECT_EQ(reload(with(first, "interface = \"fibre\"")), Step::kNone);
  expect_running(first, "must be restarted to change its interfaces");
  start("v1");
  expect_running(first, "");
  EXPECT_EQ(node->self().paths.at(1).interface, "fibre");

  EXPECT_EQ(node->take(in_force), Step::kReload);
  for (const bool is_there : {true, false}) {
    if (!is_there) fs::remove(file);
    start("v1");
    EXPECT_EQ(node->self().paths.at(1).interface, "fibre");
    EXPECT_FALSE(node->self().metrics.is_set());
    expect_running(in_force.file.text, "");
  }
}

TEST_F(Folder, TakesNoStoreOrSecretsFromAVersionEvenIfItsCopyIsStaleOrMissing) {
  start("london/r1");
  for (const std::string folder : {"one", "two"}) {
    ++in_force.number;
    in_force.file.text = fmt::format("stores = \"{0}\"\nsecrets = \"{0}\"\n{1}", folder, farther);
    EXPECT_EQ(node->take(in_force), Step::kReload);
    EXPECT_EQ(node->self().store, scratch / "stores/london/r1");
    EXPECT_EQ(node->show()->secrets, scratch / "secrets");
    fs::remove(file);
  }
}

TEST_F(Folder, StaysAfterAnUpgradeInTheStoreThatAVersionHadGivenIt) {
  start("london/r1");
  apply_elsewhere("stores = \"ssd\"\n" + farther);
  node->take(in_force);
  const OwnNote old{.own = {1}, .old_seen = {{"secrets", "secrets"}, {"store", "stores/london/r1"}}};
  node->records().put(std::string(kOwnNoteRecord), encode(old), {});
  stop();
  start("london/r1");
  EXPECT_EQ(node->self().store, scratch / "ssd/london/r1");
  apply_elsewhere("stores = \"ssd\"\n" + first);
  EXPECT_EQ(node->take(in_force), Step::kReload);
  stop();
  edit("stores = \"large\"\n" + first);
  start("london/r1");
  EXPECT_EQ(node->self().store, scratch / "large/london/r1");
}

TEST_F(Folder, StartsOnItsCopyIfItCannotReadItsVersionAndTakesAForcedFileInItsPlace) {
  ++in_force.number;
  in_force.file.text += "unknown_key = 1\n";
  node->records().put(std::string(kVersionRecord), encode(in_force), {});
  stop();
  start("v1");
  expect_running(first, "It cannot read version 2");
  const ShowKey key = read_show_key(scratch / "secrets").value();
  node->take({key.id, 3, prepare_change(in_force, file, key, {.force = true}).file});
  expect_running(first, "");
}

TEST_F(Folder, RefusesAStillThatIsNamedTwoWaysOnlyInANewFile) {
  const std::string twice =
      fmt::format("stills = [\"slate.png\"]\n{}fallback = \"{}\"\n", first, (scratch / "slate.png").string());
  EXPECT_THAT(refusal([&] { pack_show(scratch.write("other.toml", twice), nullptr); }),
              HasSubstr("same name"));
  in_force.file.text = twice;
  EXPECT_EQ(why_unreadable(in_force, "/etc/framelock/show.toml"), std::nullopt);
}

TEST_F(Folder, LeavesItsStoreAfterACrashOnlyOnceThatHasGoneOrBeenCopied) {
  start("london/r1");
  fs::create_directories(scratch / "stores/london/r1");
  scratch.write("stores/london/r1/schedule.db", "takes");
  edit("stores = \"large\"\n" + first);
  start("london/r1");
  EXPECT_EQ(node->self().store, scratch / "stores/london/r1");
  fs::create_directories(scratch / "large");
  fs::copy(scratch / "stores/london", scratch / "large/london", fs::copy_options::recursive);
  start("london/r1");
  EXPECT_EQ(node->self().store, scratch / "large/london/r1");

  edit("stores = \"larger\"\n" + first);
  fs::remove_all(scratch / "large");
  start("london/r1");
  EXPECT_EQ(node->self().store, scratch / "larger/london/r1");
}

TEST_F(Folder, StaysInTheStoreThatALinkLedToAtItsStart) {
  for (const char* folder : {"monday", "tuesday"}) fs::create_directory(scratch / folder);
  fs::create_directory_symlink("../monday", scratch / "stores/london");
  start("london/r1");
  fs::remove(scratch / "stores/london");
  fs::create_directory_symlink("../tuesday", scratch / "stores/london");
  reload(farther);
  EXPECT_EQ(commit(), Step::kReload);
  EXPECT_EQ(node->self().store, scratch / "monday/r1");
}

TEST_F(Folder, ARouterAndItsStoreBringEachOtherUpToDateUnlessThatIsAnotherShows) {
  RecordFolder store(scratch / "store");
  start("london/r1");
  node->meet(store);
  EXPECT_EQ(saved_version(store), in_force);

  apply_elsewhere(farther);
  store.put(std::string(kVersionRecord), encode(in_force), {});
  node->meet(store);
  start("london/r1");
  expect_running(farther, "");

  become_another_show(*node->show());
  start("london/r1");
  node->meet(store);
  EXPECT_THAT(alarms(), HasSubstr("other_show"));
  EXPECT_EQ(node->version().number, 0);
  EXPECT_EQ(saved_version(store), in_force);
}

TEST_F(Folder, ARenamedNodeStartsUnderItsFirstItsLastGivenOrItsPresentName) {
  const auto named = [&](const std::string& name) {
    return replaced(first, "name = \"v1\"", "id = \"v1\"\nname = \"" + name + "\"");
  };
  reload(named("lyon"));
  commit();
  start("lyon");
  reload(named("paris"));
  commit();
  for (const char* name : {"lyon", "v1", "paris"}) {
    start(name);
    EXPECT_EQ(node->self().name, "paris");
    expect_running(named("paris"), "");
  }
  start("v1");
  scratch.write("show.toml", "[[venue");
  for (const char* name : {"v1", "paris"}) {
    start(name);
    expect_running(named("paris"), "show.toml:1");
  }
}

TEST_F(Folder, ARenamedNodeStaysItselfBesideTheBundleOfTheOneWithItsOldName) {
  const std::string lyon = replaced(first, "name = \"v1\"", "id = \"v1\"\nname = \"lyon\"");
  for (const std::string& text :
       {lyon, lyon + replaced(venue_text(3, 1), "name = \"v3\"", "id = \"v3\"\nname = \"v1\"")}) {
    reload(text);
    commit();
  }
  start("v1");
  EXPECT_EQ(node->self().name, "lyon");
  EXPECT_EQ(NodeShow(file, "v1", Role::kVenue).self().id, id_of("v3")) << "the first is running";
}

TEST_F(Folder, StopsANodeThatAVersionDrops) {
  apply_elsewhere(replaced(first, "name = \"v1\"", "name = \"lyon\""));
  EXPECT_THAT(refusal([&] { node->take(in_force); }), HasSubstr("v1 is not in version 2"));
}

TEST_F(Folder, KnowsItsVersionAndItsCrashUnderAnyNameOfTheFile) {
  reload(farther);
  commit();
  file = scratch.write("final.toml", first);
  start("v1");
  EXPECT_TRUE(node->follows_crash());
  EXPECT_EQ(node->version(), in_force);
}

TEST_F(Folder, RefusesASecondFileThatHasItsSecretsAndOtherStoresUntilTheFirstHasGone) {
  for (const std::string stores : {"stores", "copies"}) {
    fs::create_directories(scratch / stores / "london/r1");
    scratch.write(stores + "/london/r1/schedule.db", "takes");
  }
  for (const std::string stores : {"empty", "copies"}) {
    file = scratch.write("rehearsal.toml", "stores = \"" + stores + "\"\n" + farther);
    for (const char* name : {"london/r1", "v1"})
      EXPECT_THAT(refusal([&] { start(name); }),
                  HasSubstr("has the secrets of show.toml but none of its stores"));
  }
  fs::remove(scratch / "show.toml");
  start("london/r1");
  EXPECT_EQ(node->self().store, scratch / "copies/london/r1");
}

TEST_F(Folder, KnowsOfACrashAndOfAStopOnAFullDisk) {
  stop();
  const FullDisk full;
  start("v1");
  EXPECT_FALSE(node->follows_crash());
  start("v1");
  EXPECT_TRUE(node->follows_crash());
  stop();
  start("v1");
  EXPECT_FALSE(node->follows_crash());
}

TEST_F(Folder, HasAHomeForEachNodeOfEachShow) {
  const fs::path other = scratch.write("other.toml", "secrets = \"others\"\n" + farther);
  write_missing_bundles(*load_show(other));
  NodeShow rehearsal(other, "v1", Role::kVenue);
  EXPECT_EQ(rehearsal.version().number, 0);
  rehearsal.note_started();
  rehearsal.note_stopped();
  start("v1");
  EXPECT_TRUE(node->follows_crash());

  scratch.write("show.toml", "[[venue");
  EXPECT_EQ(newest_version_here(file), in_force);
  EXPECT_EQ(newest_version_here(other), std::nullopt);
  EXPECT_THAT(refusal([&] { NodeShow(file, "v2", Role::kVenue); }), HasSubstr("show.toml:1"));
}

}  // namespace
}  // namespace framelock
