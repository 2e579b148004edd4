#include "rtp/formats/packet.h"

namespace framelock::rtp {
namespace {

constexpr std::size_t kFixedHeaderBytes = 12;
constexpr std::uint8_t kVersion2 = 0x80;
constexpr std::uint8_t kHasPadding = 0x20;
constexpr std::uint8_t kHasExtension = 0x10;
constexpr std::uint8_t kMarker = 0x80;
constexpr std::uint16_t kOneByteProfile = 0xbede;
constexpr std::uint16_t kTwoByteProfile = 0x1000;
constexpr int kStopId = 15;

}  // namespace

std::optional<Packet> Packet::parse(Bytes datagram) {
  if (datagram.size() < kFixedHeaderBytes || (datagram[0] & 0xc0) != kVersion2) return std::nullopt;
  Packet packet{{.marker = (datagram[1] & kMarker) != 0,
                 .payload_type = static_cast<std::uint8_t>(datagram[1] & ~kMarker),
                 .sequence = static_cast<std::uint16_t>(load<2>(datagram, 2)),
                 .timestamp = load<4>(datagram, 4),
                 .ssrc = load<4>(datagram, 8)}};
  if (packet.is_rtcp()) return packet;

  const std::size_t contributors = datagram[0] & 0x0fU;
  std::size_t at = kFixedHeaderBytes + 4 * contributors;
  if ((datagram[0] & kHasExtension) != 0) {
    if (at + 4 > datagram.size()) return std::nullopt;
    packet.extension_profile = static_cast<std::uint16_t>(load<2>(datagram, at));
    const std::size_t length = std::size_t{4} * load<2>(datagram, at + 2);
    if (at + 4 + length > datagram.size()) return std::nullopt;
    packet.extensions = datagram.subspan(at + 4, length);
    at += 4 + length;
  }
  const std::size_t padding = (datagram[0] & kHasPadding) != 0 ? datagram.back() : 0;
  if (at + padding > datagram.size()) return std::nullopt;
  packet.payload = datagram.subspan(at, datagram.size() - at - padding);
  return packet;
}

Bytes Packet::extension(int id) const {
  const bool one_byte = extension_profile == kOneByteProfile;
  if (!one_byte && (extension_profile & 0xfff0) != kTwoByteProfile) return {};
  const std::size_t head = one_byte ? 1 : 2;
  for (Bytes rest = extensions; rest.size() >= head;) {
    if (rest[0] == 0) {  // Padding.
      rest = rest.subspan(1);
      continue;
    }
    const int found = one_byte ? rest[0] >> 4 : rest[0];
    const std::size_t length = one_byte ? (rest[0] & 0x0fU) + 1 : rest[1];
    if ((one_byte && found == kStopId) || head + length > rest.size()) break;
    if (found == id) return rest.subspan(head, length);
    rest = rest.subspan(head + length);
  }
  return {};
}

std::optional<std::uint64_t> Packet::ntp(int id) const {
  const Bytes stamp = extension(id);
  // GStreamer writes zeros when it does not know the time.
  if (stamp.size() != 8 || load<4>(stamp, 0) == 0) return std::nullopt;
  return boost::endian::load_big_u64(stamp.data());
}

void append_header(Buffer& datagram, const Header& header, bool marks_repeat) {
  std::array<std::uint8_t, kMarkedHeaderBytes> bytes{};
  bytes[0] = kVersion2 | (marks_repeat ? kHasExtension : 0);
  bytes[1] = header.payload_type | (header.marker ? kMarker : 0);
  store<2>(bytes, 2, header.sequence);
  store<4>(bytes, 4, header.timestamp);
  store<4>(bytes, 8, header.ssrc);
  store<2>(bytes, 12, kOneByteProfile);
  store<2>(bytes, 14, 1);
  store<4>(bytes, 16, kRepeatExtension << 28 | 1 << 16);
  append(datagram, Bytes(bytes).first(marks_repeat ? kMarkedHeaderBytes : kFixedHeaderBytes));
}

}  // namespace framelock::rtp
