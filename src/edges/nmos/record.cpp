#include "nmos/record.h"

#include <fmt/core.h>

#include <set>

#include "nmos/refusal.h"
#include "show/address_kind.h"

namespace framelock::nmos {
namespace {

constexpr int kFormat = 1;
/// The saved text has every entry a second time, so that damage in one place loses none.
constexpr const char* kCopies = "streams_again";
constexpr const char* kEndedLegs = "ended/legs";

std::string key_of(const Stream& stream, Record::Part part) {
  constexpr std::array kEndings{"", " scheduled", " replaced"};
  return stream.key + kEndings.at(static_cast<std::size_t>(part));
}

std::string key_of_called_off(const Stream& stream) { return stream.key + " called off"; }

/// The key without a destination's number, which may be another at a twin. Its legs tell which it is.
std::string kin_of(const std::string& key) {
  return key.substr(0, key.find('/')) + "/" + key.substr(key.rfind('/') + 1);
}

std::string check_of(const std::string& key, const Json& entry) {
  const std::string text = key + entry.dump();
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

std::string format_and_rate(const Stream& stream, Rate rate) {
  return fmt::format("{} at {}", text_of(stream.format), rate.to_string());
}

/// Whether the two have one host name and port, whatever address the name has had.
bool have_one_host(const LegInFile& then, const LegInFile& now) {
  if (std::ranges::find_first_of(then.hosts, now.hosts) == then.hosts.end()) return false;
  const Address one = Address::parse(then.to).value();
  const Address other = Address::parse(now.to).value();
  return one.port == other.port && one.v6 == other.v6;
}

/// What was left at a host name's address goes along with the name.
Json following_its_host(Json params, const LegInFile& then, const LegInFile& now) {
  if (then.to == now.to) return params;
  for (const char* key : {"destination_ip", "multicast_ip", "interface_ip"}) {
    if (params.contains(key) && params[key] == Address::parse(then.to).value().ip_string())
      params[key] = Address::parse(now.to).value().ip_string();
  }
  return params;
}

/// To write in the source that a sender already has, or to leave it out, does not change the leg.
bool is_same_leg(const Stream& stream, std::size_t leg, LegInFile then, const Json& params) {
  const LegInFile& now = stream.in_file[leg];
  if (stream.is_sender() && (then.from.empty() || now.from.empty()) &&
      params.at("source_ip") == stream.legs[leg].source.value().ip_string())
    then.from = now.from;
  return (then.to == now.to || have_one_host(then, now)) && then.from == now.from &&
         then.interface == now.interface;
}

std::string line_of(const LegInFile& words) {
  return fmt::format("{},{},{}", words.to, words.from, words.interface);
}

LegInFile read_words(const Json& entry, std::size_t leg) {
  const std::string words = entry.at("in_file").at(leg);
  const std::size_t first = words.find(',');
  const std::size_t second = words.find(',', first + 1);
  if (second == std::string::npos) throw Refusal("a leg lacks its address, source or interface");
  return {words.substr(0, first), words.substr(first + 1, second - first - 1), words.substr(second + 1),
          entry.value("hosts", Json::object()).value(std::to_string(leg), std::set<std::string>())};
}

Json entry_of(const Stream& stream, const Connection& connection) {
  Json entry{{"name", stream.name},
             {"format", format_and_rate(stream, stream.rate)},
             {"gave_way", connection.gave_way},
             {"order", time_text(connection.order)},
             {"active", to_json(stream, connection)}};
  if (!connection.unconnected.empty()) entry["unconnected"] = connection.unconnected;
  for (std::size_t leg = 0; leg < stream.legs.size(); ++leg) {
    const LegInFile& words = stream.in_file[leg];
    entry["in_file"].push_back(line_of(words));
    if (!words.hosts.empty()) entry["hosts"][std::to_string(leg)] = words.hosts;
    // It must not be tied to the address that stands for the wildcard today.
    if (stream.legs[leg].is_at_any_address && connection.legs[leg].interface == stream.legs[leg].interface)
      entry["active"]["transport_params"][leg]["interface_ip"] = "auto";
  }
  return entry;
}

std::optional<Connection> read_entry(const Stream& stream, Record::Part part, const Json& entry) {
  const auto in_file = entry.at("in_file").get<std::vector<std::string>>();
  Json active = entry.at("active");
  Json legs = to_json(stream, as_in_file(stream))["transport_params"];
  std::set<std::size_t> kept;
  std::set<std::size_t> unconnected;
  const auto were_unconnected = entry.value("unconnected", std::set<std::size_t>());
  for (std::size_t leg = 0; leg < legs.size(); ++leg) {
    unconnected.insert(leg);
    for (std::size_t then = 0; then < in_file.size(); ++then) {
      const Json& params = active.at("transport_params").at(then);
      const LegInFile words = read_words(entry, then);
      if (!is_same_leg(stream, leg, words, params)) continue;
      legs[leg] = following_its_host(params, words, stream.in_file[leg]);
      kept.insert(leg);
      if (!were_unconnected.contains(then)) unconnected.erase(leg);
      // The release whose entries have no order wrote loopback for a wildcard.
      if (!entry.contains("order") && stream.legs[leg].is_at_any_address &&
          is_loopback(Address::parse_ip(params.at("interface_ip").get<std::string>()).value()))
        legs[leg]["interface_ip"] = "auto";
    }
  }
  const bool has_format = entry.at("format") == format_and_rate(stream, stream.rate);
  // Only an input's connection can state a format. Earlier releases saved a `half_rate` camera's under the
  // show's rate.
  const bool may_be_made =
      has_format || stream.is_sender() || entry.at("format") == format_and_rate(stream, stream.shows_rate);
  if (kept.empty() || (part == Record::Part::kScheduled && !may_be_made)) return std::nullopt;
  active["transport_params"] = legs;
  if (!has_format) active["transport_file"]["data"] = nullptr;
  Connection connection = resolve(stream, active);
  connection.activation = Activation::read(active.at("activation"), {});
  if (connection.activation.mode != Activation::Mode::kNone)
    connection.activation.time = ShowTime(read_time(active["activation"].at("activation_time")));
  if (part == Record::Part::kScheduled && !connection.activation.is_scheduled())
    throw Refusal("it has no time");
  connection.order =
      entry.contains("order") ? ShowTime(read_time(entry["order"])) : connection.activation.time;
  connection.unconnected = std::move(unconnected);
  if (kept.size() < legs.size()) connection.note_loss();
  if (!connection.is_enabled || !std::ranges::all_of(connection.legs, &Leg::is_enabled))
    connection.gave_way = entry.value("gave_way", "");
  return connection;
}

/// The same at both twins.
std::string name_of_leg(const std::string& key, const LegInFile& words) {
  return kin_of(key.substr(0, key.find(' '))) + " " + line_of(words);
}

}  // namespace

std::string name_of_leg(const Stream& stream, std::size_t leg) {
  return name_of_leg(stream.key, stream.in_file.at(leg));
}

Record::Record(std::string_view text) {
  try {
    const Json json = parse_json(text);
    if (json.at("format").is_number() && json["format"] != kFormat) {
      damage_ = "it is not a record of connections that this version can read";
      return;
    }
    if (json.contains("now")) written_at_ = ShowTime(read_time(json["now"]));
    if (json.contains("version")) version_ = json["version"];
    gateways_ = json.value("gateways", gateways_);
    take_entries(json.at("streams"));
    if (json.contains(kCopies)) take_entries(json[kCopies]);
  } catch (const std::exception&) {
    damage_ = "it is damaged";
    salvage(text);
  }
}

void Record::take_entries(const Json& entries) {
  for (auto [key, entry] : entries.get<std::map<std::string, Json>>()) {
    const Json check = entry.contains("check") ? entry["check"] : Json();
    if (!check.is_null()) entry.erase("check");
    if (check.is_null() || check == check_of(key, entry)) {
      entries_.emplace(kin_of(key), std::pair(key, std::move(entry)));
    } else {
      damage_ = "an entry is damaged";
    }
  }
}

/// By the indents that `text` gives.
void Record::salvage(std::string_view text) {
  constexpr std::string_view kStart = "\n  \"";
  constexpr std::string_view kEnd = "\n  }";
  for (std::size_t start = text.find(kStart); start != std::string_view::npos;
       start = text.find(kStart, start + 1)) {
    const std::size_t end = text.find(kEnd, start);
    if (end == std::string_view::npos) return;
    try {
      take_entries(parse_json(fmt::format("{{{}}}", text.substr(start, end + kEnd.size() - start))));
    } catch (const Refusal&) {
      damage_ = "an entry is damaged";
    }
  }
}

void Record::add(const Stream& stream, Part part, const Connection& connection) {
  const std::string key = key_of(stream, part);
  entries_.emplace(kin_of(key), std::pair(key, entry_of(stream, connection)));
}

/// Its entry has the show file's legs, by which it finds its stream as the others do.
void Record::add(const Stream& stream, const CalledOff& called_off) {
  if (called_off.spans().empty()) return;
  Json entry = entry_of(stream, as_in_file(stream));
  for (const auto& [first, last] : called_off.spans()) entry["spans"][time_text(first)] = time_text(last);
  const std::string key = key_of_called_off(stream);
  entries_.emplace(kin_of(key), std::pair(key, std::move(entry)));
}

void Record::read(const Stream& stream, const std::string& key,
                  const std::function<void(const Json&)>& take) {
  for (auto [entry, end] = entries_.equal_range(kin_of(key)); entry != end; ++entry) {
    try {
      take(entry->second.second);
    } catch (const std::exception& error) {
      damage_ = fmt::format("its entry for {} is damaged: {}", stream.name, error.what());
    }
  }
}

std::optional<Connection> Record::find(const Stream& stream, Part part) {
  std::optional<Connection> latest;
  read(stream, key_of(stream, part), [&](const Json& entry) {
    const std::optional<Connection> connection = read_entry(stream, part, entry);
    if (connection && (!latest || connection->order > latest->order)) latest = connection;
  });
  return latest;
}

CalledOff Record::called_off(const Stream& stream) {
  CalledOff called_off;
  read(stream, key_of_called_off(stream), [&](const Json& entry) {
    if (!read_entry(stream, Part::kActive, entry)) return;
    for (const auto& span : entry.at("spans").items())
      called_off.add(ShowTime(read_time(span.key())), ShowTime(read_time(span.value())));
  });
  return called_off;
}

void Record::add(const LegOrders& ended, std::uint64_t version) {
  if (!entries_.empty()) version_ = version;
  if (ended.empty()) return;
  Json entry;
  for (const auto& [leg, order] : ended) entry[leg] = time_text(order);
  entries_.emplace(kEndedLegs, std::pair(kEndedLegs, std::move(entry)));
}

void Record::add_gateways(const Show& show) {
  for (const auto& [id, node] : show.nodes) {
    if (node.role == Role::kVenue && !entries_.empty()) gateways_.insert(static_cast<std::uint32_t>(id));
  }
}

LegOrders Record::ended_legs() {
  LegOrders ended;
  read({.name = "ended legs"}, kEndedLegs, [&](const Json& entry) {
    for (const auto& leg : entry.items()) ended[leg.key()] = ShowTime(read_time(leg.value()));
  });
  return ended;
}

LegOrders Record::legs_lacking_in(std::span<const Stream> streams) const {
  std::multimap<std::string, const Stream*> by_kin;
  for (const Stream& stream : streams) by_kin.emplace(kin_of(stream.key), &stream);
  LegOrders lacking;
  const auto take = [&](const std::string& key, const Json& entry, std::size_t then) {
    if (entry.value("unconnected", std::set<std::size_t>()).contains(then)) return;
    const LegInFile words = read_words(entry, then);
    for (auto [kin, end] = by_kin.equal_range(kin_of(key.substr(0, key.find(' ')))); kin != end; ++kin) {
      for (std::size_t leg = 0; leg < kin->second->legs.size(); ++leg) {
        if (is_same_leg(*kin->second, leg, words, entry.at("active").at("transport_params").at(then))) return;
      }
    }
    ShowTime& order = lacking[name_of_leg(key, words)];
    order = std::max(order, ShowTime(read_time(entry.at("order"))));
  };
  for (const auto& [kin, keyed] : entries_) {
    const auto& [key, entry] = keyed;
    try {
      if (key == kEndedLegs || entry.contains("spans") || entry.at("in_file").size() != 2) continue;
      for (const std::size_t leg : {0, 1}) take(key, entry, leg);
    } catch (const std::exception&) {
      continue;  // `find` tells of damage.
    }
  }
  return lacking;
}

std::string Record::text(std::optional<ShowTime> now) const {
  Json json{{"format", kFormat}, {"streams", Json::object()}};
  if (now) json["now"] = time_text(*now);
  if (version_ > 0) json["version"] = version_;
  if (!gateways_.empty()) json["gateways"] = gateways_;
  for (const auto& [kin, keyed] : entries_) {
    const auto& [key, entry] = keyed;
    if (now && key == kEndedLegs) continue;
    json["streams"][key] = entry;
    json["streams"][key]["check"] = check_of(key, entry);
  }
  if (!now && !entries_.empty()) json[kCopies] = json["streams"];
  return json.dump(1);
}

}  // namespace framelock::nmos
