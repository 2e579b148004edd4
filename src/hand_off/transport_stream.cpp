#include "hand_off/transport_stream.h"

#include <algorithm>
#include <boost/crc.hpp>

#include "rtp/payload.h"

namespace framelock::hand_off {
namespace {

using rtp::append;
using rtp::append_number;
using rtp::divide_up;

constexpr std::uint8_t kSync = 0x47;
constexpr std::uint8_t kStuffing = 0xff;
constexpr std::size_t kPayloadBytes = TransportStream::kPacketBytes - 4;
constexpr int kHasPayload = 0x10;
constexpr int kHasAdaptation = 0x20;
constexpr int kProgramListPid = 0;
constexpr int kProgramMapPid = 0x20;
constexpr int kClockPid = 0x21;
constexpr int kFirstTrackPid = 0x100;
constexpr int kNullPid = 0x1fff;
constexpr int kProgram = 1;
/// The reserved bits above a PID, and above a length.
constexpr int kOverPid = 0xe000;
constexpr int kOverLength = 0xf000;
constexpr Ticks kLongestClockGap = kTicksPerSecond / 30;
/// Timestamps have 33 bits of 90 kHz.
constexpr Ticks kWrap = kTicksPerVideoTick << 33;

/// Section 2.4.4: a table of one section, in whole packets' payloads.
Buffer table(std::uint8_t id, int version, Bytes body) {
  Buffer section{0, id};  // The first byte points to where it starts.
  append_number<2>(section, 0xb000 | (5 + body.size() + 4));
  append_number<2>(section, kProgram);
  append_number<3>(section, (0xc1 | (version % 32) << 1) << 16);
  append(section, body);
  append_number<4>(section,
                   boost::crc<32, 0x04c11db7, 0xffffffff, 0, false, false>(&section[1], section.size() - 1));
  section.resize(divide_up(section.size(), kPayloadBytes) * kPayloadBytes, kStuffing);
  return section;
}

Buffer program_list() {
  Buffer body;
  append_number<4>(body, kProgram << 16 | kOverPid | kProgramMapPid);
  return table(0, 0, body);
}

/// Section 2.4.3.6. JPEG XS and ST 302 are both "private stream 1", with the unit at the packet's start.
Buffer pes_packet(const TransportStream::Track& track, Ticks shown_at) {
  constexpr std::size_t kBytesAfterLength = 8;
  const Ticks stamp = shown_at % kWrap / kTicksPerVideoTick;
  Buffer packet{0, 0, 1, 0xbd};
  append_number<2>(packet, track.states_length ? kBytesAfterLength + track.unit.size() : 0);
  append_number<3>(packet, 0x848005);
  append_number<1>(packet, 0x21 | stamp >> 30 << 1);
  append_number<2>(packet, stamp >> 15 << 1 | 1);
  append_number<2>(packet, stamp << 1 | 1);
  append(packet, track.unit);
  return packet;
}

/// Section 2.4.3.5. `clock` is in 27 MHz.
void add_clock(Buffer& out, std::int64_t clock) {
  constexpr int kHasClock = 0x10;
  const std::size_t end = out.size() + TransportStream::kPacketBytes;
  append_number<4>(out, kSync << 24 | kClockPid << 8 | kHasAdaptation);
  append_number<2>(out, (kPayloadBytes - 1) << 8 | kHasClock);
  append_number<4>(out, clock / 300 >> 1);
  append_number<2>(out, clock / 300 << 15 | 0x7e00 | clock % 300);
  out.resize(end, kStuffing);
}

/// What one PID has to send in a period.
struct Share {
  int pid = 0;
  Buffer payload;
  std::size_t packets = divide_up(payload.size(), kPayloadBytes);
  std::size_t sent = 0;

  /// How far through the period its next packet belongs.
  double place() const {
    return sent < packets ? static_cast<double>(sent) / static_cast<double>(packets) : 1;
  }
};

}  // namespace

Buffer TransportStream::write(Ticks start, Ticks period, std::span<const Track> tracks) {
  std::vector<Share> shares{{kProgramListPid, program_list()}, {kProgramMapPid, program_map(tracks)}};
  // A unit takes its period to arrive, and a decoder then has another.
  for (int pid = kFirstTrackPid; const Track& track : tracks)
    shares.push_back({pid++, pes_packet(track, start + 2 * period)});

  const std::size_t clocks = divide_up(period, kLongestClockGap);
  std::size_t needed = clocks;
  for (const Share& share : shares) needed += share.packets;
  packets_ = std::max(packets_, divide_up(needed, kPacketsTogether) * kPacketsTogether);
  shares.push_back({kNullPid, Buffer((packets_ - needed) * kPayloadBytes, kStuffing)});

  Buffer out;
  out.reserve(packets_ * kPacketBytes);
  for (std::size_t packet = 0, clock = 0; packet < packets_; ++packet) {
    if (packet == clock * packets_ / clocks) {
      // 27 MHz is 75 for every two Ticks.
      add_clock(out, (75 * (start % kWrap) + static_cast<Ticks>(75 * period * packet / packets_)) / 2);
      ++clock;
      continue;
    }
    Share& share = *std::ranges::min_element(shares, {}, &Share::place);
    const Bytes rest = Bytes(share.payload).subspan(share.sent * kPayloadBytes);
    add_packet(out, share.pid, rest.first(std::min(rest.size(), kPayloadBytes)),
               share.sent++ == 0 && share.pid != kNullPid);
  }
  return out;
}

Buffer TransportStream::program_map(std::span<const Track> tracks) {
  Buffer body;
  append_number<2>(body, kOverPid | kClockPid);
  append_number<2>(body, kOverLength);
  for (int pid = kFirstTrackPid; const Track& track : tracks) {
    append_number<3>(body, track.type << 16 | kOverPid | pid++);
    append_number<2>(body, kOverLength | track.descriptors.size());
    append(body, track.descriptors);
  }
  if (std::exchange(listed_, body) != body) ++version_;
  return table(2, version_, body);
}

/// Section 2.4.3.2. An adaptation field takes up the room that a short payload leaves.
void TransportStream::add_packet(Buffer& out, int pid, Bytes payload, bool is_start) {
  constexpr int kStartsUnit = 0x4000;
  const std::size_t room = kPayloadBytes - payload.size();
  append_number<3>(out, kSync << 16 | (is_start ? kStartsUnit : 0) | pid);
  append_number<1>(out, kHasPayload | (room > 0 ? kHasAdaptation : 0) | continuity_[pid]++ % 16);
  if (room > 0) append_number<1>(out, room - 1);
  if (room > 1) out.push_back(0);
  if (room > 2) out.resize(out.size() + room - 2, kStuffing);
  append(out, payload);
}

}  // namespace framelock::hand_off
