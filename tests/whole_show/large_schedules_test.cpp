// Schedules at their limits, on routers that pay for each byte that they encode or decode.
#include "schedule/ledger.h"
#include "whole_show/changes.h"

namespace framelock::sim {
namespace {

/// As measured on a ledger of bookings. See journal/bulk.md.
constexpr Duration kCodedByteCost = 12ns;
/// A long message fills its packets, as short ones seldom do.
constexpr std::size_t kFullPacketBytes = 1170;

/// Each production has one output, and as many bookings as it may.
class Rundowns {
 public:
  Rundowns(int productions, const std::string& hubs, const std::string& network, Duration patience)
      : studio_(drill_of(productions, hubs, network)), patience_(patience) {
    for (const auto& [id, node] : studio_.show->nodes) {
      if (node.role == Role::kRouter) routers_.push_back(id);
    }
    for (const Id router : routers_) {
      studio_.cluster.stop(router);
      studio_.cluster.machine(router).processor = std::make_shared<Processor>(4);
      studio_.cluster.machine(router).coded_byte_cost = kCodedByteCost;
    }
    const FrameNumber first = studio_.leaving_in(1h);
    for (const Id router : routers_) {
      ledger_bytes_ = 0;
      for (const auto& [id, production] : studio_.show->productions)
        ledger_bytes_ += book(studio_.cluster.disk(router).contents.schedules.at(id), first);
    }
    studio_.world.run_for(500ms);
  }

  /// Returns how long it took until every output had pictures.
  Duration switch_on() {
    for (const Id router : routers_) studio_.cluster.start(router);
    const Duration dark = run_until([&] { return has_pictures(); });
    studio_.world.run_for(1s);
    return dark;
  }

  struct Restart {
    Duration until_it_votes{};
    int lost_frames = 0;
    double copies = 0;  ///< The long messages that it was sent until then, by the size of the ledgers.
  };
  Restart restart(const std::string& name) {
    World& world = studio_.world;
    const Machine& router = machine_of(studio_, name);
    const ShowTime began = world.now();
    studio_.cluster.stop(id_of(name));
    world.run_for(500ms);
    std::size_t bytes = 0;
    world.tap = [&](const Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
      if (batch.peer == router.config().paths.at(batch.path).address &&
          batch.packet_bytes >= kFullPacketBytes)
        bytes += batch.bytes.size();
      return true;
    };
    studio_.cluster.start(id_of(name));
    const Duration took = run_until([&] { return votes_everywhere(router); });
    world.tap = nullptr;
    world.run_for(500ms);
    return {took, count_lost_since(began), static_cast<double>(bytes) / static_cast<double>(ledger_bytes_)};
  }

 private:
  static drill::Drill drill_of(int productions, const std::string& hubs, const std::string& network) {
    std::string text =
        fmt::format("video = {{ mbps = 0.05 }}\nhub = [{}]\nnetwork = {{ {} }}\n", hubs, network);
    text += "venue = [{ name = \"v1\", cameras = 2 }]\n";
    for (int number = 0; number < productions; ++number)
      text += fmt::format("[[production]]\nname = \"{}\"\noutputs = 1\n",
                          number == 0 ? "home" : fmt::format("p{}", number));
    return drill::parse_drill(text);
  }

  /// A desk would take too long over so many. Returns the size of the ledger.
  static std::size_t book(schedule::Stored& stored, FrameNumber first) {
    schedule::Ledger ledger = schedule::Ledger::restore(stored).value();
    Cuts& cuts = ledger.state.outputs.begin()->second.cuts;
    for (std::uint64_t number = 1; number <= kMaxBookings; ++number) {
      cuts[first + 500 * static_cast<FrameNumber>(number)] = {
          .cameras = to(1 + static_cast<int>(number % 2)).at(kOutput),
          .id = {"rundown-of-the-evening-programme@a/desk", number},
          .operator_name = "planner-of-the-evening-programme",
          .exact = true};
    }
    stored.snapshot = encode(ledger);
    stored.ticks.clear();
    return stored.snapshot.size();
  }

  /// It looks only now and then, since each look takes long.
  Duration run_until(const std::function<bool()>& is_so) {
    const ShowTime began = studio_.world.now();
    while (studio_.world.now() < began + patience_ && !is_so()) studio_.world.run_for(100ms);
    return studio_.world.now() - began;
  }

  bool has_pictures() const {
    return std::ranges::all_of(studio_.record.streams, [](const auto& each) {
      return !each.first.handed_on() || each.second.rows.back().picture;
    });
  }

  int count_lost_since(ShowTime since) const {
    int lost = 0;
    for (const auto& [key, stream] : studio_.record.streams) {
      for (const drill::Row& row : stream.rows) lost += key.handed_on() && row.at >= since && !row.picture;
    }
    return lost;
  }

  bool votes_everywhere(const Machine& router) const {
    const Status status = router.node()->status(router.now());
    const auto votes = std::ranges::count_if(status.metrics, [](const auto& sample) {
      return sample.name == "schedule_votes" && sample.value > 0;
    });
    return votes == std::ssize(studio_.show->productions);
  }

  Studio studio_;
  Duration patience_;
  std::vector<Id> routers_;
  std::size_t ledger_bytes_ = 0;  ///< Of all productions.
};

TEST(LargeSchedules, APowerCutIsShortAndARestartCostsNoFrameAndSendsEachLedgerAtMostTwice) {
  Rundowns show(70, R"({ name = "a" })", "loss = 0", 4s);
  ASSERT_LT(show.switch_on(), 4s);
  const auto restart = show.restart("a/r1");
  EXPECT_EQ(restart.lost_frames, 0);
  EXPECT_LT(restart.until_it_votes, 3s);
  EXPECT_LT(restart.copies, 2);
}

// The ledgers take longer to cross than a try at a start would last by itself.
TEST(LargeSchedules, TheyCrossFarAndLossyLinesInTheEnd) {
  Rundowns show(24,
                R"({ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 })",
                "delay_ms = 80, loss = 0.02", 20s);
  ASSERT_LT(show.switch_on(), 20s);
  const auto restart = show.restart("b/r1");
  EXPECT_EQ(restart.lost_frames, 0);
  EXPECT_LT(restart.until_it_votes, 15s);
}

}  // namespace
}  // namespace framelock::sim
