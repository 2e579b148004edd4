#include "show/sent_stream.h"

#include <fmt/core.h>

#include "show/address_kind.h"

namespace framelock {
namespace {

/// Which machine a loopback address means, since each has its own. Any other is the same for the whole show:
/// nothing in the file says that two hubs' networks are apart.
std::string scope_of(const Show& show, const SentStream& stream) {
  const NodeConfig& receiver = show.nodes.at(stream.receiver);
  if (!is_loopback(stream.to) || is_loopback(receiver.paths.back().address)) return "";
  return show.name_of(receiver.site) + " " + receiver.paths[kLan].address.ip_string();
}

/// Whether no device can mistake one for the other.
bool may_share_address(const Show& show, const SentStream& one, const SentStream& other) {
  if (!one.from || !other.from || one.from == other.from) return false;
  const bool are_legs =
      show.nodes.at(one.receiver).twin == other.receiver && one.name == other.name && one.sdp == other.sdp;
  return are_legs || is_source_specific_group(one.to);
}

}  // namespace

SentStream sent_stream(const RtpOutput& rtp, std::size_t layer, Id receiver) {
  const std::string name =
      rtp.layers.size() > 1 ? fmt::format("layer {} of {}", layer + 1, rtp.name) : rtp.name;
  return {rtp.layers[layer], rtp.from, receiver, name, rtp.sdp};
}

SentStream rtcp_of(SentStream stream) {
  stream.to = stream.to.plus(1);
  stream.name = "the RTCP of " + stream.name;
  return stream;
}

bool collide(const Show& show, const SentStream& one, const SentStream& other) {
  return one.to == other.to && scope_of(show, one) == scope_of(show, other) &&
         !may_share_address(show, one, other);
}

}  // namespace framelock
