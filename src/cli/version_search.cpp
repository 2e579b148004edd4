#include "cli/version_search.h"

#include <spdlog/spdlog.h>

#include "cli/fetch_version.h"
#include "io/interfaces.h"
#include "node/versions.h"
#include "show/address_kind.h"
#include "show/setting.h"
#include "show/version_mark.h"

namespace framelock {
namespace {

/// Links have this long to bring a first version.
constexpr Duration kLinksPatience = 5s;
constexpr Duration kCutOffAfter = 2s;
constexpr Duration kLeastGap = 900ms;
/// Routers that were removed together still hear each other. One that has lost another peer asks sooner.
constexpr Duration kAskIfRemovedEvery = 5s;
constexpr std::uint64_t kWantsNoVersion = std::numeric_limits<std::uint64_t>::max();

/// The first port of a router's block stays put, whatever its workers and paths.
bool may_reach(const NodeConfig& self, const NodeConfig& router, std::size_t path) {
  const Address& address = router.paths[path].address;
  return !is_stand_in(address) && (path != kLan || router.site == self.site ||
                                   address.ip_string() == router.paths.back().address.ip_string());
}

/// The node's own end of the path, with any port. A version that is out of date may lack the path, or give it
/// an address that the machine no longer has.
Endpoint way_out(const NodeConfig& self, std::size_t path, bool v6) {
  if (path >= self.paths.size() || self.paths[path].bind.v6 != v6) return {.bind = {.v6 = v6}};
  Endpoint end = self.paths[path];
  end.bind.port = 0;
  if (!is_loopback(end.bind) && interface_with(end.bind).empty()) end.bind = {.v6 = v6};
  return end;
}

/// Its copy was edited from the version that lacks it, and adds it again.
bool is_about_to_return(const NodeShow& show, std::uint64_t lacking) try {
  const OwnFile& copy = show.own_file();
  return copy.show() && copy.show()->nodes.contains(show.self().id) &&
         marked_version(read_text_file(copy.path()), show.version().show) >= lacking;
} catch (const InputError&) {
  return false;
}

}  // namespace

void VersionSearch::poll(MonoTime now, const ShowIdentity& identity) {
  const std::uint64_t version = show_.version().number;
  if (const std::uint64_t by = removed_by_.exchange(0);
      version != 0 && by > version && !is_about_to_return(show_, by))
    show_.leave(by);
  if (!began_) began_ = asked_at_ = now;
  if (links_->hears_router) heard_at_ = now;
  most_peers_ = std::max(most_peers_, links_->peers.load());
  node_.post([&node = node_, links = links_](MonoTime then) {
    std::multiset<Role> heard;
    for (const auto& [id, peer] : node.show().nodes) {
      if (node.link(then, id).up) heard.insert(peer.role);
    }
    links->hears_router = heard.contains(Role::kRouter);
    links->peers = static_cast<int>(heard.size() - heard.count(Role::kRouter));
  });
  if (is_asking_ || show_.other_show() || now < asked_at_ + kLeastGap) return;
  const bool is_lost = version == 0 ? now > *began_ + kLinksPatience : now > heard_at_ + kCutOffAfter;
  const bool may_be_removed = links_->peers < most_peers_ || now >= asked_at_ + kAskIfRemovedEvery;
  if (!is_lost && (show_.self().role != Role::kRouter || !may_be_removed)) return;
  asked_at_ = now;
  ask(is_lost ? version : kWantsNoVersion, identity);
}

/// One path at a time. With no version, it is one router at a time, since those that have none answer too.
std::pair<std::vector<Address>, std::size_t> VersionSearch::next_addresses() {
  std::map<std::tuple<std::size_t, bool, Id>, std::vector<Address>> groups;
  for (const ShowPtr& show : {show_.show(), show_.own_file().show()}) {
    if (!show) continue;
    for (const auto& [id, peer] : show->nodes) {
      if (peer.role != Role::kRouter || id == show_.self().id) continue;
      for (std::size_t path = kLan; path < peer.paths.size(); ++path) {
        if (!may_reach(show_.self(), peer, path)) continue;
        const Address& address = peer.paths[path].address;
        auto& group = groups[{path, address.v6, show_.version().number == 0 ? id : Id{}}];
        if (std::ranges::count(group, address) == 0) group.push_back(address);
      }
    }
  }
  if (groups.empty()) return {};
  const auto& [key, routers] =
      *std::next(groups.begin(), static_cast<std::ptrdiff_t>(turns_++ % groups.size()));
  return {routers, std::get<0>(key)};
}

void VersionSearch::ask(std::uint64_t known, const ShowIdentity& identity) try {
  const auto [routers, path] = next_addresses();
  if (routers.empty()) return;
  const Endpoint from = way_out(show_.self(), path, routers.front().v6);
  BundleFile bundle;
  bundle.bundle = node_.keyring().bundle();
  bundle.node = show_.self().id;
  bundle.show = identity;
  is_asking_ = true;
  asker_ = std::jthread([this, routers = routers, from, known, bundle](const std::stop_token& stop) {
    try {
      Parts parts;
      const VersionListing listing =
          take_apart(fetch_version(routers, from, bundle, 600ms, known, stop), parts);
      node_.post(
          [&node = node_, listing, parts](MonoTime now) { node.versions().offer(now, listing, parts); });
    } catch (const NodeRemoved& removal) {
      removed_by_ = removal.version;
    } catch (const std::exception& error) {
      spdlog::debug("{}", error.what());
    }
    is_asking_ = false;
  });
} catch (const std::system_error&) {
  is_asking_ = false;  // No thread is to be had.
}

}  // namespace framelock
