// Plays a drill's show with real RTP at both ends: every camera is JPEG XS from outside, and every output
// leaves as RTP. Each picture that comes out is checked, byte for byte, against the camera that the operators
// were told it would show. It prints one JSON object, with the nodes' cores apart from the instruments'.
#include <fcntl.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "drill/file/drill_file.h"
#include "drill/judge/as_acked.h"
#include "drill/operators/player.h"
#include "drill/plan/staging.h"
#include "drill/run/usage.h"
#include "io/child.h"
#include "rig.h"
#include "rtp_show/cameras.h"
#include "rtp_show/monitors.h"
#include "show/setting.h"
#include "show/show_file.h"

namespace framelock::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kWarmUp = 6s;
constexpr std::size_t kStreamsPerThread = 12;

struct Options {
  fs::path drill;
  std::string program = FRAMELOCK_PROGRAM;
  drill::Overrides overrides;
  std::optional<double> window_ms;
  bool no_gro = false;
  bool keep = false;
};

template <class Visit>
void for_each_table(toml::table& parent, std::string_view key, const Visit& visit) {
  for (toml::node& each : *parent[key].as_array()) visit(*each.as_table());
}

std::string with_rtp(const Options& options, const std::string& text) {
  const ShowPtr plain = parse_show(text);
  toml::table show = toml::parse(text);
  // Each has its own IP address, or all their senders would contend for one of the kernel's counters.
  int streams = 0;
  const auto next_address = [&] {
    ++streams;
    return fmt::format("127.0.{}.{}:{}", 1 + streams / 250, 1 + streams % 250, 10'000 + 2 * streams);
  };
  for_each_table(show, "venue", [&](toml::table& venue) {
    toml::array cameras;
    for (const Id id : plain->sites.at(id_of(venue["name"].ref<std::string>())).cameras) {
      const Camera& camera = plain->cameras.at(id);
      cameras.push_back(toml::table{{"name", camera.name.substr(camera.name.find('/') + 1)},
                                    {"mbps", camera.mbps},
                                    {"rtp", next_address()}});
    }
    venue.erase("cameras");
    venue.insert_or_assign("camera", cameras);
    venue.insert("format", rtp::kXs.to_string());
  });
  for_each_table(show, "production", [&](toml::table& production) {
    production.insert("format", rtp::kXs.to_string());
    if (options.window_ms) production.insert_or_assign("window_ms", *options.window_ms);
    for_each_table(production, "output", [&](toml::table& output) {
      toml::array destinations;
      for (const toml::node& site : *production["deliver"].as_array()) {
        toml::array layers;
        while (std::ssize(layers) < production["layers"].value_or(1)) layers.push_back(next_address());
        destinations.push_back(
            toml::table{{"to", layers}, {"receiver", site.ref<std::string>() + "/receiver"}});
      }
      output.insert("rtp", destinations);
    });
  });
  return (std::ostringstream() << show << '\n').str();
}

/// The program under test makes its own secrets and tokens, since it may be of another release.
std::string run_to_end(const std::vector<std::string>& command, const fs::path& folder) {
  const fs::path answer = folder / "answer";
  const Descriptor output(checked(creat(answer.c_str(), S_IRUSR | S_IWUSR), answer));
  const Descriptor errors(checked(creat((folder / "log").c_str(), S_IRUSR | S_IWUSR), folder));
  if (Child({.streams = {-1, output.get(), errors.get()}}, command).wait(20s) != 0)
    throw std::runtime_error(read_text_file(folder / "log"));
  std::string first_word;
  std::ifstream(answer) >> first_word;
  return first_word;
}

/// Seconds of processor time, by role and by name of thread.
class Meter {
 public:
  /// With a `sign` of -1 at the start of what is measured, and 1 at its end or the process's.
  void note(const std::string& role, pid_t process, double sign) {
    roles[role] += sign * to_seconds(drill::Usage::of(process).cpu);
    for (const auto& task : fs::directory_iterator(fmt::format("/proc/{}/task", process))) {
      std::string name;
      std::getline(std::ifstream(task.path() / "comm"), name);
      name.erase(name.find_last_not_of(" 0123456789") + 1);
      double running_ns = 0;
      std::ifstream(task.path() / "schedstat") >> running_ns;
      threads[fmt::format("{} {}", role, name)] += sign * running_ns / 1e9;
    }
  }

  std::map<std::string, double> roles;
  std::map<std::string, double> threads;
};

double rounded(double figure) { return std::round(figure * 100) / 100; }

template <class Item, class Start>
void deal_to_threads(const std::vector<Item>& items, std::size_t most, const Start& start) {
  std::vector<std::vector<Item>> shares(rtp::divide_up(items.size(), most));
  for (std::size_t at = 0; at < items.size(); ++at) shares[at % shares.size()].push_back(items[at]);
  for (std::vector<Item>& share : shares) start(std::move(share));
}

/// A switch that got no answer may have landed or not.
bool may_show(const drill::AsAcked& acked, const Monitor& monitor, const Label& label) {
  const auto in_force = acked.at(monitor.output, label.frame);
  return in_force.cameras[monitor.layer] == label.camera ||
         std::ranges::any_of(acked.maybes(monitor.output), [&](const drill::AsAcked::Maybe& maybe) {
           return maybe.frames.low <= label.frame && maybe.frames.high >= in_force.since &&
                  maybe.take->changes.at(monitor.output)[monitor.layer] == label.camera;
         });
}

nlohmann::json judge(const std::list<Monitor>& monitors, const drill::AsAcked& acked, Rate rate,
                     drill::Span span) {
  std::map<std::string, int> frames{
      {"right", 0}, {"repeated", 0}, {"black", 0}, {"missing", 0}, {"wrong", 0}};
  std::vector<Duration> times;
  for (const Monitor& monitor : monitors) {
    for (FrameNumber frame = rate.frame_from(span.begin); frame < rate.frame_from(span.end); ++frame) {
      const Monitor::Seen* const seen = lookup(monitor.whole, rtp::timestamp_of(rate, frame));
      if (seen == nullptr) {
        ++frames["missing"];
      } else if (seen->is_black && seen->is_repeat) {
        ++frames["black"];
      } else if (seen->is_right && seen->is_repeat) {
        ++frames["repeated"];
      } else if (seen->is_right && seen->label.frame == frame && may_show(acked, monitor, seen->label)) {
        ++frames["right"];
        times.push_back(seen->last_packet - rate.capture(frame));
      } else {
        ++frames["wrong"];
        ++frames[!seen->is_right              ? "wrong_bytes"
                 : seen->label.frame != frame ? "wrong_instant"
                                              : "wrong_camera"];
      }
    }
  }
  std::ranges::sort(times);
  nlohmann::json report{{"frames", frames}};
  for (const auto& [name, percent] : {std::pair("median", 50U), {"p99", 99U}, {"max", 100U}}) {
    if (!times.empty())
      report["capture_to_last_packet_ms"][name] = rounded(to_ms(times[(times.size() - 1) * percent / 100]));
  }
  return report;
}

/// From each time, whether that node runs.
std::multimap<Duration, std::pair<std::string, bool>> kills_and_starts(const drill::Drill& drill) {
  std::multimap<Duration, std::pair<std::string, bool>> runs_from;
  for (const drill::Event& event : drill.events) {
    if (event.kind <= drill::EventKind::kLimit || event.kind == drill::EventKind::kBurst) continue;
    if (event.kind != drill::EventKind::kKill)
      throw std::runtime_error("it plays only bursts, kills and the network's events");
    for (const std::string& node : event.nodes) {
      runs_from.emplace(event.at, std::pair(node, false));
      if (event.lasts && event.at + *event.lasts < drill.duration)
        runs_from.emplace(event.at + *event.lasts, std::pair(node, true));
    }
  }
  return runs_from;
}

void add_cores(nlohmann::json& report, const Meter& meter, Meter instruments, double seconds) {
  double total = 0;
  for (const auto& [role, used] : meter.roles) total += used;
  report["cores_of_nodes"] = rounded(total / seconds);
  for (const auto& [thread, used] : meter.threads) {
    if (rounded(used / seconds) > 0) report["cores_by_thread"][thread] = rounded(used / seconds);
  }
  report["cores_of_instruments"] = {{"cameras", rounded(instruments.threads["bench cameras"] / seconds)},
                                    {"monitors", rounded(instruments.threads["bench monitors"] / seconds)},
                                    {"emulator", rounded(instruments.roles["emulator"] / seconds)}};
}

nlohmann::json play(const Options& options, const fs::path& folder) {
  const drill::Drill drill =
      drill::parse_drill(read_text_file(options.drill), options.drill, options.overrides);
  const auto runs_from = kills_and_starts(drill);
  const drill::Staging staging(drill, drill::Addresses(getpid() % drill::Addresses::kBlocks));
  const fs::path file = folder / "show.toml";
  std::ofstream(file) << with_rtp(options, staging.show_text(staging.opening()));
  const ShowPtr show = load_show(file);
  run_to_end({options.program, "secrets", file}, folder);
  drill::Script script = drill::write_script(drill, *show);
  std::vector<drill::Login> logins;
  for (const drill::Operator& each : script.operators) {
    const Address api = show->nodes.at(each.desk).api.listen;
    logins.push_back(
        {{api.ip_string(), api.port},
         run_to_end({options.program, "token", "add", each.name, "-s", file, "-p", "*"}, folder)});
  }

  const auto emulator = run_emulator(staging.emulator_plan());
  std::map<Id, Child> nodes;
  const auto role_of = [&](Id node) { return std::string(role_name(show->nodes.at(node).role)); };
  const auto start = [&](Id node) {
    nodes.try_emplace(node,
                      std::vector<std::string>{options.program, role_of(node), file, show->name_of(node)},
                      folder / "log");
  };
  for (const auto& [id, node] : show->nodes) start(id);

  std::vector<Camera> all_cameras;
  for (const auto& [id, camera] : show->cameras) all_cameras.push_back(camera);
  std::list<Cameras> cameras;
  deal_to_threads(all_cameras, kStreamsPerThread / (options.no_gro ? 3 : 1), [&](std::vector<Camera> some) {
    cameras.emplace_back(show->rate, std::move(some), !options.no_gro);
  });
  std::list<Monitor> monitors;
  std::vector<Monitor*> all_monitors;
  for (const auto& [id, output] : show->outputs) {
    for (const Delivery& delivery : output.deliveries) {
      for (std::size_t layer = 0; layer < output.initial.size(); ++layer)
        all_monitors.push_back(
            &monitors.emplace_back(id, layer, delivery.rtp.at(0).layers.at(layer), show->rate));
    }
  }
  std::vector<std::jthread> watchers;
  deal_to_threads(all_monitors, kStreamsPerThread,
                  [&](std::vector<Monitor*> some) { watchers.push_back(watch(std::move(some))); });

  std::this_thread::sleep_for(kWarmUp);
  drill::Player player(std::move(script), std::move(logins), drill.operators.patience);
  for (const ShowTime deadline = true_time() + kWarmUp; const auto absence = player.absence();) {
    if (true_time() > deadline) throw std::runtime_error(*absence + ": see " + (folder / "log").string());
    std::this_thread::sleep_for(100ms);
  }

  Meter meter;
  Meter instruments;
  const auto note_all = [&](double sign) {
    for (const auto& [id, node] : nodes) meter.note(role_of(id), node.pid(), sign);
    instruments.note("emulator", emulator->pid(), sign);
    instruments.note("bench", getpid(), sign);
  };
  const ShowTime zero = true_time();
  note_all(-1);
  emulator->start(zero);
  player.play(show, zero);
  for (const auto& [at, change] : runs_from) {
    std::this_thread::sleep_for(zero + at - true_time());
    const Id node = id_of(change.first);
    if (change.second) {
      start(node);
    } else if (const auto killed = nodes.extract(node)) {
      meter.note(role_of(node), killed.mapped().pid(), 1);
    }
  }
  std::this_thread::sleep_for(zero + drill.duration - true_time());
  const double seconds = to_seconds(true_time() - zero);
  note_all(1);
  std::this_thread::sleep_for(1s);
  drill::Record record;
  player.finish(record);
  watchers.clear();

  const drill::Span span{zero, zero + drill.duration};
  nlohmann::json report =
      judge(monitors, drill::AsAcked(*show, drill::Terms::of(drill, span), record), show->rate, span);
  report["takes"] = {{"pressed", record.switches.size()},
                     {"acked", std::ranges::count(record.switches, Result::kAck, &drill::Switch::result)}};
  add_cores(report, meter, instruments, seconds);
  const EmulatorReport links = emulator->report();
  report["emulator"] = {{"dropped", links.emulator_dropped}, {"late_max_ms", rounded(to_ms(links.late_max))}};
  return report;
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Plays a drill's show with real RTP at both ends");
  app.add_option("drill", options.drill)->required();
  app.add_option("--program", options.program, "The nodes' framelock, which may be of an earlier release");
  app.add_option("--duration-s", options.overrides.duration_s);
  app.add_option("--mbps", options.overrides.mbps);
  app.add_option("--delay-ms", options.overrides.delay_ms);
  app.add_option("--window-ms", options.window_ms);
  app.add_option("--seed", options.overrides.seed);
  app.add_flag("--no-gro", options.no_gro, "Cameras send a packet a call");
  app.add_flag("--keep", options.keep, "Leave the show file and the nodes' log in the temporary folder");
  CLI11_PARSE(app, argc, argv);
  const fs::path folder = fs::temp_directory_path() / fmt::format("framelock-bench-{}", getpid());
  fs::create_directory(folder);
  const nlohmann::json report = play(options, folder);
  fmt::print("{}\n", report.dump());
  if (!options.keep) fs::remove_all(folder);
  return report["frames"]["wrong"] == 0 ? 0 : 1;
}

}  // namespace
}  // namespace framelock::bench

int main(int argc, char** argv) { return framelock::bench::guarded(framelock::bench::run, argc, argv); }
