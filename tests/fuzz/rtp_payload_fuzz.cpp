// Each payload format's readers: a true frame with the fuzzer's bytes laid over it, both as payloads that
// reach a venue and as a picture that reaches a receiver.
#include <cstdlib>

#include "fuzz/draws.h"
#include "rtp/streams.h"

using namespace framelock;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Draws fuzz({data, size});
  const VideoFormat format = fuzz.one_of({rtp::kXs, rtp::kJpeg, VideoFormat{Encoding::kRaw, 16, 8}});
  Buffer picture = rtp::noise_picture(format, fuzz.byte(), 1200);
  fuzz.damage(picture);
  rtp::Datagrams payloads = rtp::Recorder(format, {}, 1, 528).play(1, {picture});
  for (Buffer& payload : payloads) {
    const Bytes bare = rtp::Packet::parse(payload).value().payload;
    payload = Buffer(bare.begin(), bare.end());
    fuzz.damage(payload);
  }
  const std::vector<Bytes> views(payloads.begin(), payloads.end());
  const rtp::PayloadFormat& payload = rtp::payload_format(format.encoding);
  for (const Bytes view : views) {
    if (payload.is_blank(view) && payload.starts_frame(view)) std::abort();
    rtp::kH264Payload.may_end_frame(view);
  }
  if (views.empty() || !payload.starts_frame(views[0])) {
    rtp::identify_stranger(format.encoding, views);
  } else if (Pieces found;
             !payload.unpack(format, views, found) && !payload.fits(format, found.joined(), found.size())) {
    std::abort();
  }
  return 0;
}
