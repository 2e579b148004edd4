#include "schedule/actions.h"

#include <algorithm>
#include <set>
#include <utility>

#include "migration/format5/rules.h"
#include "schedule/fallback.h"
#include "schedule/warmth.h"
#include "show/show.h"
#include "time/invariant.h"

namespace framelock::format5 {
namespace {

Changes changes_in(const ScheduleState& state, const Command& command) {
  Changes changes = changes_of(command);
  if (!takes_preview(command) && command.leaders.empty()) return changes;
  for (auto& [id, sources] : changes) {
    const OutputState* output = lookup(state.outputs, id);
    if (sources.empty() && output != nullptr) sources = output->preview();
  }
  for (const auto& [follower, leader] : command.leaders) {
    changes.erase(follower);
    const OutputState* output = lookup(state.outputs, follower);
    if (output == nullptr || !output->locked_by.empty() || !changes.contains(leader)) continue;
    Sources pictures = changes.at(leader);
    pictures.resize(output->layers(), kNotNamed);
    if (!named_sources(pictures).empty()) changes[follower] = std::move(pictures);
  }
  return changes;
}

FrameNumber first_free_frame(const ScheduleState& state, const Command& take, FrameNumber from,
                             FrameNumber last) {
  const std::uint64_t sender = hash_of_sender(take.id.sender);
  std::vector<const Cuts*> outputs;
  for (const auto& change : changes_of(take)) {
    const OutputState* output = lookup(state.outputs, change.first);
    if (output == nullptr) continue;
    outputs.push_back(&output->cuts);
    from = std::max(from, output->swept);
    for (const std::uint64_t from_where : {sender, take.order.connection}) {
      const LastCommand* earlier = lookup(output->old_last_commands, from_where);
      if (earlier != nullptr && !take.is_booking()) from = std::max(from, earlier->frame + 1);
    }
  }
  for (FrameNumber tried = from - 1; std::exchange(tried, from) != from;) {
    for (const Cuts* cuts : outputs) {
      for (auto cut = cuts->find(from); from <= last && cut != cuts->end() && cut->first == from; ++cut)
        ++from;
    }
  }
  return from;
}

FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& take) {
  Changes changes = format5::changes_in(state, take.command);
  for (auto& [id, sources] : changes) {
    const OutputState* output = lookup(state.outputs, id);
    // The sounds that a fallback names are on air already, or always warm.
    if (take.command.replaces && output != nullptr) sources.resize(output->layers());
  }
  FrameNumber last = 0;
  for (const auto& frame : first_warm_frames(state, take, changes)) last = std::max(last, frame.second);
  return last;
}

/// Two dates of one sender tell their order only if they are further apart than a client's clock may stray.
constexpr Duration kDateError = 100ms;

/// Each action gives the reason to refuse it, or kNone once it is done.
struct Step {
  ScheduleState& state;
  FrameNumber tick;
  const JudgedCommand& judged;
  const Command& command = judged.command;
  FrameNumber frame = tick;

  Reason run() {
    if (has_expired(command, tick, state.rate, state.lead)) return Reason::kHeldUp;
    // A booking airs on its own frame, so it stands apart from its sender's order.
    const std::vector<Id> in_order = command.is_booking() ? std::vector<Id>() : outputs_of(command);
    if (std::ranges::any_of(in_order, [&](Id id) { return is_overtaken_on(id); })) return Reason::kOvertaken;
    const Reason reason = std::visit(*this, command.action);
    if (reason != Reason::kNone || command.replaces) return reason;
    for (const Id id : in_order) {
      if (OutputState* output = lookup(state.outputs, id))
        note_as_last(*output);  // A follower may have gone.
    }
    return reason;
  }

  bool is_overtaken_on(Id id) const {
    const OutputState* output = lookup(state.outputs, id);
    const LastCommand* last =
        output != nullptr ? lookup(output->old_last_commands, hash_of_sender(command.id.sender)) : nullptr;
    const auto is_pressed_before = [&](ShowTime other) {
      return command.order.pressed && *command.order.pressed < other - kDateError;
    };
    return last != nullptr && (command.id.sequence < last->sequence || is_pressed_before(last->pressed));
  }

  void note_as_last(OutputState& output) const {
    LastCommand& last = output.old_last_commands[hash_of_sender(command.id.sender)];
    last.sequence = command.id.sequence;
    last.tick = tick;
    last.pressed = std::max(last.pressed, command.order.pressed.value_or(last.pressed));
    if (!std::holds_alternative<Take>(command.action)) return;
    last.frame = frame;
    if (command.order.connection != 0) output.old_last_commands[command.order.connection] = {.frame = frame};
  }

