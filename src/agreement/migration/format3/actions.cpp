// What each command did in store formats 2 and 3. Never edit it: layout.h says why.
#include <algorithm>
#include <set>
#include <utility>

#include "migration/format3/layout.h"
#include "show/show.h"

namespace framelock::format3 {
namespace {

constexpr std::size_t kMaxCuts = 6000;
constexpr std::size_t kMaxBookings = 1024;
constexpr Duration kMaxAhead = 48h;
constexpr Duration kDisplacedPreviewLife = 1500ms;
constexpr std::size_t kMaxPreviewsPerLevel = 8;

struct Range {
  FrameNumber first = 0;
  FrameNumber end = 0;
};

bool has(const std::vector<Id>& cameras, Id camera) {
  return std::ranges::find(cameras, camera) != cameras.end();
}

std::vector<Range> asked_ranges(const ScheduleState& state, Id camera, FrameNumber cold, bool shed) {
  std::vector<Range> ranges;
  for (const auto& [id, output] : state.outputs) {
    for (auto cut = output.cuts.begin(); cut != output.cuts.end() && cut->first < cold; ++cut) {
      if (!has(cut->second.cameras, camera)) continue;
      const auto next = std::next(cut);
      ranges.push_back({cut->first == 0 ? output.warm_from : cut->first,
                        next == output.cuts.end() ? kForever : next->first});
    }
    for (const Previewed& preview : output.previews) {
      if (!shed && preview.source == camera) ranges.push_back({preview.warm_from, preview.until});
    }
  }
  return ranges;
}

FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& judged, Id camera) {
  const bool shed = has(judged.shed, camera);
  if (!shed && has(judged.carried, camera)) return 0;
  std::vector<Range> ranges = asked_ranges(state, camera, judged.cold, shed);
  std::ranges::sort(ranges, std::greater(), &Range::end);
  FrameNumber warm = judged.cold;
  for (const Range& range : ranges) {
    if (range.end >= warm) warm = std::min(warm, range.first);
  }
  return warm;
}

FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& judged,
                             const std::vector<Id>& cameras) {
  FrameNumber warm = 0;
  for (const Id camera : cameras) warm = std::max(warm, first_warm_frame(state, judged, camera));
  return warm;
}

FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& take) {
  FrameNumber warm = 0;
  for (auto& [id, sources] : changes_in(state, take.command)) {
    const OutputState* output = lookup(state.outputs, id);
    if (take.command.replaces && output != nullptr) sources.resize(output->layers());
    warm = std::max(warm, first_warm_frame(state, take, named_sources(sources)));
  }
  return warm;
}

Id lost_on(const Switch& cut, std::size_t level) {
  return level < cut.lost.size() ? cut.lost[level] : kNotNamed;
}

bool is_overruled(const Switch& cut, Level level) {
  return lost_on(cut, level) != kNotNamed && lost_on(cut, level) == cut.cameras[level];
}

Id stands_in_for(const Switch& cut, Level level) {
  return is_overruled(cut, level) ? kNotNamed : lost_on(cut, level);
}

bool is_on_spare(const Switch& cut, std::size_t level) { return lost_on(cut, level) == kFollow; }

bool is_held(const Switch& cut, std::size_t level) {
  return lost_on(cut, level) != kNotNamed && !is_on_spare(cut, level);
}

void follow_on(const Switch& before, Switch& cut, std::size_t layers) {
  for (const Level level : cut.kept) cut.cameras[level] = before.cameras[level];
  cut.lost.clear();
  if (before.lost.empty() && !cut.fallback) return;
  cut.lost.resize(cut.cameras.size(), kNotNamed);
  const auto is_kept = [&](std::size_t level) { return std::ranges::count(cut.kept, level) > 0; };
  Id first_lost = kNotNamed;  // To this very cut.
  for (std::size_t level = 0; level < layers; ++level) {
    const Id was = lost_on(before, level);
    const Id source = cut.cameras[level];
    if (is_kept(level) || (was == source && !cut.fallback && !cut.is_booking())) {
      cut.lost[level] = was;
    } else if (cut.fallback && was != source) {
      cut.lost[level] = was != kNotNamed ? was : before.cameras[level];
      if (first_lost == kNotNamed) first_lost = cut.lost[level];
    }
  }
  const bool is_for_sound =
      cut.fallback &&
      std::cmp_equal(std::ranges::count_if(cut.kept, [&](Level level) { return level < layers; }), layers);
  for (std::size_t level = layers; level < cut.cameras.size(); ++level) {
    if (is_kept(level) ? is_on_spare(before, level) : is_for_sound && cut.cameras[level] != kFollow) {
      cut.lost[level] = kFollow;
    } else if (!is_kept(level)) {
      if (cut.fallback && first_lost == kNotNamed) cut.cameras[level] = kFollow;
      if (cut.cameras[level] != kFollow) cut.lost[level] = first_lost;
    } else if (is_held(before, level)) {
      const auto layer = std::ranges::find(before.lost, before.lost[level]) - before.lost.begin();
      if (stands_in_for(cut, static_cast<Level>(layer)) != kNotNamed) {
        cut.lost[level] = before.lost[level];
      } else {
        cut.cameras[level] = kFollow;
      }
    }
  }
  if (std::ranges::count(cut.lost, kNotNamed) == std::ssize(cut.lost)) cut.lost.clear();
}

