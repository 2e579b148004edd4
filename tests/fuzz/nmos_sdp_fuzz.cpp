// The SDP file that a control system hands to an input.
#include <cstdlib>

#include "nmos/refusal.h"
#include "nmos/transport_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  static const std::array<RtpFormat, 4> kFormats{VideoFormat::parse("jpeg-xs 1920x1080i 4:2:2 10-bit"),
                                                 VideoFormat::parse("jpeg 64x64"), SoundFormat(),
                                                 AncillaryFormat()};
  for (const RtpFormat& format : kFormats) {
    try {
      const auto file =
          nmos::read_transport_file({reinterpret_cast<const char*>(data), size}, format, {25, 1});
      if (file.legs.empty() || file.legs.size() > 2) std::abort();
    } catch (const nmos::Refusal&) {
      continue;
    }
  }
  return 0;
}
