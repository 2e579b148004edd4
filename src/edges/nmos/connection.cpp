#include "nmos/connection.h"

#include <fmt/core.h>

#include <regex>
#include <set>

#include "nmos/refusal.h"
#include "nmos/transport_file.h"
#include "rtp/sockets.h"
#include "show/address_kind.h"

namespace framelock::nmos {
namespace {

/// By Activation::Mode.
const std::array<Json, 4> kModes{nullptr, "activate_immediate", "activate_scheduled_absolute",
                                 "activate_scheduled_relative"};
constexpr const char* kSdpType = "application/sdp";
/// Two such times still add up inside a Duration.
constexpr std::int64_t kMaxSeconds = 4'500'000'000;

void require(bool holds, const std::string& cause) {
  if (!holds) throw Refusal(cause);
}

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }
Json ip_or_null(const std::optional<Address>& address) {
  return address ? Json(address->ip_string()) : Json();
}

/// Empty unless it is a text of a length that a regular expression may be given.
std::string short_text(const Json& value) {
  constexpr std::size_t kLongest = 64;
  const auto* const text = value.get_ptr<const std::string*>();
  return text != nullptr && text->size() <= kLongest ? *text : "";
}

void require_keys_among(const Json& object, const Json& known, const std::string& what) {
  require(object.is_object(), what + " must be an object");
  for (const auto& item : object.items())
    require(known.contains(item.key()), fmt::format("{} has no \"{}\"", what, item.key()));
}

Json leg_json(const Stream& stream, const Leg& leg) {
  Json json{{"source_ip", ip_or_null(leg.source)},
            {"destination_port", leg.to.port},
            {"rtp_enabled", leg.is_enabled}};
  if (stream.is_sender()) {
    json["destination_ip"] = leg.to.ip_string();
    json["source_port"] = rtp::kStatedSourcePort;
  } else {
    json["multicast_ip"] = is_multicast(leg.to) ? Json(leg.to.ip_string()) : Json();
    json["interface_ip"] = leg.interface.ip_string();
  }
  return json;
}

Leg resolve_leg(const Stream& stream, const Leg& usual, const Json& params) {
  const auto ip = [&](const char* key) {
    const auto address = Address::parse_ip(short_text(params.at(key)));
    require(address && address->v6 == usual.to.v6,
            fmt::format("{} must be an IPv{} address", key, usual.to.v6 ? 6 : 4));
    return *address;
  };
  Leg leg = usual;
  if (stream.is_sender()) {
    if (params.at("destination_ip") != "auto") leg.to = ip("destination_ip");
    require(!is_wildcard(leg.to), "destination_ip must be a group, or the address of a device");
  } else {
    if (params.at("interface_ip") != "auto") leg.interface = ip("interface_ip");
    if (is_wildcard(leg.interface)) leg.interface = usual.interface;
    const bool has_group = !params.at("multicast_ip").is_null();
    leg.to = has_group ? ip("multicast_ip") : leg.interface;
    require(has_group == is_multicast(leg.to), "multicast_ip must be a group, or null for unicast");
    leg.source = params.at("source_ip").is_null() ? std::nullopt : std::optional(ip("source_ip"));
    if (leg.source && is_wildcard(*leg.source)) leg.source.reset();  // Some control systems' word for any.
    require(!leg.source || !is_multicast(*leg.source), "source_ip must not be a group");
  }
  const Json& port = params.at("destination_port");
  require(port == "auto" || (port.is_number_integer() && port >= 1 && port <= UINT16_MAX),
          R"(destination_port must be from 1 to 65535, or "auto")");
  leg.to.port = port == "auto" ? usual.to.port : port.get<std::uint16_t>();
  require(params.at("rtp_enabled").is_boolean(), "rtp_enabled must be true or false");
  leg.is_enabled = params.at("rtp_enabled");
  return leg;
}

/// IS-05: a leg that the file lacks is disabled, and one that the input lacks is ignored.
void stage_transport_file(const Stream& stream, const Json& file, Json& staged) {
  require_keys_among(file, staged["transport_file"], "transport_file");
  require(file.size() == 2, "transport_file needs both data and type");
  require(file["data"].is_null() ? file["type"].is_null() || file["type"].is_string()
                                 : file["data"].is_string() && file["type"] == kSdpType,
          fmt::format("transport_file must be a text of the type {}, or null", kSdpType));
  staged["transport_file"] = file;
  if (file["data"].is_null()) return;
  const std::vector<Leg> legs =
      read_transport_file(file["data"].get<std::string>(), stream.format, stream.rate).legs;
  for (std::size_t index = 0; index < stream.legs.size(); ++index) {
    Json& params = staged["transport_params"][index];
    params["rtp_enabled"] = false;
    if (index >= legs.size()) continue;
    Leg leg = legs[index];
    leg.interface = without_port(leg.to);
    Json given = leg_json(stream, leg);
    if (is_multicast(leg.to)) given["interface_ip"] = "auto";
    params.update(given);
  }
}

void stage_params(const Json& legs, Json& staged) {
  require(legs.is_array() && legs.size() == staged.size(),
          fmt::format("transport_params must be a list of {}, one for each leg", staged.size()));
  for (std::size_t index = 0; index < legs.size(); ++index) {
    require_keys_among(legs[index], staged[index], "a leg");
    staged[index].update(legs[index]);
    // As to a socket, port 0 is any.
    if (staged[index].value("source_port", Json()) == 0) staged[index]["source_port"] = "auto";
  }
}

/// Only what has changed, since an interface may have lost the address that was staged.
void check_constraints(const Json& constraints, const Json& before, const Json& after) {
  for (std::size_t index = 0; index < constraints.size(); ++index) {
    for (const auto& item : constraints[index].items()) {
      const Json& value = after[index][item.key()];
      if (!item.value().contains("enum") || value == "auto" || value == before[index][item.key()]) continue;
      const Json& allowed = item.value()["enum"];
      require(std::count(allowed.begin(), allowed.end(), value) > 0,
              fmt::format("{} must be one of {}", item.key(), allowed.dump()));
    }
  }
}

bool is_where_file_has_it(const Stream& stream, const Connection& connection) {
  return std::ranges::equal(connection.legs, stream.legs, [](const Leg& leg, const Leg& usual) {
    return !leg.is_enabled ||
           (leg.to == usual.to && (!leg.source || !usual.source || leg.source == usual.source));
  });
}

}  // namespace

