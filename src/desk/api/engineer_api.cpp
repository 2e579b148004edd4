#include "desk/api/engineer_api.h"

#include <fmt/format.h>

#include "access/grant_in_show.h"
#include "desk/api/json_text.h"
#include "desk/api/reports.h"
#include "incident/wording.h"

namespace framelock {
namespace {

constexpr std::int64_t kUsualIncidents = 100;
constexpr std::int64_t kMaxIncidents = 5000;
constexpr std::size_t kMaxAlarmRows = 20;

/// One row for all the nodes that raised the same alarm.
Json report_alarms(const Incident& incident, const TokenScope& scope) {
  struct Row {
    const Fact* first;
    std::set<std::string> nodes;
  };
  std::vector<Row> rows;
  for (const FactPtr& fact : incident.facts) {
    auto row = std::ranges::find_if(rows, [&](const Row& each) {
      return each.first->kind == fact->kind && each.first->subject == fact->subject;
    });
    if (row == rows.end() && rows.size() < kMaxAlarmRows) row = rows.insert(row, {fact.get()});
    if (row != rows.end() && !scope.hides_name(fact->witness)) row->nodes.insert(fact->witness);
  }
  Json alarms = Json::array();
  for (const auto& [fact, nodes] : rows) {
    if (scope.hides_name(fact->subject)) continue;
    alarms.push_back({{"kind", fact->kind},
                      {"subject", fact->subject},
                      {"text", scope.cause_to_show(fact->kind, fact->text)},
                      {"start", utc_text(fact->start)},
                      {"nodes", nodes}});
  }
  return alarms;
}

Json report_incident(const Incident& incident, Rate rate, const TokenScope& scope) {
  constexpr std::array kSeverities{"notice", "at_risk", "on_air"};
  Json outputs = Json::array();
  for (const auto& [output, cost] : incident.costs) {
    outputs.push_back({{"output", output},
                       {"frames", cost.frames},
                       {"estimated", cost.is_estimate},
                       {"at_most", cost.may_be_less},
                       {"effects", cost.effects}});
  }
  std::vector<std::string> subjects = incident.subjects;
  std::erase_if(subjects, [&](const std::string& subject) { return scope.hides_name(subject); });
  return {{"kind", incident.kind},
          {"subjects", subjects},
          {"severity", kSeverities.at(static_cast<std::size_t>(incident.severity))},
          {"title", scope.hides_text(incident.title)
                        ? "Trouble in a part of the show that this token does not see"
                        : incident.title},
          {"cause", scope.cause_to_show(incident.leading_kind, incident.cause)},
          {"start", utc_text(incident.start)},
          {"start_frame", rate.frame_at(incident.start)},
          {"end", incident.end ? Json(utc_text(*incident.end)) : Json()},
          {"end_frame", incident.end ? Json(rate.frame_at(*incident.end)) : Json()},
          {"cost", cost_in_words(incident)},
          {"frames", incident.frames()},
          {"outputs", outputs},
          {"protection", incident.protection},
          {"remedy", incident.remedy},
          {"productions", incident.productions},
          {"alarms", report_alarms(incident, scope)}};
}

std::string report_history(const LinkHistory& history) {
  std::string paths;
  for (const auto& [path, trace] : history.paths) {
    std::string samples;
    for (const auto& sample : trace) {
      add_item(samples, !sample ? "null"
                        : !sample->up
                            ? "false"
                            : fmt::format("[{},{},{}]", sample->delay_100us / 10.0,
                                          sample->jitter_100us / 10.0, sample->loss_per_mille / 1000.0));
    }
    add_item(paths, fmt::format(R"({{"path":{},"samples":[{}]}})", path, samples));
  }
  return fmt::format(R"({{"step_ms":{},"paths":[{}]}})", kHistoryStep / 1ms, paths);
}

/// An empty list would pass for a quiet month. A production that has left the show is still in its facts.
void check_productions(const Show& show, const Facts& facts, const Query& query) {
  for (const std::string& name : query.all("production")) {
    const auto names_it = [&](const FactPtr& fact) {
      return std::ranges::count(fact->context.productions, name) > 0;
    };
    if (lookup_named(show.productions, name) == nullptr && std::ranges::none_of(facts, names_it))
      reject("production", "neither the show nor an incident has \"" + name.substr(0, 200) + '"');
  }
}

const NodeConfig& read_node(const Show& show, const Grant& grant, const Query& query,
                            const std::string& key) {
  if (!query.has(key)) reject(key, "the name of a node is needed");
  const std::string name = *query.all(key).begin();
  if (!TokenScope(show, grant).sees_name(name)) refuse_sight(grant, "node", name);
  return find_named(show.nodes, "node", name, key);
}

}  // namespace

void EngineerApi::get_incidents(const http::Request& request, const Grant& grant, const http::Reply& reply) {
  const Query query(request.target, {"production", "since", "until", "limit"});
  IncidentQuery wanted{query.time("since").value_or(ShowTime()),
                       query.time("until").value_or(ShowTime::max()),
                       static_cast<std::size_t>(query.integer("limit", kMaxIncidents, kUsualIncidents))};
  for (const std::string& name : query.all("production")) {
    if (!grant.may_see(name)) refuse_sight(grant, "production", name);
  }
  if (query.has("production") || !grant.sees_all())
    wanted.productions = query.has("production") ? query.all("production") : grant.sights();
  wanted.least_additions = least_additions(*context_.desk_handle.show(), grant);
  check_productions(*context_.desk_handle.show(), historian_.known_facts().get()->facts, query);
  render_(
      [this, wanted, grant, show = context_.desk_handle.show(), now = context_.desk_handle.best_time()] {
        const auto known = historian_.known_facts().get();
        const IncidentList list = incidents_of(known, now).find(wanted);
        const TokenScope scope(*show, grant);
        std::string incidents;
        for (const Incident& incident : list.incidents)
          add_item(incidents, http::json_text(report_incident(incident, show->rate, scope)));
        return http::Response{
            200,
            {{"content-type", "application/json"}},
            fmt::format(R"({{"now":"{}","frame":{},"complete":{},"more":{},"incidents":[{}]}})",
                        utc_text(now), show->rate.frame_at(now), known->is_complete, list.more, incidents)};
      },
      reply);
}

const Incidents& EngineerApi::incidents_of(const std::shared_ptr<const KnownFacts>& known, ShowTime now) {
  if (std::exchange(known_, known) != known) incidents_.emplace(known->facts, now);
  return *incidents_;
}

void EngineerApi::get_history(const http::Request& request, const Grant& grant, const http::Reply& reply) {
  const Query query(request.target, {"node", "peer"});
  const Show& show = *context_.desk_handle.show();
  const NodeConfig& node = read_node(show, grant, query, "node");
  const std::string& peer = read_node(show, grant, query, "peer").name;
  const auto respond = [name = node.name](const std::shared_ptr<const LinkHistory>& history) {
    return history ? http::Response{200, {{"content-type", "application/json"}}, report_history(*history)}
                   : http::error_response(503, name + " does not answer this desk");
  };
  historian_.fetch_history(node.id, peer, [=, this](const std::shared_ptr<const LinkHistory>& history) {
    render_([=] { return respond(history); }, reply);
  });
}

}  // namespace framelock
