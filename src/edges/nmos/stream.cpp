#include "nmos/stream.h"

#include <fmt/core.h>

#include <boost/uuid/name_generator_sha1.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "show/address_kind.h"

namespace framelock::nmos {
namespace {

std::string key_of(Id id, std::string_view part) {
  return fmt::format("{:08x}/{}", static_cast<std::uint32_t>(id), part);
}

class Lister {
 public:
  Lister(const Show& show, Id self, const Machine& machine)
      : show_(show), node_(show.nodes.at(self)), machine_(machine) {}

  std::vector<Stream> list() {
    if (node_.role == Role::kVenue) {
      const Site& venue = show_.sites.at(node_.venue());
      for (const Id id : venue.cameras) add_camera(show_.cameras.at(id));
      for (const Id id : venue.sounds) add_sound(show_.sounds.at(id));
    } else {
      for (const Id production : show_.production_order) {
        for (const Id id : show_.productions.at(production).outputs) add_output(show_.outputs.at(id));
      }
    }
    return std::move(streams_);
  }

 private:
  using Kind = Stream::Kind;

  LegInFile words_for(const Address& to, const std::optional<Address>& from,
                      const std::string& interface) const {
    LegInFile words{to.to_string(), from ? from->to_string() : "", interface};
    for (const auto& [name, address] : machine_.hosts) {
      if (address == without_port(to)) words.hosts.insert(name);
    }
    return words;
  }

  /// IS-05 has no way to say that there is no route yet.
  Address address_toward(const Address& to, const std::string& interface) const {
    const Address usual = node_.nmos.listen.v6 == to.v6 ? node_.nmos.listen : Address{.v6 = to.v6};
    return without_port(machine_.address_toward(to, interface).value_or(usual));
  }

  /// A wildcard stands for "wherever the show file says", for as long as that has no address.
  Address own_address_for(const RtpInput& input) const {
    const Address none{.v6 = input.listen.v6};
    const bool is_any = is_wildcard(input.listen);
    // The route to a wildcard is loopback, so it goes by the route to any group.
    const Address to = is_any ? Address::parse_ip(none.v6 ? "ff0e::" : "239.0.0.0").value() : input.listen;
    const Address routed = without_port(machine_.address_toward(to, input.interface).value_or(none));
    if (input.interface.empty()) return is_any ? address_toward(to, "") : routed;
    // For an interface that has no address, the kernel offers another's.
    const auto named = std::ranges::find(machine_.interfaces, input.interface, &Interface::name);
    if (named == machine_.interfaces.end()) return none;
    if (std::ranges::count(named->addresses, routed) > 0) return routed;
    const auto first = std::ranges::find(named->addresses, none.v6, &Address::v6);
    return first != named->addresses.end() ? *first : none;
  }

  void add_camera(const Camera& camera) {
    const auto add = [&](Kind kind, const std::string& role, const std::string& name) {
      add_input({.kind = kind, .subject = camera.id, .name = name, .group = camera.name, .role = role});
    };
    const auto* const source = std::get_if<RtpSource>(&camera.source);
    if (source != nullptr && !source->srt) add(Kind::kPictureIn, "picture", camera.name);
    if (source != nullptr && source->proxy) add(Kind::kProxyIn, "proxy", camera.name + "/proxy");
    if (camera.data) add(Kind::kDataIn, "data", camera.name + "/data");
  }

  void add_sound(const Sound& sound) {
    const Camera* const camera = lookup(show_.cameras, sound.camera);
    const auto* const source = camera != nullptr ? std::get_if<RtpSource>(&camera->source) : nullptr;
    if (!sound.rtp || (source != nullptr && source->srt)) return;
    const std::string group = sound.camera == Id{} ? sound.name : show_.name_of(sound.camera);
    add_input(
        {.kind = Kind::kSoundIn, .subject = sound.id, .name = sound.name, .group = group, .role = "sound"});
  }

