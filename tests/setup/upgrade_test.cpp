// Each release ran a show, and left a store in tests/store/fixtures, with what its desk last showed. The show
// comes up on three such stores by the changelog's steps.
#include <nlohmann/json.hpp>

#include "setup/founding.h"
#include "setup/token_in.h"
#include "show/keys/private_file.h"
#include "show/shows.h"
#include "support/command.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

struct Release {
  const char* name;
  int fps;
  const char* production;
};

constexpr const char* kWithSound = R"(name = "p"
output = [
  { name = "out1", sound = [{ format = "L24/48000/2", follow = "venue" }, { format = "L24/48000/2", follow = "venue" }] },
  { name = "split", layers = 2, sound = [{ format = "L24/48000/2", follow = "venue" }, { format = "L24/48000/2", follow = "venue" }] },
  { name = "clean", fallback = "v1/cam3" }])";
constexpr const char* kRenamed = R"(name = "p"
output = [
  { name = "main", sound = [{ format = "L24/48000/2" }, { format = "L24/48000/2", follow = "venue" }] },
  { name = "split", layers = 2 }, { name = "spare" }, { name = "clean", fallback = "v1/cam3" }])";

class LiveUpgrade : public testing::TestWithParam<Release> {
 protected:
  void SetUp() override {
    scratch.write("show.toml", fmt::format(R"(name = "rich"
video = {{ mbps = 0.2, fps = {1} }}
network = {{ paths = 2, delay_ms = 5 }}
as_run_days = 3660
[[venue]]
name = "v1"
address = "{0}:7000"
cameras = 4
camera = [{{ name = "cam1", sound.format = "L24/48000/2" }}, {{ name = "cam2", sound.format = "L24/48000/2" }}]
sound = [{{ name = "mix", format = "L24/48000/2" }}, {{ name = "talk", format = "L24/48000/2" }}]
[[venue]]
name = "v2"
address = "{0}:7600"
cameras = 4
[[hub]]
name = "h"
router = [{{ address = "{0}:7100" }}, {{ address = "{0}:7200" }}, {{ address = "{0}:7300" }}]
receiver = {{ address = "{0}:7400" }}
desk = {{ address = "{0}:7500", listen = "{0}:8080" }}
[[production]]
{2}
)",
                                           ip, GetParam().fps, GetParam().production));
    fs::create_directories(scratch / "stores/h");
    for (const std::string router : {"h/r1", "h/r2", "h/r3"}) {
      fs::copy(fixture, scratch / "stores" / router, fs::copy_options::recursive);
      write_private_file(scratch / "secrets" / (router + ".bundle"),
                         fmt::format("version = 2\nkey = 0\nsecret = \"{}\"\n", std::string(64, 'a')));
    }
  }

  std::string run(std::vector<std::string> words) const {
    words.insert(words.end(), {"--show", show});
    return run_framelock(words).output;
  }
  void upgrade_secrets();
  void start_and_expect_all_kept();

  Scratch scratch;
  std::string show = scratch / "show.toml";
  std::string ip = fmt::format("127.{}.{}.{}", 100 + (getpid() >> 16), (getpid() >> 8) & 255, getpid() & 255);
  fs::path fixture =
      fs::path(SOURCE_DIR "/tests/store/fixtures") / (std::string("rich-show-") + GetParam().name);
  json told = json::parse(std::ifstream(fixture / "as-told.json"));
};

void LiveUpgrade::upgrade_secrets() {
  EXPECT_THAT(run_framelock({"router", show, "h/r1"}).output,
              testing::HasSubstr("run `framelock secrets SHOW`"));
  ASSERT_EQ(run_framelock({"secrets", show}).status, 0);
  EXPECT_THAT(read_text_file(scratch / "secrets/h/r1.bundle"), testing::HasSubstr(std::string(64, 'a')));
  scratch.write("secrets/engineer.token", token_in(run({"token", "add", "anna", "--production", "*"})));
}

void LiveUpgrade::start_and_expect_all_kept() {
  const Child up({FRAMELOCK_PROGRAM, "up", show}, scratch / "log");

  json status;
  ASSERT_TRUE(eventually([&] {
    status = json::parse(run({"status", "--json"}), nullptr, false);
    return status.is_object() && status["outputs"][0]["live"] == true && status["frame"].is_number();
  })) << status.dump()
      << read_text_file(scratch / "log");
  for (std::size_t index = 0; index < told["outputs"].size(); ++index) {
    const json& was = told["outputs"][index];
    const json& now = status["outputs"][index];
    EXPECT_EQ(now["locked_by"], was["locked_by"]) << now;
    EXPECT_EQ(now["preview"], was["preview"]) << now;
    // Bookings whose time has passed since are on air.
    json program;
    json booked = json::array();
    for (const json& cut : was["cuts"]) {
      cut["frame"] > status["frame"] ? booked.push_back(cut["frame"]) : void(program = cut["cameras"]);
    }
    EXPECT_EQ(now["program"], program) << now;
    json bookings = json::array();
    for (const json& booking : now["bookings"]) bookings.push_back(booking["frame"]);
    EXPECT_EQ(bookings, booked) << now;
  }

  std::string log;
  EXPECT_TRUE(eventually([&] {
    log = run({"as-run", "--since", "2027-01-01T00:00:00Z"});
    return std::ranges::all_of(told.value("cuts", json::array()), [&](const json& row) {
      return log.find(row["frame"].dump()) != std::string::npos;
    });
  })) << log;
}

TEST_P(LiveUpgrade, KeepsEveryCutBookingLockAndRowOfTheLog) {
  upgrade_secrets();
  start_and_expect_all_kept();
}

TEST_P(LiveUpgrade, NeedsNoOrderAfterStartsThatWereCutShortAndALostDisk) {
  upgrade_secrets();
  int cuts_in_founding = 0;
  // Each start gets a little further. The production's first era begins just after the founding.
  Duration lag = 0ms;
  for (int cuts_after_founding = 0; cuts_after_founding < 4 && lag < 4s; lag += lag / 8 + 20ms) {
    {
      const Child up({FRAMELOCK_PROGRAM, "up", show}, scratch / "log");
      std::this_thread::sleep_for(lag);
    }
    ASSERT_TRUE(eventually([&] {
      return run_command({"ss", "--no-header", "--udp", "--tcp", "--listening", "src", ip}).output.empty();
    }));
    cuts_after_founding += is_founded(scratch / "secrets") ? 1 : 0;
    if (is_being_founded(scratch / "secrets") && ++cuts_in_founding == 2)
      fs::remove_all(scratch / "stores/h/r3");
  }
  EXPECT_GE(cuts_in_founding, 2);
  start_and_expect_all_kept();
}

INSTANTIATE_TEST_SUITE_P(Live, LiveUpgrade,
                         testing::Values(Release{"1.0.0", 50, "name = \"world\"\noutputs = 3\nlayers = 2"},
                                         Release{"5b4627a", 50, kWithSound},
                                         Release{"d6471da", 25, kWithSound},
                                         Release{"d0140889", 50, kRenamed}),
                         [](const auto& release) { return "Number" + std::to_string(release.index + 1); });

}  // namespace
}  // namespace framelock
