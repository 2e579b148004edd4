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

/// Small frames that have slack to spare wait for each other, so that one turn serves several. Large ones
/// would meet on the LAN.
ShowTime first_look(const Need& need, const FrameTimeline& timeline, ShowTime start) {
  constexpr Duration kLongestWait = 10ms;
  if (need.usual_packets > kFewPackets) return start;
  return start + std::min((timeline.due() - start) / 8, kLongestWait);
}

}  // namespace

void FrameRepair::follow(std::vector<Need> needs) {
  // A plan comes with every tick, and seldom changes what is needed.
  const bool is_same = std::ranges::equal(needs, needs_, {}, &Need::frames, &Need::frames);
  needs_ = std::move(needs);
  if (is_same) return;
  first_open_.assign(needs_.size(), 0);
  look_at_all();
}

void FrameRepair::set_window(FrameWindow window) {
  if (window.first < window_.first) std::ranges::fill(first_open_, 0);
  window_ = window;
  // A look while the thread is awake anyway finds whole frames, for which it then need not wake.
  look_at_all();
  progress_.erase(progress_.begin(), progress_.lower_bound({window.first, Id{}, 0ns}));
  progress_.erase(progress_.lower_bound({window.last + 1, Id{}, 0ns}), progress_.end());
}

void FrameRepair::set_lag(Duration lag) {
  if (lag == 0ns && lag_ > 0ns) look_at_all();
  lag_ = lag;
}

FrameRepair::Effects FrameRepair::poll(ShowTime now) {
  Effects effects;
  const auto has_enough = [&](const auto& pressed) {
    const FrameSlot* slot = merger_.find(pressed.first, pressed.second);
    return slot != nullptr && !slot->closed && slot->assembly->has_enough();
  };
  if (now < next_look_ && std::ranges::none_of(pressed_, has_enough)) return effects;
  // Which need a pressed frame is of is not kept.
  if (!pressed_.empty()) look_at_all();
  pressed_.clear();
  next_look_ = now + longest_rest(rate_);
  for (std::size_t i = 0; i < needs_.size(); ++i) {
    // A small frame's time is only the latest for its look, which it shares with any that comes sooner.
    if (looks_[i] <= now || needs_[i].usual_packets <= kFewPackets) looks_[i] = look_at(now, i, effects);
    next_look_ = std::min(next_look_, looks_[i]);
  }
  next_look_ = std::max(next_look_, now + kRestForEachNeed * std::ssize(needs_) / workers_);
  return effects;
}

void FrameRepair::look_at_all() {
  looks_.assign(needs_.size(), {});
  next_look_ = {};
}

ShowTime FrameRepair::look_at(ShowTime now, std::size_t index, Effects& effects) {
  const Need& need = needs_[index];
  FrameNumber& first = first_open_[index];
  first = std::max(
      {first, need.frames.first, window_.first, rate_.frame_from(now - need.frames.delay - kLateWatch)});
  ShowTime next = now + longest_rest(rate_);
  for (FrameNumber frame = first; frame <= need.frames.last; ++frame) {
    const ShowTime again = repair(now, need, frame, effects);
    next = std::min(next, again);
    if (frame == first && again == ShowTime::max()) ++first;
    // Of the frames that are still on their way, the first that is not whole sets the wake-up.
    if (again != ShowTime::max() && start_of_repair(need, frame) > now) break;
  }
  return next;
}

/// A way is measured as too slow for a while after it has recovered. A later frame that comes in time shows
/// that, and the frames that it has passed are not waited for.
ShowTime FrameRepair::start_of_repair(const Need& need, FrameNumber frame) {
  const bool has_recovered = need.usual_arrival > need.frames.delay &&
                             frames_.has_any_begun(need.frames.flow, frame + 1, window_.last);
  return FrameTimeline(rate_, frame, need.frames.delay)
      .repair(has_recovered ? rate_.period() : need.usual_arrival);
}