Json parse_json(std::string_view text) {
  constexpr int kMaxDepth = 16;
  // With a callback, the library would take time that is quadratic in the number of objects.
  Json json = Json::parse(text, nullptr, false);
  require(!json.is_discarded(), "it is not JSON");
  std::vector<const Json*> level{&json};
  for (int depth = 0; !level.empty(); ++depth) {
    require(depth <= kMaxDepth, "the JSON is nested too deeply");
    for (const Json* value : std::exchange(level, {})) {
      if (!value->is_structured()) continue;
      for (const Json& inner : *value) level.push_back(&inner);
    }
  }
  return json;
}

std::string time_text(Duration time) { return fmt::format("{}:{}", time / 1s, (time % 1s).count()); }

Duration read_time(const Json& text) {
  static const std::regex kGrammar(R"((\d{1,10}):(\d{1,9}))");
  const std::string given = short_text(text);
  std::smatch parts;
  require(std::regex_match(given, parts, kGrammar) && std::stoll(parts[1]) <= kMaxSeconds,
          R"(a time must be seconds and nanoseconds, such as "1800000000:0")");
  return std::chrono::seconds(std::stoll(parts[1])) + Duration(std::stoll(parts[2]));
}

Json Activation::to_json() const {
  return {{"mode", kModes.at(static_cast<std::size_t>(mode))},
          {"requested_time", text_or_null(requested)},
          {"activation_time", mode == Mode::kNone ? Json() : Json(time_text(time))}};
}

Activation Activation::read(const Json& request, ShowTime now) {
  require_keys_among(request, Activation().to_json(), "activation");
  const auto* const mode =
      request.contains("mode") ? std::ranges::find(kModes, request["mode"]) : kModes.end();
  require(mode != kModes.end(), "activation needs a mode, which is one of " + Json(kModes).dump());
  Activation activation{.mode = static_cast<Mode>(mode - kModes.begin()), .time = now};
  if (!activation.is_scheduled()) return activation;
  const Json requested = request.value("requested_time", Json());
  const Duration time = read_time(requested);
  activation.requested = requested;
  activation.time = activation.mode == Mode::kRelative ? now + time : std::max(now, ShowTime(time));
  require(activation.time.time_since_epoch() / 1s <= kMaxSeconds, "that time is too far off");
  return activation;
}

