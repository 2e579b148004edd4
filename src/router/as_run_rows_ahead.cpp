#include "router/as_run_rows_ahead.h"

#include "schedule/machine.h"

namespace framelock {
namespace {

constexpr Duration kReadEvery = 1s;
/// A busy disk drops reads, so there is time for another.
constexpr Duration kReadAhead = 3 * kReadEvery;

}  // namespace

std::vector<AsRun> RowsAhead::pass(MonoTime now, ShowTime time) {
  if (now >= reading_->next_read) read(now, time);
  std::vector<AsRun> passed;
  for (auto& rows = reading_->rows; !rows.empty(); rows.pop_front()) {
    if (rows.front().production.rate.capture(rows.front().frame()) > time) break;
    passed.push_back(std::move(rows.front()));
  }
  return passed;
}

void RowsAhead::read(MonoTime now, ShowTime time) {
  reading_->next_read = now + kReadEvery;
  const AsRunQuery query{{time - kHistory, time + kReadAhead, {production_}}, false, reading_->reached};
  read_(query, [&node = node_, reading = reading_, query](AsRunPage page) {
    node.post([reading, query, page = std::move(page)](MonoTime /*now*/) {
      if (reading->reached != query.after) return;
      std::ranges::copy(page.entries, std::back_inserter(reading->rows));
      reading->reached = page.reached.value_or(query.bounds().second);
      if (page.reached) reading->next_read = MonoTime::min();
    });
  });
}

}  // namespace framelock
