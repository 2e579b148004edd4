// Format 1 is a snapshot and the commands after it. Where a take landed is not stored: it follows from the
// rules of the day. So those rules are part of the format, and are frozen here with its structs. Never edit
// either.
#include "migration/format1.h"

#include <algorithm>

#include "migration/format4/rules.h"
#include "show/show.h"
#include "wire/packed.h"

namespace framelock::format1 {
namespace {

using namespace format4;  // NOLINT(google-build-using-namespace): it reads into those structs.

using Ids = std::vector<Id>;
using OldChanges = std::map<Id, Ids>;
using OldId = std::pair<std::string, std::uint64_t>;  ///< The sender and the sequence number.
using OldKey = std::pair<OldId, std::uint32_t>;

struct OldTake {
  OldChanges changes;
  FrameNumber not_before = 0, not_after = 0;
  bool exact = false;
};
struct OldLock {
  Id output{};
  bool locked = false, force = false;
};
struct OldCommand {
  OldId id;
  std::string operator_name;
  FrameNumber pressed = 0;
  std::variant<OldTake, OldChanges, OldId, OldLock> action;  ///< A take, preview, cancel or lock.
  FrameNumber cold = 0;
  Ids carried, shed;
  bool no_signal = false, unknown_camera = false;
};
struct OldBatch {
  std::optional<std::pair<OldChanges, FrameNumber>> declaration;
  std::optional<Duration> lead;
  std::vector<OldCommand> commands;
};
struct OldCut {
  Ids cameras;
  OldId id;
  std::string operator_name;
  bool exact = false;
};
struct OldPreview {
  Ids cameras;
  OldId id;
  FrameNumber warm_from = 0, until = kForever;
};
struct OldOutput {
  std::map<FrameNumber, OldCut> cuts;
  std::vector<OldPreview> previews;
  std::string locked_by;
  std::map<std::string, std::pair<std::uint64_t, FrameNumber>> last_takes;
  FrameNumber warm_from = 0;
  std::array<bool, 3> listed{};
};
/// Reason has kept these numbers.
struct OldAnswer {
  FrameNumber pressed = 0, tick = 0;
  Result result = Result::kUnknown;
  Reason reason = Reason::kNone;
  FrameNumber frame = 0;
  bool no_signal = false;
};
struct OldLedger {
  format4::Roster generation{};
  FrameNumber first = 0, next = 0, changed = 0;
  std::uint64_t commands = 0;
  FrameNumber remembers = 0;
  Duration lead{};
  std::map<Id, OldOutput> outputs;
  std::map<OldKey, OldAnswer> answers;
};

bool has(const Ids& ids, Id id) { return std::ranges::count(ids, id) > 0; }

/// One command, as 1.0.0 carried it out.
struct OldStep {
  OldLedger& state;
  FrameNumber tick;
  const OldCommand& command;
  FrameNumber frame = tick;
  const std::string& sender = command.id.first;

  FrameNumber warm_from(Id camera) const {
    const bool shed = has(command.shed, camera);
    if (!shed && has(command.carried, camera)) return 0;
    std::multimap<FrameNumber, FrameNumber, std::greater<>> first_by_end;
    for (const auto& [id, output] : state.outputs) {
      for (auto cut = output.cuts.begin(); cut != output.cuts.lower_bound(command.cold); ++cut) {
        if (!has(cut->second.cameras, camera)) continue;
        first_by_end.emplace(std::next(cut) == output.cuts.end() ? kForever : std::next(cut)->first,
                             cut->first == 0 ? output.warm_from : cut->first);
      }
      for (const OldPreview& preview : output.previews) {
        if (!shed && has(preview.cameras, camera)) first_by_end.emplace(preview.until, preview.warm_from);
      }
    }
    FrameNumber warm = command.cold;
    for (const auto& [end, first] : first_by_end) warm = end >= warm ? std::min(warm, first) : warm;
    return warm;
  }

  FrameNumber warm_from(const Ids& cameras) const {
    FrameNumber warm = 0;
    for (const Id camera : cameras) warm = std::max(warm, warm_from(camera));
    return warm;
  }

  Reason check(Id id, const Ids* cameras = nullptr) const {
    const OldOutput* output = lookup(state.outputs, id);
    if (output == nullptr) return Reason::kUnknownOutput;
    if (!output->locked_by.empty() && output->locked_by != command.operator_name) return Reason::kLocked;
    if (cameras == nullptr) return Reason::kNone;
    if (cameras->size() != output->cuts.begin()->second.cameras.size()) return Reason::kWrongLayers;
    return command.unknown_camera ? Reason::kUnknownCamera : Reason::kNone;
  }

  Reason check_room(const OldTake& take) const {
    std::size_t cuts = take.changes.size();
    std::size_t bookings = cuts;
    for (const auto& [id, output] : state.outputs) {
      cuts += output.cuts.size();
      for (const auto& [at, cut] : output.cuts) bookings += take.exact && cut.exact && at >= tick ? 1 : 0;
    }
    if (bookings > 1024) return Reason::kTooManyBookings;
    return cuts > 6000 ? Reason::kTooManyCuts : Reason::kNone;
  }

