#include "as_run/row.h"

#include <fmt/core.h>

#include <utility>

namespace framelock {
namespace {

constexpr Id kLastId{std::numeric_limits<std::uint32_t>::max()};

/// A shuffle is worded as in "v1/mix [v1/mix:1-2; v1/anna:1]".
bool picks_from(const std::string& worded, const std::string& sound) {
  return worded.ends_with(']') && (worded.find(" [" + sound + ':') != std::string::npos ||
                                   worded.find("; " + sound + ':') != std::string::npos);
}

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
  is_superseded |= wind_back.is_superseded;
}

void add_entry(std::map<AsRunPlace, AsRun>& log, AsRun entry) {
  const auto [held, fresh] = log.try_emplace(entry.place());
  if (fresh || entry.outranks(held->second)) held->second = std::move(entry);
}

std::pair<ShowTime, ShowTime> AsRunSearch::frames_at(Rate rate) const {
  const FrameNumber end = rate.frame_at(kEndOfTime) - 1;
  return {rate.capture(std::clamp<FrameNumber>(first_frame, 0, end)),
          rate.capture(std::clamp<FrameNumber>(last_frame, 0, end) + 1)};
}

std::pair<ShowTime, ShowTime> AsRunSearch::times_at(Rate rate) const {
  const auto [first, end] = frames_at(rate);
  return {std::min(std::max(from, first), filed_from), std::min(until, end)};
}

bool AsRunSearch::matches(const AsRun& entry) const {
  const auto has = [](const std::vector<NameOfTheDay>& wanted, const NameOfTheDay& thing) {
    return std::ranges::any_of(wanted, [&](const auto& one) {
      return (one.id != Id{} && one.id == thing.id) || one.name == thing.name ||
             picks_from(thing.name, one.name);
    });
  };
  const FrameNumber frame = entry.frame();
  const auto is_in_time = [&](ShowTime time) { return time >= from && time < until; };
  return entry.cause != RowCause::kBlank &&
         (is_in_time(entry.time) || is_in_time(entry.time + entry.dated_ahead)) && frame >= first_frame &&
         frame <= last_frame && (productions.empty() || productions.contains(entry.production.name)) &&
         (operators.empty() || operators.contains(entry.operator_name)) &&
         (outputs.empty() || has(outputs, entry.output)) &&
         (sources.empty() ||
          std::ranges::any_of(entry.sources, [&](const auto& source) { return has(sources, source); }));
}

std::pair<AsRunPlace, AsRunPlace> AsRunQuery::bounds() const {
  AsRunPlace low{std::min(search.from, search.filed_from) - 1ns, kLastId};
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
