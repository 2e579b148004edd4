// Twin receivers that are down in turn, and that reload at different times.
#include <random>

#include "nmos/plant.h"
#include "show/shows.h"

namespace framelock::nmos {
namespace {

constexpr std::array kOutputs{"safe/out1", "safe/out2"};
constexpr int kRed = 0;
constexpr int kBlue = 1;
constexpr int kInFile = 5004;
/// A later file gives this port of the first decoder to an output that has no connection.
constexpr int kDecoder = 6000;

/// The plant, with a second output at the twins, and a third whose first leg is at `third`.
ShowPtr file(const std::string& second_leg = "239.22.1.1", const std::string& third = "239.21.1.3:5004",
             const std::string& first_leg = "239.21.1.1") {
  std::string text = replaced(replaced(kPlant, "239.21.1.1", first_leg), "239.22.1.1", second_leg);
  for (const auto& [number, to] : {std::pair(2, std::string("239.21.1.2:5004")), {3, third}}) {
    text += fmt::format(R"([[production.output]]
name = "out{0}"
initial = "v1/xs"
rtp = {{ to = "{1}", from = "10.8.0.5", twin = {{ to = "239.22.2.{0}:5004", from = "10.9.0.6" }} }}
)",
                        number, to);
  }
  return parse_show(text);
}

const std::array<ShowPtr, 4>& files() {
  static const std::array kFiles{file(), file("239.22.9.9"), file("239.22.1.1", "239.1.1.1:6000"),
                                 file("239.22.9.9", "239.21.1.3:5004", "239.21.9.9")};
  return kFiles;
}

/// Each twin is down while it is empty.
class Twins {
 public:
  Twins() {
    start(kRed);
    start(kBlue);
  }
  bool is_up(int twin) const { return nodes_.at(twin).has_value(); }
  void kill(int twin) {
    disks_.at(twin) = node(twin).disk;
    nodes_.at(twin).reset();
  }
  /// It makes what is overdue before it has heard the other.
  void start(int twin) {
    PlantNode& node = nodes_.at(twin).emplace(twin == kRed ? "h/red" : "h/blue", files().at(files_.at(twin)));
    node.disk = disks_.at(twin);
    if (!node.disk.empty()) node.bay.restore(disks_.at(twin));
    node.bay.poll(now_);
    pass(1s);
  }
  void reload(int twin, std::size_t file) {
    files_.at(twin) = file;
    node(twin).bay.reload(files().at(file), two_networks());
    pass(1s);
  }
  void pass(Duration time) {
    for (const ShowTime end = now_ + time; now_ < end;) {
      now_ += 1s;
      for (auto& node : nodes_) {
        if (node) node->bay.poll(now_);
      }
      if (!is_up(kRed) || !is_up(kBlue)) continue;
      for (const int twin : {kRed, kBlue}) {
        if (twin != deaf) node(twin).bay.follow(node(1 - twin).bay.record(now_), now_);
      }
    }
  }
  /// Each of these is true if it was acknowledged.
  bool connect(int twin, int output, int port, int after_seconds = 0) {
    Json body = with_legs({sending_to("239.1.1.1", port), sending_to("239.1.1.2", port)});
    for (Json& leg : body["transport_params"]) leg["rtp_enabled"] = true;
    body["master_enable"] = true;
    body["activation"]["mode"] = after_seconds > 0 ? "activate_scheduled_relative" : "activate_immediate";
    if (after_seconds > 0) body["activation"]["requested_time"] = fmt::format("{}:0", after_seconds);
    return patch(twin, output, body);
  }
  bool cancel(int twin, int output) { return patch(twin, output, {{"activation", {{"mode", nullptr}}}}); }

