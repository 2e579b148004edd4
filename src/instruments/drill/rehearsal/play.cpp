#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "drill/faults/fault_layer.h"
#include "drill/rehearsal/rehearsal.h"
#include "drill/rehearsal/rehearsal_file.h"
#include "drill/report/switch_lines.h"
#include "drill/report/text_file.h"
#include "drill/run/progress.h"
#include "drill/run/stall_watch.h"
#include "show/changes/version.h"
#include "show/setting.h"
#include "show/show_file.h"
#include "wire/codec.h"

namespace framelock::drill {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kReadyTimeout = 10s;

http::Response get(const Login& login, const std::string& target) {
  return http::fetch(login.desk, {.target = target, .headers = {{"authorization", "Bearer " + login.token}}});
}

/// None if the token may not see the show's file.
Pins pins_in_force(const Login& login) {
  const auto response = get(login, "/v1/version");
  if (response.status != 200) return {};
  return decode<Version>(Buffer(response.body.begin(), response.body.end())).value_or(Version{}).file.pins;
}

/// Fills in what each output shows. Returns why the judge could not start from that, if so.
std::optional<std::string> read_program(const Login& login, nlohmann::json& initial) {
  const auto response = get(login, "/v1/outputs");
  if (response.status != 200)
    throw InputError(fmt::format("the desk answers {}: {}", response.status, response.body));
  const auto body = nlohmann::json::parse(response.body);
  for (const auto& output : body.at("outputs")) {
    const std::string name = output.at("name");
    if (output.at("live") != true) return name + " is not on air";
    if (output.at("cuts").size() > 1) return name + " has cuts booked, which the judge would not know of";
    initial[name] = output.at("program");
  }
  return std::nullopt;
}

/// Frames that are due a little before the start are judged too, so the program must have stood still.
nlohmann::json await_steady_program(Player& player, const Login& login) {
  nlohmann::json before;
  for (const ShowTime deadline = true_time() + kReadyTimeout;; std::this_thread::sleep_for(5 * kTick)) {
    nlohmann::json initial;
    auto obstacle = player.absence();
    if (auto unsteady = read_program(login, initial)) obstacle = std::move(unsteady);
    if (!obstacle && initial == before) return initial;
    if (true_time() > deadline)
      throw std::runtime_error(obstacle.value_or("somebody else is cutting the show"));
    before = std::move(initial);
  }
}

}  // namespace

void play_rehearsal(const RehearsalFiles& files, const std::function<Login(const Show&, Id desk)>& login_at) {
  const ShowPtr show = load_show(files.show);
  const Drill drill = parse_rehearsal(read_text_file(files.rehearsal), files.rehearsal, *show, {}).drill;
  Script script = write_script(drill, *show);
  if (script.operators.empty())
    throw InputError(files.rehearsal.string() + ": a rehearsal needs an operator, and a desk");
  std::vector<Login> logins;
  std::map<Id, Login> by_desk;
  for (const Operator& each : script.operators) {
    if (!by_desk.contains(each.desk)) by_desk.emplace(each.desk, login_at(*show, each.desk));
    logins.push_back(by_desk.at(each.desk));
  }
  std::filesystem::create_directories(files.out);
  const Buffer pins = encode(pins_in_force(logins.front()));
  write_file(files.pins(), [&](std::ostream& out) { out << std::string(pins.begin(), pins.end()); });

  Player player(std::move(script), logins, drill.operators.patience);
  const nlohmann::json initial = await_steady_program(player, logins.front());
  const ShowTime start = true_time();
  player.play(show, start);
  Progress progress;
  progress.say(fmt::format("{}: started at Unix time {:.3f}", drill.name,
                           to_seconds(start.time_since_epoch() - tai_ahead_of_utc())));
  for (; !player.is_over(drill.duration); std::this_thread::sleep_for(kTick)) {
    progress.status(true_time() - start, player.tally());
  }
  const ShowTime end = true_time();
  Record record;
  player.finish(record);
  write_switches(files.out / "switches.jsonl", *show, record.switches);
  write_switches(files.out / "previews.jsonl", *show, record.previews);
  write_file(files.out / "played.json", [&](std::ostream& out) {
    out << nlohmann::json{{"start_ns", start.time_since_epoch().count()},
                          {"end_ns", end.time_since_epoch().count()},
                          {"initial", initial}}
        << '\n';
  });
  progress.say(fmt::format("{}. Gather the nodes' records, and judge them with {}.", player.tally(),
                           files.out.string()));
}

void watch_stalls(const std::filesystem::path& file) {
  std::ofstream out(file, std::ios::app);
  StallWatch watch;
  if (!watch.real_time()) throw InputError("watching for stalls needs the right to real-time priority");
  for (; out.flush(); std::this_thread::sleep_for(kTick)) {
    for (const Span& stall : watch.take_stalls()) {
      out << stall.begin.time_since_epoch().count() << ' ' << stall.end.time_since_epoch().count() << '\n';
    }
  }
  throw std::system_error(errno, std::generic_category(), file.string());
}

}  // namespace framelock::drill
