#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/desk_client.h"
#include "cli/terminal.h"

namespace framelock {
namespace {

using nlohmann::json;

void print_incident(const json& incident) {
  const std::string severity = incident["severity"];
  fmt::print("{}{}: {}\n", incident["end"].is_null() ? "NOW " : "",
             severity == "on_air"    ? "HIT AIR"
             : severity == "at_risk" ? "AT RISK"
                                     : "NOTICE",
             text(incident["title"]));
  const auto line = [](std::string_view label, const std::string& words) {
    fmt::print("  {:<12}{}\n", label, words);
  };
  line("time", fmt::format("{} to {}", text(incident["start"]),
                           incident["end"].is_null() ? "now" : text(incident["end"])));
  line("cause", text(incident["cause"]));
  line("cost", text(incident["cost"]));
  for (const json& cost : incident["outputs"]) {
    const std::string frames = fmt::format("{}{}{} frames", cost.value("at_most", false) ? "up to " : "",
                                           cost["estimated"] == true ? "about " : "", text(cost["frames"]));
    line("",
         fmt::format("{}: {}", text(cost["output"]), cost["frames"] == 0 ? text(cost["effects"]) : frames));
  }
  std::string_view label = "protection";
  for (const json& left : incident["protection"]) line(std::exchange(label, ""), text(left));
  line("to do", text(incident["remedy"]));
  fmt::print("\n");
}

}  // namespace

void add_incidents(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("incidents", "List what has gone wrong in the last 30 days, worst first");
  const CLI::Option* as_json =
      command->add_flag("--json")->description("Print what the desk reports, as it is");
  const std::array options{command->add_option("--production", "Only what touched this production"),
                           command->add_option("--since", "The start, such as 2030-06-13T19:00:00Z"),
                           command->add_option("--until", "The end, which is not included"),
                           command->add_option("--limit", "Only so many, by default 100")};
  command->callback([=, desk = std::make_shared<DeskClient>(*command)] {
    const std::string body = desk->get("/v1/incidents?" + query_of(options)).body;
    if (*as_json) return fmt::print("{}\n", body);
    const json answer = json::parse(body);
    for (const json& incident : answer["incidents"]) print_incident(incident);
    if (answer["incidents"].empty()) fmt::print("No incidents.\n");
    if (answer["more"]) fmt::print("There are more. Give --since, --until or --limit.\n");
    if (!answer["complete"])
      fmt::print("Some may be missing: this desk has not caught up with a router that keeps them.\n");
  });
}

}  // namespace framelock
