// An SDP file is either refused with an InputError, or makes a command for ffmpeg and a header to feed it.
#include <cstdlib>

#include "hand_off/ffmpeg_command.h"
#include "hand_off/matroska.h"
#include "show/input_error.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  try {
    const hand_off::Streams streams = hand_off::read_streams({data, data + size}, {{127, 0, 0, 1}});
    hand_off::ffmpeg_command(streams, "1M", "far.ts");
    hand_off::matroska_header(streams);
    for (const auto& sound : streams.sounds) {
      if (SoundFormat::parse(sound.format.to_string()) != sound.format || sound.legs.empty()) std::abort();
    }
  } catch (const InputError&) {
    return 0;
  }
  return 0;
}
