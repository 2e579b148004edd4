// One sender's ancillary data (ST 2110-40), gathered into frames.
#pragma once

#include <map>

#include "rtp/in/feed.h"

namespace framelock::rtp {

/// A frame holds all the data that the gateway's table gives it, whatever the timestamps. Each ANC packet
/// stands alone, so a frame that has lost some goes on with the rest: a lost caption is no reason to lose a
/// cue. What comes after its frame has left is dropped, and never moved.
class DataFeed final : public Feed {
 public:
  DataFeed(Setup setup, AncillaryFormat format, int ntp_extension)
      : Feed(std::move(setup)), is_interlaced_(format.fields > 1), ntp_extension_(ntp_extension) {}

  bool add(const Packet& packet) override;
  MonoTime due() const override;
  void give_up() override;

 private:
  /// With no time to spare, a frame leaves this long after its marker.
  static constexpr Duration kAfterMarker = 2ms;
  /// A timestamp that waits for its table is offered again this often, and for this long.
  static constexpr Duration kOfferEvery = 2ms;
  static constexpr Duration kLongestWait = 1s;
  static constexpr std::size_t kMaxPackets = 256;
  static constexpr std::size_t kRememberedStamps = 256;

  /// Packets, by their sequence numbers, unwrapped.
  struct Gathering {
    std::map<std::int64_t, Buffer> payloads;
    std::uint32_t timestamp = 0;
    bool is_marked = false;  ///< Its last packet is.
    MonoTime heard_at;

    void take(Gathering other);
  };
  struct Stamp {
    std::uint32_t timestamp = 0;
    MonoTime heard_at;
    std::optional<Sighting> sighting;  ///< While it waits.
    std::optional<Placement> placement;
    Gathering waiting;
    std::int64_t last_sequence = 0;
  };
  struct OpenFrame {
    Gathering packets;
    MonoTime not_before;  ///< A frame that holds over a period waits for the rest.
  };

  std::optional<int> field_of(const Packet& packet) const;
  std::uint32_t frame_of_second_field(std::uint32_t timestamp) const;
  Stamp& stamp_of(std::uint32_t timestamp, std::int64_t sequence, const Packet& packet);
  void place(Stamp& stamp);
  bool gather(const Placement& placement, Gathering packets);
  bool has_no_hole(const Gathering& packets) const;
  MonoTime due(FrameNumber frame, const OpenFrame& open) const;
  void close_due_frames();
  void close_first(bool is_followed);

  bool is_interlaced_;
  int ntp_extension_;
  std::optional<std::int64_t> highest_sequence_;
  boost::circular_buffer<Stamp> stamps_{kRememberedStamps};  ///< The newest last.
  std::map<FrameNumber, OpenFrame> open_;
  MonoTime offer_at_ = kNever;
  std::optional<std::int64_t> next_sequence_;  ///< What the next frame should begin with.
  FrameNumber marked_frame_ = 0;               ///< The last whose end was marked.
  FrameNumber closed_frame_ = 0;               ///< The last to leave.
  bool marks_ = false;                         ///< The sender has been seen to use the marker bit.
  bool marks_early_ = false;                   ///< The sender has gone on with a frame after marking its end.
};

/// The ticks by which a picture's timestamp is after that of data for the same instant, by their `offset_ms`.
/// Under `arrival` that key tells of the way in, and not of the timestamps.
std::uint32_t picture_stamp_lead(const RtpInput& picture, const RtpInput& data);

}  // namespace framelock::rtp
