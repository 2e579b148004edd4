// What the holder of one receiver's bundle can do to another receiver, of the same output or not.
#include "link/rig.h"
#include "media/decryptor.h"
#include "media/encryptor.h"
#include "receiver/receiver.h"
#include "router/router.h"
#include "sim/show/founding.h"
#include "venue/venue.h"

namespace framelock::sim {
namespace {

constexpr const char* kOne = "madrid/receiver";
constexpr const char* kOther = "madrid/receiver2";

/// London makes one output, which two receivers in Madrid both take.
class TwoReceivers : public testing::Test, public Rig {
 protected:
  TwoReceivers()
      : Rig("name = \"twins\"\nvideo = { mbps = 20 }\nnetwork = { delay_ms = 20 }\n" + venue_text(1, 1) +
            hub_text("london", 1) + R"(
          [[hub]]
          name = "madrid"
          receiver = [{ address = "10.2.2.1:7000" }, { address = "10.2.2.2:7000" }]
          [[production]]
          name = "world"
          outputs = 1
          deliver = ["madrid"])") {
    for (Machine& each : world.machines()) {
      const Role role = each.config().role;
      if (role == Role::kVenue) each.start<Venue>(show);
      if (role == Role::kRouter)
        each.start<Router>(show, found_eras(disks_.emplace_back(world, 1), *show, each.config().id));
      if (role == Role::kReceiver) each.start<Receiver>(show);
    }
    world.run_for(4s);
  }
  ~TwoReceivers() override {
    for (Machine& each : world.machines()) each.kill();
  }

  Bundle bundle(std::string_view name) { return machine(name).setup(show).keyring.bundle(); }

  /// Shows `see` each batch of media for a receiver. It loses the batch by returning false.
  void tap(std::function<bool(std::string_view receiver, const Batch&)> see) {
    world.tap = [see = std::move(see)](const Machine& sender, const Address& from, const Batch& batch) {
      if (!batch.peer.ip_string().starts_with("10.2.2.") ||
          from == sender.config().paths.at(batch.path).address)
        return true;
      return see(batch.peer.ip_string() == "10.2.2.1" ? kOne : kOther, batch);
    };
  }

  double frames(std::string_view receiver, const std::string& kind) {
    for (const Metric& each : machine(receiver).node()->status(machine(receiver).now()).metrics) {
      if (each.name == "output_frames_total" && each.labels.at("kind") == kind) return each.value;
    }
    return -1;
  }

 private:
  std::deque<Disk> disks_;
};

TEST_F(TwoReceivers, EachReadsItsOwnPicturesAndMarkersAndNoOthers) {
  std::map<PacketKind, int> seen;
  tap([&](std::string_view receiver, const Batch& batch) {
    const auto packet = Packet::parse(batch.bytes.first(batch.packet_bytes)).value();
    ++seen[packet.header.kind];
    EXPECT_TRUE(Decryptor(bundle(receiver)).is_authentic(packet));
    Bundle thief = bundle(receiver == kOne ? kOther : kOne);
    thief.key = bundle(receiver).key;
    EXPECT_FALSE(Decryptor(thief).is_authentic(packet));
    return true;
  });
  const double one = frames(kOne, "picture");
  const double other = frames(kOther, "picture");
  world.run_for(1s);
  EXPECT_EQ(frames(kOne, "picture") - one, 50);
  EXPECT_EQ(frames(kOther, "picture") - other, 50);

  machine("v1").cameras_off = {id_of("v1/cam1")};
  world.run_for(1s);
  EXPECT_GT(frames(kOne, "marked"), 30);
  EXPECT_GT(frames(kOther, "marked"), 30);
  EXPECT_GT(seen[PacketKind::kOutput], 0);
  EXPECT_GT(seen[PacketKind::kRepeat], 0);
}

// A receiver keeps two versions of a frame, so two packets that got in ahead of the replicas' would cost it.
TEST_F(TwoReceivers, OneCannotFreezeTheOtherInAReplicasName) {
  const Output& output = show->outputs.begin()->second;
  const auto repeats_after_packets_under = [&](Bundle held) {
    held.key = bundle(kOther).key;
    Encryptor encryptor(held, output.replicas[0], 7);
    const double before = frames(kOther, "picture");
    for (int frame = 0; frame < 50; ++frame) {
      PacketHeader header =
          PacketHeader::of(PacketKind::kOutput, output.id, show->rate.frame_at(world.now()));
      header.frame_bytes = 10;
      for (const std::uint32_t version : {0, 2}) {
        header.version = version;
        encryptor.begin(header, world.now(), held.key);
        encryptor.add(0, Buffer(10));
        machine(kOther).node()->worker(0).receive(machine(kOther).now(), encryptor.batch(1, {}));
      }
      world.run_for(20ms);
    }
    return 50 - (frames(kOther, "picture") - before);
  };
  EXPECT_EQ(repeats_after_packets_under(bundle(kOne)), 0);
  EXPECT_GT(repeats_after_packets_under(bundle(kOther)), 30)
      << "the same packets do harm under the right key";
}

TEST_F(TwoReceivers, TheLossThatOneReportsDoesNotChangeWhatTheOtherIsSent) {
  std::map<std::string_view, double> bytes;
  bool is_lossy = false;
  int batches = 0;
  tap([&](std::string_view receiver, const Batch& batch) {
    bytes[receiver] += static_cast<double>(batch.bytes.size());
    return !is_lossy || receiver != kOne || ++batches % 5 != 0;
  });
  world.run_for(2s);
  const auto calm = bytes;
  is_lossy = true;
  world.run_for(6s);
  bytes.clear();
  world.run_for(2s);
  EXPECT_GT(bytes[kOne] / calm.at(kOne), 1.1);
  EXPECT_NEAR(bytes[kOther] / calm.at(kOther), 1, 0.02);
}

}  // namespace
}  // namespace framelock::sim
