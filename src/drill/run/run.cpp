#include "drill/run/run.h"

#include <fmt/core.h>

#include <csignal>
#include <fstream>
#include <random>

#include "access/token_file.h"
#include "drill/faults/fault_layer.h"
#include "drill/judge/needed_bytes.h"
#include "drill/operators/player.h"
#include "drill/run/fallbacks.h"
#include "drill/run/meter.h"
#include "drill/run/monitor.h"
#include "drill/run/progress.h"
#include "drill/run/shedding.h"
#include "drill/run/stall_watch.h"
#include "io/priority.h"
#include "io/udp.h"
#include "show/setting.h"

namespace framelock::drill {
namespace {

constexpr Duration kTick = 20ms;
constexpr Duration kStatusEvery = 250ms;
constexpr Duration kOnAirTimeout = 20s;
/// From the last judged moment to the nodes' stop, so that all which they saw of it has been written.
constexpr Duration kSettling = 400ms;
constexpr int kHistoryPoints = 60;
constexpr std::size_t kMostAlarmsShown = 8;

/// A block of addresses that no other drill on this machine has, and the socket that keeps it so.
std::pair<Addresses, UdpSocket> claim_addresses() {
  std::random_device random;
  for (int tries = 1;; ++tries) {
    const Addresses addresses(static_cast<int>(random() % Addresses::kBlocks));
    try {
      return {addresses, UdpSocket(addresses.claim())};
    } catch (const std::system_error&) {
      if (tries == 100) throw;
    }
  }
}

std::vector<Login> place_operators(const Show& show, const Script& script) {
  std::vector<Grant> grants;
  for (const Operator& each : script.operators) grants.push_back({each.name, {"*"}});
  const auto tokens = issue_tokens(show, grants);
  std::vector<Login> logins;
  for (const Operator& each : script.operators) {
    const Address api = show.nodes.at(each.desk).api.listen;
    logins.push_back({{api.ip_string(), api.port}, tokens.at(logins.size())});
  }
  return logins;
}

class Run {
 public:
  Run(const Drill& drill, const Staging& staging, const Folder& folder, std::optional<EmulatorForm> emulator)
      : drill_(drill),
        staging_(staging),
        folder_(folder),
        show_(staging.whole_show(staging.opening())),
        emulator_(staging.emulator_plan(), emulator, folder.cluster() / "emulator.plan"),
        cluster_(drill, staging, folder, emulator_.board_handle()),
        monitor_(cluster_.show(), folder.records()) {
    judge_token_ = issue_tokens(cluster_.show(), {{"judge", {"*"}}}).front();
    Script script = write_script(drill, *show_);
    auto logins = place_operators(cluster_.show(), script);
    player_.emplace(std::move(script), std::move(logins), drill.operators.patience);
  }

  void watch_stalls() { stall_watch_.emplace(); }

  bool run() {
    progress_.say(fmt::format("{}: {} nodes, {} cameras at {} Mbit/s, {} outputs, {} s, seed {}", drill_.name,
                              show_->nodes.size(), show_->cameras.size(), drill_.mbps, show_->outputs.size(),
                              to_seconds(drill_.duration), drill_.seed));
    set_urgency(Urgency::kDrill);
    await_air();
    await_carried();
    begin();
    Meter meter(cluster_, emulator_);
    play(meter);
    more_.update(meter.report());
    end();
    set_urgency(Urgency::kOrdinary);
    return conclude();
  }

  /// Runs the same show again, with the stores as the drill left them and nobody judging, until Ctrl-C.
  void stay_on_air() {
    issue_local_token(cluster_.show());
    progress_.say("\nThe show stays on air.");
    Child show({this_program(), "up", folder_.show_file()});
    for (const int ending : {SIGINT, SIGTERM}) std::signal(ending, [](int) {});
    pause();
    show.stop();
  }

 private:
  /// A show that never gets on air is played all the same: its record tells why.
  void await_air() {
    const ShowTime launched = true_time();
    for (;;) {
      if (const auto ends = cluster_.tend(); !ends.empty()) throw std::runtime_error(ends.front());
      monitor_.update();
      const auto absence = player_->absence();
      const auto darkness = monitor_.darkness();
      const Duration waited = true_time() - launched;
      more_["on_air_s"] = to_seconds(waited);
      if (!absence && !darkness)
        return progress_.say(fmt::format("On air after {:.1f} s.", to_seconds(waited)));
      if (waited > kOnAirTimeout + show_->nodes.size() * 100ms) {
        if (absence) throw std::runtime_error(*absence);
        return note(fmt::format("not on air after {:.0f} s: {}", to_seconds(waited), *darkness));
      }
      std::this_thread::sleep_for(kTick);
    }
  }

