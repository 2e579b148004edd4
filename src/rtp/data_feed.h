// One sender's ancillary data (ST 2110-40), gathered into frames.
#pragma once

#include "rtp/feed.h"

namespace framelock::rtp {

/// Each ANC packet stands alone, so a frame that has lost some goes on with the rest: a lost caption is no
/// reason to lose a cue.
class DataFeed final : public Feed {
 public:
  DataFeed(Setup setup, AncillaryFormat format, int ntp_extension)
      : Feed(std::move(setup)), is_interlaced_(format.fields > 1), ntp_extension_(ntp_extension) {}

  bool add(const Packet& packet) override;
  /// A frame that lacks a packet waits for a period. No next frame need come to end it.
  MonoTime due() const override;
  bool lacks_packets() const override { return !has_no_hole() || (marks_ && !frame_.marker); }
  void give_up() override { close(); }

 private:
  /// A sender that marks every packet shows it only with its first cue, which comes right behind a marker.
  static constexpr Duration kAfterMarker = 2ms;
  static constexpr std::size_t kMaxPackets = 256;
  static constexpr std::size_t kRememberedFrames = 16;

  std::optional<int> field_of(const Packet& packet) const;
  std::uint32_t frame_of_second_field(std::uint32_t timestamp) const;
  bool has_no_hole() const;
  void close();

  bool is_interlaced_;
  int ntp_extension_;
  Frame frame_;
  std::uint16_t origin_ = 0;            ///< The sequence number of the frame's packet that came first.
  std::map<int, Buffer> payloads_;      ///< By their place from that one.
  std::optional<std::uint16_t> first_;  ///< What the frame should begin with.
  std::uint16_t last_ = 0;              ///< The highest sequence number that the frame has had.
  bool marks_ = false;                  ///< The sender has been seen to use the marker bit.
  bool marks_early_ = false;            ///< The sender has gone on with a frame after marking its end.
  boost::circular_buffer<std::uint32_t> closed_{kRememberedFrames};
};

/// The ticks by which a picture's timestamp is after that of data for the same instant, by their `offset_ms`.
/// Under `arrival` that key tells of the way in, and not of the timestamps.
std::uint32_t picture_stamp_lead(const RtpInput& picture, const RtpInput& data);

/// Numbers a camera's data by its pictures, which have the same timestamps (ST 2110-40). Left to itself, the
/// data of a camera that runs free could fall on the frame next to its picture's.
class PictureClock {
 public:
  void note(std::uint32_t timestamp, FrameNumber frame) { last_ = Cadence{timestamp, frame}; }
  /// Empty unless that comes near the data's own number, as it does if they share a clock. A gateway that has
  /// lost the pictures would miss the camera's slips, so it goes by its twin's cadence for them.
  std::optional<FrameNumber> number(Rate rate, const Sighting& data,
                                    const std::optional<Cadence>& twins = std::nullopt) const;

 private:
  std::optional<Cadence> last_;
};

}  // namespace framelock::rtp
