#include "as_run/message.h"

namespace framelock {
namespace {

bool is_sound(const IndexQuery& /*query*/) { return true; }
bool is_sound(const RowRange& range) { return range.first <= range.last && range.last <= kForever; }

bool is_sound(const AsRunQuery& query) {
  const AsRunSearch& search = query.search;
  return is_in_log(search.from) && is_in_log(search.until) && is_in_log(search.filed_from) &&
         (!query.after || is_in_log(query.after->first)) && query.most > 0 && query.most <= kMaxAsRunPage &&
         std::max({search.outputs.size(), search.sources.size(), search.operators.size()}) <=
             kMaxSearchedNames;
}

bool is_sound(const RowRuns& runs) {
  RowNumber free_from = 1;
  return std::ranges::all_of(runs, [&](const RowRun& run) {
    return run.first >= std::exchange(free_from, run.last + 2) && run.first <= run.last &&
           run.last <= kForever && is_in_log(run.first_time) && is_in_log(run.last_time);
  });
}

bool is_sound(const AsRunQuestion& question) {
  return std::visit([](const auto& what) { return is_sound(what); }, question.what);
}

bool is_sound(const AsRunAnswer& answer) {
  const auto has_sound_runs = [](const auto& held) {
    return is_sound(held.second.rows) && is_sound(held.second.sure);
  };
  return std::ranges::all_of(answer.page.entries, [](const AsRun& row) { return is_well_formed(row); }) &&
         is_in_log(answer.time.value_or(ShowTime())) &&
         (!answer.page.reached || is_in_log(answer.page.reached->first)) &&
         (!answer.index || (is_well_formed(answer.index->volumes) &&
                            std::ranges::all_of(answer.index->holdings.volumes, has_sound_runs)));
}

}  // namespace

bool is_well_formed(const AsRun& row) {
  return is_in_log(row.time) && row.dated_ahead >= 0ns && row.dated_ahead <= kEndOfTime - row.time &&
         row.number > 0 && row.number <= kForever && row.sound_levels <= row.sources.size() &&
         Rate::parse(row.production.rate.to_string());
}

bool is_well_formed(const Volumes& volumes) {
  return std::ranges::all_of(volumes, [](const auto& each) {
    const auto& [id, volume] = each;
    return id == volume.head.id && is_well_formed(volume.head) && volume.expired <= kForever &&
           is_in_log(volume.over_by.value_or(ShowTime())) &&
           is_in_log(volume.removed_at.value_or(ShowTime())) &&
           std::ranges::all_of(volume.expiries, [](const auto& expiry) { return expiry.second <= kForever; });
  });
}

bool is_well_formed(const AsRunMessage& message) {
  return std::visit([](const auto& what) { return is_sound(what); }, message.what);
}

}  // namespace framelock
