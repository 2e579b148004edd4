#include "router/production/commands.h"

#include <algorithm>

#include "router/production/cold_frames.h"
#include "router/production/held_back.h"
#include "schedule/warmth.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

constexpr Duration kLongestSpread = 1s;
/// The first tick may close before an answer could have come. After the second, the take is a slow cut.
constexpr int kMostTicksForHold = 2;
constexpr std::size_t kLongestShortQueue = 128;
/// A command is decided long before a frame that is this far ahead.
constexpr Duration kStandbyHorizon = 1s;
/// How many waiting commands are searched for the previews that a take will find.
constexpr std::size_t kMostPreviewsSought = 16;

bool has(const std::vector<Id>& ids, Id id) { return std::ranges::find(ids, id) != ids.end(); }

/// A cancel leaves earlier cameras on air, and a preview may change before its take is decided.
bool needs_unnamed_cameras(const Command& command) { return is_cancel(command) || takes_preview(command); }

/// Such a command will be refused whatever the lead becomes, so it needs no camera.
bool has_lapsed(const Command& command, const schedule::Member& member) {
  const auto* take = std::get_if<Take>(&command.action);
  return (take != nullptr && take->not_after <= member.committed()) ||
         has_expired(command, member.committed() + 1, member.state().rate, kMaxLead);
}

bool lands_without_backlog(const ScheduleState& state, FrameNumber tick, const JudgedCommand& judged) {
  const auto& take = std::get<Take>(judged.command.action);
  const FrameNumber from = std::max({tick, take.not_before, first_warm_frame(state, judged)});
  const FrameNumber last = last_prompt_frame(judged.command, state.rate);
  return first_free_frame(state, judged.command, from, last) <= last;
}

/// The latest frame that a live take should get, if `undecided` others may each have one before it.
FrameNumber latest_landing(const ScheduleState& state, FrameNumber tick, const JudgedCommand& judged,
                           FrameNumber undecided) {
  const auto& take = std::get<Take>(judged.command.action);
  const FrameNumber from = std::max({first_unleased_frame(state.leases, state.rate, tick), take.not_before,
                                     judged.command.pressed, first_warm_frame(state, judged)});
  return first_free_frame(state, judged.command, from, take.not_after) + undecided;
}

/// Routers change their requests only between ticks. So what is warm before a tick stays so for all its
/// takes, even if an earlier one cuts the camera away.
void keep_warm(const ScheduleState& before_tick, JudgedCommand& judged) {
  if (std::holds_alternative<Take>(judged.command.action) && !takes_preview(judged.command))
    judged.cold = first_warm_frame(before_tick, judged);
}

}  // namespace

PendingCommands::PendingCommands(Node& node, CameraOutlook& outlook, const schedule::Member& member,
                                 Leasing& leasing, ColdTakes& cold_takes)
    : node_(node),
      outlook_(outlook),
      member_(member),
      leasing_(leasing),
      cold_takes_(cold_takes),
      queue_([this](const Pending& pending) {
        if (pending.taken_up) cold_takes_.end(pending.key);
        standby_changed_ |= pending.soonest_cold != kForever;
      }) {}

ScheduleProgress PendingCommands::progress() const {
  ScheduleProgress progress{member_.state(), member_.committed()};
  if (member_.joined()) progress.edition = member_.counters().joins + member_.counters().ledgers_loaded;
  return progress;
}

void PendingCommands::add(MonoTime now, const Production& production, Id desk, const Submission& submission) {
  bool is_news = false;
  for (const Command& command : submission.commands) {
    Pending* pending = queue_.find_or_add(now, progress(), command);
    if (pending == nullptr) continue;
    // The desk stops naming a command once it has its answer, or has given it up.
    const bool waits_anew =
        std::exchange(pending->command.order.after, command.order.after) != command.order.after;
    is_news |= !pending->outcome && (waits_anew || pending->desks.empty());
    if (pending->desks.empty()) {
      arrivals_ = true;
      pending->arrived = now;
      pending->spread = std::clamp(submission.spread, 0ns, kLongestSpread);
      // A retry, whose answer is known or has been forgotten, asks nothing of any venue.
      if (std::holds_alternative<Take>(command.action) && !pending->outcome && !has_lapsed(command, member_))
        cold_takes_.note_take(now, submission.is_in_burst);
    }
    pending->desks.insert(desk);
  }
  // A flood is looked at once a tick.
  if (is_news && queue_.open() <= kLongestShortQueue) line_up(now, production);
}

void PendingCommands::ask_from(Pending& pending, FrameNumber frame) {
  if (frame >= pending.soonest_cold || has_lapsed(pending.command, member_)) return;
  pending.soonest_cold = frame;
  standby_changed_ = true;
}

std::vector<PendingCommand*> PendingCommands::line_up(MonoTime now, const Production& production) {
  std::vector<Pending*> line = queue_.line_up(progress(), node_.timebase().show(now));
  for (Pending* pending : line) {
    if (pending->taken_up) continue;
    pending->taken_up = now;
    holds_wanted_ = {};
    ask_from(*pending, soonest_cold_frame(node_, now, production, changes_of(pending->command)));
    consider_backlog(now, production, *pending);
  }
  return line;
}

