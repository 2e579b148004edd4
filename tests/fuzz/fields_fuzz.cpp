// A true interlaced frame with the fuzzer's bytes laid over it, both as packets that reach a venue and as a
// picture that reaches a receiver. Whatever airs must have both its fields.
#include <cstdlib>

#include "fuzz/draws.h"
#include "rtp/formats/fields.h"
#include "rtp/in/input.h"
#include "rtp/streams.h"

using namespace framelock;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Draws fuzz({data, size});
  VideoFormat format = fuzz.one_of({rtp::kXs, VideoFormat{Encoding::kRaw, 16, 8}});
  format.interlaced = true;
  const Rate rate = Rate::parse("25").value();
  rtp::Input input("v1/cam1", rtp::Input::Use::kPicture, {.format = format, .timing = Timing::kArrival}, rate,
                   [&](const rtp::Picture& picture) {
                     if (rtp::fields_of(format, picture.bytes()).size() != 2) std::abort();
                   });
  rtp::Recorder camera(format, rate, 1, 528);
  for (FrameNumber frame = rtp::kToday; !fuzz.empty(); ++frame) {
    Buffer picture = rtp::still_picture(format, rtp::noise_picture(format.field(), 1, 1200));
    fuzz.damage(picture);
    for (Buffer& packet : camera.play(frame, {picture})) {
      fuzz.damage(packet);
      for (int copies = fuzz.one_of({1, 0, 2}); copies > 0; --copies)
        input.receive(camera.now, {.locked = true}, {{10, 0, 0, 1}, 1}, packet);
    }
  }
  Status status;
  input.report(camera.now, status);
  return 0;
}
