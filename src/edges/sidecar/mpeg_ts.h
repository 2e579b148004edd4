// The packets and tables of an MPEG transport stream (ITU-T H.222.0) that has one program.
#pragma once

#include <map>

#include "wire/bytes.h"

namespace framelock::sidecar::mpeg_ts {

inline constexpr std::uint8_t kSync = 0x47;
inline constexpr std::uint8_t kStuffing = 0xff;
inline constexpr std::size_t kPacketBytes = 188;
inline constexpr std::size_t kPayloadBytes = kPacketBytes - 4;
// In a packet's fourth byte.
inline constexpr int kHasPayload = 0x10;
inline constexpr int kHasAdaptation = 0x20;

inline constexpr int kProgramListPid = 0;
inline constexpr int kProgramMapPid = 0x20;
inline constexpr int kFirstTrackPid = 0x100;
inline constexpr int kNullPid = 0x1fff;
/// The reserved bits above a PID, and above a length.
inline constexpr int kOverPid = 0xe000;
inline constexpr int kOverLength = 0xf000;
/// Timestamps have 33 bits of 90 kHz.
inline constexpr std::int64_t kStampWrap = std::int64_t{1} << 33;

int pid_at(Bytes bytes, std::size_t at);
/// Of a whole section, it is zero.
std::uint32_t checksum_of(Bytes section);
/// Section 2.4.4: a table of one section, in whole packets' payloads.
Buffer table(std::uint8_t id, int version, Bytes body);
/// It names `kProgramMapPid`.
Buffer program_list();

/// Section 2.4.3.6: five bytes of a PES header.
std::int64_t read_stamp(Bytes bytes);
/// It leaves the first four bits, which say what kind of stamp it is.
void write_stamp(MutableBytes bytes, std::int64_t stamp);

class PacketWriter {
 public:
  /// `payload` must fit in one packet.
  void add(Buffer& out, int pid, Bytes payload, bool is_start);

 private:
  std::map<int, std::uint8_t> continuity_;  ///< By PID.
};

}  // namespace framelock::sidecar::mpeg_ts
