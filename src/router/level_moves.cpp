#include "router/level_moves.h"

#include <fmt/core.h>

#include "schedule/cold_start.h"
#include "wire/packed.h"

namespace framelock {
namespace {

using schedule::Custody;

/// A level has no name, so it is known by its settings and by where it is sent. These are their hashes.
struct Levels {
  std::vector<Id> settings;
  std::vector<Id> addresses;
};

/// By output. It is the snapshot under `levels_key`.
struct Record {
  std::map<Id, Levels> meant;  ///< Those that the stored schedule means, while its production is marked.
  std::map<Id, Levels> last;   ///< Those of the last show file, and of outputs that starts have dropped.
};

/// Stands where a production's id would.
Id levels_key() { return id_of("sound levels of the last show file"); }

Levels levels_of(const Output& output) {
  Levels levels;
  for (const SoundLevel& level : output.sound) {
    levels.settings.push_back(
        id_of(fmt::format("{} {} {} {} {}", level.format.to_string(), static_cast<int>(level.follow),
                          level.layer, level.mix, static_cast<std::uint32_t>(level.initial))));
    std::string addresses;
    for (const Delivery& delivery : output.deliveries) {
      for (const RtpOutput& rtp : delivery.rtp) {
        if (rtp.flow == level.flow && !rtp.layers.empty()) addresses += rtp.layers.front().to_string();
      }
    }
    levels.addresses.push_back(addresses.empty() ? Id{} : id_of(addresses));
  }
  return levels;
}

/// Whether one has left its place and turned up in another. One that has only changed stays the same level.
bool has_move(const std::vector<Id>& was, const std::vector<Id>& now) {
  for (std::size_t from = 0; from < was.size(); ++from) {
    if (from >= now.size()) return true;
    if (was[from] == Id{} || now[from] == was[from]) continue;
    for (std::size_t to = 0; to < now.size(); ++to) {
      if (now[to] == was[from] && (to >= was.size() || was[to] != was[from])) return true;
    }
  }
  return false;
}

/// A stored output also has cuts that have aired, since only a later command clears those away.
bool has_breakaway_from(OutputState output, FrameNumber frame) {
  output.cuts.erase(output.cuts.begin(), cut_in_force(output.cuts, frame));
  return schedule::has_breakaway(output);
}

}  // namespace

void note_level_moves(schedule::Store& store, const Show& show, ShowTime now, bool is_start) {
  const Buffer before = store.load(levels_key()).snapshot;
  const Record old = unpack<Record>(before).value_or(Record{});
  Record record;
  // A start on a file that lacks an output may only wait, and the schedule then keeps that output.
  for (const auto& [output, levels] : old.last) {
    if (is_start && !show.outputs.contains(output)) record.last[output] = levels;
  }
  for (const auto& [id, production] : show.productions) {
    std::vector<Id> moved;
    const auto has_sound = [&](Id output) {
      return !show.outputs.at(output).sound.empty() || old.last.contains(output) ||
             old.meant.contains(output);
    };
    if (std::ranges::none_of(production.outputs, has_sound)) continue;
    const schedule::Stored stored = store.load(id);
    const bool is_marked = stored.custody == Custody::kLevelsMoved;
    for (const Id output : production.outputs) {
      const Levels levels = levels_of(show.outputs.at(output));
      if (!levels.settings.empty()) record.last[output] = levels;
      const Levels* was = is_marked ? lookup(old.meant, output) : nullptr;
      if (was == nullptr) was = lookup(old.last, output);
      if (was == nullptr ||
          (!has_move(was->settings, levels.settings) && !has_move(was->addresses, levels.addresses)))
        continue;
      record.meant[output] = *was;
      moved.push_back(output);
    }
    if (!is_start || (stored.custody != Custody::kKept && !is_marked)) continue;
    const auto ledger = moved.empty() ? std::nullopt : schedule::Ledger::restore(stored);
    const auto is_broken_away = [&](Id output) {
      const OutputState* held = lookup(ledger->state.outputs, output);
      return held != nullptr && has_breakaway_from(*held, ledger->state.rate.frame_at(now));
    };
    store.set_custody(
        id, ledger && std::ranges::any_of(moved, is_broken_away) ? Custody::kLevelsMoved : Custody::kKept);
  }
  const bool is_needless = before.empty() && record.last.empty();
  if (Buffer after = pack(record); !is_needless && after != before)
    store.save(levels_key(), {.snapshot = std::move(after)}, [] {});
}

std::vector<Id> moved_breakaways(schedule::Store& store, Id production, const ScheduleState& state,
                                 FrameNumber from) {
  std::vector<Id> outputs;
  for (const Record record = unpack<Record>(store.load(levels_key()).snapshot).value_or(Record{});
       const auto& [id, levels] : record.meant) {
    const OutputState* held = lookup(state.outputs, id);
    if (held != nullptr && has_breakaway_from(*held, from)) outputs.push_back(id);
  }
  if (!outputs.empty() && store.load(production).custody != Custody::kLevelsMoved) outputs.clear();
  return outputs;
}

void recall_levels(schedule::Store& store, const Show& last) {
  if (store.load(levels_key()).snapshot.empty()) note_level_moves(store, last, {}, false);
}

}  // namespace framelock
