// Whatever a caller sends, the splitter makes whole packets of it, and names a command before the first.
#include <cstdlib>

#include "srt_in/splitter.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  for (const std::uint8_t type : {0x1b, 0x24}) srt_in::read_picture_header(type, {data, size});
  static const srt_in::Target kTarget{.picture = VideoFormat::parse("jpeg 128x72"), .sound = SoundFormat{}};
  for (const auto& portions : srt_in::Splitter(kTarget).read({data, size})) {
    for (const srt_in::Portion& portion : portions) {
      if (portions.front().command.empty() || portion.bytes.size() % sidecar::mpeg_ts::kPacketBytes != 0)
        std::abort();
    }
  }
  return 0;
}
