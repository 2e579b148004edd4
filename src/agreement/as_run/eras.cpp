#include "as_run/eras.h"

#include "catalogue/era.h"
#include "node/seatings.h"

namespace framelock {

std::map<std::string, std::uint64_t> eras_heard_of(Node& node) {
  std::map<std::string, std::uint64_t> eras;
  for (const auto& [id, production] : node.show().productions) {
    const auto hear = [&eras, &name = production.name](const Seating& seating) {
      if (seating.generation != 0 && was_ordered(seating.era)) eras[name] = std::max(eras[name], seating.era);
    };
    hear(node.seatings().of(id));
    for (const auto& peer : node.show().nodes) hear(node.seatings().known_at(peer.first, id));
  }
  return eras;
}

}  // namespace framelock
