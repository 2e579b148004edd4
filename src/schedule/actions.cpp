#include "schedule/actions.h"

#include <algorithm>
#include <set>
#include <utility>

#include "schedule/fallback.h"
#include "schedule/followers.h"
#include "schedule/warmth.h"
#include "show/show.h"
#include "time/invariant.h"

namespace framelock {
namespace {

/// Two dates of one sender tell their order only if they are further apart than a client's clock may stray.
constexpr Duration kDateError = 100ms;

/// A sender repeats a side preview by itself, so that must overtake no take or lock. It has records of its
/// own among the last commands, which only previews are held to. These are mixed into the records' keys.
constexpr std::uint64_t kMainRecord = 0;
constexpr std::uint64_t kSideRecord = ~kMainRecord;

/// Each action gives the reason to refuse it, or kNone once it is done.
struct Step {
  ScheduleState& state;
  FrameNumber tick;
  const JudgedCommand& judged;
  const Command& command = judged.command;
  const Changes changes = changes_in(state, command);
  const std::uint64_t client = client_of(command);
  FrameNumber frame = tick;

  Reason run() {
    if (command.is_misfit) return Reason::kMalformed;
    if (has_expired(command, tick, state.rate, state.lead)) return Reason::kHeldUp;
    const std::vector<Id> in_order = outputs_in_order();
    if (std::ranges::any_of(in_order, [&](Id id) { return is_overtaken_on(id); })) return Reason::kOvertaken;
    const Reason reason = std::visit(*this, command.action);
    if (reason == Reason::kNone) bring_followers_along();
    if (reason != Reason::kNone || command.replaces) return reason;
    for (const Id id : in_order) note_as_last(id, was_kept_beside(id) ? kSideRecord : kMainRecord);
    return reason;
  }

  /// Whether all that it did on that output was to add side previews.
  bool was_kept_beside(Id id) const {
    return std::holds_alternative<Preview>(command.action) && command.only_own && !changes.at(id).empty() &&
           std::ranges::count(state.outputs.at(id).previews, command.id, &Previewed::id) == 0;
  }

  /// A booking airs on its own frame, so it stands apart from its sender's order.
  std::vector<Id> outputs_in_order() const {
    if (!std::holds_alternative<Take>(command.action)) return outputs_of(command);
    std::vector<Id> outputs;
    if (!command.is_booking())
      std::ranges::transform(changes, std::back_inserter(outputs), &Changes::value_type::first);
    return outputs;
  }

  bool is_pressed_before(ShowTime other) const {
    return command.order.pressed && other > ShowTime() && *command.order.pressed < other - kDateError;
  }

  /// Against another command of its sender. A sender may start its numbers again after kAnswerLife, so they
  /// tell the order only of presses that are no further apart.
  bool is_older_than(std::uint64_t sequence, FrameNumber decided_by = kForever) const {
    const CommandId other{command.id.sender, sequence};
    const FrameNumber life = state.rate.frames_in(kAnswerLife);
    for (auto at = state.answers.lower_bound({other}); at != state.answers.end() && at->first.id == other;
         ++at) {
      if (at->second.tick > decided_by) continue;  // The number has been used again.
      const FrameNumber later_by = at->second.pressed - command.pressed;
      if (later_by > life || (later_by >= -life && command.id.sequence < sequence)) return true;
    }
    return false;
  }

  bool is_overtaken_on(Id id) const {
    return is_overtaken_in(id, kMainRecord) ||
           (std::holds_alternative<Preview>(command.action) && is_overtaken_in(id, kSideRecord));
  }

  /// Numbers are compared under one sender's name, and dates among all of one client's commands.
  bool is_overtaken_in(Id output, std::uint64_t record) const {
    const LastCommand* of_sender =
        state.last_commands.find(hash_of_sender(command.id.sender) ^ record, output);
    if (of_sender != nullptr && is_older_than(of_sender->sequence, of_sender->tick)) return true;
    const LastCommand* last = state.last_commands.find(client ^ record, output);
    return last != nullptr &&
           (is_pressed_before(last->pressed) ||
            (!command.order.is_numbered_by_client && is_pressed_before(last->numbered_pressed)));
  }

  bool is_overtaken_by(const Switch& booking) const {
    if (booking.id.sender == command.id.sender) {
      if (is_older_than(booking.id.sequence)) return true;
      if (command.order.is_numbered_by_client) return false;
    }
    return booking.client == client && is_pressed_before(booking.pressed);
  }

