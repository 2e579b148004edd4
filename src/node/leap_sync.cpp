#include "node/leap_sync.h"

#include <fmt/core.h>

#include "wire/codec.h"

namespace framelock {
namespace {

/// Hosts take a leap second a little apart, and their reports are a little old.
constexpr Duration kSettlingTime = 5s;
constexpr std::size_t kMostLeaps = 100;

bool is_sound(const Leap& leap) {
  return leap.at >= ShowTime() && leap.at < ShowTime(250 * 365 * 24h) && leap.figure > -1h &&
         leap.figure < 1h && leap.figure % 1s == 0s;
}

/// An announced leap second counts from its moment on.
Duration figure_of(const HostUtc& host, ShowTime now) {
  return host.announced && host.announced->at <= now ? host.announced->figure : host.figure;
}

template <class T>
std::optional<T> majority_of(const std::vector<T>& votes, std::size_t voters) {
  for (const T& vote : votes) {
    if (2 * std::ranges::count(votes, vote) > static_cast<std::ptrdiff_t>(voters)) return vote;
  }
  return std::nullopt;
}

}  // namespace

LeapSync::LeapSync(Id self, Records& records) : self_(self), records_(records) {
  if (const auto record = records_.get(kRecord)) past_ = decode<Leaps>(*record).value_or(Leaps());
}

std::vector<Id> LeapSync::follow(const Show& show, ShowTime now, const HostUtc& host) {
  own_ = LeapReport{now, host};
  timekeepers_.clear();
  for (const auto& [id, node] : show.nodes) {
    if (node.timekeeper) timekeepers_.push_back(id);
  }
  std::vector<Id> others = timekeepers_;
  const bool is_timekeeper = std::erase(others, self_) > 0;
  if (is_timekeeper) {
    reports_[self_] = *own_;
    vote(now);
  }
  return others;
}

void LeapSync::vote(ShowTime now) {
  // A change that is dated ahead was noted under a wrong clock, or else the clocks are wrong now.
  const Leaps so_far(past_.begin(), past_.upper_bound(now + kSettlingTime));
  std::vector<Duration> figures;
  std::vector<std::optional<Leap>> announced;
  for (const Id timekeeper : timekeepers_) {
    const LeapReport* report = lookup(reports_, timekeeper);
    if (report == nullptr || report->at < now - kSettlingTime || report->at > now + kSettlingTime ||
        (!so_far.empty() && report->at < so_far.rbegin()->first + kSettlingTime))
      continue;
    figures.push_back(figure_of(report->host, now));
    announced.push_back(report->host.announced);
  }
  const std::optional<Duration> agreed = majority_of(figures, timekeepers_.size());
  if (agreed && (so_far.empty() || *agreed != so_far.rbegin()->second)) {
    // A change that nobody announced holds from now, since earlier frames have had their timecodes.
    const bool was_announced = coming_ && coming_->figure == *agreed && coming_->at < now + kSettlingTime;
    add({{so_far.empty() ? ShowTime() : was_announced ? coming_->at : now, *agreed}});
    coming_.reset();
  }
  if (const auto coming = majority_of(announced, timekeepers_.size());
      coming && !(coming_ && std::chrono::abs(coming_->at - now) < kSettlingTime)) {
    coming_ = *coming;
  }
}

/// Of several timekeepers' notes of one change, the earliest stands.
void LeapSync::add(const Leaps& more) {
  Leaps all = past_;
  for (const auto& [at, figure] : more) {
    if (!is_sound({at, figure})) continue;
    Duration& known = all.try_emplace(at, figure).first->second;
    known = std::min(known, figure);
  }
  Leaps kept;
  for (const auto& [at, figure] : all) {
    if (kept.empty() || figure != kept.rbegin()->second) kept[at] = figure;
  }
  while (kept.size() > kMostLeaps) kept.erase(kept.begin());
  if (std::exchange(past_, kept) != kept) records_.put(std::string(kRecord), encode(past_), {});
}

std::optional<LeapReport> LeapSync::report() const {
  return own_ ? std::optional(LeapReport{own_->at, own_->host, past_, coming_}) : std::nullopt;
}

void LeapSync::hear(Id timekeeper, const LeapReport& report) {
  if (!own_ || std::ranges::count(timekeepers_, timekeeper) == 0 ||
      !is_sound({report.at, report.host.figure}) || !is_sound(report.host.announced.value_or(Leap())) ||
      !is_sound(report.coming.value_or(Leap())))
    return;
  reports_[timekeeper] = {report.at, report.host, {}, report.coming};
  add(report.past);
  if (std::ranges::count(timekeepers_, self_) > 0) return vote(own_->at);
  // One that has just started knows of none.
  coming_.reset();
  for (const auto& [id, heard] : reports_) {
    if (heard.coming && heard.at > report.at - 2 * kSettlingTime) coming_ = heard.coming;
  }
}

Leaps LeapSync::leaps() const {
  Leaps all = past_;
  std::optional<Leap> coming = coming_;
  if (all.empty() && own_) {
    all[ShowTime()] = own_->host.figure;
    coming = own_->host.announced;
  }
  if (coming) all.emplace(coming->at, coming->figure);
  return all;
}

std::string LeapSync::trouble() const {
  const Leaps all = leaps();
  if (!own_ || all.empty()) return {};
  const Duration shows = figure_at(all, own_->at);
  const Duration hosts = own_->host.figure;
  if (hosts == shows || hosts == figure_at(all, own_->at - 2 * kSettlingTime) ||
      hosts == figure_at(all, own_->at + kSettlingTime))
    return {};
  return fmt::format(
      "The host puts TAI {} s ahead of UTC, and the timekeepers {} s. Timecodes go by theirs, but for those "
      "of this host's recordings.",
      hosts / 1s, shows / 1s);
}

}  // namespace framelock
