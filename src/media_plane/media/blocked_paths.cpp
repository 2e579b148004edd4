#include "media/blocked_paths.h"

#include <fmt/core.h>

namespace framelock {
namespace {

/// Probes show a path that is down altogether sooner than this.
constexpr Duration kBlockedAfter = 4s;
constexpr Duration kIdleAfter = 2s;
constexpr Duration kLookPeriod = 250ms;

}  // namespace

void BlockedPaths::note_sent(MonoTime now, Id peer, Path path) {
  unheard_.try_emplace({peer, path}, Spell{now}).first->second.last = now;
}

Duration BlockedPaths::silence(Id peer, Path path) const {
  const Spell* spell = lookup(unheard_, std::pair(peer, path));
  return spell != nullptr ? spell->last - spell->first : 0ns;
}

void BlockedPaths::poll(MonoTime now) {
  if (now < next_look_) return;
  next_look_ = now + kLookPeriod;
  for (auto entry = unheard_.begin(); entry != unheard_.end();) {
    auto& [way, spell] = *entry;
    const LinkHealth& link = node_.link(now, way.first);
    const PathHealth& path = link.paths.at(way.second);
    spell.control = path.address;
    const bool should_arrive = path.up && link.has_time && now - spell.last < kIdleAfter;
    entry = should_arrive ? std::next(entry) : unheard_.erase(entry);
  }
}

void BlockedPaths::report(Status& status) const {
  for (const auto& [way, spell] : unheard_) {
    const auto [id, path] = way;
    const NodeConfig* const peer = lookup(node_.show().nodes, id);
    if (peer == nullptr || spell.last - spell.first < kBlockedAfter) continue;
    std::string text = fmt::format("Path {} to {} passes probes, but no media.", path, peer->name);
    if (const Address& listed = peer->paths.at(path).address; listed == spell.control) {
      text += fmt::format(" A firewall or NAT must let in UDP ports {} to {} of {}.", listed.port,
                          listed.port + peer->workers, listed.ip_string());
    } else if (listed.is_set()) {
      text += fmt::format(" It calls from {}, and does not answer at {}: a NAT must forward ports {} to {}.",
                          spell.control.to_string(), listed.to_string(), listed.port,
                          listed.port + peer->workers);
    }
    status.alarm("path_blocked", peer->name, text, std::to_string(path), spell.last - spell.first);
  }
}

}  // namespace framelock
