#include "schedule/as_run.h"

#include <fmt/core.h>

#include "wire/packed.h"

namespace framelock {
namespace {

constexpr Id kLastId{std::numeric_limits<std::uint32_t>::max()};

bool is_in_log(ShowTime time) { return time >= ShowTime() && time <= kEndOfTime; }

bool is_sound(const AsRunQuery& query) {
  const AsRunSearch& search = query.search;
  return is_in_log(search.from) && is_in_log(search.until) &&
         (!query.after || is_in_log(query.after->first)) && query.most > 0 && query.most <= kMaxAsRunPage &&
         std::max({search.outputs.size(), search.sources.size(), search.operators.size()}) <=
             kMaxSearchedNames;
}

bool is_sound(const AsRunPage& page) {
  return std::ranges::all_of(page.entries, [](const AsRun& entry) {
    return is_in_log(entry.time) && entry.sound_levels <= entry.sources.size() &&
           Rate::parse(entry.production.rate.to_string());
  });
}

bool is_sound(const SummaryQuery& query) { return is_in_log(query.until); }

bool is_sound(const HourSummaries& hours) {
  return std::ranges::all_of(hours, [](const auto& hour) { return is_in_log(hour.first.first); });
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
  return std::pair(weight(), unsure_from()) > std::pair(other.weight(), other.unsure_from());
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
  return entry.time >= from && entry.time < until && entry.frame() >= first_frame &&
         entry.frame() <= last_frame &&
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

AsRunPage read_page(const std::map<AsRunPlace, AsRun>& log, const AsRunQuery& query) {
  AsRunPage page;
  const auto [low, high] = query.bounds();
  if (low >= high) return page;
  for (auto first = log.upper_bound(low), end = log.lower_bound(high); first != end && !page.reached;) {
    const AsRun& entry = (query.newest_first ? --end : first++)->second;
    if (query.search.matches(entry)) page.entries.push_back(entry);
    if (page.entries.size() == query.most) page.reached = entry.place();
  }
  return page;
}

/// Names are left out of the digest, since routers take up a rename at different moments.
void HourSummary::count(const AsRun& entry, int sign) {
  const Buffer place = pack(entry.place());
  const std::int64_t signed_weight = std::int64_t{sign} * entry.weight();
  weight += signed_weight;
  digest += signed_weight * XXH32(place.data(), place.size(), 0);
  routers = entry.production.routers;
}

/// The third router cannot cut alone. Neither of these can have come back unknown to the other, since a start
/// needs all three, so equal rosters show that neither disk has been put back to an earlier stop.
bool vouch_together(const AsRunSeal* one, const AsRunSeal* other, ShowTime end) {
  if (one == nullptr || other == nullptr) return false;
  const bool have_ended_alike =
      one->closed_under && one->closed_under == other->closed_under && one->last_cut == other->last_cut;
  return have_ended_alike || std::min(one->until, other->until) >= end;
}

bool is_well_formed(const Lineups& lineups) {
  return std::ranges::all_of(lineups, [](const auto& lineup) { return is_in_log(lineup.second.as_of); });
}

bool is_well_formed(const AsRunMessage& message) {
  return std::visit([](const auto& what) { return is_sound(what); }, message.what) &&
         is_well_formed(message.claims.past) && is_in_log(message.claims.made.value_or(ShowTime()));
}

}  // namespace framelock