  void note_as_last(Id output, std::uint64_t record) const {
    LastCommands& records = state.last_commands;
    const std::uint64_t sender = hash_of_sender(command.id.sender);
    LastCommand of_sender = records.get(sender ^ record, output);
    of_sender.sequence = command.id.sequence;
    of_sender.tick = tick;
    records.put(sender ^ record, output, of_sender);

    const bool is_take = std::holds_alternative<Take>(command.action);
    LastCommand last = records.get(client ^ record, output);
    last.tick = tick;
    ShowTime& pressed = command.order.is_numbered_by_client ? last.numbered_pressed : last.pressed;
    pressed = std::max(pressed, command.order.pressed.value_or(pressed));
    if (is_take) last.frame = frame;
    records.put(client ^ record, output, last);
    if (is_take && command.order.connection != 0)
      records.put(command.order.connection, output, {.frame = frame});
  }

  void bring_followers_along() const {
    if (std::holds_alternative<Preview>(command.action)) return;
    if (!std::holds_alternative<Take>(command.action)) return keep_all_in_step(state, tick);
    const FrameNumber unleased = first_unleased_frame(state.leases, state.rate, tick);
    for (auto& [id, output] : state.outputs) {
      if (output.leader && (changes.contains(id) || changes.contains(*output.leader)))
        keep_in_step(state, output, is_held_for(id) ? frame : std::max(frame, unleased));
    }
  }

  /// Routers ask for holds on the outputs that the desk listed.
  bool is_held_for(Id output) const { return changes_of(command).contains(output); }

  bool is_named_by_client(Id output) const {
    return changes_of(command).contains(output) && !command.adds_follower(output);
  }

  Reason operator()(const Take& take) {
    bool is_all_held = true;
    for (const auto& [id, sources] : changes) {
      if (is_named_by_client(id) && take.changes.at(id).empty()) {
        if (const Reason reason = check_preview(id); reason != Reason::kNone) return reason;
      }
      if (const Reason reason = check(id, sources); reason != Reason::kNone) return reason;
      is_all_held &= is_held_for(id);
    }
    const FrameNumber warm = first_warm_frame(state, judged);
    // Never before the press, so that any take that has aired was pressed before the next cold start.
    const FrameNumber soonest =
        std::max({first_unleased_frame(state.leases, state.rate, tick, is_all_held ? judged.held : Held{}),
                  take.not_before, command.pressed});
    if (soonest > take.not_after) return Reason::kTooLate;
    if (soonest > tick + state.rate.frames_in(kMaxAhead)) return Reason::kTooFarAhead;
    if (warm > take.not_after) return Reason::kCameraCold;
    if (const Reason reason = check_room(); reason != Reason::kNone) return reason;
    const FrameNumber landing = first_free_frame(state, command, std::max(soonest, warm), take.not_after);
    if (landing > take.not_after) return Reason::kFrameTaken;
    if (is_superseded(state, command, landing)) return Reason::kSuperseded;

    frame = landing;
    learn_leaders(state, command);
    if (command.is_booking()) count_as_namesake(take);
    for (const auto& [id, sources] : changes) add_cut(id, sources, take.exact);
    return Reason::kNone;
  }

  /// A booking that is sent again after its answer is forgotten lands just behind itself. The two are one.
  void count_as_namesake(const Take& take) const {
    std::vector<Switch*> earlier;
    bool is_repeat = true;
    for (auto& [id, output] : state.outputs) {
      for (auto at = output.cuts.lower_bound(tick); at != output.cuts.end(); ++at) {
        Switch& cut = at->second;
        if (!cut.is_booking() || cut.id != command.id) continue;
        earlier.push_back(&cut);
        is_repeat &= at->first >= take.not_before && at->first < frame &&
                     (cut.with_leader != WithLeader::kNo ||
                      (changes.contains(id) &&
                       named_sources(changes.at(id)) == named_sources(cut.on_its_levels(cut.cameras))));
      }
    }
    for (Switch* cut : earlier) cut->namesakes += is_repeat ? 0 : 1;
  }

