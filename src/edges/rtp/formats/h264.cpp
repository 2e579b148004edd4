// H.264 (RFC 6184) in packetization modes 0 and 1, for proxies.
#include "rtp/formats/payload.h"

namespace framelock::rtp {
namespace {

constexpr std::uint8_t kTypeMask = 0x1f;
constexpr std::uint8_t kForbiddenBit = 0x80;
constexpr int kSlice = 1;
constexpr int kKeySlice = 5;
constexpr int kSupplemental = 6;
constexpr int kDelimiter = 9;
constexpr int kAggregate = 24;  // STAP-A
constexpr int kFragment = 28;   // FU-A
constexpr std::uint8_t kFirstFragment = 0x80;
constexpr std::uint8_t kLastFragment = 0x40;
constexpr std::array<std::uint8_t, 4> kStartCode{0, 0, 0, 1};

/// An access unit opens with a delimiter, a parameter set, an SEI, or the slice that has macroblock 0, whose
/// first bit is then set (H.264, section 7.4.1.2.3).
bool opens_access_unit(int type, std::uint8_t first_byte) {
  return type == kSlice || type == kKeySlice ? first_byte >= 0x80
                                             : type >= kSupplemental && type <= kDelimiter;
}

bool starts_frame(Bytes payload) {
  if (payload.size() < 2 || (payload[0] & kForbiddenBit) != 0) return false;
  const int type = payload[0] & kTypeMask;
  if (type == kAggregate) return payload.size() > 4 && opens_access_unit(payload[3] & kTypeMask, payload[4]);
  if (type == kFragment) {
    return payload.size() > 2 && (payload[1] & kFirstFragment) != 0 &&
           opens_access_unit(payload[1] & kTypeMask, payload[2]);
  }
  return opens_access_unit(type, payload[1]);
}

/// Some encoders mark every unit, but a frame ends with a slice, or with a slice's last fragment.
bool may_end_frame(Bytes payload) {
  if (payload.size() < 2) return false;
  const auto is_slice = [](std::uint8_t head) {
    return (head & kTypeMask) >= kSlice && (head & kTypeMask) <= kKeySlice;
  };
  const int type = payload[0] & kTypeMask;
  if (type == kFragment) return is_slice(payload[1]) && (payload[1] & kLastFragment) != 0;
  if (type != kAggregate) return is_slice(payload[0]);
  for (std::size_t at = 1; at + 2 < payload.size(); at += 2 + load<2>(payload, at)) {
    if (is_slice(payload[at + 2])) return true;
  }
  return false;
}

bool unpack_one(Bytes payload, Pieces& picture) {
  if (payload.size() < 2) return false;
  const int type = payload[0] & kTypeMask;
  if (type == kFragment) {
    if ((payload[1] & kFirstFragment) != 0) {
      picture.add(kStartCode);
      const std::uint8_t head = (payload[0] & ~kTypeMask) | (payload[1] & kTypeMask);
      picture.add_copy({&head, 1});
    }
    picture.add(payload.subspan(2));
    return true;
  }
  if (type != kAggregate) {
    picture.add(kStartCode);
    picture.add(payload);
    return type < kAggregate;
  }
  Bytes rest = payload.subspan(1);
  while (rest.size() > 2 && 2 + load<2>(rest, 0) <= rest.size()) {
    const Bytes unit = rest.subspan(2, load<2>(rest, 0));
    picture.add(kStartCode);
    picture.add(unit);
    rest = rest.subspan(2 + unit.size());
  }
  return rest.empty();
}

Mismatch unpack(const VideoFormat& /*format*/, Payloads payloads, Pieces& picture) {
  picture.clear();
  for (const Bytes payload : payloads) {
    if (!unpack_one(payload, picture)) return "sends H.264 that is not in packetization mode 0 or 1";
  }
  return std::nullopt;
}

}  // namespace

const PayloadFormat kH264Payload{
    .starts_frame = starts_frame, .unpack = unpack, .may_end_frame = may_end_frame};

}  // namespace framelock::rtp
