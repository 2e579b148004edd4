#include "router/production/commands.h"

#include <algorithm>
#include <functional>

#include "router/production/cold_frames.h"
#include "schedule/warmth.h"

namespace framelock {
namespace {

/// Longer than a desk goes on trying.
constexpr Duration kHoldFor = 10s;
constexpr Duration kLongestSpread = 1s;
/// The first tick may close before an answer could have come. After the second, the take is a slow cut.
constexpr int kMostTicksForHold = 2;
/// The weight of the commands in play: about a hundred takes, or fourteen of the widest salvos.
constexpr std::size_t kMostInPlay = 1000;
constexpr std::size_t kLongestShortQueue = 128;
/// A command is decided long before a frame that is this far ahead.
constexpr Duration kStandbyHorizon = 1s;
/// A command may wait this long in a flood, since its desk then gives it up.
constexpr Duration kDueSoonWithin = 8s;
/// How many waiting commands are searched for the previews that a take will find.
constexpr std::size_t kMostPreviewsSought = 16;

bool has(const std::vector<Id>& ids, Id id) { return std::ranges::find(ids, id) != ids.end(); }

/// A cancel leaves earlier cameras on air, and a preview may change before its take is decided.
bool needs_unnamed_cameras(const Command& command) { return is_cancel(command) || takes_preview(command); }

/// A retry, whose answer is known or has been forgotten, asks nothing of any venue.
bool is_new_take(const ScheduleState& state, const CommandKey& key, const Command& command) {
  return std::holds_alternative<Take>(command.action) &&
         first_answer(state, key, command.pressed) == nullptr && command.pressed >= state.remembers;
}

/// Such a take will be refused, so it needs no camera.
bool has_lapsed(const Command& command, FrameNumber committed) {
  const auto* take = std::get_if<Take>(&command.action);
  return take != nullptr && take->not_after <= committed;
}

bool lands_without_backlog(const ScheduleState& state, FrameNumber tick, const JudgedCommand& judged) {
  const auto& take = std::get<Take>(judged.command.action);
  const FrameNumber from = std::max({tick, take.not_before, first_warm_frame(state, judged)});
  return first_free_frame(state, judged.command, from, take.not_after) <= take.not_after;
}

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

/// Bookings and live takes do not land in the order in which they are decided. So neither waits while the
/// other does.
bool stand_apart(const Command& one, const Command& other) {
  return std::holds_alternative<Take>(one.action) && std::holds_alternative<Take>(other.action) &&
         one.is_booking() != other.is_booking();
}

/// The latest frame that a live take should get, if `undecided` others may each have one before it.
FrameNumber latest_landing(const ScheduleState& state, FrameNumber tick, const JudgedCommand& judged,
                           FrameNumber undecided) {
  const auto& take = std::get<Take>(judged.command.action);
  const FrameNumber from = std::max({first_unleased_frame(state.leases, state.rate, tick), take.not_before,
                                     judged.command.pressed, first_warm_frame(state, judged)});
  return first_free_frame(state, judged.command, from, take.not_after) + undecided;
}

/// The commands that a slot leaves for a later one.
class HeldBack {
 public:
  bool contains(std::uint64_t turn) const { return by_turn_.contains(turn); }

  void add(const Command& command) {
    const FrameNumber own = command.is_booking() ? std::get<Take>(command.action).not_before : kForever;
    by_turn_[command.order.turn] = {&command, std::min(own, first_booked_before(command))};
  }

  /// Whether one of them must be decided first. A live take passes only bookings whose frames it will not
  /// get.
  bool holds_up(const Command& command, const std::function<FrameNumber()>& landing) const {
    const auto is_in_its_line = [&](std::uint64_t turn) {
      return contains(turn) && !stand_apart(command, *by_turn_.at(turn).command);
    };
    if (std::ranges::any_of(command.order.after, is_in_its_line)) return true;
    const FrameNumber booked = first_booked_before(command);
    return !command.is_booking() && booked != kForever && landing() >= booked;
  }

