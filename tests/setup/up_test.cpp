#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "io/descriptor.h"
#include "setup/home.h"
#include "setup/token_in.h"
#include "show/keys/show_key.h"
#include "show/shows.h"
#include "support/command.h"

namespace framelock {
namespace {

using testing::HasSubstr;

/// A first show, as a new user makes it, from a copy of the program that is installed outside the build.
class LiveUp : public testing::Test {
 protected:
  void SetUp() override {
    const std::filesystem::path build = std::filesystem::path(FRAMELOCK_PROGRAM).parent_path();
    ASSERT_EQ(run_command({"cmake", "--install", build, "--prefix", scratch.path()}).status, 0);
    ASSERT_EQ(run_command({program, "init", scratch.path(), "--hubs", "3", "--mbps", "0.5", "--address",
                           ip + ":7000"})
                  .status,
              0);
    up.emplace(std::vector<std::string>{program, "up", show}, scratch / "log");
    ASSERT_TRUE(can_take("world/out1", "v2/cam3")) << log();
  }

  std::string log() const { return read_text_file(scratch / "log"); }
  bool logs(std::string_view text) const {
    return eventually([&] { return log().find(text) != std::string::npos; });
  }
  bool can_take(const std::string& output, const std::string& camera) const {
    return eventually([&] {
      return run_command({program, "take", "--show", show, output, camera}).status == 0;
    });
  }
  void reload(const std::string& text) {
    scratch.write("show.toml", text);
    run_command({program, "secrets", show});
    up->signal(SIGHUP);
  }
  Home home_of(std::string_view node) const {
    return {show, read_show_key(scratch / "secrets").value().id, id_of(node)};
  }
  std::filesystem::path version_file(std::string_view node) const {
    return home_of(node).folder() / "show.version.saved";
  }
  /// Its saves hang while the result is kept, since nobody else can open a file that this process has leased.
  /// The kernel ends a lease after 45 s.
  Descriptor reload_with_gateways_disk_hung() {
    Descriptor lease(open(version_file("v1").c_str(), O_RDWR | O_CLOEXEC));
    fcntl(lease.get(), F_SETSIG, SIGURG);  // Which is ignored.
    EXPECT_EQ(fcntl(lease.get(), F_SETLEASE, F_WRLCK), 0);
    reload(replaced(read_text_file(show), "outputs = 2", "outputs = 3"));
    EXPECT_TRUE(eventually(
        [&] { return log().find("[v1] [info] the new show file is in use") != std::string::npos; }, 30s))
        << log();
    EXPECT_NE(fcntl(lease.get(), F_GETLEASE), F_WRLCK) << "no save is waiting for the file";
    return lease;
  }
  bool have_all_started() const {
    const ShowPtr nodes = load_show(show);
    return std::ranges::all_of(nodes->node_order, [&](Id id) {
      const std::string name = nodes->name_of(id);
      return logs(name + " has started") && eventually([&] { return home_of(name).version().has_value(); });
    });
  }
  bool has_alarm(std::string_view kind) const {
    return run_command({program, "status", "--show", show}).output.find(kind) != std::string::npos;
  }
  /// And starts `up` again, with an empty log.
  void cut_power() {
    up.reset();  // The nodes are killed with it.
    ASSERT_TRUE(eventually([&] {
      return run_command({"ss", "--no-header", "--udp", "--tcp", "--listening", "src", ip}).output.empty();
    }));
    scratch.write("log", "");
    up.emplace(std::vector<std::string>{program, "up", show}, scratch / "log");
  }

