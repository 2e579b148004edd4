// A media packet: this header in the clear, one encrypted symbol, and a tag over both.
#pragma once

#include <bit>
#include <cstring>

#include "media/shape.h"
#include "show/show.h"

namespace framelock {

enum class PacketKind : std::uint8_t {
  kSource,     ///< A symbol of a camera or proxy, from its venue.
  kOutput,     ///< A symbol of an output, from a replica.
  kRepeat,     ///< A replica has no picture for this frame.
  kFetch,      ///< Nack, from a router to the others of its hub that hold the camera.
  kRelay,      ///< A symbol of a camera, in answer to that.
  kTwinNote,   ///< From a receiver to its twin.
  kWord,       ///< ReplicaWord, from a replica to a twin receiver.
  kKeepalive,  ///< From a receiver that dials out to a replica.
  kVouch,      ///< A replica has committed the frame of which a receiver has an early copy.
};

static_assert(std::endian::native == std::endian::little);

struct PacketHeader {
  std::uint8_t wire_version = kWireVersion;
  PacketKind kind{};
  std::uint16_t frame_high = 0;
  std::uint32_t frame_low = 0;
  Session session = 0;
  std::uint64_t counter : 56 = 0;  ///< The nonce.
  /// If a source's symbol goes to several routers of a hub, the `holder_bit` of each. Otherwise 0.
  std::uint64_t dealt_to : 8 = 0;
  Id sender{};
  Id flow{};
  std::uint32_t index : 24 = 0;  ///< The symbol's place in the frame (media/shape.h).
  /// Unless 0, the frame began to leave before it was whole, and this tells one such start from another.
  std::uint32_t scan : 8 = 0;
  std::uint32_t frame_bytes = 0;  ///< 0 in a slice, as is the version, since neither is known yet.
  std::uint32_t version = 0;      ///< Grain::version.
  std::uint32_t sent_us = 0;  ///< The low bits of show time. On a relay, of when its share reached the hub.

  FrameNumber frame() const { return FrameNumber{frame_high} << 32 | frame_low; }

  bool is_in_run_with(PacketHeader other) const {
    other.counter = counter;
    other.index = index;
    return *this == other;
  }
  bool operator==(const PacketHeader&) const = default;

  static PacketHeader at(const std::uint8_t* packet) {
    PacketHeader header;
    std::memcpy(&header, packet, sizeof header);
    return header;
  }
  static PacketHeader of(PacketKind kind, Id flow, FrameNumber frame) {
    return {.kind = kind,
            .frame_high = static_cast<std::uint16_t>(frame >> 32),
            .frame_low = static_cast<std::uint32_t>(frame),
            .flow = flow};
  }
};

inline constexpr std::size_t kPacketOverhead = sizeof(PacketHeader) + kTagBytes;
static_assert(kPacketOverhead == 64);

/// An output holds several cameras' frames and a list of them.
inline constexpr std::size_t kMaxGrainBytes = (kMaxLayers + 1) * kMaxFrameBytes;

inline std::size_t symbol_bytes(const Show& show) { return show.packet_bytes() - kPacketOverhead; }

/// What each packet of a frame carries. A frame that is shorter than a symbol goes without its padding.
inline std::size_t payload_bytes(std::size_t frame_bytes, std::size_t symbol_bytes) {
  return std::min(frame_bytes, symbol_bytes);
}

/// The bytes that `mbps` amounts to over `span`.
inline double bytes_in(double mbps, Duration span) { return mbps * 1e6 / 8 * to_seconds(span); }

/// That of a frame of the flow's usual size.
inline Shape usual_shape(const Show& show, const Flow& flow) {
  return {1 + static_cast<std::size_t>(bytes_in(flow.mbps, show.rate.period())), symbol_bytes(show)};
}

inline std::uint32_t stamp_us(ShowTime time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

/// The key that protects a packet, which no edge node has but its two ends. Its kind tells whether a router
/// must have sent it.
inline KeyId key_of(PacketKind kind, Id sender, KeyId recipient) {
  if (kind == PacketKind::kFetch || kind == PacketKind::kRelay) return kRootKey;
  if (kind == PacketKind::kKeepalive) return edge_key(sender);
  const bool is_from_edge = kind == PacketKind::kSource || kind == PacketKind::kTwinNote;
  return key_between(is_from_edge ? edge_key(sender) : kRootKey, recipient);
}

}  // namespace framelock
