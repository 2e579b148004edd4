#include "io/as_run_folder.h"

#include <fcntl.h>
#include <fmt/chrono.h>

#include <ranges>

#include "io/descriptor.h"
#include "show/private_file.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr Duration kDay = 24h;
/// A search begins no further day once it has looked at this many cuts, so that it is answered in time.
constexpr std::int64_t kMaxCutsSearched = 300'000;

std::optional<ShowTime> day_in(const fs::path& file) {
  std::tm date{};
  const std::string name = file.filename();
  const char* rest = strptime(name.c_str(), "%F.db", &date);
  if (rest == nullptr || *rest != '\0' || date.tm_year < 70 || date.tm_year > 320) return std::nullopt;
  return ShowTime(std::chrono::seconds(timegm(&date)));
}

}  // namespace

AsRunFolder::AsRunFolder(fs::path path) : path_(std::move(path)) {
  std::error_code none_yet;
  for (const auto& file : fs::directory_iterator(path_, none_yet)) {
    if (const auto day = day_in(file)) days_.insert(*day);
  }
}

fs::path AsRunFolder::file_of(ShowTime day) const {
  return path_ / fmt::format("{:%F}.db", fmt::gmtime(day.time_since_epoch() / 1s));
}

void AsRunFolder::use(ShowTime day, const std::function<void(AsRunDay&)>& work) {
  const fs::path file = file_of(day);
  days_.insert(day);
  if (!open_.contains(day))
    std::erase_if(open_, [&](const auto& other) { return other.first != *days_.rbegin(); });
  try {
    work(open_.try_emplace(day, file, day).first->second);
  } catch (const CorruptStore& error) {
    open_.erase(day);
    days_.erase(day);
    ++days_lost_;
    fs::remove(file.string() + "-wal");
    fs::rename(file, file.string() + ".corrupt");
    throw std::runtime_error(fmt::format("{} was corrupt: {}", file.string(), error.what()));
  } catch (const std::runtime_error& error) {
    open_.erase(day);
    throw std::runtime_error(fmt::format("{}: {}", file.string(), error.what()));
  }
}

void AsRunFolder::consult(ShowTime day, const std::function<void(AsRunDay&)>& work) {
  use(day, [&](AsRunDay& file) {
    try {
      work(file);
    } catch (const CorruptStore& error) {
      file.verify_whole();
      throw std::runtime_error(error.what());
    }
  });
}

void AsRunFolder::add(std::vector<AsRun> entries) {
  fs::create_directories(path_);
  std::ranges::sort(entries, std::less(), &AsRun::place);
  for (auto first = entries.begin(); first != entries.end();) {
    const ShowTime day = day_of(first->time);
    const auto end = std::ranges::lower_bound(first, entries.end(), day + kDay, std::less(), &AsRun::time);
    use(day, [&](AsRunDay& file) { file.add({first, end}); });
    first = end;
  }
}

AsRunPage AsRunFolder::read(const AsRunQuery& query) {
  const auto [low, high] = query.bounds();
  AsRunPage page;
  if (low >= high) return page;
  std::vector<ShowTime> days(days_.lower_bound(day_of(low.first)), days_.upper_bound(high.first));
  if (query.newest_first) std::ranges::reverse(days);
  std::int64_t searched = 0;
  for (const ShowTime day : days) {
    consult(day, [&](AsRunDay& file) { searched += file.read(query, page.entries); });
    // The edge of the day. No output has the id that would put a cut there and in the next day too.
    const AsRunPlace edge = query.newest_first ? AsRunPlace(day, Id{}) : AsRunPlace(day + kDay, Id{});
    if (page.entries.size() == query.most) {
      page.reached = page.entries.back().place();
    } else if (searched >= kMaxCutsSearched && edge != query.after) {
      page.reached = edge;
    }
    if (page.reached) break;
  }
  return page;
}

HourSummaries AsRunFolder::summarize(ShowTime until) {
  HourSummaries hours;
  for (auto day = days_.lower_bound(until); hours.empty() && day != days_.begin();)
    consult(*--day, [&](AsRunDay& file) { hours = file.summarize(until); });
  for (auto& [key, hour] : hours) hour.is_inherited = fs::exists(mark_of(day_of(key.first)));
  return hours;
}

void AsRunFolder::mark_inherited(ShowTime day) {
  fs::create_directories(path_);
  const std::string mark = mark_of(day);
  const Descriptor made(checked(::open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644), mark));
  sync_folder(path_);
}

void AsRunFolder::expire_a_day(ShowTime before, Inherited inherited) {
  const auto oldest = std::ranges::find_if(
      days_, [&](ShowTime day) { return inherited == Inherited::kExpires || !fs::exists(mark_of(day)); });
  if (oldest == days_.end() || *oldest + kDay > before) return;
  const ShowTime day = days_.extract(oldest).value();
  open_.erase(day);
  fs::remove(file_of(day).string() + "-wal");
  fs::remove(file_of(day));
  fs::remove(mark_of(day));
}

void AsRunFolder::scrub() {
  const auto later = days_.lower_bound(scrubbed_);
  if (later == days_.begin()) {
    scrubbed_ = kEndOfTime;
    return;
  }
  const ShowTime day = *std::prev(later);
  scrubbed_ = std::min(scrubbed_, day + kDay) - 1h;
  use(day, [&](AsRunDay& file) { file.verify(scrubbed_); });
}

}  // namespace framelock