  /// The port to which that output is scheduled, or 0.
  int booked(int twin, int output) {
    const Json staged = node(twin).bay.staged(node(twin).stream(kOutputs.at(output)));
    return staged["activation"]["mode"].is_null()
               ? 0
               : staged["transport_params"][0]["destination_port"].get<int>();
  }
  /// Both legs as one twin has them, and then as the other does. One that is off has 0.
  std::vector<int> ports(int output) {
    std::vector<int> ports;
    for (const int twin : {kRed, kBlue}) {
      const Connection active = node(twin).bay.active(node(twin).stream(kOutputs.at(output)));
      for (const std::size_t leg : {0, 1}) ports.push_back(active.is_on(leg) ? active.legs[leg].to.port : 0);
    }
    return ports;
  }
  PlantNode& node(int twin) { return nodes_.at(twin).value(); }

  std::optional<int> deaf;  ///< The twin that cannot ask the other.

 private:
  bool patch(int twin, int output, const Json& body) {
    const auto answers = node(twin).bay.patch({{node(twin).stream(kOutputs.at(output)).id, body}}, now_);
    pass(1s);
    return std::holds_alternative<Json>(answers.at(0));
  }

  ShowTime now_{1'800'000'000s};
  std::array<std::optional<PlantNode>, 2> nodes_;
  std::array<std::string, 2> disks_;
  std::array<std::size_t, 2> files_{};
};

std::vector<int> all_at(int port) { return {port, port, port, port}; }

class TwinsInTurn : public testing::Test, protected Twins {};

TEST_F(TwinsInTurn, OneThatReturnsUndoesNoActivationThatTheOtherMade) {
  ASSERT_TRUE(connect(kRed, 0, kDecoder, 4) && connect(kRed, 1, kDecoder, 10));
  kill(kBlue);
  pass(4s);
  ASSERT_TRUE(connect(kRed, 0, 7000));
  pass(10s);
  start(kBlue);
  EXPECT_EQ(ports(0), all_at(7000));
  EXPECT_EQ(ports(1), all_at(kDecoder));
}

TEST_F(TwinsInTurn, OneThatReturnsMakesNoActivationThatTheOtherRefused) {
  ASSERT_TRUE(connect(kRed, 0, kDecoder, 5));
  kill(kBlue);
  ASSERT_TRUE(connect(kRed, 1, kDecoder));
  pass(10s);
  start(kBlue);
  EXPECT_EQ(ports(0), all_at(kInFile));
  EXPECT_EQ(ports(1), all_at(kDecoder));
}

TEST_F(TwinsInTurn, ASecondCancelUndoesNoConnection) {
  ASSERT_TRUE(connect(kRed, 0, 7000, 3600));
  kill(kRed);
  ASSERT_TRUE(cancel(kBlue, 0) && connect(kBlue, 0, kDecoder));
  kill(kBlue);
  start(kRed);
  ASSERT_TRUE(cancel(kRed, 0));
  start(kBlue);
  EXPECT_EQ(ports(0), all_at(kDecoder));
}

TEST_F(TwinsInTurn, ABookingThatIsCancelledUndoesNoConnectionThatItsTwinNeverHeardOf) {
  kill(kRed);
  ASSERT_TRUE(connect(kBlue, 0, kDecoder));
  kill(kBlue);
  start(kRed);
  ASSERT_TRUE(connect(kRed, 0, 7000, 3600) && cancel(kRed, 0));
  start(kBlue);
  EXPECT_EQ(ports(0), all_at(kDecoder));
}

TEST_F(TwinsInTurn, NorDoesOneThatOnlyTheOtherHeardOfAndMade) {
  deaf = kRed;
  ASSERT_TRUE(connect(kBlue, 0, kDecoder) && connect(kRed, 0, 7000, 5));
  kill(kBlue);
  ASSERT_TRUE(cancel(kRed, 0));
  pass(5s);
  deaf.reset();
  start(kBlue);
  pass(1s);  // Blue has gone back, and red hears of that connection only now.
  EXPECT_EQ(ports(0), all_at(kDecoder));
}

TEST_F(TwinsInTurn, NorIfTheOtherRestartsOnceItHasMadeIt) {
  deaf = kRed;
  ASSERT_TRUE(connect(kBlue, 0, kDecoder) && connect(kRed, 0, 7000, 5));
  kill(kBlue);
  ASSERT_TRUE(cancel(kRed, 0));
  pass(5s);
  kill(kRed);
  start(kBlue);
  kill(kBlue);
  deaf.reset();
  start(kRed);
  start(kBlue);
  pass(1s);
  EXPECT_EQ(ports(0), all_at(kDecoder));
}

TEST_F(TwinsInTurn, NorDoesOneThatIsRefusedAtItsTime) {
  kill(kRed);
  ASSERT_TRUE(connect(kBlue, 0, kDecoder));
  kill(kBlue);
  start(kRed);
  ASSERT_TRUE(connect(kRed, 0, 7000, 3) && connect(kRed, 1, 7000));
  pass(3s);
  start(kBlue);
  EXPECT_EQ(ports(0), all_at(kDecoder));
  EXPECT_EQ(ports(1), all_at(7000));
}

TEST_F(TwinsInTurn, OneThatReturnsMakesNoBookingThatWasCancelledBeforeOthersWere) {
  ASSERT_TRUE(connect(kRed, 0, kDecoder) && connect(kRed, 0, 7000, 5));
  kill(kBlue);
  ASSERT_TRUE(cancel(kRed, 0) && connect(kRed, 0, 7002, 5) && cancel(kRed, 0));
  kill(kRed);
  pass(5s);
  start(kBlue);
  start(kRed);
  EXPECT_EQ(ports(0), all_at(kDecoder));
}

TEST_F(TwinsInTurn, ABookingThatOneMadeOnOldNewsGoesBackIfTheOtherRefusedIt) {
  for (const int stale : {kRed, kBlue}) {
    const int decoder = kDecoder + 2 * stale;
    ASSERT_TRUE(connect(kRed, 0, 7000) && connect(kRed, 0, decoder, 3));
    kill(stale);
    ASSERT_TRUE(connect(1 - stale, 1, decoder));
    pass(1s);
    start(stale);
    EXPECT_EQ(ports(0), all_at(7000));
    EXPECT_EQ(ports(1), all_at(decoder));
  }
}

TEST_F(TwinsInTurn, ABookingThatOneRefusedOnOldNewsStaysIfTheOtherMadeIt) {
  ASSERT_TRUE(connect(kRed, 0, kDecoder, 4) && connect(kRed, 1, kDecoder));
  kill(kBlue);
  ASSERT_TRUE(connect(kRed, 1, 7000));
  pass(1s);
  start(kBlue);
  EXPECT_EQ(ports(0), all_at(kDecoder));
  EXPECT_EQ(ports(1), all_at(7000));
}

TEST_F(TwinsInTurn, OfTwoOutputsAtOneAddressTheLaterStays) {
  kill(kRed);
  ASSERT_TRUE(connect(kBlue, 1, kDecoder));
  kill(kBlue);
  start(kRed);
  ASSERT_TRUE(connect(kRed, 0, kDecoder));
  start(kBlue);
  EXPECT_EQ(ports(0), all_at(kDecoder));
  EXPECT_EQ(ports(1), all_at(0));
}

TEST_F(TwinsInTurn, OneThatReloadsLateGetsTheWholeConnection) {
  reload(kRed, 1);
  ASSERT_TRUE(connect(kRed, 0, kDecoder));
  reload(kBlue, 1);
  EXPECT_EQ(ports(0), all_at(kDecoder));
}

TEST_F(TwinsInTurn, AFileThatIsRolledBackWhileOneIsDownCostsNoConnection) {
  ASSERT_TRUE(connect(kRed, 0, kDecoder));
  kill(kBlue);
  reload(kRed, 2);
  reload(kRed, 0);
  start(kBlue);
  EXPECT_EQ(ports(0), all_at(kDecoder));
}

TEST_F(TwinsInTurn, OneThatReturnsBringsBackNoLegThatAFileEnded) {
  ASSERT_TRUE(connect(kRed, 0, kDecoder));
  kill(kBlue);
  reload(kRed, 1);
  reload(kRed, 0);
  start(kBlue);
  EXPECT_EQ(ports(0), (std::vector{kDecoder, kInFile, kDecoder, kInFile}));
}

TEST_F(TwinsInTurn, NorAWholeConnectionThoughTheOtherHasRestarted) {
  ASSERT_TRUE(connect(kRed, 0, kDecoder));
  kill(kBlue);
  reload(kRed, 3);
  kill(kRed);
  start(kRed);
  reload(kRed, 0);
  start(kBlue);
  EXPECT_EQ(ports(0), all_at(kInFile));
  ASSERT_TRUE(connect(kBlue, 0, kDecoder));
  EXPECT_EQ(ports(0), all_at(kDecoder));
}

TEST_F(TwinsInTurn, NorABookingThatAFileEnded) {
  ASSERT_TRUE(connect(kRed, 0, kDecoder, 10));
  kill(kBlue);
  reload(kRed, 3);
  reload(kRed, 0);
  start(kBlue);
  pass(10s);
  EXPECT_EQ(ports(0), all_at(kInFile));
}

TEST_F(TwinsInTurn, AConnectionThatIsMadeAfterAFileEndedOneStays) {
  ASSERT_TRUE(connect(kRed, 0, kDecoder));
  kill(kBlue);
  reload(kRed, 3);
  reload(kRed, 0);
  kill(kRed);
  start(kBlue);
  ASSERT_TRUE(connect(kBlue, 0, kDecoder + 2));
  start(kRed);
  EXPECT_EQ(ports(0), all_at(kDecoder + 2));
}

TEST_F(TwinsInTurn, AConnectionThatGaveWayAtOneChangesNothingWhileTheOtherHasIt) {
  ASSERT_TRUE(connect(kRed, 0, kDecoder));
  reload(kRed, 2);
  const ShowPtr show = node(kRed).bay.show();
  pass(2s);
  EXPECT_EQ(node(kRed).bay.show(), show);
}

/// An output must end where its last request put it. If that was cancelled, it may be at any earlier one.
struct LastRequest {
  int port = kInFile;
  bool is_cancelled = false;
};

/// With `has_clashes`, outputs share addresses and files change, so it is only asked that the twins agree.
void run_at_random(unsigned seed, bool has_clashes) {
  std::mt19937 random(seed);
  const auto below = [&](unsigned limit) { return static_cast<int>(random() % limit); };
  Twins twins;
  std::array<LastRequest, 2> last;
  for (int step = 0; step < 16; ++step) {
    const int twin = below(2);
    const int output = below(2);
    const int port = kDecoder + 2 * (has_clashes ? below(2) : step);
    const int act = below(has_clashes ? 8 : 6);
    if (!twins.is_up(twin)) {
      twins.start(twin);
    } else if (act < 2) {
      twins.kill(twin);
    } else if (act < 5) {
      if (twins.connect(twin, output, port, act == 2 ? 0 : 1 + below(8))) last.at(output) = {port};
    } else if (act == 5) {
      // The second that the last step took has been polled, so what is booked is still to come.
      const bool is_last = twins.booked(twin, output) == last.at(output).port;
      if (twins.cancel(twin, output) && is_last) last.at(output).is_cancelled = true;
    } else {
      twins.reload(twin, below(3));
    }
  }
  const int file = has_clashes ? below(3) : 0;
  for (const int twin : {kRed, kBlue}) {
    if (!twins.is_up(twin)) twins.start(twin);
    twins.reload(twin, file);
  }
  twins.pass(9s);
  for (const int output : {0, 1}) {
    const std::vector<int> ports = twins.ports(output);
    EXPECT_TRUE(ports[0] == ports[2] && ports[1] == ports[3]) << "seed " << seed;
    if (!has_clashes) {
      EXPECT_EQ(ports == all_at(last.at(output).port), !last.at(output).is_cancelled) << "seed " << seed;
    }
  }
}

TEST(TwinsAtRandom, TheLastRequestStands) {
  for (unsigned seed = 0; seed < 200; ++seed) run_at_random(seed, false);
}

TEST(TwinsAtRandom, AgreeWhateverClashes) {
  for (unsigned seed = 0; seed < 200; ++seed) run_at_random(seed, true);
}

}  // namespace
}  // namespace framelock::nmos
