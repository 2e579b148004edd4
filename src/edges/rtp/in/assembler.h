// Gathers one sender's packets into frames, through reordering, copies, loss and packets that are not
// picture.
#pragma once

#include <array>
#include <bitset>
#include <boost/circular_buffer.hpp>
#include <functional>

#include "rtp/formats/payload.h"
#include "rtp/in/payload_store.h"

namespace framelock::rtp {

/// Half the sequence numbers, so that a packet's place in its frame is never in doubt.
inline constexpr std::size_t kMaxFramePackets = 1 << 15;

struct SequenceRange {
  std::uint16_t first = 0;
  std::uint16_t end = 0;
};

/// The packets of one timestamp. It is a view, good for the length of a call.
struct Frame {
  enum class State : std::uint8_t {
    kWhole,
    kHoled,      ///< Sequence numbers are missing, in it or at its edges.
    kMalformed,  ///< None is missing, yet it does not begin or end as a frame of this encoding does.
  };
  /// How the sender uses the marker bit. Unless rightly, a frame is not known to be whole until the next
  /// begins.
  enum class Marking : std::uint8_t { kRight, kMissing, kEarly };

  State state = State::kHoled;
  Marking marking = Marking::kRight;
  bool marker = false;  ///< Of its last packet.
  std::uint8_t payload_type = 0;
  std::uint32_t timestamp = 0;
  SequenceRange packets;             ///< With those before it that were passed over.
  MonoTime arrival;                  ///< Of the packet that came first.
  Duration held_for{};               ///< Of that packet, as in Feed::Owner.
  std::optional<std::uint64_t> ntp;  ///< From any of its packets.
  Payloads payloads;
  std::shared_ptr<PayloadStore> store;  ///< The payloads' bytes last for as long as this is held.
};

class Assembler {
 public:
  using Sink = std::function<void(const Frame&)>;
  /// Is given the newest frame's payloads in order, as far as they have come without a hole, until it returns
  /// false.
  using Follower = std::function<bool(std::uint32_t timestamp, bool is_first, Bytes payload)>;

  /// `pool` is as in PayloadStore.
  Assembler(Encoding encoding, Duration period, int ntp_extension, Sink sink, Follower follower = {},
            std::shared_ptr<SymbolPool> pool = nullptr);

  /// False if the packet is of no use: a copy, too late, not picture, or more than a frame may hold.
  bool add(MonoTime now, const Packet& packet, Duration held_for = {});

 private:
  static constexpr std::size_t kOpenFrames = 3;
  static constexpr std::size_t kRememberedFrames = 16;
  /// A payload type that has made no whole frame for this long is no longer taken for the picture's.
  static constexpr int kTypeLifePeriods = 5;
  /// After a marker in mid-frame, markers are believed again once this many frames have had none.
  static constexpr int kFramesToTrustMarkers = 100;

  struct Piece {
    std::int16_t place = 0;  ///< From the packet that came first.
    std::uint32_t length = 0;
    const std::uint8_t* bytes = nullptr;
  };

  struct Slot {
    std::uint64_t opened = 0;  ///< In order of opening. 0 for a free slot.
    Frame frame;
    std::uint16_t origin = 0;
    int lowest = 0;
    int highest = 0;
    bool lowest_starts = false;
    bool is_second_field = false;
    bool highest_ends = false;
    bool highest_shows_end = false;
    std::size_t highest_bytes = 0;
    int ends = 0;  ///< Packets that claim to be its last.
    bool is_followed = false;
    std::optional<int> next_to_follow;
    std::bitset<1 << 16> seen;
    std::vector<Piece> pieces;
    std::vector<std::uint16_t> passed_over;  ///< Sequence numbers, while it was open.
    std::size_t bytes = 0;

    std::uint16_t sequence_at(int place) const { return static_cast<std::uint16_t>(origin + place); }
  };

  bool is_picture(MonoTime now, const Packet& packet);
  void pass_over(std::uint16_t sequence);
  Slot* open_slot(std::uint32_t timestamp);
  Slot* slot_for(MonoTime now, const Packet& packet);
  /// False if there is no memory for it.
  bool put(Slot& slot, const Packet& packet) const;
  void follow(Slot& slot, const Packet& newest);
  void end_frame_before(const Slot& next);
  bool believes_marker(const Slot& slot) const;
  bool has_no_hole(const Slot& slot) const;
  bool is_followed_by(const Slot& slot, std::uint16_t sequence) const;
  void finish(Slot& slot);
  void give_up(Slot& slot);
  void close(Slot& slot, Frame::State state);

  const PayloadFormat& format_;
  Duration period_;
  int ntp_extension_;
  Sink sink_;
  Follower follower_;
  std::shared_ptr<SymbolPool> pool_;
  std::vector<Slot> slots_{kOpenFrames};
  std::uint64_t opened_ = 0;
  boost::circular_buffer<std::uint32_t> closed_{kRememberedFrames};
  /// From the end of the last frame that was closed, the sequence numbers that were passed over.
  std::optional<SequenceRange> between_;
  std::vector<Bytes> payloads_;

  std::uint8_t payload_type_ = 0;
  MonoTime type_heard_at_;
  MonoTime type_known_until_ = MonoTime::min();
  /// Some senders number their other packets apart from the picture's, and those must not hide a loss.
  bool numbers_others_apart_ = false;
  bool has_marked_rightly_ = false;
  std::array<bool, 2> last_was_unmarked_{};  ///< By field, since some senders mark only the second.
  int frames_to_trust_markers_ = 0;
};

}  // namespace framelock::rtp
