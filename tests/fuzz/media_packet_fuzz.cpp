// The workers of a show on air get raw bytes, and then authentic packets whose headers, NACKs and twins'
// notes are hostile.
#include "fuzz/inventor.h"
#include "fuzz/tiny_show.h"
#include "media/decryptor.h"
#include "media/encryptor.h"
#include "receiver/twin_agreement.h"
#include "wire/packed.h"

namespace framelock {
namespace {

void fuzz(Bytes input) {
  Draws draws(input);
  TinyShow air(draws.one_of({kEveryRole, kTwinsAndSound}));
  Inventor inventor(draws, *air.show, air.world.now());
  PacketHeader real;  // No fuzzer would guess a version.
  air.world.tap = [&](const sim::Machine& sender, const Address& from, const Batch& batch) {
    if (sender.config().role == Role::kVenue && from != sender.config().paths[batch.path].address)
      real = Packet::parse(batch.bytes)->header;
    return true;
  };
  air.world.run_for(40ms);
  for (sim::Machine& machine : air.world.machines())
    machine.node()->worker(0).receive(machine.now(), {1, {}, input, input.size()});

  for (Session session = 0; !draws.empty() && session < 100; ++session) {
    PacketHeader header =
        PacketHeader::of(PacketKind(draws.byte() % 8), air.draw_flow(draws), air.draw_frame(draws));
    header.version = draws.one_of({real.version, 0U});
    header.scan = session / 2 % 2;  // Each two batches share a session, and so may share a scan.
    header.frame_bytes =
        draws.one_of<std::uint32_t>({real.frame_bytes, 0, 1, 900, 6000, kMaxGrainBytes, ~0U});
    Buffer payload = header.kind == PacketKind::kFetch && draws.byte() > 0
                         ? pack(air.draw_nack(draws, header.version))
                         : draws.bytes(draws.byte() % 40);
    if (header.kind != PacketKind::kFetch && draws.byte() < 240)
      payload.resize(payload_bytes(header.frame_bytes, symbol_bytes(*air.show)));
    if (header.kind == PacketKind::kTwinNote) payload = pack(inventor.make<TwinNote>());
    if (header.kind == PacketKind::kWord) payload = pack(inventor.make<ReplicaWord>());

    sim::Machine& target = air.draw_machine(draws);
    Encryptor encryptor(Bundle{}, air.draw_machine(draws).config().id, session / 2);
    encryptor.begin(header, air.world.now() + draws.one_of<Duration>({0s, -1s, 2147s, -2147s}),
                    target.config().key());
    const std::uint32_t first = draws.near(0U);
    for (std::uint32_t row = 0, rows = 1 + draws.byte() % 16; row < rows; ++row)
      encryptor.add(first + row, payload);
    target.node()->worker(0).receive(target.now(), encryptor.batch(draws.byte() % 3, {}));
    air.world.run_for(draws.byte() % 8 * 1ms);
  }
  air.settle();
}

}  // namespace
}  // namespace framelock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  framelock::fuzz({data, size});
  return 0;
}
