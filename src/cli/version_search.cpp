#include "cli/version_search.h"

#include <spdlog/spdlog.h>

#include <future>

#include "cli/fetch_version.h"
#include "cli/signals.h"
#include "io/interfaces.h"
#include "node/versions.h"
#include "setup/removal.h"
#include "show/address_kind.h"
#include "show/keys/secrets.h"

namespace framelock {
namespace {

/// Links have this long to bring a first version.
constexpr Duration kLinksPatience = 5s;
constexpr Duration kCutOffAfter = 2s;
constexpr Duration kLeastGap = 900ms;
constexpr Duration kAnswerPatience = 600ms;
/// Routers that were removed together still hear each other. One that has just started, or has lost another
/// peer, asks sooner.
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

/// Routers that can be asked from one socket.
struct Group {
  Endpoint from;
  std::vector<Address> routers;
};

/// One for each path. With no version, there is one for each router too, since those that have none answer.
std::vector<Group> groups_of(const NodeShow& own) {
  std::map<std::tuple<std::size_t, bool, Id>, std::vector<Address>> addresses;
  for (const ShowPtr& show : {own.show(), own.own_file().show()}) {
    if (!show) continue;
    for (const auto& [id, peer] : show->nodes) {
      if (peer.role != Role::kRouter || id == own.self().id) continue;
      for (std::size_t path = kLan; path < peer.paths.size(); ++path) {
        if (!may_reach(own.self(), peer, path)) continue;
        const Address& address = peer.paths[path].address;
        auto& group = addresses[{path, address.v6, own.version().number == 0 ? id : Id{}}];
        if (std::ranges::count(group, address) == 0) group.push_back(address);
      }
    }
  }
  std::vector<Group> groups;
  groups.reserve(addresses.size());
  for (const auto& [key, routers] : addresses)
    groups.push_back({way_out(own.self(), std::get<0>(key), routers.front().v6), routers});
  return groups;
}

/// Asks them all at once, and returns when each has answered or been silent. A thread of the group's own
/// calls `on_removal`, as soon as it hears.
std::optional<Version> newest_at(const std::vector<Group>& groups, const BundleFile& bundle,
                                 std::uint64_t known, const std::stop_token& stop,
                                 const std::function<void(const Dismissal&)>& on_removal) {
  const auto ask = [&](const Group& group) -> std::optional<Version> {
    try {
      return fetch_version(group.routers, group.from, bundle, kAnswerPatience, known, stop);
    } catch (const NodeRemoved& removal) {
      on_removal(removal.dismissal);
    } catch (const std::exception& error) {
      spdlog::debug("{}", error.what());
    }
    return std::nullopt;
  };
  std::vector<std::future<std::optional<Version>>> answers;
  answers.reserve(groups.size());
  // One for which no thread is to be had is asked in turn.
  for (const Group& group : groups)
    answers.push_back(std::async(std::launch::async | std::launch::deferred, ask, group));
  std::optional<Version> newest;
  for (auto& answer : answers) {
    if (auto version = answer.get(); version && (!newest || version->number > newest->number))
      newest = std::move(version);
  }
  return newest;
}

BundleFile bundle_of(const NodeShow& show, const Bundle& secret, const ShowIdentity& identity) {
  BundleFile bundle;
  bundle.bundle = secret;
  bundle.node = show.self().id;
  bundle.show = identity;
  return bundle;
}

}  // namespace

VersionSearch::VersionSearch(NodeShow& show, Node& node) : show_(show), node_(node) {
  if (show.version().number > 0 && !show.other_show()) ask(kWantsNoVersion, show.identity());
}

void VersionSearch::poll(MonoTime now, const ShowIdentity& identity) {
  const std::uint64_t version = show_.version().number;
  for (const Dismissal& dismissal : dismissals_.take()) {
    if (dismissal.version > version && !is_about_to_return(show_, dismissal)) show_.leave(dismissal);
  }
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
  const bool may_be_removed = links_->peers < most_peers_ ||
                              (version > 0 && now < *began_ + kAskIfRemovedEvery) ||
                              now >= asked_at_ + kAskIfRemovedEvery;
  if (!is_lost && (show_.self().role != Role::kRouter || !may_be_removed)) return;
  asked_at_ = now;
  ask(is_lost ? version : kWantsNoVersion, identity);
}

void VersionSearch::ask(std::uint64_t known, const ShowIdentity& identity) try {
  std::vector<Group> groups = groups_of(show_);
  if (groups.empty()) return;
  // A version may be large, so one group at a time is asked for it.
  if (known != kWantsNoVersion) groups = {groups[turns_++ % groups.size()]};
  const BundleFile bundle = bundle_of(show_, node_.keyring().bundle(), identity);
  is_asking_ = true;
  asker_ = std::jthread([this, groups, known, bundle](const std::stop_token& stop) {
    const auto on_removal = [this](const Dismissal& dismissal) {
      dismissals_.post(dismissal);
      kill(getpid(), kWakeSignal);
    };
    if (const std::optional<Version> version = newest_at(groups, bundle, known, stop, on_removal)) {
      Parts parts;
      const VersionListing listing = take_apart(*version, parts);
      node_.post(
          [&node = node_, listing, parts](MonoTime now) { node.versions().offer(now, listing, parts); });
    }
    is_asking_ = false;
  });
} catch (const std::system_error&) {
  is_asking_ = false;  // No thread is to be had.
}

bool ReturnGate::lets_start(NodeShow& show) {
  const std::optional<Dismissal> removal = saved_removal(show.records());
  if (!removal || is_about_to_return(show, *removal)) return true;
  const BundleFile bundle = bundle_of(show, load_bundle(*show.show(), show.self()), show.identity());
  Mailbox<Dismissal> heard;
  std::optional<Version> version = newest_at(groups_of(show), bundle, removal->version, {},
                                             [&](const Dismissal& dismissal) { heard.post(dismissal); });
  for (const Dismissal& dismissal : heard.take()) {
    if (!version || dismissal.version > version->number)
      show.leave(dismissal.version > removal->version ? dismissal : *removal);
  }
  if (version) {
    show.take(*std::move(version));
    return true;
  }
  if (!std::exchange(has_warned_, true)) {
    spdlog::warn(
        "{} is not in version {} of the show, and no router says that it has been added again, so it waits. "
        "If it has been, give it the new file, or have it join",
        show.self().name, removal->version);
  }
  return false;
}

}  // namespace framelock
