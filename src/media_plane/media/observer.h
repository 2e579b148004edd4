// The one seam through which a drill's instruments watch a media thread. No decision rests on it, and on air
// it does nothing.
#pragma once

#include "media/merger.h"

namespace framelock {

using PerLayer = std::array<std::uint32_t, kMaxLayers>;

/// One frame of one of an output's flows, at the moment when it is handed on.
///
/// Sound and data have one grain in `layers` (media/essence.h). Sound's is always a whole frame in the
/// level's format, already faded. `repeat` then says that the real thing was lacking, and it is silence or
/// kEmptyData.
struct Playout {
  Id output{};
  FrameNumber frame = 0;
  bool repeat = false;
  /// For a repeat, the last picture's. Empty until there has been a picture.
  std::vector<GrainPtr> layers;
  MonoTime due;  ///< When it should have been handed on.
  Essence essence = Essence::kPicture;
  std::size_t level = 0;  ///< Of sound: its place in Output::sound.
  /// The RTP sequence number of each layer's first packet, if twins have agreed on it.
  std::optional<PerLayer> sequences;
  /// The receiver's window at this frame and the next, which may still be gliding to the show's.
  std::optional<std::array<Duration, 2>> windows;
  /// By which it is to be sent (show/packet_settings.h). With 0, by the newest.
  std::uint32_t settings = 0;
};

class Observer {
 public:
  virtual ~Observer() = default;

  /// The thread has taken a show file into use.
  virtual void on_show(const ShowPtr& /*show*/) {}
  /// It has done what was due, so slow work now holds up nothing.
  virtual void on_idle(MonoTime /*now*/) {}

  // At a venue.

  virtual bool is_camera_off(Id /*camera*/) { return false; }
  /// How far show time is ahead of the truth.
  virtual Duration clock_error(MonoTime /*now*/) { return {}; }

  // At a router.

  virtual void on_merged(Id /*flow*/, FrameNumber /*frame*/) {}
  /// Whether the packets that are still sealed are to be opened before the frame is released.
  virtual bool audits(Id /*flow*/, FrameNumber /*frame*/) { return false; }
  /// Of a frame that never became whole. `rows` are those that came, for each block, opened or not.
  virtual void on_released(Id /*flow*/, const FrameSlot& /*slot*/, const std::vector<Rows>& /*rows*/) {}
  /// A batch of a picture's packets has left. `is_last` also comes without one, if its time has run out.
  virtual void on_picture_sent(Id /*output*/, FrameNumber /*frame*/, bool /*has_left*/, bool /*is_last*/) {}
  virtual void on_marker_sent(Id /*output*/, FrameNumber /*frame*/) {}

  // At a receiver.

  /// Any packets of a picture, which may yet be forged.
  virtual void on_picture_run(MonoTime /*now*/, const PacketRun& /*run*/, FrameWindow /*window*/) {}
  virtual void on_marker(MonoTime /*now*/, const PacketHeader& /*header*/) {}
  virtual void on_receipt_withheld(Id /*output*/, FrameNumber /*frame*/) {}
  virtual void on_playout(const Playout& /*playout*/) {}
};

}  // namespace framelock