bool Connection::complete_from(const Connection& other) {
  // One that had both legs, and is not this very one, has been replaced.
  if (other.unconnected.empty() && other.activation != activation) return false;
  const auto take = [&](std::size_t leg) {
    if (other.unconnected.contains(leg)) return false;
    if (other.is_on(leg) && !std::exchange(is_enabled, true)) {
      for (Leg& own : legs) own.is_enabled = false;
    }
    legs.at(leg) = other.legs.at(leg);
    legs[leg].is_enabled = other.is_on(leg);
    return true;
  };
  return std::erase_if(unconnected, take) > 0;
}

const char* peer_key(const Stream& stream) { return stream.is_sender() ? "receiver_id" : "sender_id"; }

Json to_json(const Stream& stream, const Connection& connection) {
  Json json{{"master_enable", connection.is_enabled},
            {peer_key(stream), text_or_null(connection.peer)},
            {"activation", connection.activation.to_json()}};
  for (const Leg& leg : connection.legs) json["transport_params"].push_back(leg_json(stream, leg));
  if (!stream.is_sender()) {
    json["transport_file"] = {{"data", text_or_null(connection.sdp)},
                              {"type", text_or_null(connection.sdp.empty() ? "" : kSdpType)}};
  }
  return json;
}

Connection resolve(const Stream& stream, const Json& staged) {
  static const std::regex kUuid("[0-9a-f]{8}-[0-9a-f]{4}-[1-5][0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");
  require(staged.at("master_enable").is_boolean(), "master_enable must be true or false");
  const Json& peer = staged.at(peer_key(stream));
  Connection connection{.is_enabled = staged.at("master_enable"), .peer = short_text(peer)};
  require(peer.is_null() || std::regex_match(connection.peer, kUuid),
          fmt::format("{} must be a UUID, or null", peer_key(stream)));
  for (std::size_t leg = 0; leg < stream.legs.size(); ++leg)
    connection.legs.push_back(resolve_leg(stream, stream.legs[leg], staged.at("transport_params").at(leg)));
  if (!stream.is_sender() && !staged.at("transport_file").at("data").is_null()) {
    connection.sdp = staged["transport_file"]["data"];
    if (stream.kind == Stream::Kind::kSoundIn) {
      connection.media_clock_offset =
          read_transport_file(connection.sdp, stream.format, stream.rate).media_clock_offset;
    }
  }
  return connection;
}

Json constraints_of(const Stream& stream, const Machine& machine) {
  Json constraints;
  for (const Leg& leg : stream.legs) {
    Json limits = leg_json(stream, leg);
    for (Json& limit : limits) limit = Json::object();
    if (stream.is_sender()) {
      limits["source_ip"]["enum"].push_back(ip_or_null(leg.source));
      limits["source_port"]["enum"].push_back(rtp::kStatedSourcePort);
    } else {
      std::set<std::string> own{leg.interface.ip_string()};
      for (const Interface& interface : machine.interfaces) {
        for (const Address& address : interface.addresses) {
          if (address.v6 == leg.to.v6) own.insert(address.ip_string());
        }
      }
      limits["interface_ip"]["enum"] = own;
    }
    constraints.push_back(std::move(limits));
  }
  return constraints;
}

Json patched(const Stream& stream, const Machine& machine, Json staged, const Json& patch) {
  require_keys_among(patch, staged, "what is staged");
  const Json before = staged["transport_params"];
  const bool was_away = !is_where_file_has_it(stream, resolve(stream, staged));
  for (const char* key : {"master_enable", peer_key(stream)}) {
    if (patch.contains(key)) staged[key] = patch[key];
  }
  // In this order, since the parameters overrule the file.
  if (patch.contains("transport_file")) stage_transport_file(stream, patch["transport_file"], staged);
  if (patch.contains("transport_params")) stage_params(patch["transport_params"], staged["transport_params"]);
  check_constraints(constraints_of(stream, machine), before, staged["transport_params"]);
  const Connection connection = resolve(stream, staged);
  // An input that is put back takes the show file's stream, which the last SDP file does not describe.
  if (!connection.sdp.empty() && !patch.contains("transport_file") && was_away &&
      std::ranges::any_of(connection.legs, &Leg::is_enabled) && is_where_file_has_it(stream, connection))
    staged["transport_file"] = {{"data", nullptr}, {"type", nullptr}};
  return staged;
}

}  // namespace framelock::nmos
