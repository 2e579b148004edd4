// A fallback's picture file is either refused, or fills the output's size.
#include <cstdlib>
#include <stdexcept>

#include "rtp/formats/image.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::size_t kWidth = 32;
  constexpr std::size_t kHeight = 18;
  try {
    if (framelock::rtp::decode_image({data, size}, kWidth, kHeight).rgb.size() != kWidth * kHeight * 3)
      std::abort();
  } catch (const std::invalid_argument&) {
    return 0;
  }
  return 0;
}
