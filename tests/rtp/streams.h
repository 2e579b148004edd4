// Pictures of each encoding, and the RTP of a camera that sends them.
#pragma once

#include <random>
#include <utility>

#include "rtp/formats/jpeg_header.h"
#include "rtp/out/output.h"

namespace framelock::rtp {

inline const VideoFormat kXs{Encoding::kJpegXs, 1920, 1080, Sampling::k422, 10};
inline const VideoFormat kJpeg{Encoding::kJpeg, 640, 360};
inline const VideoFormat kRaw{Encoding::kRaw, 64, 36};

/// Some time in 2027, at 50 frames a second.
inline constexpr FrameNumber kToday = 89'955'000'000;

inline std::uint64_t ntp_of(ShowTime time) {
  const __int128_t ns = (time.time_since_epoch() - 37s + 2'208'988'800s).count();
  return static_cast<std::uint64_t>((ns << 32) / std::nano::den);
}

/// The boxes and markers that open a JPEG XS picture, as far as its component table.
inline Buffer jpeg_xs_header(const VideoFormat& format) {
  Buffer header{0, 0, 0, 42, 'j', 'p', 'v', 's'};
  header.resize(42);
  append(header, Buffer{0, 0, 0, 18, 'c', 'o', 'l', 'r', 5, 0, 0, 0, 1, 0, 1, 0, 1, 0});
  append(header, Buffer{0xff, 0x10, 0xff, 0x50, 0, 2});  // SOC, CAP
  Buffer picture_header{0xff, 0x12, 0, 26};
  picture_header.resize(28);
  store<2>(picture_header, 12, format.width);
  store<2>(picture_header, 14, format.height);
  append(header, picture_header);
  const auto depth = static_cast<std::uint8_t>(format.depth);
  append(header, Buffer{0xff, 0x13, 0, 8, depth, 0x11, depth, 0x21, depth, 0x21});
  return header;
}

/// True headers around noise that the seed fixes. A raw picture has its format's size, whatever `bytes` is.
inline Buffer noise_picture(const VideoFormat& format, std::uint64_t seed, std::size_t bytes = 9000) {
  Buffer picture;
  if (format.encoding == Encoding::kJpegXs) picture = jpeg_xs_header(format);
  if (format.encoding == Encoding::kJpeg) {
    JpegHeader{format.width, format.height, seed % 2 == 0, static_cast<std::uint16_t>(seed % 3),
               standard_quantization(80)}
        .write(picture);
  }
  if (format.encoding == Encoding::kRaw) bytes = format.raw_bytes();
  std::mt19937_64 random(seed);
  while (picture.size() + 2 < bytes) picture.push_back(static_cast<std::uint8_t>(random()));
  append(picture, Buffer{0xff, 0xd9});
  return picture;
}

using Datagrams = std::vector<Buffer>;

/// An Output whose packets are kept. It also stands in for an ST 2110 camera.
class Recorder {
 public:
  explicit Recorder(const VideoFormat& format, Rate rate = {}, std::size_t layers = 1,
                    std::size_t packet_bytes = kMaxPacketBytes, bool marks_repeats = true)
      : period(rate.period()),
        output(
            "world/out1", format, std::vector<Address>(layers), rate, packet_bytes,
            [this](const Batch& batch) {
              batch.for_each_packet([&](Bytes packet) { sent.emplace_back(packet.begin(), packet.end()); });
              return true;
            },
            marks_repeats) {}

  Datagrams play(FrameNumber frame, const std::vector<Bytes>& pictures, bool repeat = false) {
    output.play(now, frame, repeat, pictures);
    for (MonoTime due = now; due != kNever;) due = output.poll(due);
    now += period;
    return std::exchange(sent, {});
  }

  Duration period;
  MonoTime now;
  Datagrams sent;
  Output output;
};

}  // namespace framelock::rtp
