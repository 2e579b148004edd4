#include <cstdlib>
#include <stdexcept>

#include "show/video_format.h"

using framelock::VideoFormat;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  VideoFormat format;
  try {
    format = VideoFormat::parse({reinterpret_cast<const char*>(data), size});
  } catch (const std::invalid_argument&) {
    return 0;
  }
  if (VideoFormat::parse(format.to_string()) != format) std::abort();
  return 0;
}
