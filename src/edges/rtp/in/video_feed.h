#pragma once

#include "rtp/in/diagnosis.h"
#include "rtp/in/feed.h"

namespace framelock::rtp {

/// A camera's pictures, or its proxy's.
class VideoFeed final : public Feed {
 public:
  /// A proxy stream may have any rate, so it is not `paced`.
  VideoFeed(const Setup& setup, const VideoFormat& format, int ntp_extension, bool paced, bool is_half_rate);

  bool add(const Packet& packet) override;

 private:
  bool is_second_field(Bytes payload) const;
  /// Whether a second field with this timestamp can be that of `first_field_`.
  bool pairs_with_first_field(std::uint32_t timestamp) const;
  void on_frame(const Frame& frame);
  void on_second_field(const Frame& second);
  /// False if the frame is dropped.
  bool unpack(const Frame& frame, Pieces& picture);
  void offer_picture(const Frame& frame);
  void place(Sighting sighting, const Frame& frame);
  bool leaps_ahead(const Sighting& picture);
  void refuse(std::string mismatch);
  bool on_payload(std::uint32_t timestamp, bool is_first, Bytes payload);

  VideoFormat format_;
  Rate own_rate_;  ///< The show's, or half of it.
  Assembler assembler_;
  Diagnosis diagnosis_;
  Pieces picture_;
  std::optional<Sighting> last_sighting_;
  std::uint32_t last_timestamp_ = 0;
  bool leaves_gaps_ = false;  ///< Of a frame, between the last two pictures that had no loss between them.
  std::optional<Frame> first_field_;  ///< It is in `picture_`, and waits for the second.
  Pieces second_field_;
  std::optional<Header> in_second_field_;  ///< The latest packet that said it was of one.
  Buffer so_far_;                          ///< Of the frame that is leaving in slices.
  std::uint32_t sliced_timestamp_ = 0;
  SliceSink slices_;
};

}  // namespace framelock::rtp
