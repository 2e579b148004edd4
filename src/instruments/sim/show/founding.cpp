#include "sim/show/founding.h"

#include "router/member_wiring.h"

namespace framelock::sim {

Disk& found_eras(Disk& disk, const Show& show, Id router) {
  const auto found = [&](Id id, std::uint64_t number, const std::array<Id, 3>& routers) {
    if (std::ranges::count(routers, router) == 0) return;
    const auto ticket_of = [](Id each) { return Ticket{static_cast<std::uint32_t>(each)}; };
    Era era{number, routers};
    std::ranges::transform(routers, era.tickets.begin(), ticket_of);
    disk.contents.schedules[id].papers.drawn = {number, ticket_of(router)};
    disk.contents.records.put(era_record(id), encode(era));
  };
  found(catalogue::kId, catalogue_era_of(1), show.catalogue);
  for (const auto& [id, production] : show.productions)
    found(id, first_era(production.added), production.routers);
  return disk;
}

}  // namespace framelock::sim
