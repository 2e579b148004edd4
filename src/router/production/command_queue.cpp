#include "router/production/command_queue.h"

#include <algorithm>

#include "schedule/checksum.h"
#include "schedule/early_forgetting.h"
#include "show/show.h"

namespace framelock {
namespace {

/// A command may wait this long in a flood, since its desk then gives it up.
constexpr Duration kDueSoonWithin = 8s;

/// Each operator has a share of a flooded production for each of these.
enum class Share : std::uint8_t { kLive, kDueSoon, kRundown };

/// Tells the bookings and cancels that cannot wait behind a rundown from those that can.
class Shares {
 public:
  Shares(const ScheduleState& state, FrameNumber committed)
      : first_(committed + 1), end_(first_ + state.rate.frames_in(kDueSoonWithin)), state_(state) {}

  Share of(const Command& command) {
    bool is_soon = false;
    if (const auto* by_name = std::get_if<Cancel>(&command.action)) {
      is_soon = booked_soon().contains(by_name->booking);
    } else if (const auto* by_frame = std::get_if<CancelAt>(&command.action)) {
      is_soon = by_frame->frame >= first_ && by_frame->frame < end_;
    } else if (command.is_booking()) {
      const auto& take = std::get<Take>(command.action);
      is_soon = take.not_after >= first_ && take.not_before < end_;
    } else {
      return Share::kLive;
    }
    return is_soon ? Share::kDueSoon : Share::kRundown;
  }

 private:
  const std::set<CommandId>& booked_soon() {
    if (booked_soon_) return *booked_soon_;
    std::set<CommandId>& ids = booked_soon_.emplace();
    for (const auto& [id, output] : state_.outputs) {
      for (auto cut = output.cuts.lower_bound(first_); cut != output.cuts.end() && cut->first < end_; ++cut) {
        if (cut->second.is_booking()) ids.insert(cut->second.id);
      }
    }
    return ids;
  }

