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

  void follow(std::vector<Need> needs);
  /// Only frames in the window are looked for.
  void set_window(FrameWindow window);
  /// How long the packets that the thread is reading now have waited for it, beyond what is usual.
  void set_lag(Duration lag);
  Effects poll(ShowTime now);
  ShowTime wake() const { return next_look_; }

 private:
  /// How far one frame's repair has gone, for one deadline.
  struct Progress {
    bool from_start = false;  ///< It was needed before it arrived, so its timing says how late frames are.
    bool done = false;
    bool follows_a_sign = false;  ///< Some of the frame before it came.
    bool was_put_off = false;     ///< By a standby.
    int fetches = 0;
    int fetches_since_overtaken = 0;
    ShowTime last_fetch;
    ShowTime next_fetch;
    ShowTime next_resend;
    std::optional<ShowTime> found_lost;  ///< When it was first worth asking the venue, had there been time.
  };

  void look_at_all();
  /// Returns when to look at this need again.
  ShowTime look_at(ShowTime now, std::size_t index, Effects& effects);
  ShowTime start_of_repair(const Need& need, FrameNumber frame);
  /// Returns when to look at this frame again.
  ShowTime repair(ShowTime now, const Need& need, FrameNumber frame, Effects& effects);
  /// How a frame that is done with arrived, if that is known.
  std::optional<Arrival> report(const Need& need, FrameNumber frame, const Progress& progress);
  ShowTime ask(ShowTime now, const Need& need, const Nack& nack, Progress& progress, Effects& effects);
  Duration resend_time(const Need& need) const;
  bool is_overtaken(const Need& need, FrameNumber frame);

  Merger& merger_;
  FrameCache& frames_;
  Rate rate_;
  int worker_;
  int workers_;
  FrameWindow window_;
  std::vector<Need> needs_;
  std::vector<FrameNumber> first_open_;  ///< For each need, the first frame that it is not done with.
  std::vector<ShowTime> looks_;          ///< For each need, when it has next to be looked at.
  /// By frame, flow and delay, since a frame that is too late for one production may be in time for another.
  std::map<std::tuple<FrameNumber, Id, Duration>, Progress> progress_;
  /// Frames that are nearly due, and are decoded the moment that they can be.
  std::vector<std::pair<Id, FrameNumber>> pressed_;
  Duration lag_{};
  ShowTime next_look_;
};

}  // namespace framelock
