// JPEG XS (RFC 9134, ST 2110-22). Either packetization mode comes in, and codestream mode goes out.
#include "rtp/formats/jpeg_xs_picture.h"
#include "rtp/formats/payload.h"

namespace framelock::rtp {
namespace {

// The payload header (section 4.3): T, K, L, I (2 bits), F counter (5), SEP counter (11), P counter (11).
constexpr std::size_t kHeaderBytes = 4;
constexpr std::uint32_t kSequential = 1U << 31;
constexpr std::uint32_t kSliceMode = 1U << 30;
constexpr std::uint32_t kLast = 1U << 29;
constexpr std::uint32_t kFirstField = 2U << 27;
constexpr std::uint32_t kSecondField = 3U << 27;
constexpr int kFrameShift = 22;
constexpr std::uint32_t kFrameCounter = 31U << kFrameShift;
constexpr std::uint32_t kPacketCounters = (1U << kFrameShift) - 1;
constexpr std::uint32_t kHeaderSegment = 0x7ffU << 11;
constexpr std::uint8_t kLastByteOfCodestream = 0x11;

bool fits(const VideoFormat& format, Bytes head, std::size_t /*bytes*/) {
  return !jpeg_xs::compare(format, head);
}

bool starts_frame(Bytes payload) {
  if (payload.size() < kHeaderBytes + 8) return false;
  const std::uint32_t header = load<4>(payload, 0);
  return (header & kPacketCounters) == ((header & kSliceMode) != 0 ? kHeaderSegment : 0) &&
         (load<4>(payload, kHeaderBytes + 4) == jpeg_xs::kVideoSupportBox ||
          load<2>(payload, kHeaderBytes) == jpeg_xs::kStartOfCodestream);
}

/// Each slice has a last packet, but only the last slice ends with the codestream's EOC marker (section 4.1).
bool may_end_frame(Bytes payload) {
  if (payload.size() <= kHeaderBytes) return false;
  const std::uint32_t header = load<4>(payload, 0);
  return (header & kLast) != 0 && ((header & kSliceMode) == 0 || payload.back() == kLastByteOfCodestream);
}

void extend(const VideoFormat& /*format*/, Bytes payload, Buffer& picture) {
  append(picture, payload.subspan(std::min(kHeaderBytes, payload.size())));
}

Mismatch unpack(const VideoFormat& format, Payloads payloads, Pieces& picture) {
  const std::uint32_t first = load<4>(payloads[0], 0);
  if (((first & kFirstField) != 0) != format.interlaced)
    return format.interlaced ? "sends progressive video, but is set to interlaced" : kInterlaced;
  if ((first & kSequential) == 0) return "sends its slices out of order: set its transmode to 1";
  picture.clear();
  for (std::size_t index = 0; index < payloads.size(); ++index) {
    const Bytes payload = payloads[index];
    if (payload.size() < kHeaderBytes ||
        ((first & kSliceMode) == 0 && (load<4>(payload, 0) & kPacketCounters) != index)) {
      return "sends packets whose counters do not follow RFC 9134";
    }
    picture.add(payload.subspan(kHeaderBytes));
  }
  return jpeg_xs::compare(format, jpeg_xs::head_of(picture));
}

void pack(const VideoFormat& /*format*/, Bytes /*head*/, std::size_t bytes, Packets& packets) {
  std::array<std::uint8_t, kHeaderBytes> header{};
  for (std::size_t index = 0, start = 0; start < bytes; ++index) {
    const std::size_t length = std::min(bytes - start, packets.payload_bytes() - kHeaderBytes);
    store<4>(header, 0, kSequential | (start + length == bytes ? kLast : 0) | index);
    packets.add({header, start, length});
    start += length;
  }
}

void restamp(MutableBytes payload, FrameNumber frame, std::uint32_t /*sequence*/) {
  const std::uint32_t counter = (static_cast<std::uint32_t>(frame) << kFrameShift) & kFrameCounter;
  store<4>(payload, 0, (load<4>(payload, 0) & ~kFrameCounter) | counter);
}

bool is_second_field(Bytes payload) {
  return payload.size() >= kHeaderBytes && (load<4>(payload, 0) & kSecondField) == kSecondField;
}

void mark_field(MutableBytes payload, int field) {
  store<4>(payload, 0, load<4>(payload, 0) | (field == 0 ? kFirstField : kSecondField));
}

}  // namespace

const PayloadFormat kJpegXsPayload{.starts_frame = starts_frame,
                                   .unpack = unpack,
                                   .fits = fits,
                                   .pack = pack,

                                   .restamp = restamp,
                                   .may_end_frame = may_end_frame,
                                   .extend = extend,
                                   .is_second_field = is_second_field,
                                   .mark_field = mark_field};

}  // namespace framelock::rtp
