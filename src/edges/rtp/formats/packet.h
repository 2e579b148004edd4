// The RTP header (RFC 3550, section 5.1) and its extensions (RFC 8285).
#pragma once

#include <boost/endian/conversion.hpp>
#include <optional>

#include "wire/bytes.h"

namespace framelock::rtp {

/// The big-endian number in `Count` bytes. The caller has checked that they are there.
template <std::size_t Count>
std::uint32_t load(Bytes bytes, std::size_t at) {
  return boost::endian::endian_load<std::uint32_t, Count, boost::endian::order::big>(&bytes[at]);
}

/// Stores the low `Count` bytes of the value, big-endian.
template <std::size_t Count>
void store(MutableBytes bytes, std::size_t at, std::integral auto value) {
  boost::endian::endian_store<std::uint32_t, Count, boost::endian::order::big>(
      &bytes[at], static_cast<std::uint32_t>(value));
}

inline void append(Buffer& buffer, Bytes bytes) { buffer.insert(buffer.end(), bytes.begin(), bytes.end()); }

template <std::size_t Count>
void append_number(Buffer& buffer, std::integral auto value) {
  buffer.resize(buffer.size() + Count);
  store<Count>(buffer, buffer.size() - Count, value);
}

struct Header {
  bool marker = false;
  std::uint8_t payload_type = 0;
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t ssrc = 0;
};

/// A view of a datagram.
struct Packet : Header {
  std::uint16_t extension_profile = 0;
  Bytes extensions;
  Bytes payload;

  static std::optional<Packet> parse(Bytes datagram);
  /// RTCP that shares the port reads as one of these payload types (RFC 5761, section 4).
  bool is_rtcp() const { return marker && payload_type >= 64 && payload_type < 96; }
  /// The element with this id, in the one-byte or the two-byte form. Empty if there is none.
  Bytes extension(int id) const;
  /// RFC 6051's ntp-64, if it has one under this id.
  std::optional<std::uint64_t> ntp(int id) const;
};

/// A packet that outlives its datagram.
class StoredPacket {
 public:
  explicit StoredPacket(const Packet& packet)
      : header_(packet),
        extension_profile_(packet.extension_profile),
        extensions_(packet.extensions.begin(), packet.extensions.end()),
        payload_(packet.payload.begin(), packet.payload.end()) {}

  Packet view() const { return {header_, extension_profile_, extensions_, payload_}; }

 private:
  Header header_;
  std::uint16_t extension_profile_;
  Buffer extensions_;
  Buffer payload_;
};

/// Each packet of a repeat has this extension element, whose one byte is 1.
inline constexpr int kRepeatExtension = 1;
inline constexpr std::size_t kMarkedHeaderBytes = 20;
void append_header(Buffer& datagram, const Header& header, bool marks_repeat);

}  // namespace framelock::rtp
