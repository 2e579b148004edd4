// An SDP file is either refused with an InputError, or makes a command for ffmpeg.
#include <cstdlib>

#include "rtp/hand_off.h"
#include "show/input_error.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  const Address listen{{127, 0, 0, 1}};
  try {
    for (const rtp::HandOffLeg& leg : rtp::read_hand_off({data, data + size}, listen)) {
      rtp::hand_off_command(leg, listen, "1M", "far.ts", "preset");
      for (const auto& track : leg.tracks) {
        if (SoundFormat::parse(track.format.to_string()) != track.format) std::abort();
      }
    }
  } catch (const InputError&) {
    return 0;
  }
  return 0;
}
