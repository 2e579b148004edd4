// Show time against the truth, in real processes through the link emulator, with chrony beside them.
//
// Three hubs and three venues have a drill's links. One hub and two venues have host clocks that are up to a
// minute off, drift 200 ppm and step. Each chrony client has a server for each path to each timekeeper, over
// a link with the same settings as the first venue's. Its own clock is left true, which only helps it.
#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "clock/chrony.h"
#include "drill/faults/fault_layer.h"
#include "io/http_client.h"
#include "rig.h"
#include "show/keys/secrets.h"
#include "show/show_file.h"

namespace framelock::bench {
namespace {

struct Options {
  int seconds = 120;
  int paths = 4;
  std::uint64_t seed = 1;
  bool trouble = false;
};

struct SiteClock {
  std::string name;
  bool hub = false;
  Duration offset{};
  int drift_ppm = 0;
  Duration step{};  ///< Halfway through.
};

const std::vector<SiteClock> kSites{{"london", true},
                                    {"madrid", true, -60s, 200, 5s},
                                    {"oslo", true},
                                    {"v1", false, 60s, -200, 900ms},
                                    {"v2", false, -37s, 200, -1s},
                                    {"v3"}};

const std::vector<std::string> kChronyOptions{"iburst minpoll 0 maxpoll 0",
                                              "iburst minpoll 0 maxpoll 0 xleave maxdelayquant 0.2"};

/// One node's errors. The first seconds are kept apart, since chrony is not built to lock at once.
struct Score {
  std::optional<Duration> locked_after;
  std::vector<double> early_ms;
  std::vector<double> later_ms;

  void add(Duration elapsed, std::optional<double> error_ms) {
    if (!error_ms) return;
    if (!locked_after) locked_after = elapsed;
    (elapsed < 20s ? early_ms : later_ms).push_back(std::abs(*error_ms));
  }

  void print(const std::string& name) {
    if (early_ms.empty() || later_ms.empty()) throw std::runtime_error(name + " did not lock in time");
    std::ranges::sort(later_ms);
    fmt::print("{:60} {:7.1f} {:9.3f} {:7.3f} {:7.3f} {:7.3f}\n", name, to_seconds(*locked_after),
               std::ranges::max(early_ms), later_ms[later_ms.size() / 2],
               later_ms[later_ms.size() * 99 / 100], later_ms.back());
  }
};

struct Contestant {
  Contestant(const std::filesystem::path& folder, const NodeConfig& node)
      : config(node),
        clock(*std::ranges::find(kSites, node.site, [](const SiteClock& site) { return id_of(site.name); })),
        faults_file(folder / fmt::format("{}.faults", node.metrics.ip_string())),
        layer(faults_file) {
    layer.faults().drift_origin_ns = true_time().time_since_epoch().count();
    layer.faults().drift_ppb = clock.drift_ppm * 1000;
    layer.faults().wall_offset_ns = clock.offset.count();
    process.emplace(std::vector<std::string>{FRAMELOCK_PROGRAM, clock.hub ? "router" : "venue",
                                             folder / "show.toml", node.name, "--faults", faults_file},
                    folder / "nodes.log");
  }

  /// The node says how far its host is from show time, and the fault layer how far that is from the truth.
  std::optional<double> error_ms() const {
    const std::string page =
        http::fetch({config.metrics.ip_string(), config.metrics.port}, {.target = "/metrics"}).body;
    const auto at = page.find("\nframelock_clock_host_offset_seconds");
    if (at == std::string::npos) return std::nullopt;
    return to_ms(layer.wall() - true_time()) - std::stod(page.substr(page.find(' ', at))) * 1e3;
  }

  const NodeConfig& config;
  const SiteClock& clock;
  std::filesystem::path faults_file;
  FaultLayer layer;
  std::optional<Child> process;
  Score score;
};

class Contest {
 public:
  explicit Contest(const Options& options) : options_(options) {
    std::filesystem::create_directories(folder_);
    plan_.network.seed = options.seed;
    std::ofstream(folder_ / "show.toml") << write_show();
    show_ = load_show(folder_ / "show.toml");
    write_missing_bundles(*show_);
    plan_links();
    plan_chrony();
  }
  ~Contest() { std::filesystem::remove_all(folder_); }

  void run() {
    const auto emulator = run_emulator(plan_);
    Chrony chrony(folder_);
    for (const EmulatedEndpoint& server : servers_) chrony.start_server(server);
    std::this_thread::sleep_for(1s);
    const ShowTime start = true_time();
    emulator->start(start);
    std::list<Contestant> nodes;
    for (const Id id : show_->node_order) {
      if (show_->nodes.at(id).role != Role::kReceiver) nodes.emplace_back(folder_, show_->nodes.at(id));
    }
    for (std::size_t i = 0; i < clients_.size(); ++i)
      chrony.start_client(clients_[i], servers_, kChronyOptions[i]);
    std::vector<Score> chrony_scores(clients_.size());
    std::this_thread::sleep_for(500ms);

    for (const bool second_half : {false, true}) {
      while (true_time() - start < options_.seconds * (second_half ? 1000ms : 500ms)) {
        for (Contestant& node : nodes) node.score.add(true_time() - start, node.error_ms());
        for (std::size_t i = 0; i < clients_.size(); ++i)
          chrony_scores[i].add(true_time() - start, Chrony::error_ms(clients_[i]));
        std::this_thread::sleep_for(100ms);
      }
      for (Contestant& node : nodes) node.layer.faults().wall_offset_ns += node.clock.step.count();
      std::this_thread::sleep_for(300ms);  // Until each node's metrics have seen the step.
    }

    fmt::print("{:60} {:>7} {:>9} {:>7} {:>7} {:>7}\n", "error in ms", "lock, s", "first 20s", "p50", "p99",
               "max");
    for (Contestant& node : nodes)
      node.score.print(node.config.name + (node.clock.drift_ppm != 0 ? " (bad host)" : ""));
    for (std::size_t i = 0; i < clients_.size(); ++i) chrony_scores[i].print("chrony " + kChronyOptions[i]);
    fmt::print("The emulator was {:.3f} ms late at p99.\n", to_ms(emulator->finish().late_p99));
  }

