#include "schedule/cold_start.h"

#include <utility>

#include "schedule/retime.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

/// Makes `tick` the next, though the schedule has run past it. Each output stays on its last cameras, with
/// its previews, its lock and the bookings that have yet to air. Commands are forgotten.
void wind_back(Ledger& ledger, FrameNumber tick) {
  ScheduleState& state = ledger.state;
  for (auto& [id, output] : state.outputs) {
    // A live take that had yet to land is meant for now, and not for when time has caught up.
    for (const auto& [frame, cut] : std::exchange(output.cuts, {}))
      output.cuts[frame >= ledger.next && cut.is_booking() ? frame : 0] = cut;
    std::erase_if(output.previews, [](const Previewed& preview) { return preview.until != kForever; });
    for (Previewed& preview : output.previews) {
      preview.warm_from = tick;
      preview.id.sequence = 0;  // A desk numbers commands by the time, so all to come would seem older.
    }
    output.warm_from = std::min(output.warm_from, tick);
    output.first_frame = std::min(output.first_frame, tick);
  }
  state.answers.clear();
  state.turns.clear();
  state.last_commands = {};
  state.remembers = tick;
  ledger.age_at_first = ledger.point().age;
  ledger.first = ledger.next = tick;
}

}  // namespace

VolumeId volume_of(const Generation& generation) {
  const Buffer name = encode(generation);  // Its draw is random.
  return VolumeId{XXH64(name.data(), name.size(), 0)};
}

bool begin_generation(Ledger& ledger, const Generation& fresh, Rate rate, FrameNumber first) {
  const ShowTime now = rate.capture(first);
  begin_volume(ledger.state, volume_of(fresh), ledger.next, now);
  note_dark_bookings(ledger.state, ledger.next, now);
  VolumeHead& volume = ledger.state.log.volumes.back();
  volume.era = fresh.era;
  // An order may start from a disk that lags or is empty, so the volume before may have gone on elsewhere.
  if (ledger.generation.era != fresh.era && was_ordered(fresh.era)) volume.previous = kUnknownVolume;
  // Its outputs begin afresh, and the routers that have their earlier rows may be away for long.
  if (volume.previous == kUnknownVolume && ledger.state.outputs.empty())
    ledger.state.log.follows_another_log = true;
  // A longer delay puts `first` among the ticks that have been committed.
  const FrameNumber numbered_until = std::max(ledger.next, ledger.state.rate.frame_from(now));
  if (ledger.state.rate != rate) retime(ledger, rate, numbered_until - 1);
  const bool is_far_ahead = ledger.next > first + rate.frames_in(kFurthestAhead);
  if (is_far_ahead) wind_back(ledger, first);
  ledger.begin(fresh, std::max(first, ledger.next));
  return is_far_ahead;
}

std::optional<ShowTime> resumed_from(const Ledger& ledger) {
  const ScheduleState& state = ledger.state;
  if (state.log.volumes.empty() || ledger.next > ledger.first + state.rate.frames_in(30s))
    return std::nullopt;
  // An earlier release's schedule has no log that says when.
  return ledger.ancestors.empty() ? ShowTime() : std::max(state.log.volumes.back().from, ShowTime(1s));
}

}  // namespace framelock::schedule
