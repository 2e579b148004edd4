#include "as_run/holdings.h"

namespace framelock {
namespace {

/// The first run that ends on that number or later.
auto run_from(auto& runs, RowNumber number) {
  return std::ranges::lower_bound(runs, number, {}, &RowRun::last);
}

}  // namespace

void add_run(RowRuns& runs, RowRun run) {
  const auto first = run_from(runs, run.first - 1);
  auto end = first;
  for (; end != runs.end() && end->first <= run.last + 1; ++end) {
    run = {std::min(run.first, end->first), std::max(run.last, end->last),
           std::min(run.first_time, end->first_time), std::max(run.last_time, end->last_time)};
  }
  runs.insert(runs.erase(first, end), run);
}

bool has_row(const RowRuns& runs, RowNumber number) {
  const auto run = run_from(runs, number);
  return run != runs.end() && run->first <= number;
}

RowRuns gaps_in(RowRun whole, const RowRuns& runs) {
  RowRuns gaps;
  for (auto run = run_from(runs, whole.first - 1); run != runs.end() && whole.first <= whole.last; ++run) {
    if (run->first > whole.last + 1) break;
    if (run->first > whole.first)
      gaps.push_back({whole.first, run->first - 1, whole.first_time, run->first_time});
    whole.first = run->last + 1;
    whole.first_time = run->last_time;
  }
  if (whole.first <= whole.last) gaps.push_back(whole);
  return gaps;
}

void Holdings::add(const AsRun& row) {
  const auto [held, is_new] = volumes.try_emplace(row.volume);
  if (is_new) held->second.production = row.production;
  const RowRun run{row.number, row.number, row.time, row.time};
  add_run(held->second.rows, run);
  if (!row.is_guess) add_run(held->second.sure, run);
}

void Holdings::add(const Holdings& more) {
  for (const auto& [volume, theirs] : more.volumes) {
    HeldRows& held = volumes.try_emplace(volume, HeldRows{theirs.production}).first->second;
    for (const RowRun& run : theirs.rows) add_run(held.rows, run);
    for (const RowRun& run : theirs.sure) add_run(held.sure, run);
    held.is_inherited |= theirs.is_inherited;
  }
}

const HeldRows& Holdings::of(VolumeId volume) const {
  static const HeldRows kNone;
  const auto found = volumes.find(volume);
  return found != volumes.end() ? found->second : kNone;
}

bool Holdings::has(const AsRun& row) const {
  const HeldRows& held = of(row.volume);
  return has_row(row.is_guess ? held.rows : held.sure, row.number);
}

bool Holdings::has_the_rows_of(const Holdings& other) const {
  return std::ranges::all_of(other.volumes, [&](const auto& volume) {
    return std::ranges::all_of(
        volume.second.rows, [&](const RowRun& run) { return gaps_in(run, of(volume.first).rows).empty(); });
  });
}

bool RowRange::is_partly_in(const Holdings& holdings) const {
  const RowRuns& runs = holdings.of(volume).rows;
  const auto run = run_from(runs, first);
  return run != runs.end() && run->first <= last;
}

}  // namespace framelock
