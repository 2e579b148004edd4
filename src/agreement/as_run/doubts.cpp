#include "as_run/doubts.h"

#include "wire/codec.h"

namespace framelock {
namespace {

/// A tick that is further behind its frame has not aired on it, whatever the receivers' windows.
constexpr Duration kLateAfter = 200ms;
/// Routers that stop together have saved much the same, and nodes get a version within this of each other.
constexpr Duration kAtOnce = 1s;
/// Rows are logged long before this.
constexpr Duration kLateTicksKept = 1min;
constexpr std::size_t kMostVolumes = 256;

/// A copy of the store would not know whether the original went on.
std::string record_name() { return std::string(kOriginalsRecords) + "as-run/followed-until"; }

}  // namespace

RowDoubts::RowDoubts(Records& records)
    : records_(records),
      followed_until_(decode<std::map<VolumeId, ShowTime>>(records.get(record_name()).value_or(Buffer()))
                          .value_or(std::map<VolumeId, ShowTime>())) {}

/// Every node drops a level as it gets the file, with the frames that are still on their way.
void RowDoubts::on_show(const Show& before, const Show& after, ShowTime now) {
  std::erase_if(ticks_, [&](const auto& each) { return !after.productions.contains(each.first); });
  std::erase_if(levels_stopped_, [&](const auto& each) { return !after.outputs.contains(each.first); });
  for (const auto& [id, flow] : before.output_flows) {
    if (flow.essence != Essence::kSound || after.output_flows.contains(id) ||
        !after.outputs.contains(flow.output))
      continue;
    const Output& output = before.outputs.at(flow.output);
    Duration window{};
    for (const Delivery& delivery : output.deliveries) window = std::max(window, delivery.window);
    levels_stopped_[output.id] =
        before.productions.at(output.production).first_due_from(before.rate, now - window - kAtOnce);
  }
}

void RowDoubts::note_ticks(const Production& production, const schedule::Ledger& ledger, ShowTime now) {
  const VolumeHead& volume = ledger.state.log.volumes.back();
  const Rate rate = ledger.state.rate;
  Ticks& ticks = ticks_[production.id];
  if (ticks.volume != volume.id) ticks = {volume.id, rate.frame_from(volume.started)};
  if (ledger.next <= ticks.next) return;
  const FrameNumber first = std::exchange(ticks.next, ledger.next);
  const FrameNumber overdue = std::min(ledger.next, production.first_due_from(rate, now - kLateAfter));
  if (first < overdue) ticks.late[first] = overdue;
  while (!ticks.late.empty() && ticks.late.begin()->second < first - rate.frames_in(kLateTicksKept))
    ticks.late.erase(ticks.late.begin());

  followed_until_[volume.id] = rate.capture(ledger.next);
  if (followed_until_.size() > kMostVolumes)
    followed_until_.erase(
        std::ranges::min_element(followed_until_, {}, [](const auto& each) { return each.second; }));
}

void RowDoubts::close() {
  if (!followed_until_.empty()) records_.put(record_name(), encode(followed_until_), {});
}

bool RowDoubts::saw_the_end(VolumeId volume, ShowTime saved) const {
  const ShowTime* until = lookup(followed_until_, volume);
  return until != nullptr && *until >= saved - kAtOnce;
}

void RowDoubts::mark(Id production, const LogNumbers& log, const NumberedRow& numbered, AsRun& row) {
  if (row.cause == RowCause::kShowFile) {
    if (const auto stopped = levels_stopped_.extract(numbered.output))
      row.id.sequence = static_cast<std::uint64_t>(std::min(stopped.mapped(), numbered.frame));
  } else if (row.is_off_air) {
    // Routers whose disks have hung go on airing, and leave the same disks as those that lost power then.
    const auto volume = std::ranges::find(log.volumes, row.volume, &VolumeHead::id);
    row.is_guess |= volume == log.volumes.end() || !saw_the_end(volume->previous, volume->from);
  } else if (const Ticks* ticks = lookup(ticks_, production);
             row.cause == RowCause::kExactTake && ticks != nullptr && ticks->volume == row.volume) {
    const auto later = ticks->late.upper_bound(numbered.frame);
    if (later != ticks->late.begin() && numbered.frame < std::prev(later)->second)
      row.is_off_air = row.is_guess = true;
  }
}

}  // namespace framelock
