#include "rtp/formats/ancillary.h"

#include <fmt/core.h>

#include "media/essence.h"

namespace framelock::rtp::ancillary {
namespace {

// The payload header, in section 2.1.
constexpr std::size_t kLengthAt = 2;
constexpr std::size_t kCountAt = 4;
constexpr std::size_t kFieldAt = 5;
constexpr std::size_t kHeaderBytes = 8;
constexpr std::uint8_t kFirstField = 0x80;
constexpr std::uint8_t kSecondField = 0xc0;
constexpr std::uint8_t kInvalidField = 0x40;
constexpr int kMaxCount = 255;

/// The ANC packet at the front of `data`. Empty if that is too short. One is 32 bits of its place, and then
/// words of 10 bits: DID, SDID, the count of user words, those, and a checksum. It is padded to 32 bits.
Bytes front_packet(Bytes data) {
  if (data.size() < 8) return {};
  const std::size_t words = 4 + (load<4>(data, 4) >> 2 & 0xff);
  const std::size_t bytes = 4 + (10 * words + 31) / 32 * 4;
  return bytes <= data.size() ? data.first(bytes) : Bytes();
}

bool holds_packets(Bytes data, int count) {
  for (; count > 0 && !front_packet(data).empty(); --count) data = data.subspan(front_packet(data).size());
  return count == 0 && data.empty();
}

/// The payload at the front of `bytes`, by its own length. Empty if they are too few.
Bytes front(Bytes bytes) {
  if (bytes.size() < kHeaderBytes || bytes.size() - kHeaderBytes < load<2>(bytes, kLengthAt)) return {};
  return bytes.first(kHeaderBytes + load<2>(bytes, kLengthAt));
}

/// Receivers should ignore the ANC packets of such a payload.
bool has_invalid_field(Bytes payload) { return (payload[kFieldAt] & kSecondField) == kInvalidField; }

}  // namespace

Mismatch check(Bytes payload) {
  payload = front(payload);
  if (payload.empty() || !holds_packets(payload.subspan(kHeaderBytes), payload[kCountAt]))
    return "sends RTP that is not ancillary data (RFC 8331)";
  if (payload.size() > kMaxPayloadBytes)
    return fmt::format("sends payloads of over {} bytes", kMaxPayloadBytes);
  return std::nullopt;
}

std::optional<int> field_of(Bytes payload) {
  if ((payload[kFieldAt] & kFirstField) == 0) return std::nullopt;
  return (payload[kFieldAt] & kSecondField) == kSecondField ? 1 : 0;
}

void mark_field(MutableBytes payload, int field) {
  if (!has_invalid_field(payload)) payload[kFieldAt] = field == 0 ? kFirstField : kSecondField;
}

Buffer join(Payloads payloads) {
  Buffer grain(kEmptyData.begin(), kEmptyData.end());
  std::size_t last = 0;
  for (const Bytes payload : payloads) {
    if (has_invalid_field(payload)) continue;
    const auto field = field_of(payload);
    for (Bytes rest = front(payload).subspan(kHeaderBytes); !rest.empty();) {
      const Bytes packet = front_packet(rest);
      rest = rest.subspan(packet.size());
      const bool is_new_field = grain[last + kCountAt] > 0 && field != field_of(Bytes(grain).subspan(last));
      if (is_new_field || grain.size() - last + packet.size() > kMaxPayloadBytes ||
          grain[last + kCountAt] == kMaxCount) {
        last = grain.size();
        append(grain, kEmptyData);
      }
      if (field) mark_field(MutableBytes(grain).subspan(last), *field);
      append(grain, packet);
      ++grain[last + kCountAt];
      store<2>(grain, last + kLengthAt, grain.size() - last - kHeaderBytes);
    }
  }
  return grain;
}

std::vector<Bytes> split(Bytes grain) {
  std::vector<Bytes> payloads;
  for (; !check(grain); grain = grain.subspan(payloads.back().size())) payloads.push_back(front(grain));
  return payloads;
}

}  // namespace framelock::rtp::ancillary
