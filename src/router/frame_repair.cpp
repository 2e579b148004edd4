#include "router/frame_repair.h"

namespace framelock {
namespace {

/// A thread that has fallen behind finds every frame missing. These keep the looking for them from taking the
/// time that it needs to catch up.
constexpr Duration kRestForEachNeed = 25us;
constexpr Duration kLagCheck = 2ms;
constexpr int kFetchesWhenCarried = 3;
/// Time for a neighbour that reads at once to answer.
constexpr Duration kQuickAnswer = 1500us;
/// Time for a whole frame to reach the worker that makes its output.
constexpr Duration kHandOver = 500us;

/// The first answer usually completes the frame. If not, it is late or lost, and asking often would not help.
Duration pause_after(int fetches, Duration slack) {
  if (slack < 0ms) return 20ms;
  return std::max<Duration>(fetches == 1 ? std::min<Duration>(slack / 8, 8ms) : slack / 4, kQuickAnswer);
}

/// A packet may wait this long to be read, without having been held up on its way.
constexpr Duration kReadingTime = FrameTimeline::kRouterHandling;

Arrival arrival_of(const Need& need, const FrameSlot& slot, ShowTime capture) {
  Arrival arrival{need.frames.flow, slot.frame, need.frames.delay, slot.reached_hub - capture};
  std::ranges::transform(slot.reached_by, arrival.by_path.begin(),
                         [&](ShowTime last) { return std::max(last, capture) - capture; });
  arrival.transit_by = slot.transit_by;
  return arrival;
}

/// No more than a row's worth of its data is missing, as after a run of loss. That will not come by waiting.
bool lacks_little(const Assembly& assembly) {
  const Shape& shape = assembly.shape();
  std::uint32_t missing = 0;
  for (const Rows rows : assembly.held()) missing += count_rows(first_rows(shape.data_rows) & ~rows);
  return missing <= shape.blocks;
}

bool is_too_slow(const Need& need) { return need.usual_arrival > need.frames.delay; }

/// Whether packets of this frame, or of the last that has begun, are coming from the venue after their time.
bool is_venue_behind(Merger& merger, Rate rate, ShowTime now, const Need& need, FrameNumber frame) {
  for (const FrameNumber oldest = rate.frame_at(now - need.frames.delay); frame >= oldest; --frame) {
    const FrameSlot* slot = merger.find(need.frames.flow, frame);
    if (slot == nullptr) continue;
    const ShowTime last = std::ranges::max(slot->reached_by);
    return last > rate.capture(frame) + need.usual_arrival && now - last < 2 * rate.period();
  }
  return false;
}

bool is_same_need(const Need& one, const Need& other) {
  return one.frames == other.frames && one.output == other.output && one.placed_as == other.placed_as;
}

}  // namespace

void FrameRepair::follow(const std::vector<Need>& needs) {
  if (!std::ranges::equal(needs, watches_, is_same_need, {}, &Watch::need)) {
    const std::vector<Watch> watches = std::exchange(watches_, {});
    const std::vector<Trigger> triggers = std::exchange(triggers_, {});
    // Those that stay keep their order.
    auto rest = watches.begin();
    for (const Need& need : needs) {
      const auto old =
          std::find_if(rest, watches.end(), [&](const Watch& each) { return is_same_need(each.need, need); });
      const bool stays = old != watches.end();
      watches_.push_back(stays ? *old : Watch{need, ring_for(need, watches)});
      triggers_.push_back(stays ? triggers[old - watches.begin()] : Trigger{need.frames.flow});
      if (stays) rest = old + 1;
    }
  }
  for (std::size_t at = 0; at < needs.size(); ++at) {
    // Frames that now come sooner are looked for sooner.
    const Duration before = std::exchange(watches_[at].need, needs[at]).usual_arrival;
    const Duration sooner = before - needs[at].usual_arrival;
    Look& look = triggers_[at].look;
    if (sooner > kQuickAnswer) look = {};
    next_look_.bring_forward_to(look);
  }
}

std::shared_ptr<FrameRepair::ProgressRing> FrameRepair::ring_for(const Need& need,
                                                                 const std::vector<Watch>& others) const {
  for (const std::vector<Watch>* watches : {&watches_, &others}) {
    for (const Watch& watch : *watches) {
      if (watch.need.frames.flow == need.frames.flow && watch.need.frames.delay == need.frames.delay)
        return watch.progress;
    }
  }
  // A worker's next frame may lie two rounds beyond the window.
  const FrameWindow window = FrameWindow::around(rate_, {}, need.frames.delay + kLateWatch);
  const FrameNumber frames = window.last - window.first + 2 * FrameNumber{workers_} + 2;
  return std::make_shared<ProgressRing>(std::bit_ceil(static_cast<std::size_t>(frames)));
}

void FrameRepair::look_again(Id production) {
  for (std::size_t at = 0; at < watches_.size(); ++at) {
    Watch& watch = watches_[at];
    if (production != Id{} && watch.need.frames.production != production) continue;
    watch.first_open = 0;
    watch.stands_by = false;
    next_look_ = triggers_[at].look = {};
  }
}

void FrameRepair::set_window(FrameWindow window) {
  if (std::exchange(window_, window).first <= window.first) return;
  for (const Watch& watch : watches_)
    std::ranges::replace_if(
        *watch.progress, [&](const Progress& each) { return each.frame > window.last; }, Progress{});
  look_again();
}

void FrameRepair::set_lag(Duration lag) {
  if (std::exchange(lag_, lag) == 0ns || lag > 0ns) return;
  for (Trigger& trigger : triggers_) next_look_ = trigger.look = {};
}

void FrameRepair::note_gain(Id flow, const FrameSlot& slot) {
  if (slot.assembly->grain()) return note_news(flow);
  if (!awaits_symbols_ || !slot.assembly->has_enough()) return;
  for (Trigger& trigger : triggers_) {
    if (trigger.flow == flow && trigger.awaits_symbols) next_look_ = trigger.look = {};
  }
}

void FrameRepair::note_slices(ShowTime now, Id flow, FrameNumber frame) {
  for (std::size_t at = 0; at < triggers_.size(); ++at) {
    if (triggers_[at].flow != flow) continue;
    Progress& progress = watches_[at].progress_at(frame);
    if (progress.frame < frame) progress = {frame};
    if (progress.frame == frame) progress.last_slice = now;
  }
}

void FrameRepair::note_news(Id flow) {
  for (Trigger& trigger : triggers_) {
    if (trigger.flow == flow) next_look_ = trigger.look = {};
  }
}

const FrameRepair::Effects& FrameRepair::poll(ShowTime now) {
  effects_.fetches.clear();
  effects_.resends.clear();
  effects_.rebuilt.clear();
  effects_.arrivals.clear();
  if (now < next_look_.from) return effects_;
  next_look_ = {now + longest_rest_};
  awaits_symbols_ = false;
  ShowTime rested = now;
  for (std::size_t at = 0; at < triggers_.size(); ++at) {
    Trigger& trigger = triggers_[at];
    if (trigger.look.from <= now) {
      look_at(now, watches_[at], trigger);
      rested += kRestForEachNeed / workers_;
    }
    next_look_.bring_forward_to(trigger.look);
    awaits_symbols_ |= trigger.awaits_symbols;
  }
  next_look_ = {std::max(next_look_.from, rested), std::max(next_look_.by, rested)};
  return effects_;
}

void FrameRepair::look_at(ShowTime now, Watch& watch, Trigger& trigger) {
  const Need& need = watch.need;
  FrameNumber& first = watch.first_open;
  first = std::max(
      {first, need.frames.first, window_.first, rate_.frame_from(now - need.frames.delay - kLateWatch)});
  trigger.awaits_symbols = false;
  trigger.look = is_too_slow(need) ? Look{now + period_, now + longest_rest_} : kNoLook;
  for (FrameNumber frame = first; frame <= need.frames.last; ++frame) {
    Look again = kNoLook;
    bool is_on_its_way = false;
    if (workers_ == 1 || worker_for_frame(need.placed_as, frame, workers_) == worker_) {
      Progress& progress = watch.progress_at(frame);
      if (progress.frame != frame) progress = {frame};
      if (!progress.done) {
        const FrameTimeline timeline(rate_, frame, need.frames.delay);
        const ShowTime start = start_of_repair(need, frame, timeline);
        again = repair(now, watch, trigger, progress, timeline, start);
        is_on_its_way = start > now;
      }
    }
    trigger.look.bring_forward_to(again);
    if (frame == first && again.is_never()) ++first;
    // Of the frames that are still on their way, the first that is not whole sets the wake-up.
    if (is_on_its_way && !again.is_never()) break;
  }
}

/// A way is measured as too slow for a while after it has recovered. A later frame that comes in time shows
/// that, and the frames that it has passed are not waited for.
ShowTime FrameRepair::start_of_repair(const Need& need, FrameNumber frame, const FrameTimeline& timeline) {
  const bool has_recovered =
      is_too_slow(need) && frames_.has_any_begun(need.frames.flow, frame + 1, window_.last);
  return timeline.repair(has_recovered ? period_ : need.usual_arrival);
}

FrameRepair::Look FrameRepair::repair(ShowTime now, Watch& watch, Trigger& trigger, Progress& progress,
                                      const FrameTimeline& timeline, ShowTime start) {
  const Need& need = watch.need;
  const Id flow = need.frames.flow;
  const FrameNumber frame = progress.frame;
  progress.from_start = progress.from_start || now < timeline.repair(need.usual_arrival);
  FrameSlot* slot = merger_.find(flow, frame);
  const bool is_open = slot != nullptr && !slot->closed;
  bool is_whole = is_open && slot->assembly->grain();
  const bool is_carried = need.frames.priority == Priority::kCarried;
  // A carried frame is merged however late, since the replica whose task it was may have died.
  if (now > timeline.due() && !progress.from_start && !(is_carried && is_open)) return kNoLook;

  if (now >= start && !is_whole) {
    const ShowTime wanted = wanted_from(need, frame);
    watch.stands_by = now < wanted;
    if (watch.stands_by) return put_off(now, need, progress, timeline, wanted);
    unseal(flow, frame);
    is_whole = is_open && slot->assembly->grain();
  }
  if (slot == nullptr && now < timeline.due() && !progress.follows_a_sign)
    progress.follows_a_sign = frames_.has_any_begun(flow, frame - 1, frame - 1);
  const bool has_had_its_turns = is_carried && progress.fetches >= kFetchesWhenCarried;
  // At a short delay, a carried frame would use up its turns before its parity has come.
  const ShowTime first_turn = is_carried ? timeline.capture() + need.usual_arrival : start;
  const ShowTime turn = has_had_its_turns ? ShowTime::max() : std::max(first_turn, progress.next_fetch);
  // With time in hand, more data may yet come, which is cheaper than decoding.
  const bool is_pressed = !is_carried && now >= timeline.repair(kMaxDelay) && now < timeline.due();
  // With none, decoding a little is quicker than waiting to see whether it comes by the slower path.
  const bool is_hurried = !is_carried && start < timeline.capture() + need.usual_arrival;
  if (is_open && !is_whole &&
      (now >= turn || is_pressed ||
       ((progress.fetches > 0 || is_hurried) && lacks_little(*slot->assembly)))) {
    is_whole = merger_.rebuild(*slot);
    if (is_whole) effects_.rebuilt.emplace_back(flow, slot);
  }
  const bool is_given_up = !is_open && now > timeline.due();
  // It may yet come out of a queue, or be shown lost by the first frame after an outage.
  if (is_given_up && !progress.was_put_off && now + longest_rest_ < timeline.due() + kLateWatch) {
    if (!progress.found_lost && (slot != nullptr || progress.follows_a_sign) && is_overtaken(need, frame))
      progress.found_lost = now;
    return {now + period_ / 2, now + period_};
  }
  if (is_whole || is_given_up) {
    progress.done = true;
    if (const auto arrival = progress.from_start ? report(need, frame, progress) : std::nullopt)
      effects_.arrivals.push_back(*arrival);
    return kNoLook;
  }
  trigger.awaits_symbols |= now >= first_turn || (is_hurried && is_open);
  if (now < turn && progress.fetches == 0)
    return turn == start ? first_look(watch, timeline, start) : Look{turn};
  // The first frame after an outage shows that those before it are lost, and they have no time to lose.
  const bool awaits_later_frame = progress.fetches_since_overtaken == 0 && !has_had_its_turns;
  if (now < turn && !awaits_later_frame) return {turn};
  if (now < turn && !is_overtaken(need, frame)) return {std::min(turn, now + period_ / 2)};
  // What it lacks may be in its own socket. And an answer would wait there, as would the fetch at a neighbour
  // that is as busy: a frame that has no time for both is shed whole, which is what lets the others through.
  if (lag_ > 0ns && (now - lag_ < turn || now + 2 * lag_ > timeline.last_fetch())) return {now + kLagCheck};
  // Until its slices are named it cannot say what it has, and each neighbour would send all that it holds.
  if (const ShowTime quiet = progress.last_slice + period_ / 3; slot == nullptr && now < quiet)
    return {quiet};
  // What the venue has yet to send, no neighbour has. Asking would load a hub that may share its cores.
  if (now + 2 * period_ < timeline.standby_fetches() && !is_overtaken(need, frame) &&
      is_venue_behind(merger_, rate_, now, need, frame))
    return {now + period_ / 2, now + period_};
  return {ask(now, need, merger_.nack(flow, frame), progress)};
}

/// A frame that has a receipt needs no other look, unless a cut makes that worthless.
FrameRepair::Look FrameRepair::put_off(ShowTime now, const Need& need, Progress& progress,
                                       const FrameTimeline& timeline, ShowTime wanted) {
  progress.was_put_off = true;
  // Enough rows tell how late the frame was, without its being put together.
  const FrameSlot* slot = merger_.find(need.frames.flow, progress.frame);
  if (slot != nullptr && !slot->closed && !slot->was_sent_again && slot->assembly->has_enough() &&
      std::exchange(progress.from_start, false))
    effects_.arrivals.push_back(arrival_of(need, *slot, timeline.capture()));
  if (now > timeline.due() || wanted == ShowTime::max()) return kNoLook;
  return {std::min(wanted, now + period_), wanted};
}

/// A standby will most likely only put the frame off, which is not worth a turn. Small frames that have slack
/// to spare wait for each other, so that one turn serves several. Large ones would meet on the LAN.
FrameRepair::Look FrameRepair::first_look(const Watch& watch, const FrameTimeline& timeline,
                                          ShowTime start) const {
  constexpr Duration kLongestWait = 10ms;
  if (watch.stands_by) return {start, std::clamp(timeline.standby_fetches(), start, start + period_)};
  if (watch.need.usual_packets > kFewPackets) return {start};
  return {start, start + std::min((timeline.due() - start) / 8, kLongestWait)};
}

std::optional<Arrival> FrameRepair::report(const Need& need, FrameNumber frame, const Progress& progress) {
  const ShowTime capture = rate_.capture(frame);
  const FrameSlot* slot = merger_.find(need.frames.flow, frame);
  const bool has_asked_venue = progress.next_resend != ShowTime{};
  const bool came_late = slot != nullptr && slot->reached_hub > capture + need.usual_arrival + kReadingTime;
  // A frame that is left open takes in whatever the gateway sends again, so only its other replica can tell.
  if (progress.was_put_off && (came_late || slot == nullptr || !slot->grain())) return std::nullopt;
  Arrival arrival = slot != nullptr ? arrival_of(need, *slot, capture)
                                    : Arrival{need.frames.flow, frame, need.frames.delay};
  // One that never became whole was on its way, and not lost, if some of it came late of its own accord.
  if (slot != nullptr && (slot->grain() || (came_late && !has_asked_venue))) {
    arrival.fate = has_asked_venue ? Arrival::Fate::kResent : Arrival::Fate::kCame;
    return arrival;
  }
  // Of a run of frames that left no sign, the first has waited longest. In a long one, none would be saved.
  if (!progress.found_lost || (slot == nullptr && !progress.follows_a_sign)) return std::nullopt;
  arrival.fate = slot != nullptr ? Arrival::Fate::kLost : Arrival::Fate::kLostOrSkipped;
  arrival.after = *progress.found_lost - capture;
  return arrival;
}

/// A frame with no sign of itself or a later one is most likely late for the whole hub, and asking then only
/// adds to the trouble. So such fetches may cost a share of what the frame would, and one more at the last.
ShowTime FrameRepair::ask(ShowTime now, const Need& need, const Nack& nack, Progress& progress) {
  const FrameTimeline timeline(rate_, nack.frame, need.frames.delay);
  const bool overtaken = is_overtaken(need, nack.frame);
  const bool is_worth_it = overtaken || !nack.held.empty() || progress.fetches < need.usual_packets / 2;
  if (!is_worth_it && now < timeline.last_fetch()) return std::min(now + period_, timeline.last_fetch());
  if (!is_worth_it && progress.last_fetch >= timeline.last_fetch()) {
    // A patient thread would leave the answer unread while another, which makes the output, sends a marker.
    const ShowTime last_look = timeline.last_picture() - kHandOver;
    return now < last_look ? std::min(now + kQuickAnswer, last_look) : now + period_;
  }

  const Duration slack = timeline.due() - now;
  effects_.fetches.push_back(nack);
  progress.last_fetch = now;
  ++progress.fetches;
  progress.fetches_since_overtaken += overtaken ? 1 : 0;
  progress.next_fetch =
      now + pause_after(overtaken ? progress.fetches_since_overtaken : progress.fetches, slack);
  // Until a later frame shows, this one is likelier to be in a queue than lost, and a resend would lengthen
  // that.
  if (progress.fetches_since_overtaken < 2 || lag_ > 0ns) return progress.next_fetch;
  if (!progress.found_lost) progress.found_lost = now;
  if (slack <= need.round_trip) return progress.next_fetch;
  if (now >= progress.next_resend) {
    effects_.resends.push_back(nack);
    progress.next_resend = now + resend_time(need);
  }
  progress.next_fetch = std::min(progress.next_fetch, progress.next_resend);
  return progress.next_fetch;
}

Duration FrameRepair::resend_time(const Need& need) const {
  return need.round_trip + FrameTimeline::venue_pacing(rate_);
}

bool FrameRepair::is_overtaken(const Need& need, FrameNumber frame) {
  return frame == need.frames.last || frames_.has_any_begun(need.frames.flow, frame + 1, window_.last);
}

}  // namespace framelock