ShowTime FrameRepair::repair(ShowTime now, const Need& need, FrameNumber frame, Effects& effects) {
  const Id flow = need.frames.flow;
  if (worker_for_frame(need.placed_as, frame, workers_) != worker_) return ShowTime::max();
  Progress& progress = progress_[{frame, flow, need.frames.delay}];
  if (progress.done) return ShowTime::max();
  const FrameTimeline timeline(rate_, frame, need.frames.delay);
  const ShowTime start = start_of_repair(need, frame);
  progress.from_start = progress.from_start || now < timeline.repair(need.usual_arrival);
  FrameSlot* slot = merger_.find(flow, frame);
  const bool is_open = slot != nullptr && !slot->closed;
  const bool is_carried = need.frames.priority == Priority::kCarried;
  // A carried frame is merged however late, since the replica whose task it was may have died.
  if (now > timeline.due() && !progress.from_start && !(is_carried && is_open)) return ShowTime::max();

  const bool is_work = now >= start && !(is_open && slot->grain());
  if (const ShowTime wanted = is_work ? wanted_from(need, frame) : now; now < wanted) {
    progress.was_put_off = true;
    // Enough rows tell how late the frame was, without its being put together.
    if (is_open && !slot->was_sent_again && slot->assembly->has_enough() &&
        std::exchange(progress.from_start, false))
      effects.arrivals.push_back(arrival_of(need, *slot, timeline.capture()));
    // Until it is due, a cut may still make the receipt worthless.
    return now > timeline.due() ? ShowTime::max() : std::min(wanted, now + longest_rest(rate_));
  }
  if (slot == nullptr && now < timeline.due() && !progress.follows_a_sign)
    progress.follows_a_sign = frames_.has_any_begun(flow, frame - 1, frame - 1);
  const bool has_had_its_turns = is_carried && progress.fetches >= kFetchesWhenCarried;
  // At a short delay, a carried frame would use up its turns before its parity has come.
  const ShowTime first_turn = is_carried ? timeline.capture() + need.usual_arrival : start;
  const ShowTime turn = has_had_its_turns ? ShowTime::max() : std::max(first_turn, progress.next_fetch);
  // With time in hand, more data may yet come, which is cheaper than decoding.
  const bool is_pressed = !is_carried && now >= timeline.repair(kMaxDelay) && now < timeline.due();
  if ((now >= turn || is_pressed) && is_open && !slot->grain() && merger_.rebuild(*slot))
    effects.rebuilt.emplace_back(flow, slot);
  const bool is_whole = is_open && slot->grain();
  const bool is_given_up = !is_open && now > timeline.due();
  // It may yet come out of a queue, or be shown lost by the first frame after an outage.
  if (is_given_up && !progress.was_put_off && now + longest_rest(rate_) < timeline.due() + kLateWatch) {
    if (!progress.found_lost && (slot != nullptr || progress.follows_a_sign) && is_overtaken(need, frame))
      progress.found_lost = now;
    return now + rate_.period();
  }
  if (is_whole || is_given_up) {
    progress.done = true;
    if (const auto arrival = progress.from_start ? report(need, frame, progress) : std::nullopt)
      effects.arrivals.push_back(*arrival);
    return ShowTime::max();
  }
  if (is_pressed) pressed_.emplace_back(flow, frame);
  if (now < turn && progress.fetches == 0) return turn == start ? first_look(need, timeline, start) : turn;
  // The first frame after an outage shows that those before it are lost, and they have no time to lose.
  const bool awaits_later_frame = progress.fetches_since_overtaken == 0 && !has_had_its_turns;
  if (now < turn && !awaits_later_frame) return turn;
  if (now < turn && !is_overtaken(need, frame)) return std::min(turn, now + rate_.period() / 2);
  // What it lacks may be in its own socket. And an answer would wait there, as would the fetch at a neighbour
  // that is as busy: a frame that has no time for both is shed whole, which is what lets the others through.
  if (lag_ > 0ns && (now - lag_ < turn || now + 2 * lag_ > timeline.last_fetch())) return now + kLagCheck;
  return ask(now, need, merger_.nack(flow, frame), progress, effects);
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
ShowTime FrameRepair::ask(ShowTime now, const Need& need, const Nack& nack, Progress& progress,
                          Effects& effects) {
  const FrameTimeline timeline(rate_, nack.frame, need.frames.delay);
  const bool overtaken = is_overtaken(need, nack.frame);
  const bool is_worth_it = overtaken || !nack.held.empty() || progress.fetches < need.usual_packets / 2;
  if (!is_worth_it && now < timeline.last_fetch())
    return std::min(now + rate_.period(), timeline.last_fetch());
  if (!is_worth_it && progress.last_fetch >= timeline.last_fetch()) {
    // A patient thread would leave the answer unread while another, which makes the output, sends a marker.
    const ShowTime last_look = timeline.last_picture() - kHandOver;
    return now < last_look ? std::min(now + kQuickAnswer, last_look) : now + rate_.period();
  }

  const Duration slack = timeline.due() - now;
  effects.fetches.push_back(nack);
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
    effects.resends.push_back(nack);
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