 private:
  struct Entry {
    const Command* command = nullptr;
    FrameNumber first_booked = kForever;  ///< By it, or by any that it waits for.
  };

  FrameNumber first_booked_before(const Command& command) const {
    FrameNumber first = kForever;
    for (const std::uint64_t turn : command.order.after) {
      if (const Entry* entry = lookup(by_turn_, turn)) first = std::min(first, entry->first_booked);
    }
    return first;
  }

  std::map<std::uint64_t, Entry> by_turn_;
};

/// The turns that hold up a command which cannot wait: a cancel, which must be decided well before its
/// booking, or a booking whose last frame is `soon`. Each of `line` comes after those that it waits for.
std::set<std::uint64_t> urgent_turns(const std::vector<const Command*>& line, FrameNumber soon) {
  std::map<std::uint64_t, const Command*> by_turn;
  for (const Command* command : line) by_turn[command->order.turn] = command;
  std::set<std::uint64_t> urgent;
  for (std::size_t at = line.size(); at-- > 0;) {
    const Command& command = *line[at];
    const bool is_near = command.is_booking() && std::get<Take>(command.action).not_after < soon;
    if (!is_cancel(command) && !is_near && !urgent.contains(command.order.turn)) continue;
    for (const std::uint64_t turn : command.order.after) {
      if (by_turn.contains(turn) && !stand_apart(command, *by_turn.at(turn))) urgent.insert(turn);
    }
  }
  return urgent;
}

/// Routers change their requests only between ticks. So what is warm before a tick stays so for all its
/// takes, even if an earlier one cuts the camera away.
void keep_warm(const ScheduleState& before_tick, JudgedCommand& judged) {
  if (std::holds_alternative<Take>(judged.command.action) && !takes_preview(judged.command))
    judged.cold = first_warm_frame(before_tick, judged);
}

}  // namespace

void PendingCommands::add(MonoTime now, const Production& production, Id desk, const Submission& submission) {
  bool is_news = false;
  for (const Command& command : submission.commands) {
    Pending* pending = find_or_add(now, command);
    if (pending == nullptr) continue;
    std::vector<std::uint64_t>& after = pending->command.order.after;
    // The desk stops naming a command once it has its answer, or has given it up.
    is_news |= std::exchange(after, command.order.after) != command.order.after;
    if (pending->desks.empty()) {
      is_news = arrivals_ = true;
      pending->arrived = now;
      pending->spread = std::clamp(submission.spread, 0ns, kLongestSpread);
      if (is_new_take(member_.state(), pending->key, command))
        cold_takes_.note_take(now, submission.is_in_burst);
    }
    pending->desks.insert(desk);
  }
  // A flood is looked at once a tick.
  if (is_news && pending_.size() <= kLongestShortQueue) line_up(now, production);
}

PendingCommands::Pending* PendingCommands::find_or_add(MonoTime now, const Command& command) {
  const std::pair place(command.order.turn, key_of(command));
  if (Pending* held = lookup(pending_, place)) return held;
  if (pending_.size() >= kMaxPendingCommands) {
    ++turned_away_;
    return nullptr;
  }
  return &pending_.emplace(place, Pending{place.second, command, {}, now}).first->second;
}

void PendingCommands::ask_from(Pending& pending, FrameNumber frame) {
  if (frame >= pending.soonest_cold || has_lapsed(pending.command, member_.committed())) return;
  pending.soonest_cold = frame;
  standby_changed_ = true;
}

std::vector<PendingCommands::Pending*> PendingCommands::line_up(MonoTime now, const Production& production) {
  std::vector<std::pair<std::size_t, Pending*>> ready;  // Each with its rank.
  Shares shares(member_.state(), member_.committed());
  std::map<std::pair<std::string_view, Share>, std::size_t> weights;
  std::set<std::uint64_t> passed;              // Decided, if only as a retry, and so is all before them.
  std::map<std::uint64_t, std::size_t> ahead;  // On offer, or ready, with their ranks.
  const ShowTime time = node_.timebase().show(now);
  std::size_t total = 0;
  for (auto& [place, pending] : pending_) {
    std::size_t& weight = weights[{pending.command.operator_name, shares.of(pending.command)}];
    if (weight >= kMostInPlay) continue;
    Order& order = pending.command.order;
    std::erase_if(order.after, [&](std::uint64_t turn) {
      return passed.contains(turn) || member_.state().turns.contains(turn);
    });
    if (is_decided(pending)) {
      if (order.after.empty() && !member_.state().turns.contains(order.turn)) passed.insert(order.turn);
      continue;
    }
    if (pending.desks.empty() || time >= order.expires ||
        !std::ranges::all_of(order.after, [&](std::uint64_t turn) { return ahead.contains(turn); }))
      continue;
    std::size_t& rank = ahead[order.turn];
    if (pending.offered > member_.committed()) continue;
    total += weight_of(pending.command);
    // The weight of its share up to it, but never ahead of what it waits for.
    rank = weight += weight_of(pending.command);
    for (const std::uint64_t turn : order.after) rank = std::max(rank, ahead.at(turn));
    ready.emplace_back(rank, &pending);
  }
  // In a flood operators share what there is. A command waits only for its own operator's.
  if (total >= kMostInPlay) std::ranges::stable_sort(ready, {}, [](const auto& each) { return each.first; });

  std::vector<Pending*> line;
  for (std::size_t weight = 0; line.size() < ready.size() && weight < kMostInPlay;) {
    Pending& pending = *line.emplace_back(ready[line.size()].second);
    weight += weight_of(pending.command);
    if (pending.taken_up) continue;
    pending.taken_up = now;
    holds_wanted_ = {};
    ask_from(pending, soonest_cold_frame(node_, now, production, changes_of(pending.command)));
    consider_backlog(now, production, pending);
  }
  return line;
}

void PendingCommands::consider_backlog(MonoTime now, const Production& production, Pending& pending) {
  if (!member_.joined() || pending.offered != schedule::kNoTick ||
      has_lapsed(pending.command, member_.committed()) || !cold_takes_.has_room_for(now, pending.key))
    return;
  const JudgedCommand judged = judge(now, production, member_.committed() + 1, pending);
  const Changes changes = expected_changes(pending);
  if (!cold_takes_.consider(now, production, pending.key, judged, changes, pending.spread)) return;
  standby_changed_ = true;
  // Until now it has named no camera to ask for.
  if (takes_preview(pending.command))
    pending.soonest_cold = soonest_cold_frame(node_, now, production, changes);
}

/// The desk's copy of a command may be late or lost. A batch that is going to be decided cannot be, so it is
/// what an owner's promise rests on.
void PendingCommands::read_uncommitted_batches(MonoTime now) {
  std::erase_if(batches_read_, [&](const auto& read) { return read.second <= member_.committed(); });
  member_.for_each_uncommitted_batch([&](FrameNumber tick, const schedule::BatchBytes& bytes) {
    if (!batches_read_.emplace(bytes, tick).second) return;
    const auto batch = decode<CommandBatch>(*bytes);
    if (!batch) return;
    for (const JudgedCommand& judged : batch->commands) {
      if (!is_well_formed(judged.command)) continue;
      if (Pending* pending = find_or_add(now, judged.command)) ask_from(*pending, judged.cold);
    }
  });
}

void PendingCommands::offer(MonoTime now, const Production& production, FrameNumber tick,
                            std::size_t most_bytes, CommandBatch& batch) {
  std::size_t bytes = 0;
  HeldBack held_back;
  // No router offers a try in a tick that leaves after its expiry, so from then on nothing need wait for it.
  // If they waited for the desk's word, each would hold up the next until that had expired too.
  const ShowTime leaves = production.due(node_.show().rate, tick);
  std::set<std::uint64_t> expired;
  for (auto& [place, pending] : pending_) {
    Order& order = pending.command.order;
    if (order.expires <= leaves) expired.insert(order.turn);
    std::erase_if(order.after, [&](std::uint64_t turn) { return expired.contains(turn); });
  }
  const std::vector<Pending*> line = line_up(now, production);
  std::vector<const Command*> commands;
  commands.reserve(line.size());
  for (const Pending* pending : line) commands.push_back(&pending->command);
  const std::set<std::uint64_t> urgent =
      urgent_turns(commands, tick + node_.show().rate.frames_in(kStandbyHorizon));
  for (Pending* pending : line) {
    if (bytes >= most_bytes) break;
    const Order& order = pending->command.order;
    if (order.expires <= leaves) continue;
    // Its camera may have left the air since it came.
    consider_backlog(now, production, *pending);
    const auto landing = [&] {
      const auto is_on_offer = [&](const auto& each) { return each.second.offered > member_.committed(); };
      return latest_landing(member_.state(), tick, judge(now, production, tick, *pending),
                            std::ranges::count_if(pending_, is_on_offer));
    };
    if (held_back.holds_up(pending->command, landing) ||
        (waits_for_frames(now, production, tick, *pending) &&
         !(urgent.contains(order.turn) &&
           lands_without_backlog(member_.state(), tick, judge(now, production, tick, *pending)))) ||
        waits_for_hold(now, production, tick, *pending)) {
      held_back.add(pending->command);
      continue;
    }
    pending->offered = tick;
    pending->ticks_waited = 0;
    JudgedCommand& judged = batch.commands.emplace_back(judge(now, production, tick, *pending));
    std::erase_if(judged.command.order.after, [&](std::uint64_t turn) { return held_back.contains(turn); });
    if (tick == member_.committed() + 1) keep_warm(member_.state(), judged);
    cold_takes_.note_offered(pending->key);
    judged.held = lessor_.held(changes_of(pending->command));
    bytes += encode(judged).size();
  }
}

void PendingCommands::want_holds(MonoTime now, const Production& production, FrameNumber tick) {
  const std::pair progress(member_.committed(), tick);
  if (member_.state().leases.holders.empty() || holds_wanted_ == progress) return;
  for (const Pending* pending : line_up(now, production)) {
    const Changes& changes = changes_of(pending->command);
    if (!lessor_.wants_hold(tick, changes) && !does_without_hold(now, tick, pending->command) &&
        needs_hold(member_.state(), tick, judge(now, production, tick, *pending)) &&
        !waits_for_frames(now, production, tick, *pending))
      lessor_.want_hold(tick, changes);
  }
  holds_wanted_ = progress;
}

bool PendingCommands::waits_for_frames(MonoTime now, const Production& production, FrameNumber tick,
                                       const Pending& pending) const {
  return cold_takes_.backlog_of(pending.key) &&
         cold_takes_.should_wait(production, pending.key, tick, judge(now, production, tick, pending),
                                 cold_frame(now, now + node_.show().rate.period(), production, pending));
}

bool PendingCommands::does_without_hold(MonoTime now, FrameNumber tick, const Command& command) const {
  const ScheduleState& state = member_.state();
  const auto* take = std::get_if<Take>(&command.action);
  // The frames in hand are for its slot to be given up, and for other takes in the same tick.
  return take != nullptr && outlook_.is_strained(now, cold_takes_.is_burst(now)) &&
         first_free_frame(state, command, tick + 2 * lease_frames(state.rate), take->not_after) <=
             take->not_after;
}

bool PendingCommands::waits_for_hold(MonoTime now, const Production& production, FrameNumber tick,
                                     Pending& pending) {
  const ScheduleState& state = member_.state();
  if (is_held_by_all(state.leases, tick, lessor_.held(changes_of(pending.command))) ||
      !needs_hold(state, tick, judge(now, production, tick, pending)))
    return false;
  if (!does_without_hold(now, tick, pending.command) && ++pending.ticks_waited <= kMostTicksForHold)
    return true;
  leasing_.note_slow_cut(now);
  return false;
}

FrameNumber PendingCommands::cold_frame(MonoTime now, MonoTime sent, const Production& production,
                                        const Pending& pending) const {
  AskTimes asked{node_.timebase().show(pending.taken_up.value_or(now) + pending.spread)};
  for (int member = 0; member < schedule::kMembers; ++member)
    asked.latest.at(member) = node_.timebase().show(sent + member_.time_to_tell(member));
  asked.was_slow_itself = was_slow_itself(member_, now);
  return first_cold_frame(node_, now, production, changes_of(pending.command), asked);
}

/// A take of a preview may come hard on the heels of that preview, which is then not in the state yet.
Changes PendingCommands::expected_changes(const Pending& pending) const {
  Changes changes = changes_in(member_.state(), pending.command);
  if (!takes_preview(pending.command)) return changes;
  std::map<std::uint64_t, const Pending*> waited_for;
  std::set<std::uint64_t> sought(pending.command.order.after.begin(), pending.command.order.after.end());
  while (!sought.empty() && waited_for.size() < kMostPreviewsSought) {
    const std::uint64_t turn = sought.extract(std::prev(sought.end())).value();
    const auto found = pending_.lower_bound({turn, {}});
    if (found == pending_.end() || found->first.first != turn ||
        !waited_for.emplace(turn, &found->second).second)
      continue;
    sought.insert(found->second.command.order.after.begin(), found->second.command.order.after.end());
  }
  for (const auto& [turn, earlier] : waited_for) {
    if (earlier->outcome || !std::holds_alternative<Preview>(earlier->command.action)) continue;
    for (const auto& [id, previewed] : changes_of(earlier->command)) {
      Sources* sources = lookup(changes, id);
      if (sources == nullptr) continue;
      sources->resize(std::max(sources->size(), previewed.size()), kNotNamed);
      for (std::size_t level = 0; level < previewed.size(); ++level) {
        if (is_named(previewed, level)) (*sources)[level] = previewed[level];
      }
    }
  }
  return changes;
}

JudgedCommand PendingCommands::judge(MonoTime now, const Production& production, FrameNumber tick,
                                     const Pending& pending) const {
  const Show& show = node_.show();
  JudgedCommand judged{pending.command};
  const Changes changes = expected_changes(pending);
  if (needs_unnamed_cameras(pending.command)) {
    // Nothing is asked for until the tick is committed.
    const AskTimes asked{node_.timebase().show(now + member_.wanted_lead())};
    std::map<Id, FrameNumber> by_venue;
    for (const auto& [venue, camera] : any_cameras(show, production)) {
      by_venue[venue] = first_cold_frame(node_, now, production, {{venue, camera}}, asked);
      judged.cold = std::max(judged.cold, by_venue[venue]);
    }
    std::vector<Id> expected = sources_before_bookings(member_.state(), pending.command);
    for (const auto& change : changes)
      expected.insert(expected.end(), change.second.begin(), change.second.end());
    for (const Id id : expected) {
      const Flow* flow = usable_source(show, production, id);
      const FrameNumber* cold = flow != nullptr ? lookup(by_venue, flow->site) : nullptr;
      if (cold != nullptr && *cold < judged.cold) judged.sooner[id] = *cold;
    }
  } else {
    judged.cold = cold_frame(now, now, production, pending);
  }
  cold_takes_.promise(production, pending.key, tick, judged);
  for (const auto& change : changes) {
    for (const Id id : named_sources(change.second)) {
      if (show.stills.contains(id)) {
        judged.carried.push_back(id);
        continue;
      }
      const Flow* flow = usable_source(show, production, id);
      if (flow == nullptr) {
        judged.unknown_camera = true;
        continue;
      }
      if (has(production.carried, id)) judged.carried.push_back(id);
      if (outlook_.is_shed(production, *flow)) judged.shed.push_back(id);
      outlook_.warn_of(now, production, *flow, judged.warnings);
    }
  }
  return judged;
}

std::optional<Remembered> PendingCommands::outcome_of(const Pending& pending) const {
  const ScheduleState& state = member_.state();
  const FrameNumber pressed = pending.command.pressed;
  if (const Remembered* first = first_answer(state, pending.key, pressed)) return *first;
  // `unknown` promises nothing, so it waits for no disk.
  if (pressed < state.remembers)
    return Remembered{pressed, schedule::kNoTick, Result::kUnknown, Reason::kForgotten};
  // Such a command leaves no trace in the state.
  if (pending.offered != schedule::kNoTick && pending.offered <= member_.committed() &&
      pressed > pending.offered + state.rate.frames_in(kMaxPressAhead))
    return Remembered{pressed, schedule::kNoTick, Result::kUnknown, Reason::kPressedInFuture};
  return std::nullopt;
}

bool PendingCommands::is_decided(Pending& pending) {
  std::optional<Version> version;
  if (member_.joined())
    version = {member_.committed(), member_.counters().joins + member_.counters().ledgers_loaded};
  if (std::exchange(pending.looked_at, version) != version) {
    const bool was_decided = pending.outcome.has_value();
    pending.outcome = version ? outcome_of(pending) : std::nullopt;
    standby_changed_ |= pending.outcome.has_value() != was_decided && pending.soonest_cold != kForever;
  }
  return pending.outcome.has_value();
}

bool PendingCommands::settle(MonoTime now) {
  if (member_.joined()) read_uncommitted_batches(now);
  const std::pair progress(member_.committed(), member_.durable());
  if (!arrivals_ && !standby_changed_ && progress == settled_ && now < next_look_) return false;
  settled_ = progress;
  next_look_ = now + 100ms;
  arrivals_ = false;

  std::map<Id, std::vector<Answer>> answers;
  for (auto at = pending_.begin(); at != pending_.end();) {
    Pending& pending = at->second;
    const bool is_answered = is_decided(pending) && pending.outcome->tick <= member_.durable();
    const bool over = is_answered || now >= pending.arrived + kHoldFor;
    if (pending.taken_up && (over || pending.outcome)) cold_takes_.end(pending.key);
    standby_changed_ |= over && !pending.outcome;
    if (is_answered) {
      for (const Id desk : pending.desks) answers[desk].push_back(pending.outcome->answer(pending.key));
    }
    at = over ? pending_.erase(at) : std::next(at);
  }
  answers.erase(node_.self().id);  // Its own fallbacks.
  for (const auto& [desk, list] : answers) node_.send(now, desk, Topic::kAnswer, list);
  return std::exchange(standby_changed_, false);
}

void PendingCommands::add_standby(std::map<Id, OutputCuts>& outputs) const {
  for (const auto& [place, pending] : pending_) {
    if (pending.outcome || pending.soonest_cold == kForever ||
        has_lapsed(pending.command, member_.committed()))
      continue;
    FrameNumber first = std::max(pending.soonest_cold, member_.committed() + 1);
    if (const auto* take = std::get_if<Take>(&pending.command.action)) {
      // Behind a long queue it needs nothing yet.
      first = std::max(first, take->not_before);
      first = first_free_frame(member_.state(), pending.command, first,
                               first + member_.state().rate.frames_in(kStandbyHorizon));
    }
    const FrameNumber backlog = cold_takes_.backlog_of(pending.key).value_or(kForever);
    const Changes* fetched = cold_takes_.changes_fetched_for(pending.key);
    for (const auto& [id, cameras] : fetched != nullptr ? *fetched : changes_of(pending.command)) {
      OutputCuts* output = lookup(outputs, id);
      if (output == nullptr) continue;
      for (const Id camera : named_sources(cameras)) {
        // Each is open-ended, so the earliest stands for all that are alike.
        const auto alike = std::ranges::find_if(output->standby, [&](const Standby& other) {
          return other.camera == camera && other.imminent && std::min(other.backlog, backlog) == kForever;
        });
        if (alike == output->standby.end()) {
          output->standby.push_back({camera, first, true, backlog});
        } else {
          alike->first = std::min(alike->first, first);
        }
      }
    }
  }
}

void PendingCommands::add_status(Status& status, const Labels& labels) const {
  status.add("commands_pending", labels, static_cast<double>(pending_.size()));
  status.add("commands_turned_away_total", labels, static_cast<double>(turned_away_));
}

}  // namespace framelock
