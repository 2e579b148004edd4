#include "cli/fetch_version.h"

#include <fmt/core.h>
#include <poll.h>

#include <cstring>

#include "io/platform.h"
#include "io/udp.h"
#include "node/join.h"
#include "node/versions.h"
#include "show/input_error.h"

namespace framelock {
namespace {

constexpr int kAskAgainMs = 300;

Version checked_version(Version version, const Address& router, const ShowIdentity& show) {
  if (version.show != show.id) {
    throw InputError(fmt::format("{} runs show {}, and the bundle is for show {}", router.to_string(),
                                 to_string(version.show), to_string(show.id)));
  }
  Parts parts;
  const VersionListing listing = take_apart(version, parts);
  if (!is_well_numbered(listing) || !is_approved(listing.file, show.id, show.key) ||
      (listing.proposed && !is_approved(*listing.proposed, show.id, show.key))) {
    throw InputError(
        fmt::format("{} has a version that the bundle's key has not signed. If the key has been "
                    "replaced, use a new bundle, once a file has been applied with that key",
                    router.to_string()));
  }
  return version;
}

}  // namespace

NodeRemoved::NodeRemoved(Dismissal by)
    : InputError(fmt::format("version {} of the show has dropped this node", by.version)), dismissal(by) {}

Version fetch_version(const Address& router, const BundleFile& bundle, Duration patience) {
  return fetch_version({router}, {.bind = {.v6 = router.v6}}, bundle, patience, 0, {});
}

Version fetch_version(std::vector<Address> routers, const Endpoint& way_out, const BundleFile& bundle,
                      Duration patience, std::uint64_t known, const std::stop_token& stop) {
  Session session = 0;
  std::memcpy(&session, draw_secret().data(), sizeof session);
  JoinClient client(bundle.node, bundle.bundle, session, known);
  const UdpSocket socket(way_out.bind, {.interface = way_out.interface, .gro = false});
  ReceiveSpace space;
  for (MonoTime heard = real_platform().now();
       real_platform().now() - heard < patience && !stop.stop_requested();) {
    const std::vector<Buffer> requests = client.requests();
    for (const Address& router : routers) {
      for (const Buffer& request : requests) socket.send({kLan, router, request, request.size()});
    }
    pollfd waiting{socket.fd(), POLLIN};
    for (std::size_t left = requests.size(); left > 0 && poll(&waiting, 1, kAskAgainMs) > 0;) {
      socket.receive(space, [&](const Batch& batch, Duration /*age*/) {
        left -= left > 0 ? 1 : 0;
        if (!client.hear(batch.bytes)) return;
        heard = real_platform().now();
        if (routers.size() > 1) routers = {batch.peer};
      });
    }
    if (client.dismissal()) throw NodeRemoved(*client.dismissal());
    if (client.is_unfounded())
      throw InputError(routers.front().to_string() +
                       " has no version of the show yet; `framelock status` says what it needs");
    if (std::optional<Version> version = client.version())
      return checked_version(*std::move(version), routers.front(), bundle.show);
  }
  throw InputError(
      fmt::format("{} does not answer; it must be the address of a router, whose version of the show has "
                  "this bundle's node{}",
                  routers.front().to_string(),
                  bundle.is_from_before_shares ? ". If that is a desk, the bundle is out of date; run "
                                                 "`framelock secrets SHOW` in the engineers' folder"
                                               : ""));
}

}  // namespace framelock