  FrameNumber first_;
  FrameNumber end_;
  const ScheduleState& state_;
  std::optional<std::set<CommandId>> booked_soon_;
};

std::optional<Remembered> outcome_of(const ScheduleProgress& schedule, const PendingCommand& pending) {
  const ScheduleState& state = schedule.state;
  const FrameNumber pressed = pending.command.pressed;
  // An answer that memory has damaged is left to the other routers.
  if (const Remembered* first = first_answer(state, pending.key, pending.command))
    return is_intact(*first) ? std::optional(*first) : std::nullopt;
  // `unknown` promises nothing, so it waits for no disk.
  if (pressed < state.remembers || may_retry_forgotten(state, pending.command) ||
      (pending.command.may_be_misread && is_in_use(state, pending.key.id, pressed)))
    return Remembered{pressed, schedule::kNoTick, Result::kUnknown, Reason::kForgotten};
  // Such a command leaves no trace in the state.
  if (pending.offered != schedule::kNoTick && pending.offered <= schedule.committed &&
      pressed > pending.offered + state.rate.frames_in(kMaxPressAhead))
    return Remembered{pressed, schedule::kNoTick, Result::kUnknown, Reason::kPressedInFuture};
  return std::nullopt;
}

}  // namespace

PendingCommand* CommandQueue::find_or_add(MonoTime now, const ScheduleProgress& schedule,
                                          const Command& command) {
  const Place place(command.order.turn, key_of(command));
  for (Commands* commands : {&open_, &decided_}) {
    if (PendingCommand* held = lookup(*commands, place)) return held;
  }
  if (open_.size() >= kMaxPendingCommands) {
    ++turned_away_;
    return nullptr;
  }
  follow(schedule);
  PendingCommand& pending = open_[place] = {place.second, command, {}, now};
  look_up_outcome(schedule, pending);
  return &pending;
}

void CommandQueue::look_up_outcome(const ScheduleProgress& schedule, PendingCommand& pending) {
  if (pending.outcome || !schedule.edition) return;
  pending.outcome = outcome_of(schedule, pending);
  if (pending.outcome) on_leaving_play_(pending);
}

/// A retry is decided with its first try, but its turn vouches for those before it only once they are.
bool CommandQueue::is_passed(const ScheduleState& state, std::uint64_t turn) const {
  const auto decided = decided_.lower_bound({turn, {}});
  return (decided != decided_.end() && decided->first.first == turn) || state.turns.contains(turn);
}

void CommandQueue::follow(const ScheduleProgress& schedule) {
  const bool is_replaced = std::exchange(edition_, schedule.edition) != schedule.edition;
  if (std::exchange(followed_, schedule.committed) == schedule.committed && !is_replaced) return;
  if (is_replaced) {
    decided_by_tick_.clear();
    open_.merge(decided_);
    for (auto& [place, pending] : open_) pending.outcome.reset();
  }
  for (auto at = open_.begin(); at != open_.end();) {
    const auto here = at++;
    PendingCommand& pending = here->second;
    Order& order = pending.command.order;
    look_up_outcome(schedule, pending);
    if (!pending.outcome) continue;
    std::erase_if(order.after, [&](std::uint64_t turn) { return is_passed(schedule.state, turn); });
    if (!order.after.empty() && !schedule.state.turns.contains(order.turn)) continue;
    const FrameNumber tick = pending.outcome->tick;
    decided_by_tick_.emplace(tick, decided_.insert(open_.extract(here)).position);
  }
}

void CommandQueue::pass_over_given_up(ShowTime time) {
  std::set<std::uint64_t> given_up;
  for (auto& [place, pending] : open_) {
    Order& order = pending.command.order;
    if (order.expires <= time) given_up.insert(order.turn);
    std::erase_if(order.after, [&](std::uint64_t turn) { return given_up.contains(turn); });
  }
}

std::vector<PendingCommand*> CommandQueue::line_up(const ScheduleProgress& schedule, ShowTime time) {
  follow(schedule);
  std::vector<std::pair<std::size_t, PendingCommand*>> ready;  // Each with its rank.
  Shares shares(schedule.state, schedule.committed);
  std::map<std::pair<std::string_view, Share>, std::size_t> weights;
  std::set<std::uint64_t> passed;              // Retries that have come since the last tick.
  std::map<std::uint64_t, std::size_t> ahead;  // On offer, or ready, with their ranks.
  std::size_t total = 0;
  for (auto& [place, pending] : open_) {
    std::size_t& weight = weights[{pending.command.operator_name, shares.of(pending.command)}];
    if (weight >= kMostInPlay) continue;
    Order& order = pending.command.order;
    std::erase_if(order.after, [&](std::uint64_t turn) {
      return !ahead.contains(turn) && (passed.contains(turn) || is_passed(schedule.state, turn));
    });
    if (pending.outcome) {
      if (order.after.empty()) passed.insert(order.turn);
      continue;
    }
    if (pending.desks.empty() || time >= order.expires ||
        !std::ranges::all_of(order.after, [&](std::uint64_t turn) { return ahead.contains(turn); }))
      continue;
    std::size_t& rank = ahead[order.turn];
    if (pending.offered > schedule.committed) continue;
    total += weight_of(pending.command);
    // The weight of its share up to it, but never ahead of what it waits for.
    rank = weight += weight_of(pending.command);
    for (const std::uint64_t turn : order.after) rank = std::max(rank, ahead.at(turn));
    ready.emplace_back(rank, &pending);
  }
  // In a flood operators share what there is. A command waits only for its own operator's.
  if (total >= kMostInPlay) std::ranges::stable_sort(ready, {}, [](const auto& each) { return each.first; });

  std::vector<PendingCommand*> line;
  for (std::size_t weight = 0; line.size() < ready.size() && weight < kMostInPlay;)
    weight += weight_of(line.emplace_back(ready[line.size()].second)->command);
  return line;
}

std::map<Id, Replies> CommandQueue::take_replies(MonoTime now, const ScheduleProgress& schedule,
                                                 FrameNumber durable) {
  follow(schedule);
  std::map<Id, Replies> replies;
  const auto is_over = [&](const PendingCommand& pending) {
    if (pending.outcome && pending.outcome->tick <= durable) {
      for (const Id desk : pending.desks)
        replies[desk].answers.push_back(pending.outcome->answer(pending.key));
      return true;
    }
    if (now < pending.arrived + kHoldFor) return false;
    if (!pending.outcome) on_leaving_play_(pending);
    return true;
  };
  // A desk that still wants the answer of one that is dropped will ask again.
  while (!decided_.empty() &&
         (is_over(decided_by_tick_.begin()->second->second) || decided_.size() > kMaxPendingCommands)) {
    decided_.erase(decided_by_tick_.begin()->second);
    decided_by_tick_.erase(decided_by_tick_.begin());
  }
  std::erase_if(open_, [&](const auto& entry) { return is_over(entry.second); });
  const FrameNumber slow = schedule.committed - schedule.state.rate.frames_in(kSlowDisks);
  for (auto at = decided_by_tick_.upper_bound(std::exchange(told_decided_, slow));
       at != decided_by_tick_.end() && at->first <= slow; ++at) {
    const auto& [place, pending] = *at->second;
    for (const Id desk : pending.desks) replies[desk].decided.push_back(place.first);
  }
  return replies;
}

std::vector<const PendingCommand*> CommandQueue::waited_for_by(const Command& command,
                                                               std::size_t most) const {
  std::vector<const PendingCommand*> found;
  std::set<std::uint64_t> sought(command.order.after.begin(), command.order.after.end());
  for (std::size_t read = 0; !sought.empty() && read < most; ++read) {
    const std::uint64_t turn = sought.extract(std::prev(sought.end())).value();
    const auto at = open_.lower_bound({turn, {}});
    if (at == open_.end() || at->first.first != turn) continue;
    if (!at->second.outcome) found.insert(found.begin(), &at->second);
    sought.insert(at->second.command.order.after.begin(), at->second.command.order.after.end());
  }
  return found;
}

}  // namespace framelock
