// A node on air gets raw bytes, and then contents of the fuzzer's choosing from peers that hold true secrets.
#include <cstdlib>

#include "link/packet.h"
#include "link/rig.h"
#include "wire/packed.h"

namespace framelock {
namespace {

constexpr std::array kFromAVenue{Topic::kSourceStatus, Topic::kStatus,         Topic::kFacts, Topic::kHistory,
                                 Topic::kPart,         Topic::kTallyRequest,   Topic::kReach, Topic::kApply,
                                 Topic::kFounding,     Topic::kAdoptionRequest};

/// Takes its length from the first byte.
Bytes take_piece(Bytes& input) {
  const Bytes piece = input.subspan(1, std::min<std::size_t>(input[0], input.size() - 1));
  input = input.subspan(1 + piece.size());
  return piece;
}

void fuzz(Bytes input) {
  static const ShowPtr show = parse_show(rig_show());
  const NodeConfig& router = show->nodes.at(id_of("london/r1"));
  sim::World world({});
  sim::Machine& machine = world.add_machine(router);
  Session session = 0;
  world.tap = [&](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    session = read_control_header(batch.bytes)->session;
    return false;
  };
  auto& node = machine.start<BareNode>(show);
  world.run_for(1ms);
  node.receive(machine.now(), {1, {}, input, input.size()});

  for (std::uint64_t counter = 1; input.size() >= 2 && counter < 64; ++counter) {
    const std::uint8_t choice = input[0];
    input = input.subspan(1);
    auto contents = unpack<Contents>(take_piece(input));
    if (!contents) continue;
    contents->echo = {session, machine.now()};  // No fuzzer would guess it.
    const NodeConfig& sender = show->nodes.at(id_of((choice & 1) != 0 ? "v1" : "madrid/r1"));
    const ControlHeader header{sender.id, Session{choice} >> 5, counter};
    const Buffer packet = encrypt_packet(
        *Keyring(Bundle{}).cipher(sender.key(), sender.id, router.id, header.session), header, *contents);
    node.receive(machine.now(),
                 {static_cast<Path>(1 + (choice >> 1 & 1)), sender.paths[1].address, packet, packet.size()});
    world.run_for(20ms * (choice >> 2 & 7));
  }
  for (const Message& message : node.inbox) {
    if (message.from == id_of("v1") && std::ranges::count(kFromAVenue, message.topic) == 0) std::abort();
  }
  node.status(machine.now());
}

}  // namespace
}  // namespace framelock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  framelock::fuzz({data, size});
  return 0;
}
