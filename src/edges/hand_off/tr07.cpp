#include "hand_off/tr07.h"

#include <fmt/core.h>

#include "rtp/formats/jpeg_xs_picture.h"
#include "show/input_error.h"
#include "show/untouched.h"

namespace framelock::hand_off {
namespace {

using rtp::append;
using rtp::append_number;

constexpr std::uint8_t kJpegXsType = 0x32;
constexpr std::uint8_t kPrivateType = 0x06;

/// What a transport stream says of a picture. It has the fields of the boxes that RTP has.
struct Description {
  Buffer coding;  ///< brat, frat, schar, Ppih and Plev.
  Buffer colour;  ///< Primaries, transfer, matrix, and the flag for full range.
};

/// From the output's format, since a camera's own boxes may leave out the sampling, or misstate the range.
Description describe(const VideoFormat& format, Rate rate, Bytes codestream) {
  Buffer standard;
  rtp::jpeg_xs::write_standard_boxes(format, rate, codestream, codestream.size(), standard);
  const Bytes boxes = standard;
  Description description{
      .colour = {boxes[54], boxes[56], boxes[58], static_cast<std::uint8_t>(boxes[59] | 0x7f)}};
  append(description.coding, boxes.subspan(16, 10));
  append(description.coding, boxes.subspan(38, 4));
  return description;
}

/// H.222.0, section 2.6.127.
Buffer video_descriptor(const VideoFormat& format, const Description& description) {
  constexpr std::uint8_t kBufferModel = 2;
  constexpr int kMbpsForEachBufferMegabyte = 160;
  Buffer descriptor{0x3f, 30, 0x14, 0};  // An extension, its length, JPEG XS, and version 0.
  append_number<2>(descriptor, format.width);
  append_number<2>(descriptor, format.field().height);
  append(descriptor, description.coding);
  append_number<4>(descriptor, rtp::load<4>(description.coding, 0) / kMbpsForEachBufferMegabyte);
  descriptor.push_back(kBufferModel);
  append(descriptor, description.colour);
  descriptor.push_back(0);  // It is no still, and names no mastering display.
  return descriptor;
}

/// H.222.0, annex W.
Buffer unit_header(const Description& description) {
  Buffer header{0, 0, 0, 30, 'j', 'x', 'e', 's'};
  append(header, description.coding);
  append(header, description.colour);
  append_number<4>(header, 0);  // No timecode.
  return header;
}

constexpr auto kReversed = [] {
  std::array<std::uint8_t, 256> bytes{};
  for (std::size_t byte = 1; byte < bytes.size(); ++byte)
    bytes[byte] = bytes[byte / 2] >> 1 | (byte % 2) << 7;
  return bytes;
}();

/// One channel's word as AES3 sends it, lowest bit first: 24 bits of sound, and then V, U, C and the mark of
/// a block's start.
std::uint64_t aes3_word(SoundEncoding encoding, Bytes word, bool starts_block) {
  if (encoding == SoundEncoding::kAm824) {
    // Its first byte is 0, 0, B, F, P, C, U, V.
    return rtp::load<3>(word, 1) | (word[0] & 7U) << 24 | (word[0] >> 5 & 1U) << 27;
  }
  return (encoding == SoundEncoding::kL16 ? rtp::load<2>(word, 0) << 8 : rtp::load<3>(word, 0)) |
         (starts_block ? 1U << 27 : 0);
}

/// The channels from `first` on. It takes pairs, so silence follows an odd one.
Buffer sound_unit(SoundFormat format, Bytes samples, int first, std::int64_t first_sample) {
  constexpr int kBlockSamples = 192;
  constexpr int kPairBytes = 7;
  constexpr int kOf24Bits = 2 << 4;
  const int pairs = (std::min(format.channels - first, kSt302Channels) + 1) / 2;
  const std::size_t count = samples.size() / format.sample_bytes();
  Buffer unit;
  append_number<2>(unit, count * pairs * kPairBytes);
  append_number<2>(unit, (pairs - 1) << 14 | kOf24Bits);
  for (std::size_t sample = 0; sample < count; ++sample) {
    const auto word = [&](int channel) -> std::uint64_t {
      if (channel >= format.channels) return 0;
      return aes3_word(format.encoding,
                       samples.subspan(sample * format.sample_bytes() + channel * format.word_bytes()),
                       channel % 2 == 0 && (first_sample + sample) % kBlockSamples == 0);
    };
    for (int channel = first; channel < first + 2 * pairs; channel += 2) {
      const std::uint64_t both = word(channel) | word(channel + 1) << 28;
      for (int byte = 0; byte < kPairBytes; ++byte) unit.push_back(kReversed[both >> 8 * byte & 0xff]);
    }
  }
  return unit;
}

}  // namespace

void Tr07Muxer::check(const Streams& streams) {
  if (!streams.is_jpeg_xs()) throw InputError("the picture is not JPEG XS, so it can go only as h264");
  if (const auto why = why_sound_cannot_go_untouched(streams.rate, streams.sounds)) throw InputError(*why);
}

Buffer Tr07Muxer::write(const Frame& frame) {
  std::vector<TransportStream::Track> tracks;
  for (std::size_t layer = 0; layer < frame.layers.size(); ++layer)
    tracks.push_back(picture_track(layer, frame));
  // Sound has its picture's stamp, but for a picture that has left the grid, as after a step of the clock.
  const Ticks after = (frame.sound_time - frame.time) / kTicksPerSample * kTicksPerSample;
  for (std::size_t level = 0; level < frame.sounds.size(); ++level) {
    const SoundFormat format = streams_.sounds[level].format;
    for (int first = 0; first < format.channels; first += kSt302Channels) {
      tracks.push_back(
          {.type = kPrivateType,
           .descriptors = {5, 4, 'B', 'S', 'S', 'D'},  // The name that ST 302 has registered.
           .unit = sound_unit(format, frame.sounds[level], first, frame.sound_time / kTicksPerSample),
           .after = after});
    }
  }
  return stream_.write(frame.time, period_of(streams_.rate), tracks);
}

TransportStream::Track Tr07Muxer::picture_track(std::size_t layer, const Frame& frame) {
  const auto codestream_of = [](Bytes field) { return field.subspan(rtp::jpeg_xs::box_bytes(field)); };
  const VideoFormat& format = streams_.layers[layer].format;
  const Picture& picture = *frame.layers[layer];
  const Description description = describe(format, streams_.rate, codestream_of(picture.front()));
  Buffer unit = unit_header(description);
  for (const Buffer& field : picture) append(unit, codestream_of(field));
  Described& described = described_[layer];
  if (unit.size() > described.bytes) described = {unit.size(), video_descriptor(format, description)};
  return {kJpegXsType, described.descriptor, std::move(unit), false};
}

}  // namespace framelock::hand_off
