// Raw video (RFC 4175, ST 2110-20).
#include <fmt/core.h>

#include <algorithm>

#include "rtp/formats/payload.h"

namespace framelock::rtp {
namespace {

// A payload (section 4.2) is the high half of the sequence number, a header for each segment of a line, and
// then the segments. A header is a length in bytes, a field bit and line, and a continuation bit and offset.
constexpr std::size_t kSequenceBytes = 2;
constexpr std::size_t kSegmentHeaderBytes = 6;
constexpr std::uint32_t kTopBit = 0x8000;
constexpr std::size_t kMostSegments = 3;  // ST 2110-20's limit.

struct Segment {
  std::size_t length = 0;
  std::size_t line = 0;
  std::size_t pixel = 0;
  bool second_field = false;
};

Segment segment_at(Bytes payload, std::size_t at) {
  const std::uint32_t line = load<2>(payload, at + 2);
  return {load<2>(payload, at), line & ~kTopBit, load<2>(payload, at + 4) & ~kTopBit, (line & kTopBit) != 0};
}

/// Where the segments begin, if they are as long as their headers say.
std::optional<std::size_t> data_start(Bytes payload) {
  std::size_t lengths = 0;
  for (std::size_t at = kSequenceBytes; at + kSegmentHeaderBytes <= payload.size();) {
    lengths += load<2>(payload, at);
    const bool more = (load<2>(payload, at + 4) & kTopBit) != 0;
    at += kSegmentHeaderBytes;
    if (more) continue;
    // Block packing may pad a frame's last packet.
    if (at + lengths > payload.size()) break;
    return at;
  }
  return std::nullopt;
}

/// A header of length 0 stands for no samples (ST 2110-20, section 6.1.4), and its other fields mean nothing.
std::optional<Segment> first_segment(Bytes payload) {
  const std::size_t start = data_start(payload).value_or(0);
  for (std::size_t at = kSequenceBytes; at < start; at += kSegmentHeaderBytes) {
    if (const Segment segment = segment_at(payload, at); segment.length != 0) return segment;
  }
  return std::nullopt;
}

bool is_blank(Bytes payload) { return payload.empty() || (data_start(payload) && !first_segment(payload)); }

/// RFC 4175 starts a second field at line 1, and ST 2110-20 at line 0.
bool starts_frame(Bytes payload) {
  const auto first = first_segment(payload);
  return first && first->line <= (first->second_field ? 1 : 0) && first->pixel == 0;
}

bool fits(const VideoFormat& format, Bytes /*head*/, std::size_t bytes) {
  return bytes == format.raw_bytes();
}

void extend(const VideoFormat& /*format*/, Bytes payload, Buffer& picture) {
  const std::size_t start = data_start(payload).value_or(0);
  std::size_t length = 0;
  for (std::size_t at = kSequenceBytes; at < start; at += kSegmentHeaderBytes)
    length += segment_at(payload, at).length;
  append(picture, payload.subspan(start, length));
}

Mismatch unpack(const VideoFormat& format, Payloads payloads, Pieces& picture) {
  const PixelGroup group = format.pixel_group();
  const std::size_t line_bytes = format.line_bytes();
  bool in_place = true;
  bool in_place_in_frame = format.interlaced;
  std::size_t lines = 0;
  picture.clear();
  for (const Bytes payload : payloads) {
    const auto start = data_start(payload);
    if (!start) return "sends packets whose line headers do not follow RFC 4175";
    std::size_t data = *start;
    for (std::size_t at = kSequenceBytes; at < *start; at += kSegmentHeaderBytes) {
      const Segment segment = segment_at(payload, at);
      if (segment.length == 0) continue;
      if (segment.second_field && !format.interlaced) return kInterlaced;
      const std::size_t offset = segment.pixel / group.pixels * group.bytes;
      in_place = in_place && picture.size() == segment.line * line_bytes + offset;
      // RFC 4175 counts the lines of the frame, and ST 2110-20 those of the field.
      in_place_in_frame = in_place_in_frame && picture.size() == segment.line / 2 * line_bytes + offset;
      lines += segment.pixel == 0 ? 1 : 0;
      picture.add(payload.subspan(data, segment.length));
      data += segment.length;
    }
  }
  const bool has_size = fits(format.field(), {}, picture.size());
  if (has_size && (in_place || in_place_in_frame)) return std::nullopt;
  return fmt::format("sends {} lines of {} bytes{}, but is set to {}, which has {} lines of {} bytes{}",
                     lines, picture.size() / std::max<std::size_t>(lines, 1),
                     has_size ? " in another layout" : "", format.to_string(), format.field().height,
                     line_bytes, format.interlaced ? " in a field" : "");
}

/// Each packet is an even share of one line, or a few whole lines. So packets are of one size, which lets the
/// kernel take many at once, and their count depends on the format alone.
struct RawLayout {
  std::size_t share_bytes = 0;
  std::size_t segments = 0;  ///< In each packet.
};

RawLayout layout_of(const VideoFormat& format, std::size_t payload_bytes) {
  const PixelGroup group = format.pixel_group();
  const std::size_t line_bytes = format.line_bytes();
  const std::size_t room = payload_bytes - kSequenceBytes;
  const std::size_t groups = line_bytes / group.bytes;
  const std::size_t shares = divide_up(groups, (room - kSegmentHeaderBytes) / group.bytes);
  return {divide_up(groups, shares) * group.bytes,
          std::clamp<std::size_t>(room / (line_bytes + kSegmentHeaderBytes), 1, kMostSegments)};
}

void pack(const VideoFormat& format, Bytes /*head*/, std::size_t bytes, Packets& packets) {
  const PixelGroup group = format.pixel_group();
  const std::size_t line_bytes = format.line_bytes();
  const auto [share_bytes, segments] = layout_of(format, packets.payload_bytes());
  std::array<std::uint8_t, kSequenceBytes + kMostSegments * kSegmentHeaderBytes> header{};
  for (std::size_t start = 0, end = 0; start < bytes; start = end) {
    std::size_t at = kSequenceBytes;
    for (std::size_t left = segments; left > 0 && end < bytes; --left, at += kSegmentHeaderBytes) {
      const std::size_t offset = end % line_bytes;
      const std::size_t length = std::min(share_bytes, line_bytes - offset);
      const bool more = left > 1 && end + length < bytes;
      store<2>(header, at, length);
      store<2>(header, at + 2, end / line_bytes);
      store<2>(header, at + 4, (more ? kTopBit : 0) | offset / group.bytes * group.pixels);
      end += length;
    }
    packets.add({Bytes(header).first(at), start, end - start});
  }
}

void restamp(MutableBytes payload, FrameNumber /*frame*/, std::uint32_t sequence) {
  store<2>(payload, 0, sequence >> 16);
}

bool is_second_field(Bytes payload) { return first_segment(payload).value_or(Segment{}).second_field; }

void mark_field(MutableBytes payload, int field) {
  const std::size_t start = data_start(payload).value_or(0);
  for (std::size_t at = kSequenceBytes; field == 1 && at < start; at += kSegmentHeaderBytes)
    store<2>(payload, at + 2, kTopBit | load<2>(payload, at + 2));
}

}  // namespace

const PayloadFormat kRawPayload{.starts_frame = starts_frame,
                                .unpack = unpack,
                                .fits = fits,
                                .pack = pack,

                                .restamp = restamp,
                                .is_blank = is_blank,
                                .extend = extend,
                                .is_second_field = is_second_field,
                                .mark_field = mark_field};

}  // namespace framelock::rtp