  Reason operator()(const OldTake& take) {
    FrameNumber warm = 0;
    FrameNumber in_order = 0;
    for (const auto& [id, cameras] : take.changes) {
      if (const Reason reason = check(id, &cameras); reason != Reason::kNone) return reason;
      if (const auto* last = lookup(state.outputs.at(id).last_takes, sender);
          last != nullptr && !take.exact) {
        if (last->first > command.id.second) return Reason::kOvertaken;
        in_order = std::max(in_order, last->second + 1);
      }
      warm = std::max(warm, warm_from(cameras));
    }
    const FrameNumber soonest = std::max({tick, take.not_before, command.pressed});
    if (soonest > take.not_after) return Reason::kTooLate;
    if (soonest > tick + 8'640'000) return Reason::kTooFarAhead;
    if (warm > take.not_after) return Reason::kCameraCold;
    if (const Reason reason = check_room(take); reason != Reason::kNone) return reason;
    FrameNumber landing = std::max({soonest, warm, in_order});
    const auto is_busy = [&](const auto& change) {
      return state.outputs.at(change.first).cuts.contains(landing);
    };
    while (std::ranges::any_of(take.changes, is_busy)) ++landing;
    if (landing > take.not_after) return Reason::kFrameTaken;
    frame = landing;
    for (const auto& [id, cameras] : take.changes) {
      state.outputs.at(id).cuts[frame] = {cameras, command.id, command.operator_name, take.exact};
      if (!take.exact) state.outputs.at(id).last_takes[sender] = {command.id.second, frame};
    }
    return Reason::kNone;
  }

  Reason operator()(const OldChanges& preview) {
    std::map<Id, OldPreview> fresh;
    for (const auto& [id, cameras] : preview) {
      if (const Reason reason = check(id, cameras.empty() ? nullptr : &cameras); reason != Reason::kNone)
        return reason;
      for (const OldPreview& old : state.outputs.at(id).previews) {
        if (old.id.first == sender && old.id.second > command.id.second) return Reason::kOvertaken;
      }
      fresh[id] = {cameras, command.id, std::max(tick, warm_from(cameras))};
    }
    for (const auto& [id, previewed] : fresh) {
      std::vector<OldPreview>& previews = state.outputs.at(id).previews;
      const auto own = std::erase_if(previews, [&](const OldPreview& old) { return old.id.first == sender; });
      if (previewed.cameras.empty() && own > 0) continue;
      for (OldPreview& old : previews) old.until = std::min(old.until, tick + 75);
      if (previewed.cameras.empty()) continue;
      if (previews.size() == 8) previews.erase(previews.begin());
      previews.push_back(previewed);
    }
    return Reason::kNone;
  }

  Reason operator()(const OldId& booking) {
    std::map<Id, FrameNumber> booked;
    for (const auto& [id, output] : state.outputs) {
      for (auto cut = std::next(output.cuts.begin()); cut != output.cuts.end(); ++cut) {
        if (!cut->second.exact || cut->second.id != booking) continue;
        if (const Reason reason = check(id); reason != Reason::kNone) return reason;
        if (cut->first < std::max(tick, warm_from(std::prev(cut)->second.cameras))) return Reason::kTooLate;
        booked[id] = cut->first;
      }
    }
    for (const auto& [id, at] : booked) state.outputs.at(id).cuts.erase(at);
    return booked.empty() ? Reason::kNoSuchBooking : Reason::kNone;
  }

