// The streams that a node offers to a control system: a gateway's inputs, or a receiver's outputs.
#pragma once

#include <functional>
#include <set>

#include "rtp/out/origin.h"
#include "show/hosts.h"
#include "show/show.h"

namespace framelock::nmos {

/// What a node knows of the machine's networks.
struct Machine {
  std::vector<Interface> interfaces;
  /// This machine's address on the way to that one, through that interface or any. Empty without a route.
  std::function<std::optional<Address>(const Address& to, const std::string& interface)> address_toward;
  HostTable hosts;  ///< Where the show file's host names are now.
  /// As in io/interfaces.h. It may be empty.
  std::function<bool(const Address& to)> is_route_a_guess;

  /// Null if none has the address.
  const Interface* interface_with(const Address& address) const;
};

inline Address without_port(Address address) { return {address.ip, 0, address.v6}; }

/// A stream's way over one network. ST 2022-7 has two.
struct Leg {
  Address to;                     ///< A group, or the address of whoever takes the stream.
  std::optional<Address> source;  ///< A sender's own, or the only one that an input listens to. No port.
  Address
      interface;  ///< Of an input: this machine's address on that network, or a wildcard if it has none now.
  bool is_enabled = true;
  bool is_at_any_address = false;  ///< Of an input whose address in the show file is a wildcard.

  bool operator==(const Leg&) const = default;
};

/// The show file's own words for a leg, to tell when it has been edited. Any but `to` may be empty.
struct LegInFile {
  std::string to;
  std::string from;
  std::string interface;
  std::set<std::string> hosts;  ///< The names that stand for the IP address in `to`.

  bool operator==(const LegInFile&) const = default;
};

/// An NMOS sender or an NMOS receiver. Here the latter is called an input, since a receiver is a node.
struct Stream {
  enum class Kind : std::uint8_t { kPictureIn, kProxyIn, kSoundIn, kDataIn, kSender };

  Kind kind = Kind::kSender;
  Id subject{};           ///< The camera, sound or output.
  std::size_t index = 0;  ///< Of a sender: its place in Delivery::rtp.
  std::size_t layer = 0;
  std::string key;  ///< Tells it from the node's others. It outlasts a rename.
  std::string id;   ///< A UUID.
  std::string name;
  std::string group;  ///< The camera or output, and what this is in it (BCP-002-01).
  std::string role;
  RtpFormat format;
  Rate rate;
  Rate shows_rate;        ///< Twice `rate`, for a `half_rate` camera.
  std::vector<Leg> legs;  ///< As the show file has them.
  std::vector<LegInFile> in_file;
  bool is_source_a_guess = false;  ///< Of a sender: neither the show file nor a route says which network.

  bool is_sender() const { return kind == Kind::kSender; }
  bool operator==(const Stream&) const = default;
};

/// In the order of the show file.
std::vector<Stream> streams_of(const Show& show, Id self, const Machine& machine);

/// The same for as long as the show keeps its name, and the node its id.
std::string uuid_of(const Show& show, Id self, std::string_view key);

/// In the words of the show file.
std::string text_of(const RtpFormat& format);
/// Such as "video/jxsv" or "audio/L24".
std::string media_type_of(const RtpFormat& format);

/// The settings of an input in a show, which may be constant or not.
template <class AnyShow>
auto& input_of(AnyShow& show, const Stream& stream) {
  if (stream.kind == Stream::Kind::kSoundIn) return show.sounds.at(stream.subject).rtp.value();
  auto& camera = show.cameras.at(stream.subject);
  if (stream.kind == Stream::Kind::kDataIn) return camera.data.value().rtp;
  auto& source = std::get<RtpSource>(camera.source);
  return stream.kind == Stream::Kind::kProxyIn ? source.proxy.value() : source.picture;
}

/// Likewise, of the leg of a sender that this receiver sends.
template <class AnyShow>
auto& output_of(AnyShow& show, const Stream& stream, Id receiver) {
  auto& deliveries = show.outputs.at(stream.subject).deliveries;
  return std::ranges::find(deliveries, receiver, &Delivery::receiver)->rtp.at(stream.index);
}

}  // namespace framelock::nmos
