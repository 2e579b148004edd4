// Decides when a replica that stands by fetches and sends a frame. Silence means send, so nothing here has to
// detect a failure (docs/internals/media.md).
#pragma once

#include <atomic>
#include <mutex>

#include "media/receipt.h"
#include "router/frame_map.h"
#include "show/show.h"

namespace framelock {

/// What receivers have said that they have. The control thread hears it, and any thread may ask.
class ReceiptBook {
 public:
  /// A standby waits for a receipt only if one has come in time for a frame this near. Otherwise waiting
  /// would only waste its slack: the other replica is down, or the delay is too short.
  static constexpr Duration kTrust = 300ms;
  /// A standby that holds frames back waits until it has almost no slack, so it stops sooner: once this many
  /// frames in a row have had no receipt. One alone may have been withheld.
  static constexpr FrameNumber kMostMissed = 2;

  /// One frame of an output's flow, for one receiver.
  struct Copy {
    Id flow{};
    Id receiver{};
    FrameNumber frame = 0;
    std::uint32_t salt = 0;  ///< As the schedule now has it.
  };

  /// `self` is this router.
  void hear(ShowTime now, const Show& show, Id self, Id receiver, const std::vector<Receipt>& receipts);
  /// While a router of its hub is down, no fault is left to spare, and nothing waits.
  void set_hub_whole(bool is_whole) { is_hub_whole_ = is_whole; }
  bool is_hub_whole() const { return is_hub_whole_; }
  void forget_removed(const Show& show);

  /// When to start on the copy: `after_waiting` if a receipt may yet come, ShowTime::max() if one has, and
  /// otherwise ShowTime::min().
  ShowTime when(const Copy& copy, ShowTime after_waiting) const;
  /// Likewise, when to send it. While receipts come too late to spare the fetch, as they do from another hub
  /// or at a short delay, the frame is made whole and held back for as long as it can be.
  ShowTime when_to_send(const Copy& copy, const FrameTimeline& timeline) const;
  /// Whether it would wait for a receipt, if none had come.
  bool waits_for(const Copy& copy) const;

 private:
  struct Heard {
    FrameMap<std::optional<std::uint32_t>> salts;
    FrameNumber trusted_until = 0;
    FrameNumber held_back_until = 0;
    ShowTime waits_until =
        ShowTime::max();  ///< For any frame that is held back, unless another receipt comes.
    bool is_far = false;
  };

  const Heard* find(const Copy& copy) const { return lookup(heard_, std::pair(copy.flow, copy.receiver)); }
  ShowTime when(const Heard& heard, const Copy& copy, ShowTime after_waiting) const;

  mutable std::mutex mutex_;
  boost::unordered_flat_map<std::pair<Id, Id>, Heard> heard_;  ///< By flow and receiver.
  std::atomic<bool> is_hub_whole_ = true;
};

}  // namespace framelock
