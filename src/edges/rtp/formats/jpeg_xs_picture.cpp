#include "rtp/formats/jpeg_xs_picture.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace framelock::rtp::jpeg_xs {
namespace {

// The boxes are those of ISO/IEC 21122-3, annex A. Each begins with its length and type.
constexpr std::size_t kBoxHeadBytes = 8;
constexpr std::uint32_t kVideoInformationBox = 0x6a707669;  // "jpvi"
constexpr std::uint32_t kProfileBox = 0x6a78706c;           // "jxpl"
constexpr std::uint32_t kColourBox = 0x636f6c72;            // "colr"
constexpr std::size_t kVideoInformationBytes = 22;
constexpr std::size_t kProfileBytes = 12;
constexpr std::size_t kVideoSupportBytes = kBoxHeadBytes + kVideoInformationBytes + kProfileBytes;
constexpr std::size_t kColourBytes = 18;
constexpr std::uint8_t kByCodePoints = 5;  ///< The colour box's method.

/// ITU-T H.273's numbers for a colour.
struct CodePoints {
  std::uint32_t primaries = 0;
  std::uint32_t transfer = 0;
  std::uint32_t matrix = 0;
};
constexpr std::uint32_t kUnspecified = 2;
constexpr std::uint32_t kNoMatrix = 0;
/// By Colour.
constexpr std::array<CodePoints, 5> kCodePoints{{{6, 6, 6}, {1, 1, 1}, {9, 14, 9}, {9, 18, 9}, {9, 16, 9}}};

/// Each is empty if the picture lacks it.
struct Parts {
  Bytes video_support;
  Bytes colour;
  Bytes codestream;
  Bytes picture_header;
  Bytes component_table;
};

Parts split(Bytes picture) {
  Parts parts;
  while (picture.size() >= kBoxHeadBytes && load<2>(picture, 0) != kStartOfCodestream) {
    const std::size_t length = load<4>(picture, 0);
    const std::uint32_t type = load<4>(picture, 4);
    if (length < kBoxHeadBytes || length > picture.size()) return {};
    if (type == kVideoSupportBox && length >= kVideoSupportBytes) parts.video_support = picture.first(length);
    if (type == kColourBox && length >= kColourBytes && picture[kBoxHeadBytes] == kByCodePoints &&
        parts.colour.empty())
      parts.colour = picture.first(length);
    picture = picture.subspan(length);
  }
  parts.codestream = picture;
  for (std::size_t at = 2;
       at + 4 <= picture.size() && picture[at] == 0xff && parts.component_table.empty();) {
    const std::uint32_t marker = load<2>(picture, at);
    const std::size_t length = 2 + load<2>(picture, at + 2);
    if (at + length > picture.size()) break;
    if (marker == kPictureHeader && length >= 16) parts.picture_header = picture.subspan(at, length);
    if (marker == kComponentTable && length == 10) parts.component_table = picture.subspan(at, length);
    at += length;
  }
  return parts;
}

bool describes(const CodePoints& stated, Colour colour, Sampling sampling) {
  const CodePoints meant = kCodePoints.at(static_cast<std::size_t>(colour));
  // BT.601 has one number for 625 lines, and one for 525. The SDR curve has five.
  const auto either_raster = [](std::uint32_t point) { return point == 5 ? 6 : point; };
  const auto curve = [](std::uint32_t point) {
    return point == 6 || (point >= 13 && point <= 15) ? 1 : point;
  };
  return (stated.primaries == kUnspecified || either_raster(stated.primaries) == meant.primaries) &&
         (stated.transfer == kUnspecified || curve(stated.transfer) == curve(meant.transfer)) &&
         (stated.matrix == kUnspecified || either_raster(stated.matrix) == meant.matrix ||
          (stated.matrix == kNoMatrix && sampling == Sampling::kRgb));
}

void append_box_head(Buffer& boxes, std::size_t length, std::uint32_t type) {
  append_number<4>(boxes, length);
  append_number<4>(boxes, type);
}

/// The two boxes that a video support box must begin with.
void append_video_support(Buffer& boxes, const VideoFormat& format, Rate rate, const Parts& parts,
                          std::size_t codestream_bytes) {
  constexpr std::array kStructures{0, 3, 1, 2};  // By Sampling.
  constexpr int kValid = 0x8000;
  const double mbps = static_cast<double>(codestream_bytes) * format.fields() * 8e-6 * rate.per_second();
  append_box_head(boxes, kVideoInformationBytes, kVideoInformationBox);
  append_number<4>(boxes, std::lround(std::ceil(mbps)));
  // Progressive or top field first, and over 1.001 or over 1.
  append_number<2>(boxes, (format.interlaced ? 1 << 14 : 0) | (rate.seconds == 1001 ? 2 : 1) << 8);
  append_number<2>(boxes, std::lround(rate.per_second()));
  append_number<2>(
      boxes, kValid | (format.depth - 1) << 4 | kStructures.at(static_cast<std::size_t>(format.sampling)));
  append_number<4>(boxes, 0);  // No timecode.
  append_box_head(boxes, kProfileBytes, kProfileBox);
  append(boxes, parts.picture_header.subspan(8, 4));
}

void append_colour(Buffer& boxes, const VideoFormat& format) {
  const CodePoints points = kCodePoints.at(static_cast<std::size_t>(format.colour));
  append_number<3>(boxes, kByCodePoints << 16);
  append_number<2>(boxes, points.primaries);
  append_number<2>(boxes, points.transfer);
  append_number<2>(boxes, format.sampling == Sampling::kRgb ? kNoMatrix : points.matrix);
  boxes.push_back(format.full_range ? 0x80 : 0);
}

}  // namespace

