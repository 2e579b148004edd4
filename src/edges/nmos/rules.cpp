#include "nmos/rules.h"

#include <fmt/core.h>

#include "show/address_kind.h"
#include "show/srt_url.h"

namespace framelock::nmos {
namespace {

/// What has not been changed stays as the file has it, which can say more: a wildcard, or a sender's port.
RtpInput connect_leg(RtpInput input, const Leg& usual, const Leg& leg, const Machine& machine) {
  const bool keeps_wildcard = is_wildcard(input.listen) && leg.to.ip == usual.to.ip;
  if (!keeps_wildcard) input.listen.ip = leg.to.ip;
  input.listen.port = leg.to.port;
  if (leg.source != usual.source || leg.to != usual.to) input.sender = leg.source;
  const Interface* const interface = machine.interface_with(leg.interface);
  const bool must_name_it =
      leg.interface != usual.interface || (is_multicast(leg.to) && !is_multicast(usual.to));
  if (must_name_it && interface != nullptr) input.interface = interface->name;
  return input;
}

void connect_input(RtpInput& input, const Stream& stream, const Connection& connection,
                   const Machine& machine) {
  std::vector<RtpInput> legs;
  for (std::size_t leg = 0; leg < stream.legs.size(); ++leg) {
    if (connection.is_on(leg))
      legs.push_back(connect_leg(input.on_leg(leg), stream.legs[leg], connection.legs[leg], machine));
  }
  input = legs.empty() ? input.on_leg(0) : legs[0];
  if (legs.empty()) input.listen = {};
  if (legs.size() > 1) input.second_leg = {legs[1].listen, legs[1].interface, legs[1].sender};
  input.connected_at = connection.activation.time;
  if (stream.kind == Stream::Kind::kSoundIn && input.timing == Timing::kSt2110)
    input.media_clock_offset = connection.media_clock_offset.value_or(input.media_clock_offset);
}

void connect_output(RtpOutput& output, const Stream& stream, const Leg& leg, bool is_on) {
  // The source that a control system was told must hold, wherever the new route would leave from. But a group
  // leaves by its source's network, which must not be a guess.
  const bool is_moved = std::exchange(output.layers[stream.layer], leg.to) != leg.to;
  if (is_moved && !(stream.is_source_a_guess && is_multicast(leg.to))) output.from = leg.source;
  if (!is_on) output.switched_off.push_back(leg.to);
}

/// The node whose own packets come to that address, if one does.
const NodeConfig* node_at(const Show& show, const Address& address) {
  for (const auto& [id, node] : show.nodes) {
    for (const Endpoint& path : node.paths) {
      const Address& first = path.address;
      if (first.is_set() && without_port(first) == without_port(address) && address.port >= first.port &&
          address.port <= first.port + node.workers)
        return &node;
    }
  }
  return nullptr;
}

/// Whether sockets of one machine at these addresses would be in each other's way.
bool overlap(const Address& one, const Address& other) {
  return one.port == other.port && one.v6 == other.v6 &&
         (one == other || is_wildcard(one) || is_wildcard(other));
}

bool has_bound(const NodeConfig& node, const Address& address) {
  for (const Endpoint& path : node.paths) {
    for (int socket = 0; path.bind.is_set() && socket <= node.workers; ++socket) {
      if (overlap(path.bind.plus(socket), address)) return true;
    }
  }
  return false;
}

/// Streams may share a group and port only if each joins it for a source of its own.
bool collide(const RtpInput& one, const RtpInput& other) {
  if (one.listen != other.listen) return overlap(one.listen, other.listen);
  return !is_multicast(one.listen) || !one.sender || !other.sender || one.sender->ip == other.sender->ip;
}

/// What cameras that come as SRT bind, by their names. No control system sees these.
std::multimap<std::string, Address> srt_addresses(const Show& show, const NodeConfig& gateway) {
  std::multimap<std::string, Address> addresses;
  for (const Id id : show.sites.at(gateway.venue()).cameras) {
    const Camera& camera = show.cameras.at(id);
    const auto* const source = std::get_if<RtpSource>(&camera.source);
    if (source == nullptr || !source->srt) continue;
    addresses.emplace(camera.name, source->picture.listen);
    if (const auto listen = SrtUrl::parse(source->srt->url).listen()) addresses.emplace(camera.name, *listen);
    if (const Sound* sound = lookup(show.sounds, camera.sound); sound != nullptr && sound->rtp)
      addresses.emplace(sound->name, sound->rtp->listen);
  }
  return addresses;
}

std::map<std::string, std::string> input_conflicts(const Show& show, Id self,
                                                   std::span<const Stream> streams) {
  std::map<std::string, std::string> conflicts;
  std::vector<std::pair<const Stream*, RtpInput>> legs;
  for (const Stream& stream : streams) {
    const RtpInput& input = input_of(show, stream);
    if (!input.listen.is_set()) continue;
    if (input.second_leg && input.sender.has_value() != input.second_leg->sender.has_value())
      conflicts[stream.key] = "a source must be given for both legs, or for neither";
    for (std::size_t leg = 0; leg < input.legs(); ++leg) legs.emplace_back(&stream, input.on_leg(leg));
  }
  const auto of_srt = srt_addresses(show, show.nodes.at(self));
  for (const auto& [stream, leg] : legs) {
    const auto taken_by = [&, &key = stream->key, &listen = leg.listen](const std::string& name) {
      conflicts[key] = fmt::format("{} is where {} already comes in", listen.to_string(), name);
    };
    const NodeConfig& gateway = show.nodes.at(self);
    if (const NodeConfig* node = has_bound(gateway, leg.listen) ? &gateway : node_at(show, leg.listen))
      taken_by("the traffic of " + node->name);
    for (const auto& [name, address] : of_srt) {
      if (overlap(leg.listen, address)) taken_by(name);
    }
    for (const auto& [other_stream, other] : legs) {
      if (&other != &leg && collide(leg, other)) taken_by(other_stream->name);
    }
  }
  return conflicts;
}

/// A stream that the show sends, or its RTCP.
struct Claim {
  SentStream sent;
  const RtpOutput* output = nullptr;  ///< Null for one that another receiver has told of.
  std::size_t layer = 0;
  bool is_on = true;
  bool is_rtcp = false;
};

std::vector<Claim> claims_of(const Delivery& delivery, const RtpOutput& rtp, std::size_t layer) {
  const bool is_on = std::ranges::count(rtp.switched_off, rtp.layers[layer]) == 0;
  const SentStream sent = sent_stream(rtp, layer, delivery.receiver);
  std::vector<Claim> claims{{sent, &rtp, layer, is_on}};
  if (std::ranges::count(delivery.rtp, rtp.sdp, &RtpOutput::sdp) > 1)
    claims.push_back({rtcp_of(sent), &rtp, layer, is_on, true});
  return claims;
}

/// On both legs, if the receiver has a twin. An input has none.
std::vector<Claim> claims_of(const Show& show, Id self, const Stream& stream) {
  if (!stream.is_sender()) return {};
  std::vector<Claim> claims;
  for (const Id receiver : show.nodes.at(self).with_twin()) {
    const Delivery& delivery = *show.outputs.at(stream.subject).delivery_to(receiver);
    std::ranges::copy(claims_of(delivery, delivery.rtp[stream.index], stream.layer),
                      std::back_inserter(claims));
  }
  return claims;
}

std::multimap<Address, Claim> all_claims(const Show& show) {
  std::multimap<Address, Claim> claims;
  for (const auto& [id, output] : show.outputs) {
    for (const Delivery& delivery : output.deliveries) {
      for (const RtpOutput& rtp : delivery.rtp) {
        for (std::size_t layer = 0; layer < rtp.layers.size(); ++layer) {
          for (const Claim& claim : claims_of(delivery, rtp, layer)) claims.emplace(claim.sent.to, claim);
        }
      }
    }
  }
  return claims;
}

/// A receiver tells a level's destinations apart by their addresses and sources, even while they are switched
/// off.
bool collide(const Show& show, const Claim& one, const Claim& other) {
  if (one.output == other.output && one.layer == other.layer) return false;
  if (other.output != nullptr && one.sent.receiver == other.sent.receiver &&
      one.output->flow == other.output->flow && one.sent.from == other.sent.from)
    return true;
  return one.is_on && other.is_on && collide(show, one.sent, other.sent);
}

bool is_in_ranges(const NodeConfig& receiver, const Address& address) {
  return std::ranges::any_of(receiver.nmos.ranges,
                             [&](const AddressRange& range) { return range.contains(address); });
}

std::optional<std::string> conflict_of(const Show& show, const std::multimap<Address, Claim>& claims,
                                       const Claim& claim) {
  const std::string to = claim.sent.to.to_string();
  if (claim.is_rtcp && claim.sent.to.port % 2 == 0)
    return "streams that share an `sdp` need even ports, with RTCP above each";
  if (const NodeConfig* node = node_at(show, claim.sent.to); node != nullptr && claim.is_on)
    return fmt::format("{} is where the traffic of {} comes in", to, node->name);
  const NodeConfig& own = show.nodes.at(claim.sent.receiver);
  const auto is_other_with_nmos = [&](const NodeConfig& node) {
    return node.id != own.id && node.id != own.twin && node.nmos.listen.is_set();
  };
  std::optional<std::string> reserved;
  for (auto [entry, end] = claims.equal_range(claim.sent.to); entry != end; ++entry) {
    if (!collide(show, claim, entry->second)) continue;
    const SentStream& other = entry->second.sent;
    const NodeConfig& owner = show.nodes.at(other.receiver);
    if (entry->second.output == nullptr || !is_other_with_nmos(owner))
      return fmt::format("{} is where {} already sends {}", to, owner.name, other.name);
    // Its stream may be elsewhere, or off. But it can always come back without asking.
    reserved =
        fmt::format("{} is reserved for {}, as the show file's address for {}", to, owner.name, other.name);
  }
  for (const auto& [id, node] : show.nodes) {
    if (claim.is_on && is_other_with_nmos(node) && is_in_ranges(node, claim.sent.to))
      return fmt::format("{} is reserved for {}, by its `nmos.ranges`", to, node.name);
  }
  return reserved;
}

std::map<std::string, std::string> sender_conflicts(const Show& show, Id self,
                                                    std::span<const Stream> streams,
                                                    std::span<const SentStream> elsewhere) {
  std::multimap<Address, Claim> claims = all_claims(show);
  for (const SentStream& sent : elsewhere) claims.emplace(sent.to, Claim{sent});
  std::map<std::string, std::string> conflicts;
  for (const Stream& stream : streams) {
    for (const Claim& claim : claims_of(show, self, stream)) {
      if (const auto conflict = conflict_of(show, claims, claim)) conflicts[stream.key] = *conflict;
    }
  }
  return conflicts;
}

}  // namespace

Show with_connections(Show show, Id self, const Machine& machine, std::span<const Stream> streams,
                      const Connections& connections) {
  const std::vector<Id> receivers = show.nodes.at(self).with_twin();
  for (const Stream& stream : streams) {
    if (!stream.is_sender())
      input_of(show, stream) = as_taken_by(show.nodes.at(self), input_of(show, stream));
    const Connection* const connection = lookup(connections, stream.key);
    if (connection == nullptr) continue;
    if (!stream.is_sender()) connect_input(input_of(show, stream), stream, *connection, machine);
    for (std::size_t leg = 0; stream.is_sender() && leg < receivers.size(); ++leg) {
      connect_output(output_of(show, stream, receivers[leg]), stream, connection->legs[leg],
                     connection->is_on(leg));
    }
  }
  // It is for first legs, which now have it. A second leg that is left alone takes the first's place.
  show.nodes.at(self).rtp_bind.reset();
  return show;
}

std::vector<SentStream> sent_by(const Show& connected, Id self, std::span<const Stream> streams,
                                const Connections& made) {
  std::vector<SentStream> sent;
  for (const Stream& stream : streams) {
    const Connection* const connection = lookup(made, stream.key);
    for (Claim& claim : claims_of(connected, self, stream)) {
      if (connection != nullptr) claim.sent.order = connection->order;
      if (claim.is_on) sent.push_back(claim.sent);
    }
  }
  return sent;
}

std::map<std::string, std::string> find_conflicts(const Show& connected, Id self,
                                                  std::span<const Stream> streams,
                                                  std::span<const SentStream> elsewhere) {
  return connected.nodes.at(self).role == Role::kVenue
             ? input_conflicts(connected, self, streams)
             : sender_conflicts(connected, self, streams, elsewhere);
}

std::optional<Id> possible_user(const Show& show, const SentStream& wanted, std::span<const SentStream> held,
                                std::span<const Id> silent) {
  const auto covers_it = [&](const SentStream& own) {
    return own.to == wanted.to && (!own.from || own.from == wanted.from || !is_source_specific_group(own.to));
  };
  if (std::ranges::any_of(held, covers_it)) return std::nullopt;
  for (const Id own : show.nodes.at(wanted.receiver).with_twin()) {
    if (is_in_ranges(show.nodes.at(own), wanted.to)) return std::nullopt;
  }
  for (const Id other : silent) {
    if (collide(show, wanted, SentStream{.to = wanted.to, .receiver = other})) return other;
  }
  return std::nullopt;
}

}  // namespace framelock::nmos
