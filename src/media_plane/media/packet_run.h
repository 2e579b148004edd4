// Packets as they arrive. A worker looks up, times and counts once for each run of them.
#pragma once

#include <cstring>

#include "media/packet.h"

namespace framelock {

class Assembly;

/// A packet whose header has been read, and is not yet to be believed.
struct Packet {
  PacketHeader header;
  Bytes bytes;
  Path path = kLan;  ///< By which it came.

  static std::optional<Packet> parse(Bytes bytes, Path path = kLan) {
    if (bytes.size() < kPacketOverhead || bytes[0] != kWireVersion) return std::nullopt;
    return Packet{PacketHeader::at(bytes.data()), bytes, path};
  }
  std::size_t payload_bytes() const { return bytes.size() - kPacketOverhead; }
};

/// Some of a run's packets: bit n stands for the nth.
using PacketSet = std::uint64_t;

/// Consecutive packets of one batch and size, whose headers are the same but for counter and index. So if any
/// of them is authentic, the rest of `header` is.
struct PacketRun {
  PacketHeader header;  ///< The first's.
  Bytes bytes;
  std::size_t packet_bytes;
  std::size_t size = 1;  ///< At most kMaxBatchPackets.
  Path path;
  /// A frame that has just gained the packets in `taken`. Another merger shares those symbols.
  const Assembly* taken_by = nullptr;
  PacketSet taken = 0;

  explicit PacketRun(const Packet& first)
      : header(first.header), bytes(first.bytes), packet_bytes(bytes.size()), path(first.path) {}

  Bytes bytes_of(std::size_t at) const { return bytes.subspan(at * packet_bytes, packet_bytes); }
  Packet operator[](std::size_t at) const {
    return {PacketHeader::at(bytes_of(at).data()), bytes_of(at), path};
  }
  std::uint32_t index_of(std::size_t at) const { return PacketHeader::at(bytes_of(at).data()).index; }
  /// Of each packet.
  std::size_t payload_bytes() const { return packet_bytes - kPacketOverhead; }

  template <class Visit>
  void for_each_packet(Visit&& visit) const {
    for (std::size_t at = 0; at < size; ++at) visit((*this)[at]);
  }
};

/// Returns how many of the batch's packets were malformed, and so in no run.
template <class Visit>
std::size_t for_each_run(const Batch& batch, Visit&& visit) {
  std::size_t malformed = 0;
  for (Bytes rest = batch.bytes; !rest.empty();) {
    const std::size_t packet_bytes = std::min(batch.packet_bytes, rest.size());
    const auto first = Packet::parse(rest.first(packet_bytes), batch.path);
    std::size_t end = packet_bytes;
    if (first) {
      PacketRun run(*first);
      while (run.size < kMaxBatchPackets && end + packet_bytes <= rest.size() &&
             run.header.is_in_run_with(PacketHeader::at(&rest[end]))) {
        ++run.size;
        end += packet_bytes;
      }
      run.bytes = rest.first(end);
      visit(run);
    } else {
      ++malformed;
    }
    rest = rest.subspan(end);
  }
  return malformed;
}

}  // namespace framelock
