// Senders at a venue's RTP port, for each encoding and timing. What they make must fit a receiver's output.
#include <cstdlib>

#include "fuzz/draws.h"
#include "rtp/in/input.h"
#include "rtp/streams.h"

using namespace framelock;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Draws fuzz({data, size});
  VideoFormat format =
      fuzz.one_of({rtp::kXs, rtp::kJpeg, VideoFormat{Encoding::kRaw, 4, 2}, VideoFormat{Encoding::kH264}});
  if (format.encoding == Encoding::kJpegXs || format.encoding == Encoding::kRaw)
    format.interlaced = fuzz.one_of({false, true});
  const Timing timing = fuzz.one_of({Timing::kSt2110, Timing::kNtp64, Timing::kArrival});
  rtp::Input input("v1/cam1", rtp::Input::Use::kPicture, {.format = format, .timing = timing}, Rate{},
                   [&](const rtp::Picture& picture) {
                     if (format.encoding == Encoding::kH264) return;
                     if (rtp::Recorder(format).play(picture.frame, {picture.bytes()}).empty()) std::abort();
                   });
  MonoTime now;
  while (!fuzz.empty()) {
    now += fuzz.byte() * 1ms;
    // Two machines of eight ports each, which is more senders than an input keeps in mind.
    const std::uint8_t sender = fuzz.byte();
    const Address from{{10, 0, 0, static_cast<std::uint8_t>(sender % 2)},
                       static_cast<std::uint16_t>(1 + sender / 2 % 8)};
    if (sender >= 252) input.change("v1/cam1", {.sender = from, .format = format, .timing = timing});
    input.receive(now, {.locked = true}, from, fuzz.bytes(fuzz.byte()));
    Status status;
    if (sender >= 128 || fuzz.empty()) input.report(now, status);
  }
  return 0;
}
