#include "media/route.h"

#include "media/packet.h"

namespace framelock {

void Route::lay_lanes(const std::vector<Way>& ways, Id stream, Duration budget) {
  for (const bool is_blind : {false, true}) {
    for (const auto& [peer, link] : ways) {
      for (Path path = 0; path <= kMaxPaths; ++path) {
        const PathHealth& health = link.paths[path];
        if (!(is_blind ? health.delay > 0ms : health.up) || health.delay >= budget) continue;
        lanes.push_back(Lane::to(*peer, path, health.address, stream));
        quickest = std::min(quickest, health.delay);
      }
    }
    if (!lanes.empty()) return;
  }
}

std::vector<Id> Route::peers() const {
  std::vector<Id> all;
  for (const Lane& lane : lanes) {
    if (all.empty() || all.back() != lane.peer) all.push_back(lane.peer);
  }
  return all;
}

std::vector<Id> holders_of(const Site& hub, Id camera) {
  // With three, a dead router takes a third of the packets, which a code of twice the size rides out.
  constexpr std::size_t kHolders = 3;
  std::vector<Id> holders = hub.routers;
  if (holders.size() <= kHolders) return holders;
  // Rendezvous hashing, so that adding a router moves few cameras.
  std::ranges::partial_sort(holders, holders.begin() + kHolders, {}, [&](Id router) {
    return XXH32(&router, sizeof router, static_cast<std::uint32_t>(camera));
  });
  holders.resize(kHolders);
  return holders;
}

bool is_light(const Show& show, Id stream) {
  const Camera* camera = lookup(show.cameras, stream);
  return camera != nullptr &&
         bytes_in(camera->mbps, show.rate.period()) <= static_cast<double>(symbol_bytes(show));
}

std::vector<Id> holders_of(const Show& show, Id hub, const Want& want) {
  const Production* production = lookup(show.productions, want.production);
  if (production == nullptr || !is_light(show, want.stream))
    return holders_of(show.sites.at(hub), want.stream);
  std::vector<Id> holders;
  std::ranges::copy_if(show.sites.at(hub).routers, std::back_inserter(holders),
                       [&](Id router) { return std::ranges::count(production->routers, router) > 0; });
  return holders;
}

}  // namespace framelock
