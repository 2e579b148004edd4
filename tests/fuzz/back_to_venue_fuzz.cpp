// Gateways ask for tally, routers report it, and a receiver behind NAT sends keepalives: all authentic, and
// all hostile.
#include <spdlog/spdlog.h>

#include "fuzz/inventor.h"
#include "link/rig.h"
#include "media/keepalive.h"
#include "receiver/receiver.h"
#include "router/router.h"
#include "sim/show/founding.h"
#include "venue/venue.h"

namespace framelock {
namespace {

const std::string kShow = R"(
    name = "fuzz"
    video = { fps = 25, mbps = 0.1 }
    network = { paths = 2, delay_ms = 5 }
    [[venue]]
    name = "v1"
    cameras = 2
    bind = "10.1.1.1:7000"
    receiver = { bind = "10.1.1.2:7000" }
    tally.to = "10.1.1.9:8900"
    [[production]]
    name = "world"
    output = { name = "feed", deliver = ["london", "v1"] }
    [[production]]
    name = "es"
    delay_ms = 400
    venues = []
    cascade = ["world/feed"]
    output = { name = "out1", on_air = true }
    )" + hub_text("london", 1);

/// The gateway has two displays, and may write to no other.
struct Listener final : TallyOutlet {
  void send(const Address& /*to*/, const std::vector<Buffer>& datagrams) override {
    for (const Buffer& datagram : datagrams) {
      if (datagram.at(6) > 1) std::abort();
    }
  }
  void forget_all_but(const std::vector<TallyConfig>& /*listeners*/) override {}
};

template <class Body>
void send(sim::Machine& from, const sim::Machine& to, Topic topic, const Body& body) {
  from.node()->post([node = from.node(), id = to.config().id, topic, body](MonoTime now) {
    node->send(now, id, topic, body);
  });
}

void fuzz(Draws draws) {
  spdlog::set_level(spdlog::level::off);
  Rig rig(kShow);
  Listener listener;
  std::deque<sim::Disk> disks;
  for (sim::Machine& each : rig.world.machines()) {
    const Role role = each.config().role;
    if (role == Role::kVenue) each.start<Venue>(rig.show).connect(listener);
    if (role == Role::kRouter)
      each.start<Router>(rig.show, found_eras(disks.emplace_back(rig.world, 1), *rig.show, each.config().id));
    if (role == Role::kReceiver) each.start<Receiver>(rig.show);
  }
  rig.world.run_for(1500ms);

  Inventor inventor(draws, *rig.show, rig.world.now());
  sim::Machine& gateway = rig.machine("v1");
  const Id receiver = id_of("v1/receiver");
  for (Session session = 0; !draws.empty() && session < 50; ++session) {
    sim::Machine& router = rig.machine(draws.one_of({"london/r1", "london/r2", "london/r3"}));
    send(gateway, router, Topic::kTallyRequest, inventor.make<TallyRequest>());

    // No fuzzer would guess the gateway's clock, or a whole pair of sockets.
    auto report = inventor.make<TallyReport>();
    if (inventor.make<bool>()) report.asked = gateway.now();
    send(router, gateway, Topic::kTally, report);

    auto keepalive = inventor.make<Keepalive>();
    const Path path = draws.byte() % 3;
    if (inventor.make<bool>())
      keepalive.sockets = {router.config().id, 0, receiver, keepalive.sockets.receiver_worker, path};
    Encryptor encryptor(Bundle{}, receiver, session);
    encryptor.begin({.kind = PacketKind::kKeepalive}, rig.world.now());
    encryptor.add(0, encode(keepalive));
    router.node()->worker(0).receive(router.now(), encryptor.batch(path, inventor.make<Address>()));
    rig.world.run_for(draws.byte() % 32 * 1ms);
  }

  rig.world.run_for(200ms);
  for (sim::Machine& each : rig.world.machines()) {
    if (each.config().role != Role::kDesk) rig.status(each.config().name);
  }
  for (sim::Machine& each : rig.world.machines()) each.kill();
}

}  // namespace
}  // namespace framelock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  framelock::fuzz(framelock::Draws({data, size}));
  return 0;
}