  /// Carried cameras set in one by one. To shed any on the way fails the drill, which waits for them all the
  /// same, so that the rest of its record speaks of its own events.
  void await_carried() {
    const ShowTime on_air = true_time();
    std::string has_shed;
    std::optional<Shortfall> shortfall;
    while ((shortfall = find_shortfall(cluster_.show())) && true_time() - on_air < kOnAirTimeout) {
      if (const auto ends = cluster_.tend(); !ends.empty()) throw std::runtime_error(ends.front());
      if (shortfall->is_shed && has_shed.empty()) has_shed = shortfall->gateway;
      std::this_thread::sleep_for(kStatusEvery);
    }
    monitor_.update();
    const double waited_s = to_seconds(true_time() - on_air);
    more_["carrying_s"] = more_["on_air_s"].get<double>() + waited_s;
    if (shortfall) {
      note(fmt::format("{} was not sending every carried camera after {:.0f} s", shortfall->gateway,
                       waited_s));
    } else if (!has_shed.empty()) {
      note(fmt::format("{} shed cameras as the show came up, and all were back {:.1f} s later", has_shed,
                       waited_s));
    }
  }

  void begin() {
    const ShowTime start = true_time();
    zero_in_logs_ = std::chrono::system_clock::now();
    emulator_.start(start);
    terms_ = Terms::of(drill_, {start, kEndOfTime});
    Lineup last = staging_.opening();
    for (const Event& event : drill_.events) last.apply(drill_, event, start + event.at);
    if (!last.delay_changes.empty()) show_ = staging_.whole_show(last);
    player_->play(show_, start);
    monitor_.counts = {};

    agenda_.emplace(kOldDiskAt, [this] { cluster_.keep_old_disks(); });
    for (const Event& event : drill_.events) {
      agenda_.emplace(event.at, [this, &event] { begin_event(event); });
      if (!event.lasts) continue;
      agenda_.emplace(event.at + *event.lasts, [this, &event] {
        cluster_.undo(event);
        if (event.lasts > 0s && !event.is_routine) progress_.say(announce(event, true));
      });
    }
  }

  void begin_event(const Event& event) {
    cluster_.begin(event, terms_.judged.begin);
    // The judge needs a time by which a killed router had truly stopped sending.
    Incident& incident = terms_.incidents[&event - drill_.events.data()];
    if (incident.kind == EventKind::kKill) incident.done = true_time();
    if (!event.is_routine) progress_.say(announce(event, false));
  }

  void play(Meter& meter) {
    const Duration sample_every = std::max<Duration>(1s, drill_.duration / kHistoryPoints);
    Duration next_status{};
    Duration next_sample = sample_every;
    while (true_time() - kSettling - drill_.longest_overstay() < terms_.judged.end) {
      while (!agenda_.empty() && agenda_.begin()->first <= elapsed())
        agenda_.extract(agenda_.begin()).mapped()();
      for (const std::string& end : cluster_.tend())
        note(fmt::format("at {:.1f} s {}", to_seconds(elapsed()), end));
      const Duration next_event = agenda_.empty() ? Duration::max() : agenda_.begin()->first;
      // Reading records and /proc takes a while in a large show, and must not make an event late.
      if (elapsed() >= next_status && next_event - elapsed() > 5 * kTick) {
        show_status();
        next_status = elapsed() + kStatusEvery;
        if (elapsed() >= next_sample) {
          meter.sample();
          next_sample += sample_every;
        }
      }
      if (terms_.judged.end == kEndOfTime && player_->is_over(drill_.duration))
        terms_.judged.end = true_time();
      std::this_thread::sleep_for(std::min(kTick, next_event - elapsed()));
    }
  }

  void show_status() {
    monitor_.update();
    progress_.status(elapsed(), fmt::format("{} pictures, {} repeats, {}", monitor_.counts.pictures,
                                            monitor_.counts.repeats, player_->tally()));
  }

