#include "sidecar/mpeg_ts.h"

#include <boost/crc.hpp>

#include "rtp/formats/payload.h"

namespace framelock::sidecar::mpeg_ts {
namespace {

using rtp::append;
using rtp::append_number;

constexpr int kProgram = 1;

}  // namespace

int pid_at(Bytes bytes, std::size_t at) { return static_cast<int>(rtp::load<2>(bytes, at) & kNullPid); }

std::uint32_t checksum_of(Bytes section) {
  return boost::crc<32, 0x04c11db7, 0xffffffff, 0, false, false>(section.data(), section.size());
}

Buffer table(std::uint8_t id, int version, Bytes body) {
  Buffer section{0, id};  // The first byte points to where it starts.
  append_number<2>(section, 0xb000 | (5 + body.size() + 4));
  append_number<2>(section, kProgram);
  append_number<3>(section, (0xc1 | (version % 32) << 1) << 16);
  append(section, body);
  append_number<4>(section, checksum_of(Bytes(section).subspan(1)));
  section.resize(rtp::divide_up(section.size(), kPayloadBytes) * kPayloadBytes, kStuffing);
  return section;
}

Buffer program_list() {
  Buffer body;
  append_number<4>(body, kProgram << 16 | kOverPid | kProgramMapPid);
  return table(0, 0, body);
}

std::int64_t read_stamp(Bytes bytes) {
  return std::int64_t{bytes[0] >> 1 & 7} << 30 | rtp::load<2>(bytes, 1) >> 1 << 15 |
         rtp::load<2>(bytes, 3) >> 1;
}

void write_stamp(MutableBytes bytes, std::int64_t stamp) {
  rtp::store<1>(bytes, 0, (bytes[0] & 0xf0) | (stamp >> 30 & 7) << 1 | 1);
  rtp::store<2>(bytes, 1, stamp >> 15 << 1 | 1);
  rtp::store<2>(bytes, 3, stamp << 1 | 1);
}

/// Section 2.4.3.2. An adaptation field takes up the room that a short payload leaves.
void PacketWriter::add(Buffer& out, int pid, Bytes payload, bool is_start) {
  constexpr int kStartsUnit = 0x4000;
  const std::size_t room = kPayloadBytes - payload.size();
  append_number<3>(out, kSync << 16 | (is_start ? kStartsUnit : 0) | pid);
  append_number<1>(out, kHasPayload | (room > 0 ? kHasAdaptation : 0) | continuity_[pid]++ % 16);
  if (room > 0) append_number<1>(out, room - 1);
  if (room > 1) out.push_back(0);
  if (room > 2) out.resize(out.size() + room - 2, kStuffing);
  append(out, payload);
}

}  // namespace framelock::sidecar::mpeg_ts