void PendingCommands::consider_backlog(MonoTime now, const Production& production, Pending& pending) {
  if (!member_.joined() || pending.offered != schedule::kNoTick || has_lapsed(pending.command, member_) ||
      !cold_takes_.has_room_for(now, pending.key))
    return;
  const JudgedCommand judged = judge(now, production, member_.committed() + 1, pending);
  const Changes changes = expected_changes(pending);
  if (!pending.considered) pending.considered = now;
  if (!cold_takes_.consider(now, production, pending.key, judged, changes, pending.spread,
                            now - *pending.considered))
    return;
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
      if (Pending* pending = queue_.find_or_add(now, progress(), judged.command))
        ask_from(*pending, judged.cold);
    }
  });
}

void PendingCommands::offer(MonoTime now, const Production& production, FrameNumber tick,
                            std::size_t most_bytes, CommandBatch& batch) {
  std::size_t bytes = 0;
  HeldBack held_back;
  const Rate rate = node_.show().rate;
  const ShowTime leaves = production.due(rate, tick);
  queue_.pass_over_given_up(leaves);
  const std::vector<Pending*> line = line_up(now, production);
  std::vector<const Command*> commands;
  commands.reserve(line.size());
  for (const Pending* pending : line) commands.push_back(&pending->command);
  // A cancel must be decided well before its booking.
  const std::set<std::uint64_t> urgent = urgent_turns(commands, [&](const Command& command) {
    return is_cancel(command) || is_last_chance(command, tick) ||
           (command.is_booking() &&
            std::get<Take>(command.action).not_after < tick + rate.frames_in(kStandbyHorizon));
  });
  for (Pending* pending : line) {
    if (bytes >= most_bytes) break;
    const Order& order = pending->command.order;
    if (order.expires <= leaves) continue;
    // Its camera may have left the air since it came.
    consider_backlog(now, production, *pending);
    const auto landing = [&] {
      FrameNumber on_offer = 0;
      queue_.for_each_undecided(
          [&](const Pending& each) { on_offer += each.offered > member_.committed() ? 1 : 0; });
      return latest_landing(member_.state(), tick, judge(now, production, tick, *pending), on_offer);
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
  const std::pair ticks(member_.committed(), tick);
  if (member_.state().leases.holders.empty() || holds_wanted_ == ticks) return;
  for (const Pending* pending : line_up(now, production)) {
    const Changes& changes = changes_of(pending->command);
    if (!is_last_chance(pending->command, tick) && !lessor_.wants_hold(tick, changes) &&
        !does_without_hold(now, tick, pending->command) &&
        needs_hold(member_.state(), tick, judge(now, production, tick, *pending)) &&
        !waits_for_frames(now, production, tick, *pending))
      lessor_.want_hold(tick, changes);
  }
  holds_wanted_ = ticks;
}

bool PendingCommands::is_last_chance(const Command& command, FrameNumber tick) const {
  return has_expired(command, tick + 1, member_.state().rate, member_.state().lead);
}

bool PendingCommands::waits_for_frames(MonoTime now, const Production& production, FrameNumber tick,
                                       const Pending& pending) const {
  return cold_takes_.backlog_of(pending.key) && !is_last_chance(pending.command, tick) &&
         cold_takes_.should_wait(pending.key, tick, judge(now, production, tick, pending),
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
  if (is_last_chance(pending.command, tick) ||
      is_held_by_all(state.leases, tick, lessor_.held(changes_of(pending.command))) ||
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
  for (const Pending* earlier : queue_.waited_for_by(pending.command, kMostPreviewsSought)) {
    if (!std::holds_alternative<Preview>(earlier->command.action)) continue;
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
  cold_takes_.promise(pending.key, tick, judged);
  for (const auto& change : changes) {
    for (const Id id : named_sources(change.second)) {
      if (show.stills.contains(id)) {
        judged.carried.push_back(id);
        continue;
      }
      if (const Shuffle* shuffle = lookup(show.shuffles, id)) {
        judged.carried.push_back(id);
        for (const Id sound : sounds_in(shuffle->channels))
          outlook_.warn_of(now, production, show.flows.at(sound), judged.warnings);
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

bool PendingCommands::settle(MonoTime now, Reason doubt) {
  replier_.poll(now);
  if (member_.joined()) read_uncommitted_batches(now);
  const std::pair ticks(member_.committed(), member_.durable());
  if (!arrivals_ && !standby_changed_ && ticks == settled_ && now < next_look_) return false;
  settled_ = ticks;
  next_look_ = now + 100ms;
  arrivals_ = false;

  std::map<Id, Replies> replies = queue_.take_replies(now, progress(), member_.durable());
  replies.erase(node_.self().id);  // Its own fallbacks.
  for (auto& [desk, reply] : replies) replier_.send(now, desk, std::move(reply), doubt);
  return std::exchange(standby_changed_, false);
}

void PendingCommands::add_standby(std::map<Id, OutputCuts>& outputs) const {
  queue_.for_each_undecided([&](const Pending& pending) {
    if (pending.soonest_cold == kForever || has_lapsed(pending.command, member_)) return;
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
  });
}

void PendingCommands::add_status(Status& status, const Labels& labels) const {
  status.add("commands_pending", labels, static_cast<double>(queue_.size()));
  status.add("commands_turned_away_total", labels, static_cast<double>(queue_.turned_away()));
}

}  // namespace framelock
