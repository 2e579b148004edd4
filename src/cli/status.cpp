// The commands that only look: status and as-run.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/desk_client.h"
#include "cli/releases.h"
#include "cli/terminal.h"
#include "desk/api/requests.h"
#include "show/input_error.h"

namespace framelock {
namespace {

using nlohmann::json;
using Row = std::vector<std::string>;

/// In characters, which is how fmt pads.
std::size_t width_of(const std::string& text) {
  return std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xc0) != 0x80; });
}

/// The first row is the heading, and a table with no other is left out.
void print_table(const std::vector<Row>& rows) {
  if (rows.size() < 2) return;
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t at = 0; at < row.size(); ++at) widths[at] = std::max(widths[at], width_of(row[at]));
  }
  fmt::print("\n");
  for (const Row& row : rows) {
    std::string line;
    for (std::size_t at = 0; at < row.size(); ++at) line += fmt::format("{:<{}}  ", row[at], widths[at]);
    fmt::print("{}\n", CLI::detail::rtrim(line));
  }
}

/// What viewers lack, in capitals, or nothing.
std::string trouble_of(const json& output) {
  const json air = output.value("air", json());
  if (air.is_null() || air["state"] == "on_air") return "";
  static const std::map<std::string, std::string> kWords{
      {"absent", "OFF AIR"}, {"frozen", "FROZEN"}, {"silent", "SILENT"}, {"unheard", "NO REPORT"}};
  return kWords.at(air["state"]) + (air["partial"] ? " IN PART" : "");
}

std::string state_of(const json& output) {
  Row states;
  if (const std::string trouble = trouble_of(output); !trouble.empty()) states.push_back(trouble);
  json lost = output["lost"];
  lost.erase(std::remove(lost.begin(), lost.end(), nullptr), lost.end());
  if (!output["live"]) {
    states.emplace_back("NOT LIVE");
  } else if (!lost.empty()) {
    states.push_back("FALLBACK for " + text(lost));
  }
  return states.empty() ? "live" : fmt::to_string(fmt::join(states, ", "));
}

/// One line for all the outputs that share a trouble and its cause.
void print_troubles(const json& status) {
  std::map<std::pair<std::string, std::string>, int> counts;
  for (const json& output : status["outputs"]) {
    if (const std::string trouble = trouble_of(output); !trouble.empty())
      ++counts[{trouble, text(output["air"]["cause"])}];
  }
  for (const auto& [trouble, count] : counts)
    fmt::print("{} of {} outputs {}: {}\n", count, status["outputs"].size(), trouble.first, trouble.second);
}

/// A row for each level, since one may follow the picture while the next is broken away.
void print_sound(const json& status) {
  std::vector<Row> rows{{"SOUND OF", "LEVEL", "HEARD", "CHOSEN BY", "PREVIEW"}};
  for (const json& output : status["outputs"]) {
    for (std::size_t level = 0; level < output.value("heard", json()).size(); ++level) {
      const json& heard = output["heard"][level];
      rows.push_back({text(output["name"]), std::to_string(level + 1),
                      heard.is_null() ? "silence" : text(heard),
                      output["sound"][level] == "follow" ? "following" : "BREAKAWAY",
                      text(output["sound_preview"][level])});
    }
  }
  print_table(rows);
}

void print_outputs(const json& status) {
  std::vector<Row> outputs{{"OUTPUT", "STATE", "PROGRAM", "PREVIEW", "LOCKED BY"}};
  std::vector<Row> bookings{{"BOOKED", "CAMERAS", "FRAME", "TIMECODE", "SENDER", "SEQUENCE"}};
  for (const json& output : status["outputs"]) {
    outputs.push_back({text(output["name"]), state_of(output), text(output["program"]),
                       text(output["preview"]), text(output["locked_by"])});
    for (const json& booking : output["bookings"]) {
      bookings.push_back({text(output["name"]), text(booking["cameras"]), text(booking["frame"]),
                          describe_time(booking), text(booking["sender"]), text(booking["sequence"])});
    }
  }
  print_table(outputs);
  print_sound(status);
  print_table(bookings);
}

