#include "show/api_config.h"

#include <strings.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "show/address_kind.h"
#include "show/draft.h"
#include "show/hosts.h"

namespace framelock {
namespace {

/// In a list, it stands for all that the list does not name.
bool is_the_rest(const Setting& item) { return item.text() == "*"; }

/// Whether a list gives every place itself, so that only an edit of the list can move one.
bool names_each(const Setting& list) { return list && std::ranges::none_of(list.list(), is_the_rest); }

/// Those that the setting names, or `all` if it is left out.
template <class Thing>
std::vector<Id> read_some(const Setting& setting, const std::map<Id, Thing>& things, const std::string& kind,
                          std::vector<Id> all, const std::map<Id, Sound>& sounds_too = {}) {
  if (!setting) return all;
  std::vector<Id> ids;
  std::optional<std::ptrdiff_t> rest_at;
  for (const Setting& item : setting.list()) {
    if (is_the_rest(item)) {
      if (std::exchange(rest_at, std::ssize(ids))) item.fail("\"*\" is listed twice");
      continue;
    }
    const Sound* sound = lookup_named(sounds_too, item.text());
    const Id id = sound != nullptr && sound->camera == Id{} ? sound->id : named(things, item, kind).id;
    if (std::ranges::find(ids, id) != ids.end()) item.fail("\"" + item.text() + "\" is listed twice");
    ids.push_back(id);
    std::erase(all, id);
  }
  if (rest_at) ids.insert(ids.begin() + *rest_at, all.begin(), all.end());
  return ids;
}

std::vector<Id> read_scope(const Show& show, const Setting& table) {
  return read_some(table["productions"], show.productions, "production", show.production_order);
}

void read_panel_salvo(const Show& show, const Setting& table, PanelConfig& panels) {
  constexpr int kLastGroup = 127;
  const std::string name = table["name"].text();
  if (std::ranges::none_of(panels.productions, [&](Id id) {
        return std::ranges::count(show.productions.at(id).salvos, name, &Salvo::name) > 0;
      }))
    table["name"].fail("no production that panels may cut has the salvo \"" + name + "\"");
  if (!panels.salvos.emplace(table["group"].count(0, kLastGroup), name).second)
    table["group"].fail("another salvo has that number");
}

std::vector<std::string> read_ips(const Setting& list) {
  std::vector<std::string> ips;
  for (const Setting& item : list.list()) {
    const auto address = Address::parse_ip(item.text());
    if (!address) item.fail("an IP address without a port is needed, such as \"192.0.2.7\"");
    ips.push_back(address->ip_string());
  }
  return ips;
}

PanelConfig read_panels(const Show& show, const Setting& table) {
  PanelConfig panels{.listen = table["listen"].address(),
                     .accept = read_ips(table["accept"]),
                     .one_panel = read_ips(table["one_panel"]),
                     .productions = read_scope(show, table)};
  if (panels.accept.empty())
    table["accept"].fail("SW-P-08 has no login, so list the addresses of the panels");
  for (const Setting& salvo : table["salvos"].list()) read_panel_salvo(show, salvo, panels);
  return panels;
}

/// Only the productions that `count` light the lamps.
std::vector<TallyConfig> read_tally(const Show& show, const Setting& tables,
                                    const std::function<bool(Id)>& count) {
  std::vector<TallyConfig> listeners;
  for (const Setting& table : tables.list()) {
    const Address to = table["to"].address();
    if (std::ranges::count(listeners, to, &TallyConfig::to) > 0)
      table["to"].fail("is listed twice: give one entry all its productions");
    std::vector<Id>& productions =
        listeners.emplace_back(TallyConfig{to, read_scope(show, table)}).productions;
    if (productions.empty()) continue;
    std::erase_if(productions, std::not_fn(count));
    const auto lights_lamps = [&](const auto& output) {
      return output.second.is_on_air && std::ranges::count(productions, output.second.production) > 0;
    };
    if (std::ranges::none_of(show.outputs, lights_lamps))
      table["productions"].fail("none of their outputs has on_air = true, so no lamp would ever light");
  }
  return listeners;
}

void read_camera_numbers(const Show& show, const Setting& table, const std::vector<Id>& all, ApiConfig& api) {
  api.cameras = read_some(table["cameras"], show.cameras, "camera", all, show.sounds);
  api.cameras_may_move = table["may_move"].flag(false) || names_each(table["cameras"]);
}

void read_venue_tally(Draft& draft, const Setting& table) {
  if (!table["tally"]) return;
  Show& show = draft.show;
  if (draft.naming_on_air.empty())
    table["tally"].fail("needs to know what viewers see: give those outputs on_air = true");
  const Site& venue = draft.venue(table["name"]);
  const auto says_what_viewers_see = [&](Id production) { return draft.naming_on_air.contains(production); };
  ApiConfig api{.tally = read_tally(show, table["tally"], says_what_viewers_see)};
  read_camera_numbers(show, table["numbering"], venue.cameras, api);
  for (const Id source : api.cameras) {
    if (show.flows.at(source).site != venue.id)
      table["numbering"]["cameras"].fail(show.name_of(source) + " is not at " + venue.name);
  }
  for (const Id gateway : venue.gateways) show.nodes.at(gateway).api = api;
}

std::vector<Id> outputs_in_order(const Show& show) {
  std::vector<Id> outputs;
  for (const Id id : show.production_order) {
    std::ranges::copy(show.productions.at(id).outputs, std::back_inserter(outputs));
  }
  return outputs;
}

/// Whether or not a desk uses them now, since its panels and lamps keep their set-up.
void number_everything(Draft& draft) {
  const KeptDefaults& before = draft.pins.defaults;
  draft.defaults.cameras = keep_numbers(before.cameras, before.camera_history, draft.show.camera_order);
  draft.defaults.outputs = keep_numbers(before.outputs, before.output_history, outputs_in_order(draft.show));
  draft.defaults.camera_history = before.camera_history;
  draft.defaults.output_history = before.output_history;
}

void read_numbering(const Draft& draft, const Setting& table, ApiConfig& api) {
  const Show& show = draft.show;
  read_camera_numbers(show, table, show.camera_order, api);
  api.outputs = read_some(table["outputs"], show.outputs, "output", outputs_in_order(show));
  api.outputs_may_move = table["may_move"].flag(false) || names_each(table["outputs"]);
  // All desks that list no numbers have the same, so that a panel can go from one to another.
  if (!table["cameras"] && !api.cameras_may_move) {
    api.cameras = draft.defaults.cameras;
    api.camera_history = draft.defaults.camera_history;
  }
  if (!table["outputs"] && !api.outputs_may_move) {
    api.outputs = draft.defaults.outputs;
    api.output_history = draft.defaults.output_history;
  }
}

ApiConfig read_api(const Draft& draft, const Setting& desk, const Address& usual_listen) {
  const Show& show = draft.show;
  ApiConfig api{.listen = desk["listen"].address(usual_listen)};
  // The certificate of a desk that listens on every address is for its `address`.
  if (const Setting called = desk[is_wildcard(api.listen) ? "address" : "listen"]; called.is_text())
    api.host_name = host_name_in(called.text());
  if (desk["certificate"] || desk["private_key"]) {
    api.certificate = desk["certificate"].path();
    api.private_key = desk["private_key"].path();
  } else if (!is_loopback(api.listen)) {
    desk["listen"].fail("beyond loopback, tokens need TLS: give `certificate` and `private_key`");
  }
  if (desk["swp08"]) api.panels = read_panels(show, desk["swp08"]);
  api.tally = read_tally(show, desk["tally"], [](Id /*production*/) { return true; });
  if (desk["swp08"] || desk["tally"]) read_numbering(draft, desk["numbering"], api);
  return api;
}

}  // namespace

bool names_loopback(const std::string& host) {
  // A listener on [::] sees its IPv4 clients so.
  constexpr std::string_view kMapped = "::ffff:";
  const auto address = Address::parse_ip(host.starts_with(kMapped) ? host.substr(kMapped.size()) : host);
  return address ? is_loopback(*address) : strcasecmp(host.c_str(), "localhost") == 0;
}

void read_apis(Draft& draft, const Setting& file) {
  number_everything(draft);
  for (const Setting& venue : file["venue"].list()) read_venue_tally(draft, venue);
  // Each desk has a port of its own by default, so that a whole show can run on one machine.
  Address usual_listen{.ip = {127, 0, 0, 1}, .port = 8080};
  for (const Id id : draft.show.node_order) {
    NodeConfig& node = draft.show.nodes.at(id);
    if (node.role != Role::kDesk) continue;
    node.api = read_api(draft, draft.node_tables.at(id), usual_listen);
    ++usual_listen.port;
  }
}

}  // namespace framelock
