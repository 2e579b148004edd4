#include "router/production/commands.h"

#include <algorithm>

#include "router/production/cold_frames.h"
#include "schedule/warmth.h"

namespace framelock {
namespace {

/// Longer than a desk goes on trying.
constexpr Duration kHoldFor = 10s;
constexpr Duration kLongestSpread = 1s;
/// The first tick may close before an answer could have come. After the second, the take is a slow cut.
constexpr int kMostTicksForHold = 2;

bool has(const std::vector<Id>& ids, Id id) { return std::ranges::find(ids, id) != ids.end(); }

/// A camera from each venue, standing for whichever the schedule finds when it decides a command.
Changes any_cameras(const Show& show, const Production& production) {
  Changes cameras;
  for (const Id venue : production.venues) {
    const std::vector<Id>& there = show.sites.at(venue).cameras;
    if (!there.empty()) cameras[venue] = {there.front()};
  }
  return cameras;
}

/// A cancel leaves earlier cameras on air, and a preview may change before its take is decided.
bool needs_unnamed_cameras(const Command& command) {
  return std::holds_alternative<Cancel>(command.action) || std::holds_alternative<CancelAt>(command.action) ||
         takes_preview(command);
}

/// A retry, whose answer is known or has been forgotten, asks nothing of any venue.
bool is_new_take(const ScheduleState& state, const CommandKey& key, const Command& command) {
  return std::holds_alternative<Take>(command.action) && !state.answers.contains(key) &&
         command.pressed >= state.remembers;
}

/// Routers change their requests only between ticks. So what is warm before a tick stays so for all its
/// takes, even if an earlier one cuts the camera away.
void keep_warm(const ScheduleState& before_tick, JudgedCommand& judged) {
  if (std::holds_alternative<Take>(judged.command.action) && !takes_preview(judged.command))
    judged.cold = first_warm_frame(before_tick, judged);
}

}  // namespace

void PendingCommands::add(MonoTime now, const Production& production, Id desk, const Submission& submission) {
  for (const Command& command : submission.commands) {
    Pending* pending = find_or_add(now, command);
    if (pending == nullptr) continue;
    if (pending->desks.empty()) {
      arrivals_ = true;
      holds_wanted_ = {};
      pending->arrived = now;
      pending->spread = std::clamp(submission.spread, 0ns, kLongestSpread);
      ask_from(*pending, soonest_cold_frame(node_, now, production, changes_of(command)));
      if (is_new_take(member_.state(), pending->key, command))
        cold_takes_.note_take(now, submission.is_in_burst);
      consider_backlog(now, production, *pending);
    }
    pending->desks.insert(desk);
  }
}

PendingCommands::Pending* PendingCommands::find_or_add(MonoTime now, const Command& command) {
  const CommandKey key = key_of(command);
  if (Pending* held = lookup(pending_, key)) return held;
  if (pending_.size() >= kMaxPendingCommands) {
    ++turned_away_;
    return nullptr;
  }
  return &pending_.emplace(key, Pending{key, command, {}, now}).first->second;
}

void PendingCommands::ask_from(Pending& pending, FrameNumber frame) {
  if (frame >= pending.soonest_cold) return;
  pending.soonest_cold = frame;
  arrivals_ = true;
}

void PendingCommands::consider_backlog(MonoTime now, const Production& production, const Pending& pending) {
  if (!member_.joined() || pending.decided || pending.offered != schedule::kNoTick ||
      !cold_takes_.has_room_for(now, pending.key))
    return;
  arrivals_ |= cold_takes_.consider(now, production, pending.key,
                                    judge(now, production, member_.committed() + 1, pending), pending.spread);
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
  std::set<const Pending*> held_back;  // A train may not reach back to the take that they all wait for.
  for (auto at = pending_.begin(); at != pending_.end() && bytes < most_bytes; ++at) {
    auto& [key, pending] = *at;
    if (!is_waiting(key, pending)) continue;
    // Such a command leaves no trace in the state, so `answer_for` needs to see that it has had its turn.
    if (pending.offered != schedule::kNoTick && answer_for(key, pending)) continue;
    // Its camera may have left the air since it came.
    consider_backlog(now, production, pending);
    const std::vector<Pending*> train = with_earlier_takes(pending_, at);
    const auto waits = [&](const Pending* each) {
      return held_back.contains(each) || waits_for_frames(now, production, tick, *each);
    };
    if (std::ranges::any_of(train, waits)) held_back.insert(&pending);
    if (held_back.contains(&pending) || waits_for_hold(now, production, tick, pending)) continue;
    // An earlier take is in an earlier slot, which may yet be given up.
    for (Pending* each : train) {
      if (each != &pending && (each->decided || each->offered == tick)) continue;
      each->offered = tick;
      each->ticks_waited = 0;
      batch.commands.push_back(judge(now, production, tick, *each));
      if (tick == member_.committed() + 1) keep_warm(member_.state(), batch.commands.back());
      cold_takes_.note_offered(each->key);
      batch.commands.back().held = lessor_.held(changes_of(each->command));
      bytes += encode(batch.commands.back()).size();
    }
  }
}

bool PendingCommands::is_waiting(const CommandKey& key, const Pending& pending) const {
  return !pending.desks.empty() && pending.offered <= member_.committed() &&
         !member_.state().answers.contains(key);
}

void PendingCommands::want_holds(MonoTime now, const Production& production, FrameNumber tick) {
  const std::pair progress(member_.committed(), tick);
  if (member_.state().leases.holders.empty() || std::exchange(holds_wanted_, progress) == progress) return;
  for (const auto& [key, pending] : pending_) {
    const Changes& changes = changes_of(pending.command);
    if (is_waiting(key, pending) && !lessor_.wants_hold(tick, changes) &&
        !does_without_hold(now, tick, pending.command) &&
        needs_hold(member_.state(), tick, judge(now, production, tick, pending)) &&
        !waits_for_frames(now, production, tick, pending))
      lessor_.want_hold(tick, changes);
  }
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
         first_free_frame(state, command, tick + 2 * lease_frames(state.rate)) <= take->not_after;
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
  AskTimes asked{node_.timebase().show(pending.arrived + pending.spread)};
  for (int member = 0; member < schedule::kMembers; ++member)
    asked.latest.at(member) = node_.timebase().show(sent + member_.time_to_tell(member));
  asked.was_slow_itself = was_slow_itself(member_, now);
  return first_cold_frame(node_, now, production, changes_of(pending.command), asked);
}

/// A take of a preview may come hard on the heels of that preview, which is then not in the state yet.
Changes PendingCommands::expected_changes(const Pending& pending) const {
  Changes changes = changes_in(member_.state(), pending.command);
  if (!takes_preview(pending.command)) return changes;
  for (const Pending* earlier : with_earlier_takes(pending_, pending_.find(pending.key))) {
    if (earlier->decided || !std::holds_alternative<Preview>(earlier->command.action)) continue;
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
  if (needs_unnamed_cameras(pending.command)) {
    // Nothing is asked for until the tick is committed.
    judged.cold = first_cold_frame(node_, now, production, any_cameras(show, production),
                                   {node_.timebase().show(now + member_.wanted_lead())});
  } else {
    judged.cold = cold_frame(now, now, production, pending);
    cold_takes_.promise(production, pending.key, tick, judged);
  }
  for (const auto& change : expected_changes(pending)) {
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

std::optional<Answer> PendingCommands::answer_for(const CommandKey& key, const Pending& pending) const {
  if (!member_.joined()) return std::nullopt;
  const ScheduleState& state = member_.state();
  if (const Remembered* first = lookup(state.answers, key)) {
    return first->tick <= member_.durable() ? std::optional(first->answer(key)) : std::nullopt;
  }
  // `unknown` promises nothing, so it waits for no disk.
  if (pending.command.pressed < state.remembers) return Answer{key, Result::kUnknown, Reason::kForgotten};
  if (pending.offered != schedule::kNoTick && pending.offered <= member_.committed() &&
      pending.command.pressed > pending.offered + state.rate.frames_in(kMaxPressAhead)) {
    return Answer{key, Result::kUnknown, Reason::kPressedInFuture};
  }
  return std::nullopt;
}

bool PendingCommands::settle(MonoTime now) {
  if (member_.joined()) read_uncommitted_batches(now);
  const std::pair progress(member_.committed(), member_.durable());
  if (!arrivals_ && progress == settled_ && now < next_look_) return false;
  settled_ = progress;
  next_look_ = now + 100ms;
  bool changed = std::exchange(arrivals_, false);

  std::map<Id, std::vector<Answer>> answers;
  for (auto at = pending_.begin(); at != pending_.end();) {
    auto& [key, pending] = *at;
    const auto answer = answer_for(key, pending);
    const bool over = answer || now >= pending.arrived + kHoldFor;
    const bool decided = over || member_.state().answers.contains(key);
    changed |= std::exchange(pending.decided, decided) != decided;
    if (decided) cold_takes_.end(key);
    if (answer) {
      for (const Id desk : pending.desks) answers[desk].push_back(*answer);
    }
    at = over ? pending_.erase(at) : std::next(at);
  }
  answers.erase(node_.self().id);  // Its own fallbacks.
  for (const auto& [desk, list] : answers) node_.send(now, desk, Topic::kAnswer, list);
  return changed;
}

void PendingCommands::add_standby(std::map<Id, OutputCuts>& outputs) const {
  for (const auto& [key, pending] : pending_) {
    if (pending.decided) continue;
    FrameNumber first = std::max(pending.soonest_cold, member_.committed() + 1);
    if (const auto* take = std::get_if<Take>(&pending.command.action)) {
      if (take->not_after <= member_.committed()) continue;
      // Behind a long queue it needs nothing yet.
      first = first_free_frame(member_.state(), pending.command, std::max(first, take->not_before));
    }
    const FrameNumber backlog = cold_takes_.backlog_of(key).value_or(kForever);
    for (const auto& [id, cameras] : changes_of(pending.command)) {
      OutputCuts* output = lookup(outputs, id);
      if (output == nullptr) continue;
      for (const Id camera : named_sources(cameras))
        output->standby.push_back({camera, first, true, backlog});
    }
  }
}

void PendingCommands::add_status(Status& status, const Labels& labels) const {
  status.add("commands_pending", labels, static_cast<double>(pending_.size()));
  status.add("commands_turned_away_total", labels, static_cast<double>(turned_away_));
}

}  // namespace framelock
