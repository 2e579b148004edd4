#include "desk/door/reports.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "plan/budget.h"

namespace framelock {
namespace {

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json report_cut(const Show& show, FrameNumber frame, const Switch& cut) {
  Json report;
  report["frame"] = frame;
  report["timecode"] = show.rate.timecode(frame);
  report["cameras"] = names_of(show, cut.cameras);
  report["operator"] = text_or_null(cut.operator_name);
  report["sender"] = text_or_null(cut.id.sender);
  report["sequence"] = cut.id.sequence;
  report["exact"] = cut.exact;
  return report;
}

Json describe_output(const Show& show, const Output& output) {
  const Production& production = show.productions.at(output.production);
  Json playout_ms = Json::object();
  for (const Delivery& delivery : output.deliveries) {
    playout_ms[show.name_of(delivery.receiver)] = to_ms(production.final_delay() + delivery.window);
  }
  return {{"name", output.name},
          {"layers", output.initial.size()},
          {"replicas", names_of(show, output.replicas)},
          {"playout_ms", playout_ms}};
}

Json describe_production(const Show& show, const Production& production) {
  Json outputs = Json::array();
  for (const Id id : production.outputs) outputs.push_back(describe_output(show, show.outputs.at(id)));
  Json on_sight_ms = Json::object();
  for (const Id hub : show.hub_order) {
    if (show.sites.at(hub).desks.empty()) continue;
    on_sight_ms[show.name_of(hub)] = to_ms(delay_to_cut_on_sight(show, production, hub));
  }
  return {{"name", production.name},
          {"on_sight_delay_ms", std::move(on_sight_ms)},
          {"usual_lead_ms", to_ms(budget_of(show, production).lead)},
          {"hub", show.name_of(production.hub)},
          {"delay_ms", to_ms(production.final_delay())},
          {"routers", names_of(show, production.routers)},
          {"venues", names_of(show, production.venues)},
          {"outputs", std::move(outputs)}};
}

/// The metrics of a node's clock and paths get fields of their own, and the rest are passed on.
void report_metrics(const Status& status, Json& node, Json& all_paths) {
  node["clock"] = {{"locked", false}, {"error_ms", nullptr}};
  node["metrics"] = Json::array();
  std::map<Labels, Json> paths;
  for (const auto& [name, labels, value] : status.metrics) {
    if (!std::isfinite(value * 1000)) continue;  // JSON has no such numbers.
    if (name == "clock_locked") {
      node["clock"]["locked"] = value != 0;
    } else if (name == "clock_error_seconds") {
      node["clock"]["error_ms"] = value * 1000;
    } else if (name == "path_up") {
      paths[labels]["up"] = value != 0;
    } else if (name == "path_delay_seconds") {
      paths[labels]["delay_ms"] = value * 1000;
    } else if (name == "path_jitter_seconds") {
      paths[labels]["jitter_ms"] = value * 1000;
    } else if (name == "path_loss_ratio") {
      paths[labels]["loss"] = value;
    } else {
      node["metrics"].push_back({{"name", name}, {"labels", labels}, {"value", value}});
    }
  }
  for (auto& [labels, path] : paths) {
    Labels named = labels;
    path.emplace("up", false);
    for (const char* figure : {"delay_ms", "jitter_ms", "loss"}) path.emplace(figure, 0);
    path["node"] = node["name"];
    path["peer"] = named["peer"];
    path["path"] = std::strtol(named["path"].c_str(), nullptr, 10);
    all_paths.push_back(std::move(path));
  }
}

/// Quoted as RFC 4180 says. A spreadsheet would run a cell that begins like a formula, so that gets an
/// apostrophe first.
std::string csv_cell(std::string_view text) {
  std::string cell = "\"";
  if (text.find_first_of("=+-@\t\r") == 0) cell += '\'';
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return cell + '"';
}

std::string utc_date(const Show& show, FrameNumber frame) {
  const auto since_epoch = show.rate.capture(frame).time_since_epoch() - kTaiAheadOfUtc;
  return fmt::format("{:%F}", fmt::gmtime(std::chrono::floor<std::chrono::seconds>(since_epoch).count()));
}

}  // namespace

std::vector<std::string> names_of(const Show& show, std::span<const Id> ids) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const Id id : ids) names.push_back(show.name_of(id));
  return names;
}

Json report_answer(const Show& show, bool is_take, const Answer& answer) {
  const bool has_frame = is_take && answer.result == Result::kAck;
  Json report;
  report["result"] = to_string(answer.result);
  report["sender"] = answer.key.id.sender;
  report["sequence"] = answer.key.id.sequence;
  report["frame"] = has_frame ? Json(answer.frame) : Json();
  report["timecode"] = has_frame ? Json(show.rate.timecode(answer.frame)) : Json();
  if (answer.reason != Reason::kNone) report["reason"] = explain(answer.reason);
  report["warnings"] = Json::array();
  if (answer.no_signal) report["warnings"].push_back("a camera has no signal");
  return report;
}

