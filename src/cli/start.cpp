#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "cli/commands.h"
#include "cli/desk_client.h"
#include "cli/stranding.h"
#include "desk/start_orders.h"
#include "time/timecode.h"

namespace framelock {
namespace {

using nlohmann::json;

constexpr Duration kBetweenLooks = 250ms;
/// For an order that is obeyed at its last repeat.
constexpr Duration kTimeToGoLive = 2s;

/// The nodes that do not answer or have no version, and the production's own alarms.
std::set<std::string> obstacles(const json& status, const std::string& production) {
  std::set<std::string> found;
  for (const json& alarm : status.at("alarms")) {
    if (alarm.at("kind") == "node_silent") {
      found.insert(fmt::format("{} does not answer.", alarm.at("node").get<std::string>()));
    } else if (alarm.at("subject") == production || alarm.at("kind") == "no_version") {
      found.insert(alarm.at("text").get<std::string>());
    }
  }
  return found;
}

/// When a schedule stopped, in seconds of show time, and the router that has it.
using Stop = std::pair<double, std::string>;

/// The router that gives the production the highest figure for that metric.
std::optional<Stop> highest_of(const json& status, std::string_view name, const std::string& production) {
  std::optional<Stop> highest;
  for (const json& node : status.at("nodes")) {
    for (const json& metric : node.at("metrics")) {
      if (metric.at("name") != name || metric.at("labels").at("production") != production) continue;
      const Stop figure(metric.at("value").get<double>(), node.at("name").get<std::string>());
      highest = std::max(highest.value_or(figure), figure);
    }
  }
  return highest;
}

json schedules_at(const DeskClient& desk) {
  return json::parse(desk.get("/v1/status?metric=schedule_on_time&metric=schedule_stopped_at_seconds"
                              "&metric=schedule_resumed_from_seconds")
                         .body);
}

/// What the production has started from, and so what it has given up. Empty if it ran all the while. Routers
/// may have come up since `before`, which tells only whose schedule that was.
std::string describe_loss(const json& before, const json& after, const std::string& production) {
  const std::optional<Stop> resumed = highest_of(after, "schedule_resumed_from_seconds", production);
  if (!resumed || highest_of(before, "schedule_on_time", production).value_or(Stop()).first == 1) return "";
  if (resumed->first == 0) {
    return fmt::format(
        "No router that answers has a schedule of {}. It begins on the show file's initial cameras, with "
        "none of its bookings or locks, and its as-run log may be missing.",
        production);
  }
  const Stop seen = highest_of(before, "schedule_stopped_at_seconds", production).value_or(Stop());
  const Stop latest =
      seen.first + 1 >= resumed->first ? seen : Stop(resumed->first, "a router that has just come up");
  const Timecode stopped = timecode_of({.frames = 1}, static_cast<FrameNumber>(latest.first));
  return fmt::format(
      "The latest schedule of {} is that of {}, from {} {:%T} UTC. It lacks whatever was acknowledged after "
      "that.",
      production, latest.second, stopped.date(), stopped.second);
}

}  // namespace

void order_start(const DeskClient& desk, const std::string& production, const std::string& survivor,
                 bool as_json) {
  json order{{"production", production}};
  if (!survivor.empty()) order["survivor"] = survivor;
  const json before = schedules_at(desk);
  json answer = desk.post("/v1/starts", order);
  const std::string name = answer.at("production");
  const std::string query =
      fmt::format("production=%{:02x}", fmt::join(Buffer(name.begin(), name.end()), "%"));
  const auto is_live = [&] {
    return json::parse(desk.get("/v1/outputs?" + query).body).at("productions").at(0).at("live") == true;
  };
  const auto deadline = std::chrono::steady_clock::now() + StartOrders::kLife + kTimeToGoLive;
  std::this_thread::sleep_for(kWatchLife);  // A view is live for this long after its routers have stopped.
  bool has_started = false;
  while (!(has_started = is_live()) && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(kBetweenLooks);

  answer["live"] = has_started;
  const std::string loss = has_started ? describe_loss(before, schedules_at(desk), name) : "";
  if (!loss.empty()) answer["loss"] = loss;
  if (!has_started)
    answer["obstacles"] = obstacles(json::parse(desk.get("/v1/status?metric=none").body), name);
  if (as_json) {
    fmt::print("{}\n", answer.dump());
  } else if (has_started) {
    if (!loss.empty()) fmt::print("{}\n", loss);
    fmt::print("{} is live\n", name);
  } else {
    fmt::print("{} has not started, and the order has lapsed. Give it again once this is mended:\n", name);
    for (const json& obstacle : answer["obstacles"]) fmt::print("  {}\n", obstacle.get<std::string>());
    if (!survivor.empty())
      fmt::print("Only {0} has its schedule. To start without that, stop {0}, and run `framelock start`.\n",
                 survivor);
  }
  if (!has_started) throw CLI::RuntimeError(1);
}

void add_start(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("start", "Start a production that waits for an order, and lose what its alarm says");
  const auto desk = std::make_shared<DeskClient>(*command);
  const CLI::Option* as_json = command->add_flag("--json")->description("Print the outcome as JSON");
  const CLI::Option* production = command->add_option("production", "Such as world")->required();
  command->callback([=] {
    const auto name = production->as<std::string>();
    const std::string survivor = find_lone_survivor(*desk, name);
    order_catalogue_if_it_waits(*desk, name);
    order_start(*desk, name, survivor, as_json->count() > 0);
  });
}

}  // namespace framelock