  /// An older release counted no namesakes, so only their frames tell its bookings apart.
  bool is_ambiguous(const CommandId& booking) const {
    std::set<FrameNumber> frames;
    for (const auto& [id, output] : state.outputs) {
      for (auto at = output.cuts.lower_bound(tick); at != output.cuts.end(); ++at) {
        if (!at->second.is_booking() || at->second.id != booking) continue;
        if (at->second.namesakes > 0) return true;
        frames.insert(at->first);
      }
    }
    return !frames.empty() &&
           *frames.rbegin() - *frames.begin() > std::ssize(frames) + state.rate.frames_in(1s);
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
        const FrameNumber* from = lookup(warm, sources[level]);
        add_preview(output.previews, {level, sources[level], command.id,
                                      from != nullptr ? std::max(tick, *from) : tick, kForever, client});
      }
    }
    return Reason::kNone;
  }

  void clear_previews(OutputState& output) const {
    std::erase_if(output.previews, [&](const Previewed& old) { return is_own(old); });
    if (command.only_own) return;
    for (std::size_t level = 0; level < output.levels(); ++level)
      displace(output.previews, static_cast<Level>(level));
  }

  Reason operator()(const Cancel& cancel) {
    if (is_ambiguous(cancel.booking)) return Reason::kSeveralBookings;
    return call_off(
        [&](const auto& cut) { return cut.second.id == cancel.booking && cut.second.namesakes == 0; });
  }

  Reason operator()(const CancelAt& cancel) {
    TakeNames bookings;
    for (const auto& [id, output] : state.outputs) {
      const Switch* cut = lookup(output.cuts, cancel.frame);
      if (cut != nullptr && cancel.output.value_or(id) == id) bookings.insert(cut->name_at(cancel.frame));
    }
    return call_off([&](const auto& cut) {
      return cut.first == cancel.frame && bookings.contains(cut.second.name_at(cut.first));
    });
  }