  void end() {
    const Span counted{terms_.judged.begin, true_time()};
    const EmulatorReport network = emulator_.report();
    player_->finish(record_);
    try {
      record_.fallbacks = fetch_fallbacks(*show_, judge_token_);
    } catch (const std::exception& error) {
      note(fmt::format("the as-run log could not be read: {}", error.what()));
    }
    cluster_.save_metrics();
    for (const std::string& end : cluster_.stop()) note(end);

    if (stall_watch_) {
      record_.stalls = stall_watch_->take_stalls();
      more_["real_time"] = stall_watch_->real_time();
      stall_watch_.reset();
    }
    std::erase_if(record_.stalls, [&](const Span& stall) {
      return stall.end < counted.begin - kMaxDelay || stall.begin > counted.end;
    });
    costs_.needed = needed_bytes(*show_, terms_, record_, counted);
    for (const TrafficCounters& link : network.links) {
      if (terms_.venue_paths.contains(link.name.from)) costs_.sent[link.name.from] += link.bytes;
    }
    more_.update({{"wan_bytes", network.wan_bytes},
                  {"hub_bytes", network.hub_bytes},
                  {"needed_bytes", total_of(costs_.needed)},
                  {"emulator_dropped", network.emulator_dropped},
                  {"emulator_late_ms",
                   {{"p50", to_ms(network.late_p50)},
                    {"p99", to_ms(network.late_p99)},
                    {"max", to_ms(network.late_max)}}},
                  {"meddled_packets", network.meddled},
                  {"emulator", emulator_.is_layer() ? "layer" : "process"}});
  }

  bool conclude() {
    std::int64_t torn_lines = 0;
    for (const auto& [id, node] : show_->nodes) {
      RecordReader reader(node_file(folder_.records(), node, "record"), node);
      reader.read_into(record_);
      torn_lines += reader.torn_lines();
    }
    more_["torn_lines"] = torn_lines;
    if (long limit = 0; std::ifstream("/proc/sys/kernel/sched_rt_runtime_us") >> limit)
      more_["sched_rt_runtime_us"] = limit;
    outcome_.verdict = judge(*show_, terms_, record_);
    for (const auto& role : more_["cores"].items())
      costs_.cores += role.key() == "emulator" ? 0 : role.value().get<double>();
    judge_costs(terms_, costs_, outcome_.verdict);
    // All that they say of a drill that passed is in frames.csv, and an hour of them is gigabytes.
    if (outcome_.passed()) std::filesystem::remove_all(folder_.records());
    const std::vector<std::string> alarms = shedding_alarms(*show_, folder_, zero_in_logs_);
    more_["shedding"] = alarms;
    write_record(folder_.top(), *show_, terms_, record_, outcome_, more_);
    if (!outcome_.passed()) {
      for (const std::string& alarm : std::span(alarms).first(std::min(alarms.size(), kMostAlarmsShown)))
        progress_.say(alarm);
    }
    progress_.say(fmt::format("\n{}{}\n{}: {}. The record is in {}", describe(outcome_, record_),
                              describe_costs(more_), drill_.name, outcome_.passed() ? "PASSED" : "FAILED",
                              folder_.top().string()));
    return outcome_.passed();
  }

  void note(std::string mishap) {
    progress_.say(mishap);
    outcome_.mishaps.push_back(std::move(mishap));
  }

  Duration elapsed() const { return true_time() - terms_.judged.begin; }

  const Drill& drill_;
  const Staging& staging_;
  const Folder& folder_;
  ShowPtr show_;
  EmulatedLinks emulator_;
  Cluster cluster_;
  Monitor monitor_;
  std::string judge_token_;
  std::optional<Player> player_;
  std::optional<StallWatch> stall_watch_;
  Progress progress_;
  std::multimap<Duration, std::function<void()>> agenda_;

  std::chrono::system_clock::time_point zero_in_logs_;
  Terms terms_;
  Record record_;
  Costs costs_;
  Outcome outcome_;
  Report more_{{"name", drill_.name},
               {"seed", drill_.seed},
               {"mbps", drill_.mbps},
               {"duration_s", to_seconds(drill_.duration)}};
};

}  // namespace

bool run_drill(const std::filesystem::path& file, const Overrides& overrides, const RunOptions& options) {
  const std::string text = read_text_file(file);
  const Drill drill = parse_drill(text, file, overrides);
  if (std::ranges::any_of(drill.venues, &SiteSpec::free_cameras))
    throw InputError(file.string() + ": free_cameras can only be played by `framelock simulate`");
  const auto [addresses, claim] = claim_addresses();
  const Staging staging(drill, addresses);
  const Folder folder(options.out, text);
  allow_all_descriptors();  // Each operator has a socket here.
  Run run(drill, staging, folder, options.emulator);
  if (options.watch_stalls) run.watch_stalls();
  const bool passed = run.run();
  if (options.stay) run.stay_on_air();
  return passed;
}

}  // namespace framelock::drill
