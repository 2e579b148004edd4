// Remembers what a replica has sent of one flow, so that it can give twin receivers its word.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "media/replica_word.h"
#include "router/frame_map.h"
#include "wire/id.h"

namespace framelock {

class TwinWitness {
 public:
  /// A device must have done with a fenced twin's last packets before the other may begin a new count.
  static constexpr FrameNumber kQuietFrames = 3;

  TwinWitness() = default;
  /// An earlier process may have sent the frames up to `unknown`, so it vouches for none of them.
  explicit TwinWitness(FrameNumber unknown) : unknown_(unknown), last_picture_(unknown) {}

  void on_picture(FrameNumber frame, std::uint32_t content, bool may_vary);
  /// The schedule has changed a frame that was sent ahead, so nobody can have played that copy.
  void on_withdrawn(FrameNumber frame) { pictures_.erase(frame); }
  /// Every receiver has said that it has the frame, so none needs a word on it.
  void on_spared(FrameNumber frame) { spared_[frame] = true; }
  /// Anything at all of that frame has gone to the receiver.
  void on_sent(Id receiver, FrameNumber frame);

  /// Call it once no more of the frame can be sent, and those before are forgotten. `fenced` is a twin that
  /// gets no word either, if there is one. Empty if a twin would learn nothing from it.
  std::optional<ReplicaWord> word(FrameNumber frame, Id fenced) const;
  /// The first frame from `first` on that will need a word, as things stand.
  FrameNumber next_word(FrameNumber first, Id fenced) const;
  void forget_before(FrameNumber frame);

 private:
  struct Picture {
    std::uint32_t content = 0;
    bool may_vary = false;
    auto operator<=>(const Picture&) const = default;
  };

  FrameNumber unknown_ = 0;
  FrameNumber last_picture_ = 0;  ///< Of those that have left `pictures_`.
  FrameMap<Picture> pictures_;
  FrameMap<bool> spared_;
  boost::unordered_flat_map<Id, FrameNumber> last_sent_;
};

}  // namespace framelock
