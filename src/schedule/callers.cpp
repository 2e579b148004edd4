#include "schedule/callers.h"

namespace framelock::schedule {
namespace {

constexpr Duration kRemembered = 1s;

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
  caller = {from, report.standing,  report.serial, report.heard, report.wants_ledger, report.seats,
            now,  std::move(ledger)};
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