bool is_superseded(const ScheduleState& state, const Command& command, FrameNumber landing) {
  return command.replaces && std::ranges::any_of(changes_of(command), [&](const auto& change) {
           const Cuts& cuts = state.outputs.at(change.first).cuts;
           return cut_in_force(cuts, landing)->first != *command.replaces ||
                  std::any_of(cuts.upper_bound(landing), cuts.end(),
                              [](const auto& later) { return !later.second.is_booking(); });
         });
}

void void_fallbacks_after(Cuts& cuts, FrameNumber frame) {
  for (auto cut = cuts.upper_bound(frame); cut != cuts.end();)
    cut = cut->second.fallback ? cuts.erase(cut) : std::next(cut);
}

FrameNumber first_free_frame(const ScheduleState& state, const Command& take, FrameNumber from) {
  std::vector<const OutputState*> outputs;
  for (const auto& change : changes_of(take)) {
    const OutputState* output = lookup(state.outputs, change.first);
    if (output == nullptr) continue;
    outputs.push_back(output);
    const LastTake* last = lookup(output->last_takes, take.id.sender);
    if (last != nullptr && !take.is_booking()) from = std::max(from, last->frame + 1);
  }
  while (
      std::ranges::any_of(outputs, [&](const OutputState* output) { return output->cuts.contains(from); })) {
    ++from;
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
      const LastTake* last = lookup(state.outputs.at(id).last_takes, command.id.sender);
      if (!command.is_booking() && last != nullptr && last->sequence > command.id.sequence)
        return Reason::kOvertaken;
    }
    const FrameNumber warm = first_warm_frame(state, judged);
    const FrameNumber soonest = std::max({first_unleased_frame(state.leases, state.rate, tick, judged.held),
                                          take.not_before, command.pressed});
    if (soonest > take.not_after) return Reason::kTooLate;
    if (soonest > tick + state.rate.frames_in(kMaxAhead)) return Reason::kTooFarAhead;
    if (warm > take.not_after) return Reason::kCameraCold;
    if (const Reason reason = check_room(take); reason != Reason::kNone) return reason;
    const FrameNumber landing = first_free_frame(state, command, std::max(soonest, warm));
    if (landing > take.not_after) return Reason::kFrameTaken;
    if (is_superseded(state, command, landing)) return Reason::kSuperseded;

    frame = landing;
    for (const auto& [id, sources] : changes) add_cut(state.outputs.at(id), sources, take.exact);
    return Reason::kNone;
  }

  Reason operator()(const Preview& preview) {
    std::vector<std::pair<Id, Previewed>> fresh;
    for (const auto& [id, sources] : preview.changes) {
      if (const Reason reason = sources.empty() ? check(id) : check(id, sources); reason != Reason::kNone) {
        return reason;
      }
      for (const Previewed& old : state.outputs.at(id).previews) {
        const bool is_changed = sources.empty() || is_named(sources, old.level);
        if (is_changed && is_own(old) && old.id.sequence > command.id.sequence) return Reason::kOvertaken;
      }
      for (std::size_t level = 0; level < sources.size(); ++level) {
        if (sources[level] == kNotNamed) continue;
        const FrameNumber warm =
            std::max(tick, first_warm_frame(state, judged, named_sources({sources[level]})));
        fresh.push_back({id, {static_cast<Level>(level), sources[level], command.id, warm}});
      }
    }
    for (const auto& [id, sources] : preview.changes) {
      if (sources.empty()) clear_preview(state.outputs.at(id).previews);
    }
    for (auto& [id, previewed] : fresh) put_on_preview(state.outputs.at(id).previews, std::move(previewed));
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
    std::map<Id, FrameNumber> booked;
    for (const auto& [id, output] : state.outputs) {
      for (auto cut = std::next(output.cuts.begin()); cut != output.cuts.end(); ++cut) {
        if (!cut->second.is_booking() || !is_meant(*cut)) continue;
        if (const Reason reason = check(id); reason != Reason::kNone) return reason;
        const Switch& before = std::prev(cut)->second;
        std::vector<Id> staying = named_sources(cut->second.on_its_levels(before.cameras));
        for (std::size_t level = output.layers(); level < output.levels(); ++level) {
          if (is_held(before, level) && !is_held(cut->second, level))
            staying.push_back(before.cameras[level]);
        }
        const FrameNumber unleased = first_unleased_frame(state.leases, state.rate, tick);
        if (cut->first < std::max(unleased, first_warm_frame(state, judged, staying)))
          return Reason::kTooLate;
        booked[id] = cut->first;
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
    for (const auto& [id, output] : state.outputs) {
      cuts += output.cuts.size();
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
    if (!command.is_booking() && !cut.fallback)
      output.last_takes[command.id.sender] = {command.id.sequence, frame};
  }

  bool is_own(const Previewed& preview) const { return preview.id.sender == command.id.sender; }

  void displace(Previewed& preview) const {
    preview.until = std::min(preview.until, tick + state.rate.frames_in(kDisplacedPreviewLife));
  }
  void clear_preview(std::vector<Previewed>& previews) const {
    if (std::erase_if(previews, [&](const Previewed& old) { return is_own(old); }) > 0) return;
    for (Previewed& old : previews) displace(old);
  }

  void put_on_preview(std::vector<Previewed>& previews, Previewed fresh) const {
    std::erase_if(previews, [&](const Previewed& old) { return old.level == fresh.level && is_own(old); });
    for (Previewed& old : previews) {
      if (old.level == fresh.level) displace(old);
    }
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

}  // namespace framelock::format3
