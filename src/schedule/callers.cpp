#include "schedule/callers.h"

namespace framelock::schedule {
namespace {

constexpr Duration kRemembered = 1s;
/// A router that was held up may yet commit the ticks that were decided before its generation ended.
constexpr Duration kSurelyRunsAfter = 1s;
constexpr Duration kLongestBreak = 250ms;

}  // namespace

void Callers::hear(MonoTime now, Id from, const Report& report) {
  Caller& caller = callers_[{from, report.standing.life.process}];
  const bool is_as_before = caller.standing.life == report.standing.life &&
                            caller.is_starting() == report.standing.starting.has_value();
  if (report.serial < caller.serial) {
    // A ledger is long, so on a lossy link later reports overtake it.
    if (is_as_before && !report.ledger.empty()) {
      std::optional<Ledger> late = Ledger::read(report.ledger);
      if (late && (!caller.ledger || caller.ledger->point() < late->point())) caller.ledger = std::move(late);
    }
    return;
  }
  std::optional<Ledger> ledger = is_as_before ? std::move(caller.ledger) : std::nullopt;
  if (!report.ledger.empty()) ledger = Ledger::read(report.ledger);
  MonoTime commits_since = is_as_before ? caller.commits_since : MonoTime::min();
  MonoTime committed_at = is_as_before ? caller.committed_at : MonoTime::min();
  if (is_as_before && !caller.is_starting() && report.standing.next > caller.standing.next) {
    if (committed_at <= heard_after_ - kLongestBreak) commits_since = now;
    committed_at = now;
  }
  caller = {from,         report.standing, report.serial, report.heard,      report.wants_ledger,
            report.seats, report.lineage,  now,           std::move(ledger), commits_since,
            committed_at, report.label};
}

void Callers::add_ledger(Id node, const LedgerLabel& label, Ledger ledger) {
  const auto sender = std::ranges::find_if(
      callers_, [&](const auto& each) { return each.second.node == node && each.second.label == label; });
  if (sender != callers_.end()) sender->second.ledger = std::move(ledger);
}

bool Callers::is_running(const Caller& caller) const {
  return caller.committed_at > heard_after_ - kLongestBreak &&
         caller.committed_at >= caller.commits_since + kSurelyRunsAfter;
}

void Callers::expire(MonoTime now, Duration silence) {
  heard_after_ = now - silence;
  std::erase_if(callers_, [&](const auto& each) { return each.second.heard <= heard_after_ - kRemembered; });
  current_.clear();
  for (const auto& entry : callers_) {
    const Caller& caller = entry.second;
    const auto supersedes_it = [&](const auto& other) {
      return other.second.node == caller.node && other.second.heard > caller.heard;
    };
    if (is_heard(caller) || std::ranges::none_of(callers_, supersedes_it)) current_.push_back(&caller);
  }
}

void Callers::forget(Id node, std::uint64_t process) {
  if (callers_.erase({node, process}) > 0) current_.clear();
}

void Callers::forget_ledgers() {
  for (auto& [key, caller] : callers_) caller.ledger.reset();
}

const Caller* Callers::of(Id node) const {
  const auto found = std::ranges::find(current_, node, &Caller::node);
  return found == current_.end() ? nullptr : *found;
}

const Caller* Callers::of(Life life) const {
  const auto found =
      std::ranges::find(callers_, life.process, [](const auto& each) { return each.first.second; });
  return found == callers_.end() ? nullptr : &found->second;
}

std::vector<Life> Callers::lives_of(Id node) const {
  std::vector<Life> lives;
  for (const auto& [key, caller] : callers_) {
    if (caller.node == node) lives.push_back(caller.standing.life);
  }
  return lives;
}

}  // namespace framelock::schedule