Json report_grant(const Grant& grant) {
  return {{"operator", grant.name}, {"productions", grant.productions}, {"supervisor", grant.supervisor}};
}

Json report_show(const Show& show, const NodeConfig& desk) {
  Json cameras = Json::array();
  for (const Id id : show.camera_order) {
    const Camera& camera = show.cameras.at(id);
    cameras.push_back({{"name", camera.name}, {"venue", show.name_of(camera.venue)}});
  }
  Json productions = Json::array();
  for (const Id id : show.production_order) {
    productions.push_back(describe_production(show, show.productions.at(id)));
  }
  return {{"name", show.name},
          {"desk", desk.name},
          {"hub", show.name_of(desk.site)},
          {"rate", {{"frames", show.rate.frames}, {"seconds", show.rate.seconds}}},
          {"paths", show.paths},
          {"cameras", std::move(cameras)},
          {"productions", std::move(productions)}};
}

Json report_clock(const Snapshot& snapshot) {
  const auto frame = snapshot.frame();
  return {{"frame", frame ? Json(*frame) : Json()},
          {"timecode", frame ? Json(snapshot.show->rate.timecode(*frame)) : Json()}};
}

Json report_production(const Snapshot& snapshot, const Production& production) {
  const Watched* watched = lookup(*snapshot.views, production.id);
  return {{"name", production.name},
          {"live", snapshot.is_live(production.id)},
          {"delay_ms", to_ms(production.delay_at(snapshot.show->rate, snapshot.aired(production)))},
          {"lead_ms", watched == nullptr ? 0 : to_ms(watched->view->lead)}};
}

Json report_output(const Snapshot& snapshot, const Output& output) {
  const Show& show = *snapshot.show;
  Json report;
  report["name"] = output.name;
  report["production"] = show.name_of(output.production);
  const OutputView* view = snapshot.view(output);
  report["live"] = view != nullptr && snapshot.is_live(output.production);
  for (const char* list : {"program", "preview", "cuts", "bookings"}) report[list] = Json::array();
  report["locked_by"] = nullptr;
  if (view == nullptr) return report;

  const auto& [since, program] = *snapshot.program(output);
  report["program"] = names_of(show, program.cameras);
  report["preview"] = names_of(show, view->preview);
  report["locked_by"] = text_or_null(view->locked_by);
  for (auto cut = view->cuts.find(since); cut != view->cuts.end(); ++cut) {
    report["cuts"].push_back(report_cut(show, cut->first, cut->second));
    if (cut->second.exact && cut->first != since) report["bookings"].push_back(report["cuts"].back());
  }
  return report;
}

Json report_outputs(const Snapshot& snapshot, const std::vector<Id>& productions) {
  Json report = report_clock(snapshot);
  report["productions"] = report["outputs"] = Json::array();
  for (const Id id : productions) {
    const Production* production = lookup(snapshot.show->productions, id);
    if (production == nullptr) continue;
    report["productions"].push_back(report_production(snapshot, *production));
    for (const Id output : production->outputs) {
      report["outputs"].push_back(report_output(snapshot, snapshot.show->outputs.at(output)));
    }
  }
  return report;
}

void report_nodes(const Show& show, const Statuses& statuses, Json& report) {
  report["nodes"] = report["paths"] = report["alarms"] = Json::array();
  for (const Id id : show.node_order) {
    const NodeConfig& node = show.nodes.at(id);
    const auto* answered = lookup(statuses, id);
    const bool up = answered != nullptr && answered->has_value();
    Status silent;
    silent.alarm("node_silent", node.name, "it does not answer this desk");
    const Status& status = up ? **answered : silent;

    Json& entry =
        report["nodes"].emplace_back(Json{{"name", node.name}, {"role", role_name(node.role)}, {"up", up}});
    report_metrics(status, entry, report["paths"]);
    for (const Alarm& alarm : status.alarms) {
      report["alarms"].push_back(
          {{"node", node.name}, {"kind", alarm.kind}, {"subject", alarm.subject}, {"text", alarm.text}});
    }
  }
}

Json report_as_run(const Show& show, const std::vector<AsRun>& log) {
  Json cuts = Json::array();
  for (const AsRun& entry : log) {
    Json& cut = cuts.emplace_back(report_cut(show, entry.frame, entry.cut));
    cut["output"] = show.name_of(entry.output);
  }
  return {{"cuts", std::move(cuts)}};
}

std::string as_run_csv(const Show& show, const std::vector<AsRun>& log) {
  std::string text = "frame,date,timecode,output,cameras,operator,sender,sequence,exact\r\n";
  for (const auto& [frame, output, cut] : log) {
    text += fmt::format("{},{},{},{},{},{},{},{},{:d}\r\n", frame, utc_date(show, frame),
                        show.rate.timecode(frame), csv_cell(show.name_of(output)),
                        csv_cell(fmt::to_string(fmt::join(names_of(show, cut.cameras), "+"))),
                        csv_cell(cut.operator_name), csv_cell(cut.id.sender), cut.id.sequence, cut.exact);
  }
  return text;
}

}  // namespace framelock
