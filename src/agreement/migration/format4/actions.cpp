// What each command did in store format 4. Never edit it: layout.h says why.
#include <utility>

#include "migration/format4/rules.h"
#include "show/show.h"
#include "wire/packed.h"

namespace framelock::format4 {
namespace {

constexpr std::size_t kMaxCuts = 6000;
constexpr std::size_t kMaxBookings = 1024;
constexpr Duration kMaxAhead = 48h;
constexpr Duration kDisplacedPreviewLife = 1500ms;
constexpr std::size_t kMaxPreviewsPerLevel = 8;

FrameNumber first_free_frame(const ScheduleState& state, const Command& take, FrameNumber from,
                             FrameNumber last) {
  const std::uint64_t sender = hash_of_sender(take.id.sender);
  std::vector<const Cuts*> outputs;
  for (const auto& change : changes_of(take)) {
    const OutputState* output = lookup(state.outputs, change.first);
    if (output == nullptr) continue;
    outputs.push_back(&output->cuts);
    for (const std::uint64_t from_where : {sender, take.order.connection}) {
      const LastTake* earlier = lookup(output->last_takes, from_where);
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

void carry_forward(OutputState& output, FrameNumber from) {
  Cuts& cuts = output.cuts;
  for (auto cut = cuts.lower_bound(from); cut != cuts.end(); ++cut) {
    if (cut == cuts.begin()) continue;
    const Sources lost = cut->second.lost;
    follow_on(std::prev(cut)->second, cut->second, output.layers());
    if (lost == cut->second.lost && cut->second.kept.empty() && cut->first > from) return;
  }
}

std::uint64_t hash_of(const Action& cancel, const std::string& operator_name = "") {
  const Buffer bytes = pack(cancel);
  return XXH64(bytes.data(), bytes.size(), hash_of_sender(operator_name));
}
struct Step {
  ScheduleState& state;
  FrameNumber tick;
  const JudgedCommand& judged;
  const Command& command = judged.command;
  FrameNumber frame = tick;

  Reason operator()(const Take& take) {
    const Changes changes = changes_in(state, command);
    for (const auto& [id, sources] : changes) {
      if (take.changes.at(id).empty()) {
        if (const Reason reason = check_preview(id); reason != Reason::kNone) return reason;
      }
      if (const Reason reason = check(id, sources); reason != Reason::kNone) return reason;
      if (command.is_booking() && is_older_than(state.outputs.at(id).pressed.cancel)) return Reason::kHeldUp;
      const LastTake* last = lookup(state.outputs.at(id).last_takes, hash_of_sender(command.id.sender));
      if (!command.is_booking() && last != nullptr && last->sequence > command.id.sequence)
        return Reason::kOvertaken;
    }
    const FrameNumber warm = first_warm_frame(state, judged);
    // Never before the press, so that any take that has aired was pressed before the next cold start.
    const FrameNumber soonest = std::max({first_unleased_frame(state.leases, state.rate, tick, judged.held),
                                          take.not_before, command.pressed});
    if (soonest > take.not_after) return Reason::kTooLate;
    if (soonest > tick + state.rate.frames_in(kMaxAhead)) return Reason::kTooFarAhead;
    if (warm > take.not_after) return Reason::kCameraCold;
    if (const Reason reason = check_room(take); reason != Reason::kNone) return reason;
    const FrameNumber landing = first_free_frame(state, command, std::max(soonest, warm), take.not_after);
    if (landing > take.not_after) return Reason::kFrameTaken;
    if (is_superseded(state, command, landing)) return Reason::kSuperseded;
    if (command.is_booking() && was_cancelled_on_its_way(landing)) return Reason::kHeldUp;

    frame = landing;
    for (const auto& [id, sources] : changes) add_cut(state.outputs.at(id), sources, take.exact);
    return Reason::kNone;
  }
  Reason operator()(const Preview& preview) {
    struct Change {
      Id output{};
      Level level = 0;
      Id source = kNotNamed;
      bool has_own = false;
    };
    std::vector<Change> changes;
    std::set<Id> cleared_of_own;
    bool gives_way = false;
    for (const auto& [id, sources] : preview.changes) {
      if (const Reason reason = sources.empty() ? check(id) : check(id, sources); reason != Reason::kNone) {
        return reason;
      }
      const OutputState& output = state.outputs.at(id);
      std::set<Level> own;
      for (const Previewed& old : output.previews) {
        if (!is_own(old)) continue;
        own.insert(old.level);
        const bool is_changed = sources.empty() || is_named(sources, old.level);
        if (is_changed && old.id.sequence > command.id.sequence) return Reason::kOvertaken;
      }
      for (std::size_t at = 0; at < output.levels(); ++at) {
        const auto level = static_cast<Level>(at);
        // Clearing one's own preview leaves another sender's.
        if (sources.empty() ? !own.empty() && !own.contains(level) : !is_named(sources, level)) continue;
        const LastPress* last = lookup(output.pressed.previews, level);
        if ((last != nullptr && is_older_than(*last)) ||
            (!sources.empty() && is_older_than(output.pressed.clear))) {
          gives_way = true;
        } else {
          changes.push_back({id, level, sources.empty() ? kNotNamed : sources[level], own.contains(level)});
        }
      }
      if (sources.empty() && !own.empty()) cleared_of_own.insert(id);
    }
    if (gives_way && changes.empty()) return Reason::kHeldUp;

    // Worked out before any preview goes, so that a camera that moves between outputs stays warm.
    const std::map<Id, FrameNumber> warm = first_warm_frames(state, judged, preview.changes);
    for (const Id id : cleared_of_own) note_press(state.outputs.at(id).pressed.clear);
    for (const Change& change : changes) {
      OutputState& output = state.outputs.at(change.output);
      note_press(output.pressed.previews[change.level]);
      std::erase_if(output.previews,
                    [&](const Previewed& old) { return old.level == change.level && is_own(old); });
      if (change.source != kNotNamed || !change.has_own) displace(output.previews, change.level);
      if (change.source == kNotNamed) continue;
      const FrameNumber* from = lookup(warm, change.source);
      add_preview(output.previews,
                  {change.level, change.source, command.id, from != nullptr ? std::max(tick, *from) : tick});
    }
    return Reason::kNone;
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
  template <class IsMeant>
  Reason call_off(const IsMeant& is_meant) {
    std::vector<std::pair<Id, FrameNumber>> booked;
    for (const auto& [id, output] : state.outputs) {
      for (auto cut = std::next(output.cuts.begin()); cut != output.cuts.end(); ++cut) {
        if (!cut->second.is_booking() || !is_meant(*cut)) continue;
        if (const Reason reason = check(id); reason != Reason::kNone) return reason;
        // One that names a frame would find whatever has been booked there since.
        if (std::holds_alternative<CancelAt>(command.action) && is_older_than(output.pressed.booking) &&
            is_older_than(cut->second.id))
          return Reason::kHeldUp;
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
      note_press(state.outputs.at(id).pressed.cancel);
    }
    for (const std::string& name : {std::string(), command.operator_name})
      note_press(state.cancels[hash_of(command.action, name)],
                 std::holds_alternative<Cancel>(command.action));
    return booked.empty() ? Reason::kNoSuchBooking : Reason::kNone;
  }

  bool was_cancelled_on_its_way(FrameNumber landing) const {
    if (state.cancels.empty()) return false;
    std::vector<Action> cancels{Cancel{command.id}, CancelAt{landing}};
    FrameNumber locked_since = kForever;  // Others' cancels would have been refused from then on.
    for (const auto& change : changes_of(command)) {
      cancels.emplace_back(CancelAt{landing, change.first});
      const OutputState& output = state.outputs.at(change.first);
      if (!output.locked_by.empty()) locked_since = std::min(locked_since, output.pressed.lock.frame);
    }
    return std::ranges::any_of(cancels, [&](const Action& cancel) {
      const LastPress* last = lookup(state.cancels, hash_of(cancel));
      if (last != nullptr && last->frame > locked_since)
        last = lookup(state.cancels, hash_of(cancel, command.operator_name));
      return last != nullptr && is_older_than(*last);
    });
  }

  Reason operator()(const Lock& lock) {
    const Reason reason = check(lock.output);
    if (reason != Reason::kNone && !(reason == Reason::kLocked && lock.force)) return reason;
    OutputState& output = state.outputs.at(lock.output);
    if (is_older_than(output.pressed.lock)) return Reason::kHeldUp;
    note_press(output.pressed.lock);
    output.locked_by = lock.locked ? command.operator_name : "";
    return Reason::kNone;
  }
  bool is_older_than(FrameNumber press) const {
    return command.pressed + state.rate.frames_in(kMaxPressAhead) < press;
  }
  bool is_older_than(const CommandId& other) const {
    for (auto at = state.answers.lower_bound({other}); at != state.answers.end() && at->first.id == other;
         ++at) {
      if (is_older_than(at->second.pressed)) return true;
    }
    return false;
  }
  bool is_older_than(const LastPress& last) const {
    // A retry comes later on its connection too, but keeps its number.
    const bool is_retry =
        last.sender == hash_of_sender(command.id.sender) && command.id.sequence < last.sequence;
    const bool follows_it = last.connection != 0 && last.connection == command.order.connection && !is_retry;
    return is_older_than(follows_it ? last.otherwise : last.frame);
  }
  bool is_older_than(const LastClear& last) const {
    return is_older_than(last.otherwise) ||
           (last.sender == hash_of_sender(command.id.sender) && is_older_than(last.press));
  }
  void note_press(LastClear& last) const {
    if (const std::uint64_t sender = hash_of_sender(command.id.sender); sender != last.sender)
      last = {.sender = sender, .otherwise = std::max(last.otherwise, last.press.frame)};
    note_press(last.press);
  }
  void note_press(LastPress& last, bool names_a_booking = false) const {
    const FrameNumber press = std::min(command.pressed, tick);
    // A cancel that names a booking was pressed after it, however they came.
    const bool is_in_doubt = command.dated == 0 && !names_a_booking;
    const std::uint64_t connection = is_in_doubt ? command.order.connection : 0;
    if (connection != last.connection) last.otherwise = std::max(last.otherwise, std::min(last.frame, press));
    if (press >= last.frame)
      last = {press, connection, last.otherwise, hash_of_sender(command.id.sender), command.id.sequence};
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
    const OutputState& output = state.outputs.at(id);
    const auto is_later = [&](const Previewed& preview) {
      return is_own(preview) && preview.id.sequence > command.id.sequence;
    };
    if (std::ranges::any_of(output.previews, is_later)) return Reason::kOvertaken;
    return output.preview().empty() ? Reason::kNothingOnPreview : Reason::kNone;
  }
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
    Switch& cut = output.cuts[frame] = {sources, command.id, command.operator_name, exact, command.distant};
    cut.fallback = command.replaces.has_value();
    for (std::size_t level = 0; level < sources.size(); ++level) {
      if (sources[level] == kNotNamed) cut.kept.push_back(static_cast<Level>(level));
    }
    void_fallbacks_after(output.cuts, frame);
    carry_forward(output, frame);
    if (command.is_booking()) note_press(output.pressed.booking);
    if (command.is_booking() || cut.fallback) return;
    output.last_takes[hash_of_sender(command.id.sender)] = {command.id.sequence, frame};
    if (command.order.connection != 0) output.last_takes[command.order.connection] = {.frame = frame};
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
  const Reason reason = std::visit(step, judged.command.action);
  const bool done = reason == Reason::kNone;
  return {.pressed = judged.command.pressed,
          .tick = tick,
          .result = done ? Result::kAck : Result::kRefused,
          .reason = reason,
          .frame = step.frame,
          .warnings = done ? judged.warnings : Warnings{}};
}

}  // namespace framelock::format4