 private:
  Path paths() const { return static_cast<Path>(options_.paths); }

  const EmulatedNode& add_node(Id site, Path paths) {
    return plan_.nodes.emplace_back(
        emulated_node(static_cast<int>(plan_.nodes.size()), site, true, 1, paths));
  }

  std::string node_keys(const SiteClock& site) {
    const EmulatedNode& node = add_node(id_of(site.name), paths());
    std::string text = fmt::format("metrics = \"{}\"\nlan = \"{}\"\npath = [",
                                   node.paths[kLan].real.to_string(), node.paths[kLan].real.to_string());
    for (const EmulatedEndpoint& path : std::span(node.paths).subspan(1)) {
      text +=
          fmt::format(R"({{ address = "{}", bind = "{}" }},)", path.front.to_string(), path.real.to_string());
    }
    return text + "]\n";
  }

  std::string write_show() {
    std::string text =
        fmt::format("name = \"clock\"\n[video]\nmbps = 5\n[network]\npaths = {}\n", options_.paths);
    for (const SiteClock& site : kSites) {
      text += fmt::format("[[{}]]\nname = \"{}\"\n", site.hub ? "hub" : "venue", site.name);
      if (!site.hub) text += "cameras = 1\n" + node_keys(site);
      for (int router = 0; site.hub && router < 3; ++router) text += "[[hub.router]]\n" + node_keys(site);
      if (site.name == "london") text += "[[hub.receiver]]\n" + node_keys(site);
    }
    return text + "[[production]]\nname = \"world\"\noutputs = 3\n";
  }

  LinkSettings link_between(const std::string& one, const std::string& other, Path path) const {
    const double draw =
        Chance::share_at(options_.seed, static_cast<std::uint64_t>(id_of(one + other)) + path);
    return {{id_of(one), id_of(other), path}, from_ms(20 + 60 * draw), 5ms, 0.005, 4};
  }

  /// A queue on the way out for 15 s, and later a burst of jitter for 10 s.
  void add_trouble(Id site) {
    if (!options_.trouble) return;
    plan_.network.events.push_back({.kind = NetworkEvent::Kind::kDelay,
                                    .at = 30s,
                                    .lasts = 15s,
                                    .site = site,
                                    .one_way = true,
                                    .extra = 100ms});
    plan_.network.events.push_back(
        {.kind = NetworkEvent::Kind::kJitter, .at = 70s, .lasts = 10s, .site = site, .extra = 150ms});
  }

  void plan_links() {
    for (auto hub = kSites.begin(); hub->hub; ++hub) {
      for (auto other = hub + 1; other != kSites.end(); ++other) {
        for (Path path = 1; path <= paths(); ++path)
          add_both_ways(plan_.network, link_between(hub->name, other->name, path));
      }
    }
    add_trouble(id_of("v1"));
  }

  /// chronyd has one socket for all its servers, so each path is a site of its own.
  void plan_chrony() {
    const Id clients = id_of("chrony");
    for (std::size_t i = 0; i < kChronyOptions.size(); ++i) clients_.push_back(add_node(clients, 1).paths[1]);
    add_trouble(clients);
    for (const auto& [id, node] : show_->nodes) {
      for (Path path = 1; node.timekeeper && path <= paths(); ++path) {
        LinkSettings link = link_between(show_->name_of(node.site), "v1", path);
        link.name = {id_of(fmt::format("{} {}", node.name, path)), clients, 1};
        servers_.push_back(add_node(link.name.from, 1).paths[1]);
        add_both_ways(plan_.network, link);
      }
    }
  }

  Options options_;
  std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / fmt::format("framelock-clock-{}", getpid());
  EmulatorPlan plan_;
  ShowPtr show_;
  std::vector<EmulatedEndpoint> servers_;
  std::vector<EmulatedEndpoint> clients_;
};

}  // namespace
}  // namespace framelock::bench

int main(int argc, char** argv) try {
  framelock::bench::Options options;
  CLI::App app("Measures show time, and chrony, over emulated paths");
  app.add_option("--seconds", options.seconds)->check(CLI::Range(30, 86'400));
  app.add_option("--paths", options.paths)->check(CLI::Range(1, 8));
  app.add_option("--seed", options.seed);
  app.add_flag("--trouble", options.trouble,
               "Gives v1 and chrony a one-way queue at 30 s and a jitter burst at 70 s");
  CLI11_PARSE(app, argc, argv);
  framelock::bench::Contest(options).run();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
