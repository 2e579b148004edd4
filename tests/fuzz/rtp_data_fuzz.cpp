// Senders at a camera's port for ancillary data. Whatever airs, and any grain at all, must leave as valid
// packets.
#include <cstdlib>

#include "fuzz/draws.h"
#include "rtp/formats/ancillary.h"
#include "rtp/in/input.h"
#include "rtp/out/level_output.h"

using namespace framelock;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Draws fuzz({data, size});
  const int fields = fuzz.one_of({1, 2});
  std::size_t sent_bytes = 0;
  rtp::DataOutput output(
      "world/out1/data", {}, Rate{},
      [&](const Batch& batch) {
        const Bytes payload = rtp::Packet::parse(batch.bytes).value().payload;
        if (rtp::ancillary::check(payload)) std::abort();
        sent_bytes += payload.size();
        return true;
      },
      AncillaryFormat{fields}, false);
  const auto play = [&](FrameNumber frame, Bytes grain) {
    sent_bytes = 0;
    output.play({}, frame, grain);
    for (MonoTime due; due != kNever;) due = output.poll(due);
  };
  play(0, {data, size});

  rtp::Input input("v1/cam1/data", rtp::Input::Use::kData,
                   {.format = AncillaryFormat{fuzz.one_of({1, 2})},
                    .timing = fuzz.one_of({Timing::kSt2110, Timing::kArrival})},
                   Rate{}, [&](const rtp::Picture& grain) {
                     play(grain.frame, grain.bytes());
                     // A field with no data gets an empty payload.
                     const std::size_t added = sent_bytes - grain.bytes().size();
                     if (added != 0 && (fields == 1 || added != 8)) std::abort();
                   });
  MonoTime now;
  while (!fuzz.empty()) {
    now += fuzz.byte() * 1ms;
    input.receive(now, {.locked = true}, {{10, 0, 0, 1}, 1}, fuzz.bytes(fuzz.byte()));
    input.poll(now);
  }
  Status status;
  input.report(now, status);
  return 0;
}
