#include "router/twin_witness.h"

#include <algorithm>

#include "show/show.h"

namespace framelock {

void TwinWitness::on_picture(FrameNumber frame, std::uint32_t content, bool may_vary) {
  Picture& picture = pictures_[frame];
  picture = std::max(picture, {content, may_vary});
}

void TwinWitness::on_sent(Id receiver, FrameNumber frame) {
  FrameNumber& last = last_sent_[receiver];
  last = std::max(last, frame);
}

void TwinWitness::forget_before(FrameNumber frame) {
  spared_.erase_before(frame);
  for (const auto& picture : pictures_) {
    if (picture.frame < frame) last_picture_ = std::max(last_picture_, picture.frame);
  }
  pictures_.erase_before(frame);
}

std::optional<ReplicaWord> TwinWitness::word(FrameNumber frame, Id fenced) const {
  if (frame <= unknown_) return std::nullopt;
  const Picture* picture = pictures_.find(frame);
  const FrameNumber* last_sent = lookup(last_sent_, fenced);
  const FrameNumber twins_last = std::max(unknown_, last_sent != nullptr ? *last_sent : 0);
  const bool is_fenced = fenced != Id{} && frame > twins_last + kQuietFrames;
  if (spared_.find(frame) != nullptr && !is_fenced) return std::nullopt;
  if (picture != nullptr && !picture->may_vary && !is_fenced) return std::nullopt;
  const FrameNumber last_picture = picture != nullptr ? frame : last_picture_;
  return ReplicaWord{frame, picture != nullptr ? picture->content : 0,
                     is_fenced ? std::min(last_picture, twins_last) : last_picture, is_fenced};
}

FrameNumber TwinWitness::next_word(FrameNumber first, Id fenced) const {
  FrameNumber frame = std::max(first, unknown_ + 1);
  while (!word(frame, fenced)) ++frame;
  return frame;
}

}  // namespace framelock