  /// If one of those bookings cannot go, none does.
  template <class IsMeant>
  Reason call_off(const IsMeant& is_meant) {
    const auto* by_frame = std::get_if<CancelAt>(&command.action);
    std::vector<std::pair<Id, FrameNumber>> booked;
    for (const auto& [id, output] : state.outputs) {
      for (auto cut = std::next(output.cuts.begin()); cut != output.cuts.end(); ++cut) {
        if (!cut->second.is_booking() || !is_meant(*cut)) continue;
        // A follower's lock has no say in its leader's bookings.
        const bool is_passed_by =
            cut->second.with_leader == WithLeader::kWholly && (by_frame == nullptr || by_frame->output != id);
        if (const Reason reason = check(id); reason != Reason::kNone && !is_passed_by) return reason;
        if (by_frame != nullptr && is_overtaken_by(cut->second)) return Reason::kOvertaken;
        // The sources that it replaces would stay on, but nobody has asked for their frames from the booking
        // on.
        const Switch& before = std::prev(cut)->second;
        std::vector<Id> staying = named_sources(cut->second.on_its_levels(before.cameras));
        for (std::size_t level = output.layers(); level < output.levels(); ++level) {
          if (is_held(before, level) && !is_held(cut->second, level))
            staying.push_back(held_sound(before, level));
        }
        const FrameNumber unleased = first_unleased_frame(state.leases, state.rate, tick);
        if (cut->first <= output.relied_on ||
            cut->first < std::max(unleased, first_warm_frame(state, judged, staying)))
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
    learn_leaders(state, command);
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
  Reason check_room() const {
    std::size_t cuts = changes.size();
    for (const auto& output : state.outputs) cuts += output.second.cuts.size();
    if (cuts <= (command.is_booking() ? kMaxBookings : kMaxCuts)) return Reason::kNone;
    const std::size_t bookings = count_bookings(state);
    if (command.is_booking() && bookings + changes.size() > kMaxBookings) return Reason::kTooManyBookings;
    return cuts - bookings > kMaxCuts ? Reason::kTooManyCuts : Reason::kNone;
  }

  void add_cut(Id id, Sources sources, bool exact) const {
    OutputState& output = state.outputs.at(id);
    sources.resize(output.levels(), kNotNamed);
    invariant(frame >= tick, "a cut never changes a frame that is already committed");
    invariant(!output.cuts.contains(frame), "two switches never share an output's frame");
    Switch& cut = output.cuts[frame] = {sources, command.id, command.operator_name, exact, command.distant};
    cut.fallback = command.replaces.has_value();
    if (!is_named_by_client(id)) {
      cut.with_leader = WithLeader::kWholly;
    } else if (changes.contains(output.leader.value_or(Id{})) && output.locked_by.empty()) {
      cut.with_leader = WithLeader::kInPart;
      const Sources& asked = changes_of(command).at(id);
      const Sources own = asked.empty() ? output.preview() : asked;
      for (std::size_t layer = 0; layer < output.layers(); ++layer) {
        if (is_named(sources, layer) && !is_named(own, layer))
          cut.borrowed.push_back(static_cast<Level>(layer));
      }
    }
    if (cut.is_booking() && command.order.pressed) {
      cut.client = client;
      cut.pressed = *command.order.pressed;
    }
    for (std::size_t level = 0; level < sources.size(); ++level) {
      if (sources[level] == kNotNamed) cut.kept.push_back(static_cast<Level>(level));
    }
    void_fallbacks_after(output.cuts, frame);
    carry_forward(output, frame);
  }

  bool is_own(const Previewed& preview) const {
    return preview.client == client || preview.id.sender == command.id.sender;
  }

  void displace(std::vector<Previewed>& previews, Level level) const {
    for (Previewed& old : previews) {
      if (old.level == level && old.until == kForever) set_aside(old, kDisplacedPreviewLife);
    }
  }

  /// Nobody is shown its sender from now on, and all such names together would not fit a message.
  void set_aside(Previewed& preview, Duration life) const {
    preview.until = tick + state.rate.frames_in(life);
    preview.id = {};
  }

  void add_preview(std::vector<Previewed>& previews, Previewed fresh) const {
    const auto is_replaced = [&](const Previewed& old) { return old.level == fresh.level && is_own(old); };
    fresh.is_beside = command.only_own && std::ranges::none_of(previews, [&](const Previewed& old) {
                        return is_replaced(old) && old.until == kForever;
                      });
    std::erase_if(previews, is_replaced);
    if (fresh.is_beside) {
      set_aside(fresh, kSidePreviewLife);
    } else {
      displace(previews, fresh.level);
    }
    const auto oldest = std::ranges::find_if(
        previews, [&](const Previewed& old) { return old.level == fresh.level && old.until != kForever; });
    if (oldest != previews.end() &&
        std::cmp_equal(std::ranges::count(previews, fresh.level, &Previewed::level), kMaxPreviewsPerLevel))
      previews.erase(oldest);
    previews.push_back(std::move(fresh));
  }
};

}  // namespace

void carry_forward(OutputState& output, FrameNumber from) {
  Cuts& cuts = output.cuts;
  for (auto cut = cuts.lower_bound(from); cut != cuts.end(); ++cut) {
    if (cut == cuts.begin()) continue;
    const Sources lost = cut->second.lost;
    follow_on(std::prev(cut)->second, cut->second, output.layers());
    if (lost == cut->second.lost && cut->second.kept.empty() && cut->first > from) return;
  }
}

std::vector<Id> sources_before_bookings(const ScheduleState& state, const Command& command) {
  const auto* by_name = std::get_if<Cancel>(&command.action);
  const auto* by_frame = std::get_if<CancelAt>(&command.action);
  std::vector<Id> sources;
  if (by_name == nullptr && by_frame == nullptr) return sources;
  for (const auto& [id, output] : state.outputs) {
    for (auto cut = std::next(output.cuts.begin()); cut != output.cuts.end(); ++cut) {
      if (cut->second.is_booking() &&
          (by_name != nullptr ? cut->second.id == by_name->booking : cut->first == by_frame->frame))
        std::ranges::copy(named_sources(std::prev(cut)->second.cameras), std::back_inserter(sources));
    }
  }
  return sources;
}

FrameNumber first_free_frame(const ScheduleState& state, const Command& take, FrameNumber from,
                             FrameNumber last) {
  const std::uint64_t client = client_of(take);
  std::vector<const Cuts*> outputs;
  for (const auto& change : changes_in(state, take)) {
    const OutputState* output = lookup(state.outputs, change.first);
    if (output == nullptr) continue;
    outputs.push_back(&output->cuts);
    from = std::max(from, output->swept);
    for (const std::uint64_t from_where : {client, take.order.connection}) {
      const LastCommand* earlier = state.last_commands.find(from_where, change.first);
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

}  // namespace framelock
