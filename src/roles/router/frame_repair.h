// Gets the frames that a router must have whole: it decodes what it holds, fetches the other shares from its
// hub's routers, and asks the venue only when the hub cannot make the frame.
#pragma once

#include "media/merger.h"
#include "router/router_plan.h"

namespace framelock {

class FrameRepair {
 public:
  struct Effects {
    std::vector<Nack> fetches;  ///< For the hub's other routers.
    std::vector<Nack> resends;  ///< For the venue.
    std::vector<std::pair<Id, const FrameSlot*>> rebuilt;
    std::vector<Arrival> arrivals;
  };

  /// It repairs the frames that fall to one of so many workers, and sees the others' in `frames`.
  FrameRepair(Merger& merger, FrameCache& frames, Rate rate, int worker, int workers)
      : merger_(merger), frames_(frames), rate_(rate), worker_(worker), workers_(workers) {}

  /// A standby puts off the frames that it may never have to send. As ReceiptBook::when.
  std::function<ShowTime(const Need&, FrameNumber)> wanted_from = [](const Need&, FrameNumber) {
    return ShowTime::min();
  };
  /// Has the merger take what has been kept sealed of a frame that is now wanted.
  std::function<void(Id flow, FrameNumber)> unseal = [](Id, FrameNumber) {};

  void follow(const std::vector<Need>& needs);
  /// `wanted_from` may now give an earlier time: for this production's needs, or with none for all.
  void look_again(Id production = {});
  /// Only frames in the window are looked for.
  void set_window(FrameWindow window);
  /// The slot has just gained symbols.
  void note_gain(Id flow, const FrameSlot& slot);
  /// Slices have come, which wait for their frame to be named.
  void note_slices(ShowTime now, Id flow, FrameNumber frame);
  /// Has the flow's frames looked at in this turn.
  void note_news(Id flow);
  /// How long the packets that the thread is reading now have waited for it, beyond what is usual.
  void set_lag(Duration lag);
  /// Looks only at the needs that have news, or whose time has come. The effects last until the next poll.
  const Effects& poll(ShowTime now);
  ShowTime wake() const { return next_look_.by; }

 private:
  /// How far one frame's repair has gone, for one deadline.
  struct Progress {
    FrameNumber frame = -1;
    bool from_start = false;  ///< It was needed before it arrived, so its timing says how late frames are.
    bool done = false;
    bool follows_a_sign = false;  ///< Some of the frame before it came.
    bool was_put_off = false;     ///< By a standby.
    int fetches = 0;
    int fetches_since_overtaken = 0;
    ShowTime last_slice;
    ShowTime last_fetch;
    ShowTime next_fetch;
    ShowTime next_resend;
    std::optional<ShowTime> found_lost;  ///< When it was first worth asking the venue, had there been time.
  };

  /// By frame number. Needs share one if they have the same flow and delay: a frame that is too late for one
  /// production may be in time for another.
  using ProgressRing = std::vector<Progress>;

  /// Any turn from `from` on takes it, and the thread wakes for it at `by`.
  struct Look {
    ShowTime from;
    ShowTime by = from;

    void bring_forward_to(const Look& other) { *this = {std::min(from, other.from), std::min(by, other.by)}; }
    bool is_never() const { return by == ShowTime::max(); }
  };
  static constexpr Look kNoLook{ShowTime::max(), ShowTime::max()};

  struct Watch {
    Need need;
    std::shared_ptr<ProgressRing> progress;
    FrameNumber first_open = 0;  ///< The first frame that it is not done with.
    bool stands_by = false;      ///< The last frame that it might have fetched was put off.

    /// It may still be that of another frame.
    Progress& progress_at(FrameNumber frame) const {
      return (*progress)[static_cast<std::size_t>(frame) & (progress->size() - 1)];
    }
  };
  /// What calls for a look at a watch. These lie apart from the watches, since all of them are read often.
  struct Trigger {
    Id flow{};
    bool awaits_symbols = false;  ///< A frame may be worth decoding the moment that it can be.
    Look look;
  };

  std::shared_ptr<ProgressRing> ring_for(const Need& need, const std::vector<Watch>& others) const;
  void look_at(ShowTime now, Watch& watch, Trigger& trigger);
  ShowTime start_of_repair(const Need& need, FrameNumber frame, const FrameTimeline& timeline);
  /// `start` is from `start_of_repair`.
  Look repair(ShowTime now, Watch& watch, Trigger& trigger, Progress& progress, const FrameTimeline& timeline,
              ShowTime start);
  Look put_off(ShowTime now, const Need& need, Progress& progress, const FrameTimeline& timeline,
               ShowTime wanted);
  Look first_look(const Watch& watch, const FrameTimeline& timeline, ShowTime start) const;
  /// How a frame that is done with arrived, if that is known.
  std::optional<Arrival> report(const Need& need, FrameNumber frame, const Progress& progress);
  ShowTime ask(ShowTime now, const Need& need, const Nack& nack, Progress& progress);
  Duration resend_time(const Need& need) const;
  bool is_overtaken(const Need& need, FrameNumber frame);

  Merger& merger_;
  FrameCache& frames_;
  Rate rate_;
  Duration period_ = rate_.period();
  Duration longest_rest_ = longest_rest(rate_);
  int worker_;
  int workers_;
  FrameWindow window_;
  std::vector<Watch> watches_;
  std::vector<Trigger> triggers_;  ///< One for each of those.
  bool awaits_symbols_ = false;    ///< As any of those does.
  Duration lag_{};
  Look next_look_;
  Effects effects_;
};

}  // namespace framelock
