#include "show/show_file.h"

#include <fmt/format.h>

#include "show/destination_numbers.h"
#include "show/digest.h"
#include "show/draft.h"
#include "show/hosts.h"
#include "show/placing/carriers.h"
#include "show/placing/dealer.h"

namespace framelock {
namespace {

Draft read_through_productions(const Setting& file, const Pins& pins, Reading reading, Redeal redeal,
                               const std::string& trial = "") {
  Draft draft;
  draft.trial = trial;
  draft.reading = reading;
  draft.redeal = redeal;
  draft.pins = pins;
  draft.show.name = file["name"].text();
  // A show that an earlier release founded may have none, and its name cannot change on air.
  if (draft.show.name.empty() && reading == Reading::kNewFile && pins.routers.empty())
    file["name"].fail("must not be empty");
  draft.show.secrets = file["secrets"].path("secrets");
  draft.show.rate = file["video"]["fps"].rate(Rate{});
  draft.show.as_run_life = std::chrono::days(file["as_run_days"].count(1, 3660, 30));
  draft.show.is_as_run_life_set = static_cast<bool>(file["as_run_days"]);
  read_venues(draft, file);
  read_hubs(draft, file);
  read_venue_hubs(draft, file);
  read_network(draft, file);
  read_stills(draft, file["stills"]);
  read_productions(draft, file);
  return draft;
}

}  // namespace

ShowPtr parse_show(std::string_view text, const std::filesystem::path& origin, Hosts* hosts) {
  return std::make_shared<const Show>(parse_pinned_show(text, origin, hosts, {}));
}

Show parse_pinned_show(std::string_view text, const std::filesystem::path& origin, Hosts* hosts,
                       const Pins& pins) {
  return read_draft(text, origin, hosts, pins, Reading::kNewFile).show;
}

void check_booked(std::string_view text, const std::filesystem::path& origin, const Hosts* hosts,
                  const Pins& pins, const std::string& production) {
  std::optional<Hosts> own_hosts = hosts != nullptr ? std::optional(*hosts) : std::nullopt;
  const Setting file = Setting::parse(text, origin, own_hosts ? &*own_hosts : nullptr);
  Draft draft = read_through_productions(file, pins, Reading::kAmended, {}, production);
  read_catalogue(draft, file);
  read_endpoints(draft);
  read_hand_offs(draft);
  read_recorders(draft);
  check_sent_streams(draft);
  for (const Setting& table : file["production"].list()) {
    if (table["name"].name() == production) table.reject_unknown_keys();
  }
}

Draft read_draft(std::string_view text, const std::filesystem::path& origin, Hosts* hosts, const Pins& pins,
                 Reading reading, Redeal redeal) {
  const Setting file = Setting::parse(text, origin, hosts);
  Draft draft = read_through_productions(file, pins, reading, redeal);
  // An output's rate is known only once it has been read, and its receivers are needed to read it.
  if (deal_receivers(draft)) {
    Pins dealt = pins;
    dealt.dealing.receivers = draft.dealing.receivers;
    draft = read_through_productions(file, dealt, reading, redeal);
  }
  read_catalogue(draft, file);
  choose_reserves(draft.show);
  choose_timekeepers(draft, file["hub"]);
  number_destinations(draft.show, pins);
  read_apis(draft, file);
  read_nmos(draft, file);
  read_endpoints(draft);
  read_dscp(draft.show, file["network"]);
  read_hand_offs(draft);
  read_recorders(draft);
  keep_surround(draft.show, pins);
  check_sent_streams(draft);
  file.reject_unknown_keys();
  for (const auto& [name, listed] : draft.roster.productions) {
    if (reading == Reading::kNewFile && listed.state == ProductionState::kBooked && listed.team.empty())
      check_booked(text, origin, hosts, pins, name);
  }
  draft.show.digest = digest_of(draft.show);
  return draft;
}

ShowPtr load_show(const std::filesystem::path& file) {
  Hosts hosts(ask_briefly, "", IfUnknown::kStandIn);
  return std::make_shared<const Show>(
      read_draft(read_text_file(file), file, &hosts, {}, Reading::kInForce).show);
}

const NodeConfig& find_node(const Show& show, std::string_view name, Role role) {
  std::vector<std::string_view> others;
  for (const Id id : show.node_order) {
    const NodeConfig& node = show.nodes.at(id);
    if (node.role != role) continue;
    if (node.name == name) return node;
    others.push_back(node.name);
  }
  throw InputError(fmt::format("the show has no {} \"{}\"; it has {}", role_name(role), name,
                               others.empty() ? "none" : fmt::to_string(fmt::join(others, ", "))));
}

}  // namespace framelock
