// Gathers one sender's packets into frames, through reordering, copies and loss.
#pragma once

#include <bitset>
#include <boost/circular_buffer.hpp>
#include <functional>

#include "rtp/payload.h"

namespace framelock::rtp {

/// Half the sequence numbers, so that a packet's place in its frame is never in doubt.
inline constexpr std::size_t kMaxFramePackets = 1 << 15;

/// The packets of one timestamp. It is a view, good for the length of a call.
struct Frame {
  /// It runs from a first packet to a marker with no gap. If not, the assembler has given it up.
  bool whole = false;
  std::uint32_t timestamp = 0;
  std::uint16_t first_sequence = 0;
  MonoTime arrival;                  ///< Of the packet that came first.
  std::optional<std::uint64_t> ntp;  ///< From any of its packets.
  Payloads payloads;
};

class Assembler {
 public:
  using Sink = std::function<void(const Frame&)>;

  Assembler(Encoding encoding, int ntp_extension, Sink sink);

  /// False if the packet is of no use: a copy, too late, or more than a frame may hold.
  bool add(MonoTime now, const Packet& packet);
  /// Gives up every open frame, and forgets the past, since the sender has changed.
  void restart();

 private:
  static constexpr std::size_t kOpenFrames = 3;
  static constexpr std::size_t kRememberedFrames = 16;

  struct Piece {
    std::int16_t place = 0;  ///< From the packet that came first.
    std::uint32_t offset = 0;
    std::uint32_t length = 0;
  };

  struct Slot {
    std::uint64_t opened = 0;  ///< In order of opening. 0 for a free slot.
    Frame frame;
    std::uint16_t origin = 0;
    int lowest = 0;
    int highest = 0;
    bool lowest_starts = false;
    bool highest_ends = false;
    std::bitset<1 << 16> seen;
    std::vector<Piece> pieces;
    Buffer bytes;
  };

  Slot* slot_for(MonoTime now, const Packet& packet);
  void give_up_before(std::uint64_t opened);
  void close(Slot& slot);

  const PayloadFormat& format_;
  int ntp_extension_;
  Sink sink_;
  std::vector<Slot> slots_{kOpenFrames};
  std::uint64_t opened_ = 0;
  boost::circular_buffer<std::uint32_t> closed_{kRememberedFrames};
  std::vector<Bytes> payloads_;
};

}  // namespace framelock::rtp
