#include "as_run/memory_log.h"

#include <boost/range/adaptor/reversed.hpp>

namespace framelock {

void MemoryLog::add(AsRun row) {
  if (holdings_) holdings_->add(row);
  const auto [held, is_new] = rows_.try_emplace({row.place(), row.volume});
  if (is_new || (held->second.is_guess && !row.is_guess)) held->second = std::move(row);
}

void MemoryLog::erase(const AsRun& row) {
  rows_.erase({row.place(), row.volume});
  holdings_.reset();
}

const Holdings& MemoryLog::holdings() const {
  if (holdings_) return *holdings_;
  holdings_.emplace();
  for (const auto& [key, row] : rows_) holdings_->add(row);
  return *holdings_;
}

AsRunPage MemoryLog::read(const AsRunQuery& query) const {
  AsRunPage page;
  const auto [low, high] = query.bounds();
  if (low >= high) return page;
  constexpr VolumeId kLastVolume{std::numeric_limits<std::uint64_t>::max()};
  auto first = rows_.upper_bound({low, kLastVolume});
  for (auto end = rows_.lower_bound({high, {}}); first != end;) {
    const AsRun& row = (query.newest_first ? --end : first++)->second;
    if (query.search.matches(row) && !add_to_page(page, query, row)) break;
  }
  return page;
}

std::vector<AsRun> MemoryLog::read_range(const RowRange& range) const {
  std::vector<AsRun> found;
  if (!range.is_partly_in(holdings())) return found;
  for (const auto& [key, row] : boost::adaptors::reverse(rows_)) {
    if (row.volume == range.volume && row.number >= range.first && row.number <= range.last)
      found.push_back(row);
    if (found.size() == kMaxAsRunPage) break;
  }
  return found;
}

AsRunPage join_pages(AsRunPage one, AsRunPage other, const AsRunQuery& query) {
  if (other.entries.empty()) return one;
  // Neither may be read beyond the other's end, and a page in memory never ends short of `most`.
  MemoryLog both;
  for (AsRunPage* part : {&one, &other}) {
    for (AsRun& row : part->entries) {
      if (!one.reached || !query.precedes(*one.reached, row.place())) both.add(std::move(row));
    }
  }
  AsRunPage page = both.read(query);
  if (!page.reached) page.reached = one.reached;
  if (!page.reached) page.reached = other.reached;
  return page;
}

}  // namespace framelock
