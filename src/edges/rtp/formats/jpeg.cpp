// JPEG (RFC 2435).
#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "rtp/formats/jpeg_header.h"
#include "rtp/formats/payload.h"

namespace framelock::rtp {
namespace {

// The main header (section 3.1): a byte for fields, the offset (3 bytes), type, Q, width and height. Then
// come a restart header, if the type says so, and in a frame's first packet the tables, if Q says so.
constexpr std::size_t kMainBytes = 8;
constexpr std::size_t kOffsetAt = 1;
constexpr std::size_t kTypeAt = 4;
constexpr std::size_t kQualityAt = 5;
constexpr std::size_t kWidthAt = 6;
constexpr std::size_t kHeightAt = 7;
constexpr std::size_t kRestartBytes = 4;
constexpr std::size_t kTablesHeadBytes = 4;
constexpr std::uint8_t kType420 = 1;
constexpr std::uint8_t kHasRestarts = 64;
constexpr std::uint8_t kFirstInBandQuality = 128;
constexpr std::uint8_t kChangingTables = 255;
constexpr std::uint32_t kWholeFrameRestartCount = 0xffff;
constexpr int kBlockPixels = 8;
constexpr std::array<std::uint8_t, 2> kEndOfImage{0xff, 0xd9};

/// Width and height in blocks. Both are 0 for a picture too large to say, whose size is in its SDP.
std::pair<int, int> blocks_of(const VideoFormat& format) {
  const int across = (format.width + kBlockPixels - 1) / kBlockPixels;
  const int down = (format.height + kBlockPixels - 1) / kBlockPixels;
  return std::max(across, down) > 255 ? std::pair(0, 0) : std::pair(across, down);
}

bool starts_frame(Bytes payload) {
  return payload.size() > kMainBytes + kRestartBytes && payload[0] <= 3 && load<3>(payload, kOffsetAt) == 0 &&
         (payload[kTypeAt] & ~(kHasRestarts | kType420)) == 0 && payload[kQualityAt] != 0;
}

/// A sender may leave the EOI marker out (section 3.1.9).
bool shows_end(Bytes bytes) { return bytes.size() >= 2 && std::ranges::equal(bytes.last(2), kEndOfImage); }

/// Takes the tables off the front of the first packet's data.
std::optional<QuantizationTables> take_tables(int quality, Bytes& data) {
  if (quality < kFirstInBandQuality) return standard_quantization(quality);
  if (data.size() < kTablesHeadBytes || data[1] != 0) return std::nullopt;
  const std::size_t length = load<2>(data, 2);
  QuantizationTables tables{};
  if (length == 0 || length % (tables.size() / 2) != 0 || kTablesHeadBytes + length > data.size()) {
    return std::nullopt;
  }
  // ffmpeg sends one table to serve for both.
  for (std::size_t at = 0; at < tables.size(); ++at) tables[at] = data[kTablesHeadBytes + at % length];
  data = data.subspan(kTablesHeadBytes + length);
  return tables;
}

std::size_t header_bytes_of(Bytes payload) {
  return kMainBytes + ((payload[kTypeAt] & kHasRestarts) != 0 ? kRestartBytes : 0);
}

/// Replaces `picture` with the file's header and the first payload's data.
Mismatch unpack_first(const VideoFormat& format, Bytes first, Buffer& picture) {
  if (first[0] != 0) return kInterlaced;
  if (std::pair<int, int>(first[kWidthAt], first[kHeightAt]) != blocks_of(format)) {
    const bool is_too_large = blocks_of(format).first == 0;
    if (is_too_large &&
        first[kWidthAt] == static_cast<std::uint8_t>((format.width + kBlockPixels - 1) / kBlockPixels) &&
        first[kHeightAt] == static_cast<std::uint8_t>((format.height + kBlockPixels - 1) / kBlockPixels))
      return "sends a size that overflows JPEG's RTP header: above 2040 pixels, it must put 0 by 0 there";
    if (first[kWidthAt] == 0 || first[kHeightAt] == 0)
      return "sends jpeg of over 2040 pixels a side, which its header cannot give, but is set to " +
             format.to_string();
    return fmt::format("sends jpeg {}x{}, but is set to {}", first[kWidthAt] * kBlockPixels,
                       first[kHeightAt] * kBlockPixels, format.to_string());
  }
  const bool restarts = (first[kTypeAt] & kHasRestarts) != 0;
  Bytes data = first.subspan(header_bytes_of(first));
  const auto tables = take_tables(first[kQualityAt], data);
  if (!tables) return "does not send 8-bit quantization tables with every frame";

  JpegHeader{format.width, format.height, (first[kTypeAt] & kType420) != 0,
             static_cast<std::uint16_t>(restarts ? load<2>(first, kMainBytes) : 0), *tables}
      .write(picture);
  append(picture, data);
  return std::nullopt;
}

void extend(const VideoFormat& format, Bytes payload, Buffer& picture) {
  if (picture.empty() && starts_frame(payload)) {
    unpack_first(format, payload, picture);
  } else if (payload.size() > kMainBytes && payload.size() > header_bytes_of(payload)) {
    append(picture, payload.subspan(header_bytes_of(payload)));
  }
}

Mismatch unpack(const VideoFormat& format, Payloads payloads, Pieces& picture) {
  Buffer start;
  if (Mismatch mismatch = unpack_first(format, payloads[0], start)) return mismatch;
  picture.clear();
  picture.add_copy(start);
  const std::size_t header_bytes = header_bytes_of(payloads[0]);
  for (const Bytes payload : payloads.subspan(1)) {
    if (payload.size() < header_bytes || JpegHeader::size() + load<3>(payload, kOffsetAt) != picture.size()) {
      return "sends packets whose offsets do not follow RFC 2435";
    }
    picture.add(payload.subspan(header_bytes));
  }
  // The marker may be split over two packets. The first part is longer than that.
  const auto parts = picture.parts();
  const bool has_end = parts.back().size() > 1
                           ? shows_end(parts.back())
                           : std::array{parts[parts.size() - 2].back(), parts.back().back()} == kEndOfImage;
  if (!has_end) picture.add(kEndOfImage);
  return std::nullopt;
}

bool fits(const VideoFormat& format, Bytes head, std::size_t /*bytes*/) {
  const auto header = JpegHeader::read(head);
  return header && header->width == format.width && header->height == format.height;
}

void pack(const VideoFormat& format, Bytes head, std::size_t bytes, Packets& packets) {
  const JpegHeader jpeg = JpegHeader::read(head).value();
  const bool restarts = jpeg.restart_interval != 0;
  const std::size_t header_bytes = kMainBytes + (restarts ? kRestartBytes : 0);
  Buffer header(header_bytes + kTablesHeadBytes);
  header[kTypeAt] = (jpeg.halves_chroma_rows ? kType420 : 0) | (restarts ? kHasRestarts : 0);
  header[kQualityAt] = kChangingTables;
  std::tie(header[kWidthAt], header[kHeightAt]) = blocks_of(format);
  if (restarts)
    store<4>(header, kMainBytes, std::uint32_t{jpeg.restart_interval} << 16 | kWholeFrameRestartCount);
  store<4>(header, header_bytes, jpeg.tables.size());
  append(header, jpeg.tables);

  const std::size_t scan_bytes = bytes - JpegHeader::size();
  for (std::size_t offset = 0; offset < scan_bytes; header.resize(header_bytes)) {
    const std::size_t length = std::min(scan_bytes - offset, packets.payload_bytes() - header.size());
    store<3>(header, kOffsetAt, offset);
    packets.add({header, JpegHeader::size() + offset, length});
    offset += length;
  }
}

void restamp(MutableBytes /*payload*/, FrameNumber /*frame*/, std::uint32_t /*sequence*/) {}

}  // namespace

const PayloadFormat kJpegPayload{.starts_frame = starts_frame,
                                 .unpack = unpack,
                                 .fits = fits,
                                 .pack = pack,

                                 .restamp = restamp,
                                 .shows_end = shows_end,
                                 .extend = extend};

}  // namespace framelock::rtp
