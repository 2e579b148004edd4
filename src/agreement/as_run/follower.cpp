#include "as_run/follower.h"

namespace framelock {

LogFollower::News LogFollower::follow(const ScheduleState& state, FrameNumber confirmed) {
  const LogNumbers& log = state.log;
  const VolumeHead& volume = log.volumes.back();
  const ShowTime until = state.rate.capture(confirmed + 1);
  News news{.has_skipped = head_.id != volume.id};
  if (!news.has_skipped && until <= head_.until) return news;
  if (!news.has_skipped && head_.until >= volume.until) return {count_rows(state, head_, confirmed + 1)};
  const RowNumber seen = news.has_skipped ? 0 : head_.rows;
  head_ = volume;
  head_.until = std::min(until, volume.until);

  const auto is_seen = [&](const NumberedRow& row) { return row.volume != volume.id || row.number <= seen; };
  const auto unseen = std::ranges::partition_point(log.recent, is_seen);
  // Those of earlier generations may have reached no log before the power went.
  if (news.has_skipped) news.rows.assign(log.recent.begin(), unseen);
  news.has_skipped |= (unseen != log.recent.end() ? unseen->number - 1 : volume.rows) > seen;
  for (const NumberedRow& row : std::span(unseen, log.recent.end())) {
    if (row.time() >= until) {
      head_.rows = row.number - 1;
      return news;
    }
    news.rows.push_back(row);
  }
  std::ranges::move(count_rows(state, head_, confirmed + 1), std::back_inserter(news.rows));
  return news;
}

}  // namespace framelock