  Reason operator()(const Take& take) {
    const Changes changes = format5::changes_in(state, command);
    for (const auto& [id, sources] : changes) {
      if (!command.leaders.contains(id) && take.changes.at(id).empty()) {
        if (const Reason reason = check_preview(id); reason != Reason::kNone) return reason;
      }
      if (const Reason reason = check(id, sources); reason != Reason::kNone) return reason;
    }
    const FrameNumber warm = format5::first_warm_frame(state, judged);
    // Never before the press, so that any take that has aired was pressed before the next cold start.
    const FrameNumber soonest = std::max({first_unleased_frame(state.leases, state.rate, tick, judged.held),
                                          take.not_before, command.pressed});
    if (soonest > take.not_after) return Reason::kTooLate;
    if (soonest > tick + state.rate.frames_in(kMaxAhead)) return Reason::kTooFarAhead;
    if (warm > take.not_after) return Reason::kCameraCold;
    if (const Reason reason = check_room(take); reason != Reason::kNone) return reason;
    const FrameNumber landing =
        format5::first_free_frame(state, command, std::max(soonest, warm), take.not_after);
    if (landing > take.not_after) return Reason::kFrameTaken;
    if (is_superseded(state, command, landing)) return Reason::kSuperseded;

    frame = landing;
    for (const auto& [id, sources] : changes) add_cut(state.outputs.at(id), sources, take.exact);
    return Reason::kNone;
  }

  Reason operator()(const Preview& preview) {
    for (const auto& [id, sources] : preview.changes) {
      if (const Reason reason = sources.empty() ? check(id) : check(id, sources); reason != Reason::kNone) {
        return reason;
      }
    }
    // Worked out before any preview goes, so that a camera that moves between outputs stays warm.
    const std::map<Id, FrameNumber> warm = first_warm_frames(state, judged, preview.changes);
    for (const auto& [id, sources] : preview.changes) {
      OutputState& output = state.outputs.at(id);
      if (sources.empty()) clear_previews(output);
      for (std::size_t at = 0; at < sources.size(); ++at) {
        if (!is_named(sources, at)) continue;
        const auto level = static_cast<Level>(at);
        std::erase_if(output.previews,
                      [&](const Previewed& old) { return old.level == level && is_own(old); });
        displace(output.previews, level);
        const FrameNumber* from = lookup(warm, sources[level]);
        add_preview(output.previews,
                    {level, sources[level], command.id, from != nullptr ? std::max(tick, *from) : tick});
      }
    }
    return Reason::kNone;
  }

  /// A sender that has previews there clears only those. Any other clears everyone's.
  void clear_previews(OutputState& output) const {
    if (std::erase_if(output.previews, [&](const Previewed& old) { return is_own(old); }) > 0) return;
    for (std::size_t level = 0; level < output.levels(); ++level)
      displace(output.previews, static_cast<Level>(level));
  }

  Reason operator()(const Cancel& cancel) {
    return call_off([&](const auto& cut) { return cut.second.id == cancel.booking; });
  }

  Reason operator()(const CancelAt& cancel) {
    std::set<CommandId> bookings;
    for (const auto& [id, output] : state.outputs) {
      const Switch* cut = lookup(output.cuts, cancel.frame);
      if (cut != nullptr && cancel.output.value_or(id) == id) bookings.insert(cut->id);
    }
    return call_off(
        [&](const auto& cut) { return cut.first == cancel.frame && bookings.contains(cut.second.id); });
  }

  /// If one of those bookings cannot go, none does.
  template <class IsMeant>
  Reason call_off(const IsMeant& is_meant) {
    std::vector<std::pair<Id, FrameNumber>> booked;
    for (const auto& [id, output] : state.outputs) {
      for (auto cut = std::next(output.cuts.begin()); cut != output.cuts.end(); ++cut) {
        if (!cut->second.is_booking() || !is_meant(*cut)) continue;
        if (const Reason reason = check(id); reason != Reason::kNone) return reason;
        const CommandId& booking = cut->second.id;
        if (std::holds_alternative<CancelAt>(command.action) && booking.sender == command.id.sender &&
            booking.sequence > command.id.sequence)
          return Reason::kOvertaken;
        // The sources that it replaces would stay on, but nobody has asked for their frames from the booking
        // on.
        const Switch& before = std::prev(cut)->second;
        std::vector<Id> staying = named_sources(cut->second.on_its_levels(before.cameras));
        for (std::size_t level = output.layers(); level < output.levels(); ++level) {
          if (is_held(before, level) && !is_held(cut->second, level))
            staying.push_back(before.cameras[level]);
        }
        const FrameNumber unleased = first_unleased_frame(state.leases, state.rate, tick);
        if (cut->first < std::max(unleased, first_warm_frame(state, judged, staying)))
          return Reason::kTooLate;
        booked.emplace_back(id, cut->first);
      }
    }
    for (const auto& [id, at] : booked) {
      state.outputs.at(id).cuts.erase(at);
      carry_forward(state.outputs.at(id), at);
    }
    return booked.empty() ? Reason::kNoSuchBooking : Reason::kNone;
  }