Mismatch compare(const VideoFormat& format, Bytes picture) {
  const Parts parts = split(picture);
  if (parts.picture_header.empty() || parts.component_table.empty())
    return "sends JPEG XS without a readable header of three components";
  VideoFormat found = format;
  found.width = static_cast<int>(load<2>(parts.picture_header, 12));
  found.height = static_cast<int>(load<2>(parts.picture_header, 14)) * format.fields();
  found.depth = parts.component_table[4];
  const std::uint8_t chroma = parts.component_table[7];
  const Sampling whole =
      format.sampling == Sampling::kRgb ? Sampling::kRgb : Sampling::k444;  // Their tables are the same.
  found.sampling = chroma == 0x22 ? Sampling::k420 : chroma == 0x21 ? Sampling::k422 : whole;

  // The box's flag for full range is not compared: Intel's Media Transport Library sets it for any picture.
  if (!parts.colour.empty()) {
    const CodePoints stated{load<2>(parts.colour, 11), load<2>(parts.colour, 13), load<2>(parts.colour, 15)};
    if (stated.matrix == kNoMatrix && found.sampling == Sampling::k444) found.sampling = Sampling::kRgb;
    for (std::size_t other = 0; !describes(stated, found.colour, found.sampling); ++other) {
      if (other == kCodePoints.size()) {
        return fmt::format(
            "sends colour primaries {}, transfer {} and matrix {} (ITU-T H.273), but is set to {}",
            stated.primaries, stated.transfer, stated.matrix, format.to_string());
      }
      found.colour = static_cast<Colour>(other);
    }
  }
  if (found == format) return std::nullopt;
  return fmt::format("sends {}, but is set to {}", found.to_string(), format.to_string());
}

Bytes head_of(const Pieces& picture) {
  for (std::size_t bytes = 256;; bytes *= 4) {
    const Bytes head = picture.first(bytes);
    if (head.size() == picture.size() || !split(head).component_table.empty()) return head;
  }
}

std::size_t box_bytes(Bytes picture) { return picture.size() - split(picture).codestream.size(); }

void write_standard_boxes(const VideoFormat& format, Rate rate, Bytes head, std::size_t bytes,
                          Buffer& boxes) {
  const Parts parts = split(head);
  boxes.clear();
  append_box_head(boxes, kVideoSupportBytes, kVideoSupportBox);
  if (parts.video_support.empty()) {
    append_video_support(boxes, format, rate, parts, bytes - box_bytes(head));
  } else {
    append(boxes, parts.video_support.first(kVideoSupportBytes).subspan(kBoxHeadBytes));
  }
  append_box_head(boxes, kColourBytes, kColourBox);
  if (parts.colour.empty()) {
    append_colour(boxes, format);
  } else {
    append(boxes, parts.colour.first(kColourBytes).subspan(kBoxHeadBytes));
  }
}

}  // namespace framelock::rtp::jpeg_xs
