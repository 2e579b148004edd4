#include "schedule/applicant.h"

#include <set>

namespace framelock::schedule {
namespace {

/// The store whose ticket has been replaced may start again at any time, beside either of the stayers. So
/// both their disks must be able to tell it.
bool have_stayers_saved(const Callers& callers, const Ledger& ledger, int place) {
  std::set<int> stayers;
  for (const Caller* caller : callers.current()) {
    const Standing& theirs = caller->standing;
    if (!theirs.starting && theirs.generation == ledger.generation && theirs.place != place &&
        theirs.saved > ledger.state.seats[place].claimed)
      stayers.insert(theirs.place);
  }
  return stayers.size() == 2;
}

}  // namespace

bool Applicant::wants_ledger(const Caller& caller) const {
  return request_ && !awaits_disks_ && !caller.is_starting() &&
         caller.standing.generation == request_->generation;
}

std::optional<Ledger> Applicant::poll(const Standing& mine, const Callers& callers) {
  request_.reset();
  awaits_disks_ = false;
  const Ledger* seated = nullptr;
  for (const Caller* caller : callers.current()) {
    const Standing& theirs = caller->standing;
    if (theirs.starting || !caller->seats || theirs.generation.era < mine.era) continue;
    if (!request_ ||
        std::tie(theirs.generation, theirs.next) > std::tie(request_->generation, request_->next))
      request_ = {theirs.generation, theirs.next};
  }
  for (const Caller* caller : callers.current()) {
    const Ledger* ledger =
        request_ && !caller->is_starting() ? caller->ledger_of(request_->generation) : nullptr;
    if (ledger != nullptr && ledger->state.seats.place_of(mine.life) &&
        (seated == nullptr || ledger->next > seated->next))
      seated = ledger;
  }
  if (seated == nullptr) return std::nullopt;

  const int place = *seated->state.seats.place_of(mine.life);
  const Seat& seat = seated->state.seats[place];
  if (seat.claimed == kNoTick) return std::nullopt;
  const auto has_moved_on = [&](const Caller* caller) {
    return caller->seats && caller->standing.generation == seated->generation &&
           (*caller->seats)[place].first > seat.first;
  };
  if (std::ranges::any_of(callers.current(), has_moved_on)) return std::nullopt;
  awaits_disks_ = seat.ticket != mine.starting->ticket && !have_stayers_saved(callers, *seated, place);
  return awaits_disks_ ? std::nullopt : std::optional(*seated);
}

}  // namespace framelock::schedule
