#include "schedule/log_numbers.h"

#include <boost/range/adaptor/reversed.hpp>

#include "schedule/machine.h"
#include "show/show.h"

namespace framelock {
namespace {

/// Longer than a router can be behind and still offer a batch, so whichever offers one has seen the rows that
/// it pushes out.
constexpr Duration kRowsStay = 3s;
static_assert(kRowsStay <= kHistory, "a cut is counted before it is forgotten");
/// Routers remember the older ones.
constexpr std::size_t kMaxVolumes = 16;
/// Room, among the places of rows that are dated ahead, for those that were numbered but never saved.
constexpr RowNumber kUnsavedRows = kMaxCuts;

/// A row to come, in the order of numbering.
struct Due {
  FrameNumber frame = 0;
  bool is_notice = false;
  Id output{};

  auto operator<=>(const Due&) const = default;
};

std::vector<Due> due_between(const ScheduleState& state, ShowTime since, FrameNumber tick) {
  std::vector<Due> due;
  // Frame 0 has an output's initial sources, which nobody cut to.
  const FrameNumber from = std::max<FrameNumber>(state.rate.frame_from(since), 1);
  for (const auto& [id, output] : state.outputs) {
    for (auto cut = output.cuts.lower_bound(from); cut != output.cuts.end() && cut->first < tick; ++cut)
      due.push_back({cut->first, false, id});
    const LoggedOutput* logged = lookup(state.log.outputs, id);
    if (logged != nullptr && logged->notice && logged->notice->frame >= from && logged->notice->frame < tick)
      due.push_back({logged->notice->frame, true, id});
  }
  std::ranges::sort(due);
  return due;
}

NumberedRow row_of(const ScheduleState& state, const Due& due, RowNumber number) {
  const OutputState& output = state.outputs.at(due.output);
  const Switch& cut = cut_in_force(output.cuts, due.frame)->second;
  const LoggedOutput* logged = lookup(state.log.outputs, due.output);
  const VolumeHead& volume = state.log.volumes.back();
  NumberedRow row{
      .volume = volume.id,
      .number = number,
      .frame = due.frame,
      .rate = state.rate,
      .output = due.output,
      .sources = cut.cameras,
      .sound_levels = output.sound_levels,
      .file = state.adoption.file_at(std::max(due.frame, logged != nullptr ? logged->added_from : 0)),
      .under = cut.under};
  if (due.is_notice) {
    row.cause = logged->notice->cause;
    row.id.sequence = static_cast<std::uint64_t>(logged->notice->unsure_from);
    return row;
  }
  row.cause = cut.fallback ? RowCause::kFallback : cut.exact ? RowCause::kExactTake : RowCause::kTake;
  row.operator_name = cut.operator_name;
  row.id = cut.id;
  return row;
}

/// Of two on their way, one is enough to say what is on air afterwards.
void give_notice(LoggedOutput& logged, FrameNumber frame) {
  if (!logged.notice) logged.notice = {frame};
}

/// Gives each volume that has run past `to` its places just before it, in order.
void note_wind_back(std::vector<VolumeHead>& volumes, ShowTime to) {
  ShowTime free_until = to;
  for (VolumeHead& volume : boost::adaptors::reverse(volumes)) {
    if ((volume.wind_back ? volume.wind_back->to : volume.until) <= to) continue;
    free_until -= Duration(volume.rows + kUnsavedRows);
    volume.wind_back = {to, free_until};
  }
}

}  // namespace

ShowTime NumberedRow::time() const {
  return rate.capture(frame) + (cause == RowCause::kRestart ? 1ns : cause == RowCause::kShowFile ? 2ns : 0ns);
}

std::vector<NumberedRow> count_rows(const ScheduleState& state, VolumeHead& head, FrameNumber tick) {
  std::vector<NumberedRow> rows;
  for (const Due& due : due_between(state, head.until, tick))
    head.last_row = rows.emplace_back(row_of(state, due, ++head.rows)).time();
  head.until = std::max(head.until, state.rate.capture(std::min(tick, state.rate.frame_at(kEndOfTime))));
  return rows;
}

void number_rows(ScheduleState& state, FrameNumber tick) {
  LogNumbers& log = state.log;
  if (log.volumes.empty()) return;
  for (NumberedRow& row : count_rows(state, log.volumes.back(), tick)) {
    LoggedOutput& logged = log.outputs[row.output];
    logged.has_row = true;
    if (row.cause == RowCause::kRestart || row.cause == RowCause::kShowFile) logged.notice.reset();
    log.recent.push_back(std::move(row));
  }
}

void forget_seen_rows(ScheduleState& state, FrameNumber tick) {
  const FrameNumber seen_until = std::max<FrameNumber>(tick - state.rate.frames_in(kRowsStay), 0);
  number_rows(state, seen_until);
  // A generation's routers see the rows that it inherits only once it has started.
  std::erase_if(state.log.recent, [&](const NumberedRow& row) {
    const VolumeHead& volume = state.log.volumes.back();
    const ShowTime shown = row.volume == volume.id ? std::max(row.time(), volume.started) : volume.started;
    return shown < state.rate.capture(seen_until);
  });
}

void note_outputs(ScheduleState& state, FrameNumber tick, bool follows_another_log) {
  LogNumbers& log = state.log;
  log.follows_another_log |= follows_another_log;
  for (const auto& [id, output] : state.outputs) {
    LoggedOutput& logged = log.outputs[id];
    const bool is_afresh = std::exchange(logged.first_frame, output.first_frame) != output.first_frame;
    if (is_afresh) logged.notice.reset();
    if (logged.has_row ? is_afresh : log.follows_another_log)
      give_notice(logged, std::max(tick, output.first_frame));
  }
}

void note_adoption(ScheduleState& state, const Adopt& adopt) {
  const FrameNumber frame = state.adoption.files.rbegin()->first;
  for (const auto& [id, output] : state.outputs) {
    LoggedOutput& logged = state.log.outputs[id];
    const SoundRules* named = lookup(adopt.sounds, id);
    const SoundRules sound = named != nullptr ? *named : SoundRules{};
    if (logged.file == 0 || logged.first_frame != output.first_frame) {
      logged.added_from = frame;
    } else if (logged.sound != sound.digest && logged.file != sound.are_as_in_file) {
      if (logged.notice && logged.notice->cause == RowCause::kShowFile) logged.notice.reset();
      give_notice(logged, frame);
    }
    logged.file = adopt.file;
    logged.sound = sound.digest;
  }
}

void begin_volume(ScheduleState& state, VolumeId id, FrameNumber saved, ShowTime now) {
  LogNumbers& log = state.log;
  number_rows(state, saved);

  VolumeHead volume{.id = id, .root = id, .started = now};
  if (!log.volumes.empty()) {
    volume.previous = log.volumes.back().id;
    volume.root = log.volumes.back().root;
    volume.until = log.volumes.back().until;
  }
  volume.from = state.outputs.empty() ? now : std::min(volume.until, now);
  if (log.volumes.size() == kMaxVolumes) log.volumes.erase(log.volumes.begin());
  log.volumes.push_back(volume);

  for (const auto& output : state.outputs) {
    // If the last generation committed nothing, its own notice still waits, and knows of an earlier doubt.
    std::optional<DueNotice>& notice = log.outputs[output.first].notice;
    const bool still_waits = notice && notice->cause == RowCause::kRestart;
    notice = {kForever, RowCause::kRestart, still_waits ? notice->unsure_from : saved};
  }
  const std::size_t aired = log.recent.size();
  number_rows(state, state.rate.frame_from(now));
  for (NumberedRow& row : std::span(log.recent).subspan(aired))
    row.is_off_air = row.frame >= saved && state.outputs.at(row.output).cuts.at(row.frame).is_booking();
}

void start_volume(ScheduleState& state, FrameNumber first_tick) {
  LogNumbers& log = state.log;
  if (log.volumes.empty()) return;
  const ShowTime start = state.rate.capture(first_tick);
  // At another rate, the first tick may be a little before the end of the last frame that was numbered.
  if (log.volumes.back().until > start + kMaxLead) {
    note_wind_back(log.volumes, start);
    log.volumes.back().wind_back.reset();
  }
  log.volumes.back().until = log.volumes.back().started = start;
  for (const auto& [id, output] : state.outputs) {
    LoggedOutput& logged = log.outputs[id];
    logged.first_frame = output.first_frame;
    logged.added_from = 0;
    if (!logged.notice) continue;
    logged.notice->frame = first_tick;
    logged.notice->unsure_from = std::min(logged.notice->unsure_from, first_tick);
  }
}

bool is_well_formed(const VolumeHead& head) {
  const WindBack wind_back = head.wind_back.value_or(WindBack());
  return head.rows <= kForever &&
         std::ranges::all_of(
             std::array{head.from, head.started, head.until, head.last_row, wind_back.to, wind_back.filed_at},
             is_in_log);
}

bool is_well_formed(const LogNumbers& log) {
  const auto is_sound = [](const NumberedRow& row) {
    return Rate::parse(row.rate.to_string()) && row.frame >= 0 && row.frame < row.rate.frame_at(kEndOfTime) &&
           row.sound_levels <= row.sources.size();
  };
  return std::ranges::all_of(log.volumes, [](const VolumeHead& head) { return is_well_formed(head); }) &&
         (log.recent.empty() || !log.volumes.empty()) && std::ranges::all_of(log.recent, is_sound) &&
         std::ranges::all_of(log.outputs, [](const auto& output) {
           return is_frame(output.second.notice.value_or(DueNotice()).frame);
         });
}

}  // namespace framelock
