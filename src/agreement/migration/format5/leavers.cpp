#include "migration/format5/leavers.h"

namespace framelock::format5 {

bool has_left(const schedule::Papers& papers, const schedule::Ledger& ledger, const Seating& heard) {
  const std::optional<int> place = ledger.state.seats.place_of(papers.ticket);
  if (!place || heard.generation == 0) return false;
  const schedule::Seat& seat = ledger.state.seats[*place];
  return std::ranges::count(heard.routers, seat.node) == 0 &&
         std::tie(heard.era, heard.generation, heard.since) >
             std::tie(ledger.generation.era, ledger.generation.number, seat.first);
}

}  // namespace framelock::format5