  Reason operator()(const OldLock& lock) {
    const Reason reason = check(lock.output);
    if (reason != Reason::kNone && (reason != Reason::kLocked || !lock.force)) return reason;
    state.outputs.at(lock.output).locked_by = lock.locked ? command.operator_name : "";
    return Reason::kNone;
  }
};

void forget_before(OldLedger& state, FrameNumber pressed) {
  state.remembers = std::max(state.remembers, pressed);
  std::erase_if(state.answers, [&](const auto& answer) { return answer.second.pressed < pressed; });
}

/// Desks sent only well-formed commands, so that is not checked again.
void replay(OldLedger& state, FrameNumber tick, const OldCommand& command) {
  auto action = command.action;
  if (auto* take = std::get_if<OldTake>(&action); take != nullptr && !take->exact) *take = {take->changes};
  const Buffer print = pack(std::pair(command.operator_name, action));
  const OldKey key{command.id, XXH32(print.data(), print.size(), 0)};
  if (state.answers.contains(key)) return;
  if (state.answers.size() >= 6000) {
    std::vector<FrameNumber> presses;
    for (const auto& answer : state.answers) presses.push_back(answer.second.pressed);
    std::ranges::sort(presses);
    forget_before(state, presses[presses.size() / 8] + 1);
  }
  if (command.pressed < state.remembers || command.pressed > tick + 50) return;
  ++state.commands;
  const auto namesake = state.answers.lower_bound({command.id, 0});
  const bool reused = namesake != state.answers.end() && namesake->first.first == command.id;
  OldStep step{state, tick, command};
  const Reason reason = reused ? Reason::kIdReused : std::visit(step, command.action);
  const bool done = reason == Reason::kNone;
  state.answers[key] = {command.pressed, tick,       done ? Result::kAck : Result::kRefused,
                        reason,          step.frame, done && command.no_signal};
}

void tidy(OldLedger& state, FrameNumber tick) {
  forget_before(state, tick - 1500);
  for (auto& [id, output] : state.outputs) {
    while (output.cuts.size() > 1 && std::next(output.cuts.begin())->first <= tick - 250)
      output.cuts.erase(output.cuts.begin());
    std::erase_if(output.previews, [&](const OldPreview& preview) { return preview.until <= tick; });
    std::erase_if(output.last_takes, [&](const auto& last) {
      return last.second.second + 50 < std::min(tick, state.remembers);
    });
  }
}

void declare(OldLedger& state, int member, const OldChanges& outputs, FrameNumber cold) {
  for (auto& [id, output] : state.outputs) {
    const Ids* initial = lookup(outputs, id);
    output.listed.at(member) =
        initial != nullptr && initial->size() == output.cuts.begin()->second.cameras.size();
  }
  std::erase_if(state.outputs,
                [](const auto& output) { return output.second.listed == std::array<bool, 3>{}; });
  for (const auto& [id, initial] : outputs) {
    const auto [output, fresh] =
        state.outputs.try_emplace(id, OldOutput{.cuts = {{0, {initial}}}, .warm_from = cold});
    if (fresh) output->second.listed.at(member) = true;
  }
}

std::optional<OldLedger> restore(const Stored& stored) {
  auto state = unpack<OldLedger>(stored.snapshot);
  if (!state ||
      std::ranges::any_of(state->outputs, [](const auto& output) { return output.second.cuts.empty(); }))
    return std::nullopt;
  for (const Buffer& bytes : stored.ticks) {
    const auto committed = unpack<std::pair<FrameNumber, std::array<Buffer, 3>>>(bytes);
    if (!committed || committed->first < state->next || committed->first >= kLastTick) return std::nullopt;
    const FrameNumber tick = committed->first;
    for (int member = 0; member < 3; ++member) {
      const auto batch = unpack<OldBatch>(committed->second[member]);
      if (!batch) continue;
      if (tick / 25 != std::exchange(state->changed, tick) / 25) tidy(*state, tick);
      if (batch->declaration) declare(*state, member, batch->declaration->first, batch->declaration->second);
      if (batch->lead) state->lead = std::clamp<Duration>(*batch->lead, 0s, 1s);
      for (const OldCommand& command : batch->commands) replay(*state, tick, command);
    }
    state->next = tick + 1;
  }
  return state;
}

CommandId newer(const OldId& id) { return {id.first, id.second}; }

Switch newer(const OldCut& cut) {
  return {
      .cameras = cut.cameras, .id = newer(cut.id), .operator_name = cut.operator_name, .exact = cut.exact};
}

OutputState newer(const OldOutput& old, const OldLedger& ledger) {
  OutputState output{.locked_by = old.locked_by, .warm_from = old.warm_from, .listed = old.listed};
  for (const auto& [frame, cut] : old.cuts) output.cuts[frame] = newer(cut);
  for (const OldPreview& preview : old.previews) {
    for (std::size_t level = 0; level < preview.cameras.size(); ++level) {
      output.previews.push_back({static_cast<Level>(level), preview.cameras[level], newer(preview.id),
                                 preview.warm_from, preview.until});
    }
  }
  // Any take that has yet to land becomes a booking, since one with a distant `not_before` cannot be told
  // from the rest. Routers have been down since, so no take that it could overtake is still on its way.
  for (auto cut = output.cuts.lower_bound(ledger.next); cut != output.cuts.end(); ++cut)
    cut->second.distant = !cut->second.exact;
  for (const auto& [sender, last] : old.last_takes) {
    if (last.second < ledger.next) output.last_takes[hash_of_sender(sender)] = {last.first, last.second};
  }
  return output;
}

}  // namespace

std::optional<Ledger> convert(const Stored& stored, Rate rate) {
  const auto old = restore(stored);
  if (!old) return std::nullopt;
  Ledger ledger{.generation = old->generation,
                .first = old->first,
                .next = old->next,
                .state = {.changed = old->changed,
                          .commands = old->commands,
                          .remembers = old->remembers,
                          .lead = old->lead,
                          .rate = rate},
                .origin = kOriginOfOlderFormats};
  for (const auto& [id, output] : old->outputs) ledger.state.outputs[id] = newer(output, *old);
  for (const auto& [key, answer] : old->answers) {
    ledger.state.answers[{newer(key.first), key.second}] = {.pressed = answer.pressed,
                                                            .tick = answer.tick,
                                                            .result = answer.result,
                                                            .reason = answer.reason,
                                                            .frame = answer.frame,
                                                            .warnings = {.no_signal = answer.no_signal}};
  }
  return ledger;
}

std::optional<Switch> read_cut(Bytes bytes) {
  const auto cut = unpack<OldCut>(bytes);
  return cut ? std::optional(newer(*cut)) : std::nullopt;
}

}  // namespace framelock::format1
