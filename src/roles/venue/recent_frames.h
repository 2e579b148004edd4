// What a gateway keeps of a flow, for late requests and resends.
#pragma once

#include <boost/circular_buffer.hpp>
#include <variant>

#include "media/pieces.h"
#include "media/synthetic.h"
#include "media/test_tone.h"
#include "venue/send_order.h"

namespace framelock {

struct CapturedFrame {
  Id flow{};
  FrameNumber frame = 0;
  GrainPtr grain;
  /// In place of `grain` until the frame is first sent, which most never are.
  std::variant<std::monostate, Pieces, SyntheticLabel, std::shared_ptr<const TestTone>> unbuilt;
  std::vector<Id> resent_to;  ///< Hubs.
  Copies copies;

  /// 0 for a test tone that has yet to be made.
  std::size_t bytes() const {
    if (const auto* pieces = std::get_if<Pieces>(&unbuilt)) return pieces->size();
    if (const auto* label = std::get_if<SyntheticLabel>(&unbuilt)) return label->bytes;
    return grain ? grain->bytes : 0;
  }
};

/// One flow's frames, oldest first, in a ring that grows to the most that it has had to hold.
class RecentFrames {
 public:
  auto begin() { return frames_.begin(); }
  auto end() { return frames_.end(); }
  bool has_any_from(FrameNumber frame) const { return !frames_.empty() && frames_.back().frame >= frame; }

  /// Null if it is not here.
  CapturedFrame* find(FrameNumber frame) {
    const auto place = place_of(frame);
    return place != end() && place->frame == frame ? &*place : nullptr;
  }
  /// Its number must be new.
  CapturedFrame& add(CapturedFrame&& captured) {
    if (frames_.full()) frames_.set_capacity(frames_.size() + frames_.size() / 4 + 1);
    const auto place = place_of(captured.frame);
    return *frames_.insert(place, std::move(captured));
  }
  void forget_before(FrameNumber oldest) {
    while (!frames_.empty() && frames_.front().frame < oldest) frames_.pop_front();
  }

 private:
  using Ring = boost::circular_buffer<CapturedFrame>;

  /// A frame with a wrong timestamp may have come ahead of its turn.
  Ring::iterator place_of(FrameNumber frame) {
    if (!has_any_from(frame)) return end();
    return std::partition_point(begin(), end(),
                                [&](const CapturedFrame& each) { return each.frame < frame; });
  }

  Ring frames_;
};

}  // namespace framelock
