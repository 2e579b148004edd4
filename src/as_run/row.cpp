#include "as_run/row.h"

#include <fmt/core.h>

#include <utility>

namespace framelock {
namespace {

constexpr Id kLastId{std::numeric_limits<std::uint32_t>::max()};

}  // namespace

std::string NameOfTheDay::text() const {
  return name.empty() ? fmt::format("#{:08x}", static_cast<std::uint32_t>(id)) : name;
}

bool AsRun::has_names() const {
  const auto is_nameless = [](const NameOfTheDay& thing) { return thing.name.empty(); };
  return !is_nameless(output) && std::ranges::none_of(sources, is_nameless);
}

bool AsRun::outranks(const AsRun& other) const {
  const auto rank = [](const AsRun& row) {
    return std::tuple(!row.is_off_air, row.has_names(), !row.is_guess, row.unsure_from(), row.volume);
  };
  return rank(*this) > rank(other);
}

void AsRun::file_before(const WindBack& wind_back) {
  const ShowTime filed = std::min(wind_back.filed_at + Duration(number), wind_back.to - 1ns);
  dated_ahead += std::exchange(time, filed) - filed;
}

void add_entry(std::map<AsRunPlace, AsRun>& log, AsRun entry) {
  const auto [held, fresh] = log.try_emplace(entry.place());
  if (fresh || entry.outranks(held->second)) held->second = std::move(entry);
}

std::pair<ShowTime, ShowTime> AsRunSearch::times_at(Rate rate) const {
  const FrameNumber end = rate.frame_at(kEndOfTime) - 1;
  return {std::max(from, rate.capture(std::clamp<FrameNumber>(first_frame, 0, end))),
          std::min(until, rate.capture(std::clamp<FrameNumber>(last_frame, 0, end) + 1))};
}

bool AsRunSearch::matches(const AsRun& entry) const {
  const auto has = [](const std::vector<NameOfTheDay>& wanted, const NameOfTheDay& thing) {
    return std::ranges::any_of(wanted, [&](const auto& one) {
      return (one.id != Id{} && one.id == thing.id) || one.name == thing.name;
    });
  };
  const FrameNumber frame = entry.production.rate.frame_at(entry.time);
  return entry.cause != RowCause::kBlank && entry.time >= from && entry.time < until &&
         frame >= first_frame && frame <= last_frame &&
         (productions.empty() || productions.contains(entry.production.name)) &&
         (operators.empty() || operators.contains(entry.operator_name)) &&
         (outputs.empty() || has(outputs, entry.output)) &&
         (sources.empty() ||
          std::ranges::any_of(entry.sources, [&](const auto& source) { return has(sources, source); }));
}

std::pair<AsRunPlace, AsRunPlace> AsRunQuery::bounds() const {
  AsRunPlace low{search.from - 1ns, kLastId};
  AsRunPlace high{search.until, Id{}};
  if (after && newest_first) high = std::min(high, *after);
  if (after && !newest_first) low = std::max(low, *after);
  return {low, high};
}

bool add_to_page(AsRunPage& page, const AsRunQuery& query, AsRun row) {
  if (!page.entries.empty() && page.entries.back().place() == row.place()) {
    if (row.outranks(page.entries.back())) page.entries.back() = std::move(row);
  } else if (page.entries.size() < query.most) {
    page.entries.push_back(std::move(row));
  } else {
    page.reached = page.entries.back().place();
  }
  return !page.reached;
}

}  // namespace framelock
