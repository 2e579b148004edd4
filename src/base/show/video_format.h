// What a camera sends or an output carries, written as "jpeg-xs 1920x1080 4:2:2 10-bit bt2100-hlg".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace framelock {

/// H.264 serves for proxies alone, since its frames do not stand alone.
enum class Encoding : std::uint8_t { kJpegXs, kJpeg, kRaw, kH264 };
enum class Sampling : std::uint8_t { k422, k420, k444, kRgb };
/// Primaries, matrix and transfer curve together. The first three are SDR.
enum class Colour : std::uint8_t { kBt601, kBt709, kBt2020, kBt2100Hlg, kBt2100Pq };

std::string_view name_of(Encoding encoding);
std::string_view name_of(Sampling sampling);
/// Whether its formats have a sampling, a depth and a colour.
bool states_sampling(Encoding encoding);

/// The fewest pixels of raw video that fill whole bytes (RFC 4175, section 4.3).
struct PixelGroup {
  int pixels = 0;
  int bytes = 0;
};

/// Its frames come at the show's rate.
struct VideoFormat {
  Encoding encoding = Encoding::kJpegXs;
  int width = 0;
  int height = 0;
  /// JPEG and H.264 may change these from frame to frame, so their formats leave them as they are.
  Sampling sampling = Sampling::k422;
  int depth = 8;
  Colour colour = usual_colour();
  bool full_range = false;
  bool interlaced = false;  ///< `height` is still that of the whole frame.

  /// Throws std::invalid_argument, with the cause, unless the fabric can carry the format.
  static VideoFormat parse(std::string_view text);
  std::string to_string() const;

  /// For a format that states none.
  Colour usual_colour() const;

  int fields() const { return interlaced ? 2 : 1; }
  /// One field, as a progressive picture.
  VideoFormat field() const;

  // For raw video.
  PixelGroup pixel_group() const;
  std::size_t line_bytes() const;
  std::size_t raw_bytes() const { return line_bytes() * static_cast<std::size_t>(height); }

  bool operator==(const VideoFormat&) const = default;
};

}  // namespace framelock
