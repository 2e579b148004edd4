// A receiver in another site holds no lease, so it can play only frames whose tick is committed. It is sent a
// thin copy of each before then. At the commit, a replica that has its receipt for that very copy vouches for
// it. One that has none sends a full copy, so silence leaves a frame with all its protection (docs/slack.md).
#pragma once

#include <boost/container/flat_map.hpp>

#include "media/route.h"

namespace framelock {

/// What a replica has done of this for one of an output's flows.
class EarlyCopies {
 public:
  /// Whether a word is as sure to arrive as a frame, even if a path or the other replica has just failed.
  static bool suits(const Route& route);

  /// How many frames past the last committed one are to leave, for their receipts to be back in time.
  struct Lead {
    FrameNumber least = 0;
    FrameNumber most = 0;
  };
  static Lead lead_for(Rate rate, const Route& route);

  /// Not if it has left with that salt. While no receipt comes in time, only a few frames are tried.
  bool is_wanted(Rate rate, Id receiver, FrameNumber frame, std::uint32_t salt) const;
  void note_sent(Id receiver, FrameNumber frame, std::uint32_t salt) { sent_[{frame, receiver}] = salt; }
  /// Returns the version for which it vouched in the frame before, or 0. That is said again.
  std::uint32_t note_vouched(Id receiver, FrameNumber frame, std::uint32_t version);
  void forget_before(FrameNumber frame) { sent_.erase(sent_.begin(), sent_.lower_bound({frame, Id{}})); }

 private:
  struct Vouched {
    FrameNumber frame = 0;
    std::uint32_t version = 0;
  };

  boost::container::flat_map<std::pair<FrameNumber, Id>, std::uint32_t> sent_;
  boost::container::flat_map<Id, Vouched> last_vouched_;  ///< By receiver.
};

}  // namespace framelock
