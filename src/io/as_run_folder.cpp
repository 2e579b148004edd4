#include "io/as_run_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <boost/range/adaptor/reversed.hpp>

#include "as_run/refiling.h"
#include "io/descriptor.h"
#include "show/private_file.h"
#include "show/show.h"
#include "time/calendar.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr Duration kDay = 24h;
/// A search begins no further day once it has looked at this many cuts, so that it is answered in time.
constexpr std::uint64_t kMaxCutsSearched = 300'000;
/// The whole log waits this long for a file that cannot be read.
constexpr Duration kReadPatience = 10s;

/// A want of memory or descriptors says nothing of the file.
bool is_unreadable(const fs::path& file) {
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return errno == EIO || errno == EACCES;
  const Descriptor opened(descriptor);
  char byte = 0;
  return pread(descriptor, &byte, 1, 0) < 0;
}

std::optional<ShowTime> day_in(const fs::path& file) {
  const auto day = file.extension() == ".db" ? read_date(file.stem().string()) : std::nullopt;
  return day ? std::optional(ShowTime(day->time_since_epoch())) : std::nullopt;
}

/// Whether the file has rows of that day. One of an older format is migrated only if it has.
bool has_rows_of(const fs::path& file, ShowTime day) try {
  return std::ranges::any_of(AsRunDay(file, day).holdings().volumes, [&](const auto& volume) {
    return !volume.second.rows.empty() && day_of(volume.second.rows.front().first_time) == day;
  });
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

AsRunFolder::AsRunFolder(fs::path path) : path_(std::move(path)) {
  std::error_code none_yet;
  for (const auto& file : fs::directory_iterator(path_, none_yet)) {
    if (const auto day = day_in(file)) days_[*day];
  }
}

fs::path AsRunFolder::file_of(ShowTime day) const {
  return path_ / (date_text(std::chrono::sys_seconds(day.time_since_epoch() / 1s * 1s)) + ".db");
}

void AsRunFolder::note(ShowTime day, Holdings held) {
  const bool is_inherited = fs::exists(mark_of(day));
  for (auto& [volume, rows] : held.volumes) rows.is_inherited = is_inherited;
  std::optional<Holdings>& known = days_[day];
  if (known && !held.has_the_rows_of(*known)) ++losses_;
  known = std::move(held);
  ++changes_;
}

void AsRunFolder::drop(ShowTime day) {
  open_.erase(day);
  closed_.erase(day);
  days_.erase(day);
  ++losses_;
  ++changes_;
}

/// A file that is lost is still seen to be, once it is closed.
void AsRunFolder::close(ShowTime day) {
  const auto open = open_.find(day);
  if (open == open_.end()) return;
  const bool was_lost = open->second.is_lost();
  open_.erase(open);
  KeptFile& closed = closed_.insert_or_assign(day, KeptFile(file_of(day))).first->second;
  if (was_lost) closed.give_up();
}

bool AsRunFolder::is_lost(ShowTime day) {
  if (AsRunDay* open = lookup(open_, day)) return open->is_lost();
  KeptFile* closed = lookup(closed_, day);
  return closed != nullptr && closed->is_lost();
}

void AsRunFolder::look_for_losses() {
  std::vector<ShowTime> lost;
  for (const auto& [day, held] : days_) {
    if (is_lost(day)) lost.push_back(day);
  }
  for (const ShowTime day : lost) {
    if (fs::exists(file_of(day))) continue;
    spdlog::error("{}, so the router takes that day again from the others", LostFile(file_of(day)).what());
    drop(day);
  }
  for (const ShowTime day : lost) {
    if (days_.contains(day)) use(day, [](AsRunDay& /*file*/) {});
  }
}

/// Up to release 6.0.0, a time zone that counts leap seconds gave each file the name of the day before.
void AsRunFolder::mend_names() {
  if (are_names_mended_) return;
  for (const auto days = days_; const auto& [named, held] : boost::adaptors::reverse(days)) {
    const ShowTime day = named + kDay;
    if (held || !fs::exists(file_of(named)) || has_rows_of(file_of(named), named) ||
        !has_rows_of(file_of(named), day))
      continue;
    if (fs::exists(mark_of(named))) fs::rename(mark_of(named), mark_of(day));
    // If the day has another file, `scrub` takes these rows back into that.
    fs::rename(file_of(named), file_of(day).string() + (fs::exists(file_of(day)) ? ".unreadable" : ""));
    sync_folder(path_);
    days_.erase(named);
    days_[day];
  }
  are_names_mended_ = true;
}

void AsRunFolder::use(ShowTime day, const std::function<void(AsRunDay&)>& work) {
  const fs::path file = file_of(day);
  days_[day];
  const bool was_lost = is_lost(day);
  if (was_lost) close(day);
  for (auto other = open_.begin(); !open_.contains(day) && other != open_.end();) {
    if (const ShowTime its = other++->first; its != days_.rbegin()->first) close(its);
  }
  try {
    const auto [opened, is_fresh] = open_.try_emplace(day, file, day);
    if (was_lost) opened->second.verify_whole();
    if (is_fresh) note(day, opened->second.holdings());
    work(opened->second);
    unreadable_since_.erase(day);
  } catch (const CorruptStore& error) {
    drop(day);
    fs::remove(file.string() + "-wal");
    fs::rename(file, file.string() + ".corrupt");
    throw std::runtime_error(fmt::format("{} was corrupt: {}", file.string(), error.what()));
  } catch (const std::runtime_error& error) {
    close(day);
    if (was_lost) closed_.at(day).give_up();
    note_failure(day);
    throw std::runtime_error(fmt::format("{}: {}", file.string(), error.what()));
  }
}

void AsRunFolder::note_failure(ShowTime day) {
  const std::string file = file_of(day);
  if (!is_unreadable(file) && !is_unreadable(file + "-wal")) return;
  const auto now = std::chrono::steady_clock::now();
  if (now < unreadable_since_.try_emplace(day, now).first->second + kReadPatience) return;
  const std::string aside = file + ".unreadable";
  if (fs::exists(aside)) return;  // So a new file has fared no better.
  fs::rename(file, aside);
  if (fs::exists(file + "-wal")) fs::rename(file + "-wal", aside + "-wal");
  unreadable_since_.erase(day);
  drop(day);
}

void AsRunFolder::take_back(const fs::path& file) {
  const std::optional<ShowTime> day = day_in(file.stem());
  if (!day || is_unreadable(file)) return;
  {
    AsRunDay old(file, *day);
    for (const auto& [volume, held] : old.holdings().volumes) {
      for (RowRange range{volume, 1, kForever}; range.last > 0;) {
        std::vector<AsRun> rows;
        old.read_range(range, rows);
        range.last = rows.empty() ? 0 : std::ranges::min(rows, {}, &AsRun::number).number - 1;
        add(std::move(rows));
      }
    }
    if (!holdings().holdings.has_the_rows_of(old.holdings())) return;
  }
  fs::remove(file);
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

void AsRunFolder::survey() {
  mend_names();
  for (const auto& [day, held] : days_) {
    if (!held) use(day, [](AsRunDay& /*file*/) {});
  }
}

DiskHoldings AsRunFolder::holdings() const {
  DiskHoldings all{.losses = losses_};
  for (const auto& [day, held] : days_) {
    if (held) all.holdings.add(*held);
  }
  return all;
}

void AsRunFolder::add(std::vector<AsRun> entries) {
  fs::create_directories(path_);
  std::ranges::sort(entries, std::less(), &AsRun::place);
  for (auto first = entries.begin(); first != entries.end();) {
    const ShowTime day = day_of(first->time);
    const auto end = std::ranges::lower_bound(first, entries.end(), day + kDay, std::less(), &AsRun::time);
    use(day, [&](AsRunDay& file) {
      file.add({first, end});
      note(day, file.holdings());
    });
    first = end;
  }
}

AsRunPage AsRunFolder::read(const AsRunQuery& query) {
  const auto [low, high] = query.bounds();
  AsRunPage page;
  if (low >= high) return page;
  std::vector<ShowTime> days;
  for (auto day = days_.lower_bound(day_of(low.first)); day != days_.end() && day->first <= high.first; ++day)
    days.push_back(day->first);
  if (query.newest_first) std::ranges::reverse(days);
  std::uint64_t searched = 0;
  for (const ShowTime day : days) {
    consult(day, [&](AsRunDay& file) { searched += file.read(query, page); });
    // The edge of the day. No output has the id that would put a cut there and in the next day too.
    const AsRunPlace edge = query.newest_first ? AsRunPlace(day, Id{}) : AsRunPlace(day + kDay, Id{});
    if (!page.reached && searched >= kMaxCutsSearched && edge != query.after) page.reached = edge;
    if (page.reached) break;
  }
  return page;
}

std::vector<AsRun> AsRunFolder::read_range(const RowRange& range) {
  survey();
  std::vector<AsRun> rows;
  for (const auto& [day, held] : boost::adaptors::reverse(days_)) {
    if (rows.size() < kMaxAsRunPage && range.is_partly_in(*held))
      consult(day, [&](AsRunDay& file) { file.read_range(range, rows); });
  }
  return rows;
}

/// A row is added in its new place before it leaves the old, so a power cut at worst leaves it in both.
void AsRunFolder::refile(VolumeId volume, const WindBack& wind_back, VolumeId previous) {
  for (;;) {
    std::vector<AsRun> rows = read_range(RowRange{volume, 1, kForever});
    std::erase_if(rows, [&](const AsRun& row) {
      return !row.is_ahead_of(wind_back) || day_of(row.time) != day_of(rows.front().time);
    });
    if (rows.empty()) return;
    const AsRunPlace first = rows.back().place();
    const AsRunPlace last = rows.front().place();
    const ShowTime day = day_of(first.first);
    refile_rows(rows, wind_back, previous, std::bind_front(&AsRunFolder::read_range, this));
    add(std::move(rows));
    use(day, [&](AsRunDay& file) {
      file.remove(volume, first, last);
      note(day, file.holdings());
    });
    ++losses_;
  }
}

void AsRunFolder::mark_inherited(ShowTime day) {
  fs::create_directories(path_);
  const std::string mark = mark_of(day);
  const Descriptor made(checked(::open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644), mark));
  sync_folder(path_);
  if (const auto* held = lookup(days_, day); held != nullptr && *held) note(day, **held);
}

Holdings AsRunFolder::expire_a_day(ShowTime before, Inherited inherited, const std::set<ShowTime>& spared) {
  survey();
  const auto oldest = std::ranges::find_if(days_, [&](const auto& day) {
    return !spared.contains(day.first) &&
           (inherited == Inherited::kExpires || !fs::exists(mark_of(day.first)));
  });
  if (oldest == days_.end() || oldest->first + kDay > before) return {};
  const ShowTime day = oldest->first;
  Holdings gone = *std::move(oldest->second);
  drop(day);
  fs::remove(file_of(day).string() + "-wal");
  fs::remove(file_of(day));
  fs::remove(mark_of(day));
  return gone;
}

void AsRunFolder::scrub() {
  mend_names();
  std::error_code none_yet;
  for (const fs::path& file : fs::directory_iterator(path_, none_yet)) {
    try {
      if (file.extension() == ".unreadable") take_back(file);
    } catch (const std::runtime_error&) {  // Its alarm stands, and the other days must still be checked.
    }
  }
  const auto later = days_.lower_bound(scrubbed_);
  if (later == days_.begin()) {
    scrubbed_ = kEndOfTime;
    return;
  }
  const ShowTime day = std::prev(later)->first;
  scrubbed_ = std::min(scrubbed_, day + kDay) - 1h;
  use(day, [&](AsRunDay& file) { file.verify(scrubbed_); });
}

}  // namespace framelock