  Scratch scratch;
  std::string program = scratch / "bin/framelock";
  std::string show = scratch / "show.toml";
  std::string ip = fmt::format("127.{}.{}.{}", 100 + (getpid() >> 16), (getpid() >> 8) & 255, getpid() & 255);
  std::optional<Child> up;
};

TEST_F(LiveUp, ServesTheConsoleAndStopsEveryNodeOnCtrlC) {
  EXPECT_THAT(log(), HasSubstr(fmt::format("http://{}:8080/\n", ip)));
  const std::vector<std::string> fetch{"curl",      "--silent", "--fail",
                                       "--noproxy", "*",        fmt::format("http://{}:8082/", ip)};
  EXPECT_TRUE(eventually([&] { return run_command(fetch).output.find("<html") != std::string::npos; }));
  up->signal(SIGINT);
  EXPECT_EQ(up->wait(60s), 0);
  EXPECT_EQ(run_command({"ss", "--no-header", "--udp", "--tcp", "--listening", "src", ip}).output, "");
}

TEST_F(LiveUp, GivesTheEngineersTokenOnlyToATerminal) {
  const std::string token = read_text_file(scratch / "secrets/engineer.token").substr(0, 40);
  EXPECT_THAT(log(), testing::Not(HasSubstr(token)));
  EXPECT_THAT(log(), HasSubstr("secrets/engineer.token"));
  up->signal(SIGINT);
  up->wait(60s);
  // The loss of its terminal would only make it reload.
  const std::string command = fmt::format("exec setpriv --pdeathsig KILL '{}' up '{}'", program, show);
  up.emplace(std::vector<std::string>{"script", "--quiet", "--command", command, "/dev/null"},
             scratch / "log");
  EXPECT_TRUE(logs("/#token=" + token)) << log();
  up->stop(60s);
}

TEST_F(LiveUp, StartsOnAnOrderThroughTheApiAfterTwoOfTheCataloguesDisksAreLost) {
  ASSERT_TRUE(have_all_started());
  up->stop(60s);
  const ShowPtr nodes = load_show(show);
  for (const Id router : std::span(nodes->catalogue).first(2))
    std::filesystem::remove_all(nodes->nodes.at(router).store);
  up.emplace(std::vector<std::string>{program, "up", show}, scratch / "log");
  ASSERT_TRUE(logs("start_needs_order starts for world")) << log();
  run_command({"curl", "--noproxy", "*", "--oauth2-bearer",
               token_in(read_text_file(scratch / "secrets/engineer.token")), "--data",
               R"({"production": "world"})", fmt::format("http://{}:8080/v1/starts", ip)});
  EXPECT_TRUE(can_take("world/out2", "v1/cam2")) << log();
  EXPECT_THAT(run_command({program, "status", "--show", show}).output,
              testing::AllOf(HasSubstr("v2/cam3"), HasSubstr("Version 1000001 ")));
}

TEST_F(LiveUp, StaysOnAirWhenNothingReadsItsLogAnyMore) {
  up->stop(60s);
  // `head` ends after one line. The reload then makes `up` and every node write to the broken pipe.
  const std::string command = fmt::format("exec '{}' up '{}' > >(head -1) 2>&1", program, show);
  up.emplace(std::vector<std::string>{"bash", "-c", command}, scratch / "log");
  ASSERT_TRUE(can_take("world/out1", "v1/cam2"));
  reload(read_text_file(show) +
         fmt::format("[[venue]]\nname = \"late\"\ncameras = 1\naddress = \"{}:9000\"", ip));
  EXPECT_TRUE(can_take("world/out1", "late/cam1"));
  EXPECT_FALSE(up->status());
}

TEST_F(LiveUp, ReloadsAndStopsWhileItsLogTakesNothing) {
  up->stop(60s);
  const std::string pipe = scratch / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), S_IRWXU), 0);
  const Descriptor unread(open(pipe.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  while (write(unread.get(), "x", 1) == 1) {
  }
  const std::string command = fmt::format("exec '{}' up '{}' 2> '{}'", program, show, pipe);
  up.emplace(std::vector<std::string>{"bash", "-c", command}, scratch / "log");
  ASSERT_TRUE(can_take("world/out1", "v1/cam2"));
  reload(read_text_file(show) +
         fmt::format("[[venue]]\nname = \"late\"\ncameras = 1\naddress = \"{}:9000\"", ip));
  EXPECT_TRUE(can_take("world/out1", "late/cam1"));
  up->signal(SIGINT);
  EXPECT_EQ(up->wait(60s), 0);
}

TEST_F(LiveUp, TellsOfAHungDiskWhileNobodyCuts) {
  // Whoever opens a pipe to write waits for a reader.
  const std::filesystem::path pipe = scratch / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), S_IRWXU), 0);
  const ShowPtr nodes = load_show(show);
  const Id router = nodes->productions.begin()->second.routers.front();
  const std::filesystem::path pulse = nodes->nodes.at(router).store / "pulse";
  std::filesystem::rename(pipe, pulse);
  EXPECT_TRUE(eventually([&] { return has_alarm("store_failing"); })) << log();
  const Descriptor reader(open(pulse.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  EXPECT_TRUE(eventually([&] { return !has_alarm("store_failing"); })) << log();
}

TEST_F(LiveUp, TakesAReloadAfterItHasRefusedOneOnAHungDisk) {
  ASSERT_TRUE(have_all_started());
  const Descriptor lease = reload_with_gateways_disk_hung();
  const std::string first = read_text_file(show);
  reload(first + "[[venue");
  ASSERT_TRUE(logs("the old one stays")) << log();
  reload(first + fmt::format("[[venue]]\nname = \"late\"\ncameras = 1\naddress = \"{}:9000\"", ip));
  for (const char* line : {"late has started", "[v1] [info] the new show file is in use, as version 3"})
    EXPECT_TRUE(eventually([&] { return log().find(line) != std::string::npos; }, 35s)) << log();
}

TEST_F(LiveUp, RefusesABadFileAndThenTakesOnAVenueAnOutputAndAMovedRouter) {
  const std::string first = read_text_file(show);
  reload(first + "layers = 2");
  EXPECT_TRUE(logs("the old one stays: world/out")) << log();
  scratch.write("good.toml", first);
  EXPECT_TRUE(eventually([&] {
    const std::string incidents = run_command({program, "incidents", "--show", scratch / "good.toml"}).output;
    return incidents.find("NOW NOTICE: The new show file is refused") != std::string::npos &&
           incidents.find("the old one stays: world/out") != std::string::npos;
  })) << log();

  reload(replaced(replaced(first, "outputs = 2", "outputs = 3"), ":7200", ":9200") +
         fmt::format("[[venue]]\nname = \"kraków\"\ncameras = [\"grúa\"]\naddress = \"{}:9000\"", ip));
  EXPECT_TRUE(logs("kraków has started")) << log();
  EXPECT_TRUE(can_take("world/out3", "kraków/grúa")) << log();
  EXPECT_TRUE(eventually([&] {
    return !run_command({"ss", "--no-header", "--udp", "--listening", "src", ip + ":9200"}).output.empty();
  }));
}

TEST_F(LiveUp, NodesOfEveryRoleThatDieAfterARefusedReloadStartOnTheLastGoodFile) {
  const std::string first = read_text_file(show);
  for (const std::string& bad : {first + "layers = 2", first + "[[venue"}) {
    const std::size_t logged = log().size();
    reload(bad);
    ASSERT_TRUE(eventually([&] { return log().find("the old one stays", logged) != std::string::npos; }));
    std::map<std::string, pid_t> one_of_each_role;
    std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", up->pid()));
    std::size_t nodes = 0;
    for (pid_t pid = 0; children >> pid; ++nodes) {
      std::ifstream words(fmt::format("/proc/{}/cmdline", pid));
      std::string role;
      std::getline(std::getline(words, role, '\0'), role, '\0');
      one_of_each_role.emplace(role, pid);
    }
    ASSERT_EQ(one_of_each_role.size(), 4);
    for (const auto& [role, pid] : one_of_each_role) kill(pid, SIGKILL);

    scratch.write("good.toml", first);
    std::string status;
    EXPECT_TRUE(eventually([&] {
      status = run_command({program, "status", "--json", "--show", scratch / "good.toml"}).output;
      std::size_t alarms = 0;
      for (std::size_t at = 0; (at = status.find("show_refused", at + 1)) != std::string::npos;) ++alarms;
      return alarms == nodes && status.find("node_silent") == std::string::npos &&
             status.find("show_differs") == std::string::npos;
    })) << status
        << log();
  }
  reload(first);
  EXPECT_TRUE(can_take("world/out2", "v1/cam4")) << log();
}

TEST_F(LiveUp, StopsTheGatewayOfADroppedVenueOnlyOnceTheRoutersAgree) {
  const std::string first = read_text_file(show);
  const auto gateway_runs = [&] {
    return !run_command({"ss", "--no-header", "--udp", "--listening", "src", ip + ":9000"}).output.empty();
  };
  reload(first + fmt::format("[[venue]]\nname = \"v9\"\ncameras = 1\naddress = \"{}:9000\"", ip));
  ASSERT_TRUE(logs("v9 has started") && can_take("world/out1", "v9/cam1")) << log();
  reload(first);
  ASSERT_TRUE(logs("so it cannot be removed yet")) << log();
  ASSERT_TRUE(can_take("world/out1", "v1/cam1"));
  EXPECT_TRUE(gateway_runs());
  EXPECT_TRUE(eventually([&] {
    up->signal(SIGHUP);
    return !gateway_runs();
  })) << log();
}

TEST_F(LiveUp, SavesAReloadOnceTheDiskLetsItAndHasAnAlarmUntilThen) {
  ASSERT_TRUE(have_all_started());
  std::filesystem::remove(version_file("v1"));
  std::filesystem::create_directory(version_file("v1"));
  reload(replaced(read_text_file(show), "outputs = 2", "outputs = 3"));
  EXPECT_TRUE(eventually([&] { return has_alarm("show_unsaved"); }));
  EXPECT_TRUE(logs("[v1] [info] the new show file is in use")) << log();
  std::filesystem::remove(version_file("v1"));
  EXPECT_TRUE(eventually([&] { return home_of("v1").version().value_or(Version{}).number == 2; }));
  EXPECT_TRUE(eventually([&] { return !has_alarm("show_unsaved"); }));
}

TEST_F(LiveUp, ReloadsOnAHungDiskAndTakesCtrlCThereForNoCrash) {
  ASSERT_TRUE(have_all_started());
  const Descriptor lease = reload_with_gateways_disk_hung();
  up->signal(SIGINT);
  EXPECT_EQ(up->wait(60s), 0);
  EXPECT_TRUE(home_of("v1").is_stopped());
}

TEST_F(LiveUp, TakesCtrlCForNoCrashThoughANodeIsTooSlowToEnd) {
  ASSERT_TRUE(have_all_started());
  pid_t gateway = 0;
  std::ifstream(fmt::format("/proc/{0}/task/{0}/children", up->pid())) >> gateway;
  // `up` wakes a node that is merely stopped, but not one that is being traced.
  ASSERT_EQ(ptrace(PTRACE_ATTACH, gateway, nullptr, nullptr), 0);
  up->signal(SIGINT);
  for (int status = 0; waitpid(gateway, &status, __WALL) == gateway && !WIFSIGNALED(status);) {
  }
  EXPECT_EQ(up->wait(60s), 0);
  EXPECT_TRUE(home_of("v1").is_stopped());
}

TEST_F(LiveUp, StartsTheNodesOfTheLastGoodFileAfterAPowerCut) {
  const std::string first = read_text_file(show);
  reload(first + fmt::format("[[venue]]\nname = \"v9\"\ncameras = 1\naddress = \"{}:9000\"", ip));
  ASSERT_TRUE(logs("v9 has started") && can_take("world/out1", "v9/cam1")) << log();
  scratch.write("show.toml", first);
  cut_power();
  EXPECT_TRUE(logs("v9 has started")) << log();
}

TEST_F(LiveUp, StartsOnTheLastGoodFileAfterAPowerCutIfTheFileLacksABundle) {
  scratch.write(
      "show.toml",
      read_text_file(show) + fmt::format("[[venue]]\nname = \"v9\"\ncameras = 1\naddress = \"{}:9000\"", ip));
  cut_power();
  ASSERT_TRUE(logs("the old one stays") && logs("v9.bundle")) << log();
  EXPECT_TRUE(can_take("world/out1", "v1/cam2")) << log();
  reload(read_text_file(show));
  EXPECT_TRUE(can_take("world/out1", "v9/cam1")) << log();
}

TEST_F(LiveUp, WaitsForAnEditAtItsStartButTakesWhileTheRoutersAreStillReadingItsSlate) {
  up->stop(60s);
  scratch.write("show.toml", read_text_file(show) + "fallback = \"slate.png\"\n");
  scratch.write("slate.png", "");
  // Whoever else opens a leased file waits. Its holder gets a signal, and this one is ignored.
  const Descriptor slate(open((scratch / "slate.png").c_str(), O_RDWR | O_CLOEXEC));
  if (fcntl(slate.get(), F_SETSIG, SIGURG) != 0 || fcntl(slate.get(), F_SETLEASE, F_WRLCK) != 0)
    GTEST_SKIP() << "this file system has no leases";
  up.emplace(std::vector<std::string>{program, "up", show}, scratch / "log");
  const auto is_live = [&] {
    return run_command({program, "status", "--show", show}).output.find(" live ") != std::string::npos;
  };
  EXPECT_FALSE(eventually(is_live, 4s));
  EXPECT_TRUE(can_take("world/out1", "v1/cam2")) << log();
  const auto is_read = [&] {
    return run_command({program, "status", "--json", "--show", show}).output.find("still_unreadable") !=
           std::string::npos;
  };
  EXPECT_FALSE(is_read());
  ASSERT_EQ(fcntl(slate.get(), F_SETLEASE, F_UNLCK), 0);
  EXPECT_TRUE(eventually(is_read));
}

TEST_F(LiveUp, ASecondCopyStopsWithTheCauseAndLeavesTheFirstOnAir) {
  const Outcome second = run_command({program, "up", show});
  EXPECT_EQ(second.status, 2);
  EXPECT_THAT(second.output, HasSubstr("Address already in use"));
  EXPECT_TRUE(can_take("world/out2", "v1/cam4"));
}

}  // namespace
}  // namespace framelock