void print_clocks(const json& status) {
  std::vector<Row> rows{{"NODE", "ROLE", "STATE", "CLOCK"}};
  for (const json& node : status["nodes"]) {
    const json& clock = node["clock"];
    rows.push_back({text(node["name"]), text(node["role"]), node["up"] ? "up" : "NO ANSWER",
                    clock["locked"] ? fmt::format("locked, within {:.3f} ms", clock.value("error_ms", 0.0))
                                    : text(node["up"] ? json("NOT LOCKED") : json())});
  }
  print_table(rows);
}

/// Such as "1.2 of 8", or "1.2" where nothing says how much there is.
std::string share_text(const json& used, const json& whole, int decimals) {
  const std::string part = used.is_null() ? "?" : fmt::format("{:.{}f}", used.get<double>(), decimals);
  return whole.is_null() ? part : fmt::format("{} of {:g}", part, std::round(whole.get<double>() * 10) / 10);
}

void print_room(const json& status) {
  std::vector<Row> machines{{"MACHINE", "ZONE", "CORES", "MEMORY, GB", ""}};
  for (const json& machine : status.value("machines", json::array())) {
    const std::vector<std::string> waits_for = machine["waits_for"];
    machines.push_back(
        {text(machine["node"]), text(machine["zone"]), share_text(machine["busy_cores"], machine["cores"], 1),
         share_text(machine["used_memory_gb"], machine["memory_gb"], 1),
         machine["state"] == "drained"    ? "drained: it may be switched off"
         : machine["state"] == "draining" ? fmt::format("DRAINING: {}", fmt::join(waits_for, ", and "))
                                          : ""});
  }
  print_table(machines);
  std::vector<Row> lines{{"LINE OF", "PATH", "MBIT/S OUT", "MBIT/S IN"}};
  for (const json& line : status.value("lines", json::array())) {
    lines.push_back({text(line["site"]), text(line["path"]),
                     share_text(line["out_mbps"], line["out_capacity_mbps"], 0),
                     share_text(line["in_mbps"], line["in_capacity_mbps"], 0)});
  }
  print_table(lines);
}

void print_version(const json& status) {
  const json& version = status["version"];
  if (version.is_null()) return;
  Row behind;
  for (const json& node : status["nodes"]) {
    if (node["version"].is_number() && node["version"] < version["number"])
      behind.push_back(text(node["name"]));
  }
  fmt::print("\nVersion {} of the show, by {}.\n", text(version["number"]), text(version["applied_by"]));
  if (!behind.empty()) fmt::print("These lack it: {}\n", fmt::join(behind, ", "));
}

/// Only those that are not where the file wants them.
void print_seats(const json& status) {
  std::map<std::string, std::map<std::string, std::set<std::string>>> routers;  // By production and metric.
  for (const json& node : status["nodes"]) {
    for (const json& metric : node["metrics"]) {
      if (metric["name"] == "seat" || metric["name"] == "seat_wanted")
        routers[text(metric["labels"]["production"])][metric["name"]].insert(
            text(metric["labels"]["router"]));
    }
  }
  for (auto& [production, own] : routers) {
    if (own["seat"] == own["seat_wanted"]) continue;
    fmt::print("The seats of {} are with {}, so leave those running. The file wants {}.\n", production,
               fmt::join(own["seat"], ", "), fmt::join(own["seat_wanted"], ", "));
  }
}

