// Senders at a sound's RTP port, and a twin's courses. Whatever airs must be a whole frame of samples.
#include <cstdlib>

#include "fuzz/draws.h"
#include "rtp/in/input.h"
#include "venue/twins/twin_stream.h"
#include "wire/codec.h"

using namespace framelock;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Draws fuzz({data, size});
  const SoundFormat format = fuzz.one_of({SoundFormat{SoundEncoding::kL16, 1}, SoundFormat{}});
  const Rate rate = fuzz.one_of({Rate{}, Rate{60'000, 1001}, Rate{240}});
  const Timing timing = fuzz.one_of({Timing::kSt2110, Timing::kNtp64, Timing::kArrival});
  const auto stream = std::make_shared<TwinStream>(rate, Essence::kSound);
  rtp::Input input(
      "v1/mix", rtp::Input::Use::kSound, {.format = format, .timing = timing}, rate,
      [&](const rtp::Picture& sound) {
        if (sound.bytes().size() != samples_in(rate, sound.frame) * format.sample_bytes()) std::abort();
      },
      stream);
  const Address from{{10, 0, 0, 1}, 1};
  MonoTime now(10s);
  rtp::Header header{.timestamp = 10 * kSampleRate};
  for (int step = 0; step < 64 && !fuzz.empty(); ++step) {
    const std::uint8_t kind = fuzz.byte() % 8;
    if (kind == 0) input.receive(now, {.locked = true}, from, fuzz.bytes(fuzz.byte()));
    if (kind == 1) header.timestamp += static_cast<std::uint32_t>(fuzz.byte()) << fuzz.byte() % 32;
    if (kind == 2) now += fuzz.byte() * 10ms;
    const ShowTime time(now.time_since_epoch());
    auto twins = kind == 3 ? decode<TwinReport>(fuzz.bytes(fuzz.byte())) : std::nullopt;
    if (kind == 4 && (twins = stream->report(time))) {
      ++twins->term.claimed;
      for (auto& [second, lead] : twins->course) lead += SamplePosition{fuzz.byte()} << fuzz.byte() % 64;
    }
    if (twins) stream->hear({.is_alone = false, .routers_said = time, .twin_said = time}, &*twins);
    // Raw bytes alone would never make the half second of good sound that it takes to get on air.
    const std::uint32_t samples = 1 + 2 * fuzz.byte();
    const Duration pace = samples * (20'833ns + static_cast<std::int8_t>(fuzz.byte()) * 4ns);
    for (int packets = kind > 4 ? fuzz.byte() % 64 : 0; packets > 0; --packets) {
      Buffer datagram;
      rtp::append_header(datagram, header, false);
      datagram.resize(datagram.size() + samples * format.sample_bytes(), kind == 7 ? 0x7f : 0);
      input.receive(now += pace, {.locked = true}, from, datagram);
      ++header.sequence;
      header.timestamp += samples;
    }
    Status status;
    input.report(now, status);
  }
  return 0;
}