  Reason operator()(const Lock& lock) {
    const Reason reason = check(lock.output);
    if (reason != Reason::kNone && !(reason == Reason::kLocked && lock.force)) return reason;
    state.outputs.at(lock.output).locked_by = lock.locked ? command.operator_name : "";
    return Reason::kNone;
  }

  Reason check(Id id) const {
    const OutputState* output = lookup(state.outputs, id);
    if (output == nullptr) return Reason::kUnknownOutput;
    const bool open =
        output->locked_by.empty() || output->locked_by == command.operator_name || command.replaces;
    return open ? Reason::kNone : Reason::kLocked;
  }

  Reason check(Id id, const Sources& sources) const {
    if (const Reason reason = check(id); reason != Reason::kNone) return reason;
    const OutputState& output = state.outputs.at(id);
    if (sources.size() < output.layers() || sources.size() > output.levels()) return Reason::kWrongLayers;
    return judged.unknown_camera ? Reason::kUnknownCamera : Reason::kNone;
  }

  Reason check_preview(Id id) const {
    if (const Reason reason = check(id); reason != Reason::kNone) return reason;
    return state.outputs.at(id).preview().empty() ? Reason::kNothingOnPreview : Reason::kNone;
  }

  /// Bookings and live takes have a limit each, so that neither can crowd out the other.
  Reason check_room(const Take& take) const {
    std::size_t cuts = 0;
    std::size_t bookings = 0;
    for (const auto& output : state.outputs) cuts += output.second.cuts.size();
    if (cuts + take.changes.size() <= (command.is_booking() ? kMaxBookings : kMaxCuts)) return Reason::kNone;
    for (const auto& [id, output] : state.outputs) {
      bookings += std::count_if(output.cuts.lower_bound(tick), output.cuts.end(),
                                [](const auto& cut) { return cut.second.is_booking(); });
    }
    if (command.is_booking() && bookings + take.changes.size() > kMaxBookings)
      return Reason::kTooManyBookings;
    return cuts - bookings + take.changes.size() > kMaxCuts ? Reason::kTooManyCuts : Reason::kNone;
  }

  void add_cut(OutputState& output, Sources sources, bool exact) const {
    sources.resize(output.levels(), kNotNamed);
    invariant(frame >= tick, "a cut never changes a frame that is already committed");
    invariant(!output.cuts.contains(frame), "two switches never share an output's frame");
    Switch& cut = output.cuts[frame] = {sources, command.id, command.operator_name, exact, command.distant};
    cut.fallback = command.replaces.has_value();
    for (std::size_t level = 0; level < sources.size(); ++level) {
      if (sources[level] == kNotNamed) cut.kept.push_back(static_cast<Level>(level));
    }
    void_fallbacks_after(output.cuts, frame);
    carry_forward(output, frame);
  }

  bool is_own(const Previewed& preview) const { return preview.id.sender == command.id.sender; }

  void displace(std::vector<Previewed>& previews, Level level) const {
    for (Previewed& old : previews) {
      if (old.level == level)
        old.until = std::min(old.until, tick + state.rate.frames_in(kDisplacedPreviewLife));
    }
  }

  static void add_preview(std::vector<Previewed>& previews, Previewed fresh) {
    if (std::cmp_equal(std::ranges::count(previews, fresh.level, &Previewed::level), kMaxPreviewsPerLevel)) {
      previews.erase(std::ranges::find(previews, fresh.level, &Previewed::level));
    }
    previews.push_back(std::move(fresh));
  }
};

}  // namespace

Remembered carry_out(ScheduleState& state, FrameNumber tick, const JudgedCommand& judged) {
  Step step{state, tick, judged};
  const Reason reason = is_leaving(state, judged) ? Reason::kLeaving : step.run();
  const bool done = reason == Reason::kNone;
  invariant(done || step.frame == tick, "a take that is refused has no frame");
  return {.pressed = judged.command.pressed,
          .tick = tick,
          .result = done ? Result::kAck : Result::kRefused,
          .reason = reason,
          .frame = step.frame,
          .warnings = done ? judged.warnings : Warnings{}};
}

}  // namespace framelock::format5