/// A row for each pair of nodes, with a column for each path. Each site's own network is path 0.
void print_paths(const json& status, bool all) {
  std::map<std::pair<std::string, std::string>, std::map<int, std::string>> links;
  std::set<std::pair<std::string, std::string>> seen_sites;
  for (const json& path : status["paths"]) {
    if (path["path"] == 0 && path["up"] && !all) continue;
    links[{text(path["node"]), text(path["peer"])}][path["path"]] =
        path["up"] ? fmt::format("{:.1f}+{:.1f} ms {:.1f}%", path.value("delay_ms", 0.0),
                                 path.value("jitter_ms", 0.0), 100 * path.value("loss", 0.0))
                   : "DOWN";
  }
  std::vector<Row> rows{{"FROM", "TO", "EACH PATH: DELAY+JITTER, LOSS"}};
  for (const auto& [ends, paths] : links) {
    const auto site = [](const std::string& node) { return node.substr(0, node.find('/')); };
    const bool is_first =
        seen_sites.insert(std::minmax<std::string>({site(ends.first), site(ends.second)})).second;
    std::string cells;
    for (const auto& [number, cell] : paths) {
      cells += fmt::format("{}: {:<21}", number == 0 ? "LAN" : std::to_string(number), cell);
    }
    if (all || is_first || cells.find("DOWN") != std::string::npos)
      rows.push_back({ends.first, ends.second, cells});
  }
  print_table(rows);
}

void print_status(const json& status, bool all_paths) {
  if (status["frame"].is_null()) {
    fmt::print("The desk's clock has not locked.\n");
  } else {
    fmt::print("frame {} at {}\n", text(status["frame"]), describe_time(status));
  }
  print_troubles(status);
  print_outputs(status);
  print_clocks(status);
  print_room(status);
  print_version(status);
  print_releases(status);
  print_seats(status);
  print_paths(status, all_paths);
  std::vector<Row> alarms{{"ALARM", "NODE", "SUBJECT", "CAUSE"}};
  for (const json& alarm : status["alarms"]) {
    alarms.push_back({text(alarm["kind"]), text(alarm["node"]), text(alarm["subject"]), text(alarm["text"])});
  }
  print_table(alarms);
  if (status["alarms"].empty()) fmt::print("\nNo alarms.\n");
}

}  // namespace

void add_status(CLI::App& app) {
  CLI::App* status = app.add_subcommand("status", "Show outputs, clocks, paths and alarms");
  const CLI::Option* as_json =
      status->add_flag("--json")->description("Print all that the desk reports, as it is");
  const CLI::Option* all =
      status->add_flag("--all-paths")->description("List every pair of nodes, not one for each two sites");
  status->callback([=, desk = std::make_shared<DeskClient>(*status)] {
    const std::string body =
        desk->get(*as_json ? "/v1/status" : "/v1/status?metric=seat&metric=seat_wanted&metric=release_info")
            .body;
    if (*as_json) return fmt::print("{}\n", body);
    print_status(json::parse(body), static_cast<bool>(*all));
  });

  CLI::App* as_run = app.add_subcommand("as-run", "Print, as CSV, who cut what on which frame");
  const std::array options{as_run->add_option("--production", "Only this production"),
                           as_run->add_option("--output", "Only this output, such as world/out1"),
                           as_run->add_option("--camera", "Only cuts that show this camera, such as v1/cam2"),
                           as_run->add_option("--operator", "Only this operator's cuts"),
                           as_run->add_option("--from", "The first frame"),
                           as_run->add_option("--to", "The last frame"),
                           as_run->add_option("--since", "The start, such as 2030-06-13T19:00:00Z"),
                           as_run->add_option("--until", "The end, which is not included"),
                           as_run->add_option("--limit", "Only the newest so many cuts")};
  as_run->callback([options, desk = std::make_shared<DeskClient>(*as_run)] {
    const auto print = [](std::string_view text) { fmt::print("{}", text); };
    const http::Response response = desk->get("/v1/as-run.csv?partial=1&" + query_of(options), print);
    print(response.body);
    if (response.headers.contains("as-run-missing"))
      throw InputError("this log may lack cuts; its last row says of which productions, and why");
  });
}

}  // namespace framelock
