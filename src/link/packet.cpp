#include "link/packet.h"

#include <boost/endian/conversion.hpp>
#include <cmath>

#include "wire/packed.h"

namespace framelock {
namespace {

constexpr std::size_t kSenderAt = 1;
constexpr std::size_t kSessionAt = 5;
constexpr std::size_t kCounterAt = 13;
static_assert(kQuietByteAt == kCounterAt + 7);
constexpr std::size_t kVersionNoticeBytes = 40;

/// Sums of a few such times cannot overflow.
bool sane(MonoTime time) {
  constexpr Duration kLimit{std::int64_t{1} << 59};
  return time > MonoTime(-kLimit) && time < MonoTime(kLimit);
}
bool sane(ShowTime time) { return time > ShowTime(-24h) && time < ShowTime(Duration(std::int64_t{1} << 62)); }

bool sane(const ClockReport& report) {
  const auto& on_air = report.on_air;
  return sane(report.host) && sane(MonoTime(report.host_lost)) &&
         (!on_air || (sane(on_air->time) && std::abs(on_air->skew) < 0.01 && on_air->error >= 0s &&
                      on_air->error < 1'000'000h));
}

bool sane(const Probe& probe) {
  return (!probe.echo || (sane(probe.echo->sent) && sane(probe.echo->received))) &&
         (!probe.clock || sane(*probe.clock));
}

bool sane(const Fragments& fragments) {
  return std::ranges::all_of(fragments, [](const Fragment& fragment) {
    return fragment.message_bytes <= kMaxMessageBytes &&
           fragment.offset + fragment.bytes.size() <= fragment.message_bytes;
  });
}

}  // namespace

std::optional<ControlHeader> read_control_header(Bytes packet) {
  if (packet.size() < kControlHeaderBytes + kTagBytes) return std::nullopt;
  return ControlHeader{Id{boost::endian::load_little_u32(&packet[kSenderAt])},
                       boost::endian::load_little_u64(&packet[kSessionAt]),
                       boost::endian::load_little_u64(&packet[kCounterAt])};
}

Buffer version_notice(Id sender) {
  Buffer packet(kVersionNoticeBytes);
  packet[0] = kWireVersion;
  boost::endian::store_little_u32(&packet[kSenderAt], static_cast<std::uint32_t>(sender));
  return packet;
}

bool earns_version_notice(const ControlHeader& header, Bytes packet) {
  return header.session != 0 && packet.size() >= kVersionNoticeBytes;
}

Buffer encrypt_packet(const SessionCipher& cipher, const ControlHeader& header, const Contents& contents,
                      Buffer spare) {
  thread_local Buffer plain;
  plain.clear();
  packed::write(plain, contents);
  return seal_packet(cipher, kWireVersion, header, plain, std::move(spare));
}

Buffer seal_packet(const SessionCipher& cipher, std::uint8_t mark, const ControlHeader& header, Bytes plain,
                   Buffer spare) {
  Buffer packet = std::move(spare);
  packet.resize(kControlHeaderBytes + plain.size() + kTagBytes);
  packet[0] = mark;
  boost::endian::store_little_u32(&packet[kSenderAt], static_cast<std::uint32_t>(header.sender));
  boost::endian::store_little_u64(&packet[kSessionAt], header.session);
  boost::endian::store_little_u64(&packet[kCounterAt], header.counter);
  cipher.encrypt(header.counter, Bytes(packet).first(kControlHeaderBytes), plain,
                 &packet[kControlHeaderBytes]);
  return packet;
}

std::optional<Buffer> open_packet(const SessionCipher& cipher, const ControlHeader& header, Bytes packet,
                                  Buffer spare) {
  Buffer plain = std::move(spare);
  plain.resize(packet.size() - kControlHeaderBytes - kTagBytes);
  if (!cipher.decrypt(header.counter, packet.first(kControlHeaderBytes), packet.subspan(kControlHeaderBytes),
                      plain.data())) {
    return std::nullopt;
  }
  return plain;
}

std::optional<Contents> read_contents(Bytes plain) {
  auto contents = unpack<Contents>(plain);
  if (!contents || !sane(contents->sent) || !sane(contents->echo.time)) return std::nullopt;
  const auto* probe = std::get_if<Probe>(&contents->body);
  const auto* fragments = std::get_if<Fragments>(&contents->body);
  if ((probe != nullptr && !sane(*probe)) || (fragments != nullptr && !sane(*fragments))) return std::nullopt;
  return contents;
}

void pad_filler(Contents& contents, std::size_t packet_bytes) {
  Buffer& padding = std::get<Filler>(contents.body).padding;
  padding.resize(packet_bytes);
  const std::size_t excess = kControlHeaderBytes + pack(contents).size() + kTagBytes - packet_bytes;
  padding.resize(packet_bytes - excess);
}

}  // namespace framelock