  void add_input(Stream stream) {
    const RtpInput input = as_taken_by(node_, input_of(show_, stream));
    stream.key = key_of(stream.subject, stream.role);
    stream.format = input.format;
    for (std::size_t index = 0; index < input.legs(); ++index) {
      const RtpInput alone = input.on_leg(index);
      Leg& leg = stream.legs.emplace_back(Leg{.to = alone.listen, .interface = without_port(alone.listen)});
      if (alone.sender) leg.source = without_port(*alone.sender);
      leg.is_at_any_address = is_wildcard(leg.to);
      if (is_multicast(leg.to) || leg.is_at_any_address) leg.interface = own_address_for(alone);
      if (leg.is_at_any_address) leg.to.ip = leg.interface.ip;
      stream.in_file.push_back(words_for(alone.listen, alone.sender, alone.interface));
    }
    add(std::move(stream));
  }

  void add_output(const Output& output) {
    const Delivery* const delivery = output.delivery_to(node_.id);
    if (delivery == nullptr) return;
    for (std::size_t index = 0; index < delivery->rtp.size(); ++index) {
      const RtpOutput& rtp = delivery->rtp[index];
      const int copy = rtp.number;
      if (copy == RtpOutput::kOfHandOff) continue;
      for (std::size_t layer = 0; layer < rtp.layers.size(); ++layer) {
        const std::string part = (rtp.layers.size() > 1 ? fmt::format(" layer {}", layer + 1) : "") +
                                 (copy > 1 ? fmt::format(" copy {}", copy) : "");
        const std::string level = rtp.flow == output.id ? "picture" : rtp.name.substr(output.name.size() + 1);
        add_sender({.subject = output.id,
                    .index = index,
                    .layer = layer,
                    .key = key_of(rtp.flow, fmt::format("{}/{}", copy, layer + 1)),
                    .name = rtp.name + part,
                    .group = output.name,
                    .role = level + part,
                    .format = rtp.format});
      }
    }
  }

  void add_sender(Stream stream) {
    for (const Id receiver : node_.with_twin()) {
      const RtpOutput& rtp = output_of(show_, stream, receiver);
      stream.legs.push_back(
          {.to = rtp.layers[stream.layer],
           .source = rtp.from ? *rtp.from : address_toward(rtp.layers.front(), rtp.interface)});
      stream.in_file.push_back(words_for(rtp.layers[stream.layer], rtp.from, rtp.interface));
      stream.is_source_a_guess = !rtp.from && rtp.interface.empty() && machine_.is_route_a_guess &&
                                 machine_.is_route_a_guess(rtp.layers.front());
    }
    add(std::move(stream));
  }

  void add(Stream stream) {
    stream.id = uuid_of(show_, node_.id, stream.key);
    stream.rate = stream.shows_rate = show_.rate;
    if (!stream.is_sender() && input_of(show_, stream).is_half_rate) {
      const auto [frames, seconds] = show_.rate;
      stream.rate = frames % 2 == 0 ? Rate{frames / 2, seconds} : Rate{frames, 2 * seconds};
    }
    streams_.push_back(std::move(stream));
  }

  const Show& show_;
  const NodeConfig& node_;
  const Machine& machine_;
  std::vector<Stream> streams_;
};

}  // namespace

const Interface* Machine::interface_with(const Address& address) const {
  for (const Interface& interface : interfaces) {
    if (std::ranges::count(interface.addresses, address) > 0) return &interface;
  }
  return nullptr;
}

std::vector<Stream> streams_of(const Show& show, Id self, const Machine& machine) {
  return Lister(show, self, machine).list();
}

std::string uuid_of(const Show& show, Id self, std::string_view key) {
  const boost::uuids::name_generator_sha1 generate(boost::uuids::ns::url());
  return to_string(generate(fmt::format("urn:x-framelock:{}:{}", show.name, key_of(self, key))));
}

std::string text_of(const RtpFormat& format) {
  return std::visit([](const auto& any) { return any.to_string(); }, format);
}

std::string media_type_of(const RtpFormat& format) {
  if (const auto* const video = std::get_if<VideoFormat>(&format)) {
    constexpr std::array kByEncoding{"video/jxsv", "video/JPEG", "video/raw", "video/H264"};
    return kByEncoding.at(static_cast<std::size_t>(video->encoding));
  }
  if (const auto* const sound = std::get_if<SoundFormat>(&format)) {
    const std::string text = sound->to_string();
    return "audio/" + text.substr(0, text.find('/'));
  }
  return "video/smpte291";
}

}  // namespace framelock::nmos
