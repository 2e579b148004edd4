// Decides when a gateway sends its twin's rows as well as its own. Silence means send, so a word that is lost
// or late costs only bytes (docs/internals/media.md).
#pragma once

#include <set>

#include "media/sender.h"
#include "venue/twins/twin_link.h"

namespace framelock {

class TwinCover {
 public:
  /// Twins keep the same pace, so the twin's word is late this long after the gateway's own rows have left.
  static constexpr Duration kGrace = 1ms;
  /// By then the routers have told of a twin that has stopped. If they still hear it, the link is at fault.
  static constexpr Duration kLinkLapse = 500ms;

  enum class Twin : std::uint8_t {
    kUnheard,  ///< There is no link. Each twin sends enough to do alone.
    kHeard,    ///< Each sends less, and covers a frame of which the other says nothing.
    kSilent,   ///< Nothing has come since a word was missed, so the gateway sends all the rows at once.
  };
  Twin twin(MonoTime now) const;
  /// Fits the route of a copy to the twin's last word of that flow.
  void fit(Route& route, Id flow, Id hub) const;

  /// A copy that has been given to the sender.
  struct Watch {
    Dispatch dispatch;
    Id carrier{};                ///< The flow in whose batches it leaves.
    MonoTime cover_at = kNever;  ///< Never, if it does not count on the twin's word.
    bool is_in_time = true;      ///< By some path that is up. If not, the twin must not count on it.
    bool has_left = false;
  };
  void watch(const Watch& watch) { watches_.push_back(watch); }
  /// Returns what the twin is to be told. `is_sending` is whether the sender has more of that frame.
  std::vector<Dispatch> note_steps(MonoTime now, std::span<const Sender::Step> steps,
                                   const std::function<bool(const Watch&)>& is_sending);
  void hear(MonoTime now, std::span<const Dispatch> dispatches);

  /// The frames to cover, each once.
  std::vector<Dispatch> take_overdue(MonoTime now);
  MonoTime wake() const;
  void keep_only(FrameNumber first, FrameNumber last);

 private:
  bool is_matched(Dispatch own) const;

  std::vector<Watch> watches_;
  std::set<Dispatch> heard_;                          ///< A word may come before the gateway has the frame.
  std::map<std::pair<Id, Id>, Dispatch> last_words_;  ///< By flow and hub.
  std::optional<MonoTime> last_heard_;
  bool is_silent_ = false;
};

}  // namespace framelock
