#include "hand_off/transport_stream.h"

#include <algorithm>
#include <utility>

#include "rtp/formats/payload.h"

namespace framelock::hand_off {
namespace {

using rtp::append;
using rtp::append_number;
using rtp::divide_up;

using namespace sidecar::mpeg_ts;

constexpr int kHasClock = 0x10;
constexpr int kClockPid = 0x21;
constexpr Ticks kLongestClockGap = kTicksPerSecond / 30;
constexpr Ticks kWrap = kTicksPerVideoTick * kStampWrap;

/// Section 2.4.3.6. JPEG XS and ST 302 are both "private stream 1", with the unit at the packet's start.
Buffer pes_packet(const TransportStream::Track& track, Ticks shown_at) {
  constexpr std::size_t kBytesAfterLength = 8;
  Buffer packet{0, 0, 1, 0xbd};
  append_number<2>(packet, track.states_length ? kBytesAfterLength + track.unit.size() : 0);
  append_number<3>(packet, 0x848005);
  packet.insert(packet.end(), {0x20, 0, 0, 0, 0});
  write_stamp(MutableBytes(packet).last(5), shown_at / kTicksPerVideoTick);
  append(packet, track.unit);
  return packet;
}

/// Section 2.4.3.5. `clock` is in 27 MHz.
void add_clock(Buffer& out, std::int64_t clock) {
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
    shares.push_back({pid++, pes_packet(track, start + track.after + 2 * period)});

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
    writer_.add(out, share.pid, rest.first(std::min(rest.size(), kPayloadBytes)),
                share.sent++ == 0 && share.pid != kNullPid);
  }
  leaps_.mark(out);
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

void LeapMarker::mark(MutableBytes packets) {
  constexpr std::int64_t kLongestStep = 9000;
  constexpr int kLeaps = 0x80;
  for (; packets.size() >= kPacketBytes; packets = packets.subspan(kPacketBytes)) {
    if ((packets[3] & kHasAdaptation) == 0 || packets[4] == 0 || (packets[5] & kHasClock) == 0) continue;
    const std::int64_t clock = std::int64_t{rtp::load<4>(packets, 6)} << 1 | packets[10] >> 7;
    if ((clock - last_.value_or(clock) + kStampWrap) % kStampWrap > kLongestStep) packets[5] |= kLeaps;
    last_ = clock;
  }
}

}  // namespace framelock::hand_off
