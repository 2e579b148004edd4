// The commands that run one node: venue, router, receiver and desk.
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <future>

#include "access/page_keeper.h"
#include "access/token_keeper.h"
#include "cli/commands.h"
#include "cli/signals.h"
#include "desk/api/api_server.h"
#include "desk/lineup_keeper.h"
#include "drill/record/instruments.h"
#include "io/historian.h"
#include "io/metrics_server.h"
#include "io/patient_saver.h"
#include "io/process_host.h"
#include "io/queued_log.h"
#include "io/store.h"
#include "io/store_moves.h"
#include "nmos/server.h"
#include "node/scout.h"
#include "proxy/proxies.h"
#include "receiver/receiver.h"
#include "router/level_moves.h"
#include "router/router.h"
#include "rtp/egress.h"
#include "rtp/ingest.h"
#include "rtp/stills.h"
#include "show/destination_numbers.h"
#include "show/running_show.h"
#include "show/secrets.h"
#include "show/show_file.h"
#include "tally/sender.h"
#include "venue/venue.h"

namespace framelock {
namespace {

/// How long a new show waits to be saved before it is used. A sound disk thus has it before any take needs
/// it.
constexpr Duration kSavePatience = 1s;

struct NodeOptions {
  std::filesystem::path show_file;
  std::string name;
  std::string refused_for;
  std::filesystem::path record_file;
  std::filesystem::path faults_file;
};

/// A router that has been replaced must stay down. Any other failure on air is a crash, which a start may
/// cure.
[[noreturn]] void end_by(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const Replaced&) {
    throw;
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
    throw CLI::RuntimeError(1);
  }
}

RoutersWord ask_through(Node& node, const ShowPtr& next) {
  const auto word = std::make_shared<std::promise<RoutersWord>>();
  std::future<RoutersWord> said = word->get_future();
  node.ask_routers(next, Patience::kBrief, [word](const RoutersWord& answer) { word->set_value(answer); });
  return said.wait_for(10s) == std::future_status::ready ? said.get() : RoutersWord{"this node has stalled"};
}

/// For a node that has yet to start.
RoutersWord ask_as_scout(const ShowPtr& from, Id self, const ShowPtr& next) {
  NodeConfig config = from->nodes.at(self);
  config.workers = 0;
  ProcessHost host(config, real_platform());
  Scout scout({from, self, Keyring(load_bundle(*from, config)), host});
  host.start(scout, [](const std::exception_ptr& /*failure*/) {});
  RoutersWord word = ask_through(scout, next);
  host.stop();
  return word;
}

class NodeProcess {
 public:
  NodeProcess(NodeOptions options, Role role, RunningShow& running)
      : options_(std::move(options)),
        running_(running),
        config_(find_node(*running_.show(), running_.node_name(), role)),
        keyring_(load_bundle(*running_.show(), config_)),
        instruments_(drill::instruments_for(options_.record_file, options_.faults_file)),
        host_(config_, platform(), instruments_.make_observer) {
    if (config_.nmos.listen.is_set()) nmos_.emplace(numbered_, config_.id, platform());
  }

  NodeSetup setup() { return {running_.show(), config_.id, keyring_, host_, TimeNote(notes_folder(), *running_.show(), config_.id).read()}; }
  rtp::Setup service_setup() const { return {nmos_ ? nmos_->show() : numbered_, config_.id, platform()}; }
  const NodeConfig& config() const { return config_; }
  std::filesystem::path show_file() const { return options_.show_file; }
  /// Whether `run` has ended so that the node can start on the file that its routers run.
  bool must_start_again() const { return must_start_again_; }
  bool follows_crash() const { return running_.follows_crash(); }
  const ShowPtr& last_show() const { return running_.last_show(); }
  std::filesystem::path notes_folder() const { return RunningShow::notes_folder(options_.show_file); }
  const Platform& platform() const { return instruments_.faults ? *instruments_.faults : real_platform(); }

  /// Slow work for each show, on no thread of the node's. A reload waits for it, and a start does not.
  std::function<void(const Show&)> prepare = [](const Show& /*show*/) {};

  /// Returns when the process is told to stop, and throws if the node does.
  void run(Node& node, Historian& historian, std::vector<rtp::Service*> services = {}) {
    services_ = std::move(services);
    // The services end before this object does, even by an exception.
    const auto stop_nmos = [](nmos::Server* server) { server->stop(); };
    const std::unique_ptr<nmos::Server, decltype(stop_nmos)> serving(nmos_ ? &*nmos_ : nullptr);
    if (nmos_) nmos_->start(std::bind_front(&NodeProcess::reload_services, this));
    std::optional<MetricsServer> metrics;
    if (config_.metrics.is_set()) metrics.emplace(node, config_.metrics);
    refusal_.publish(running_.refusal());
    node.add_reporter([this](Status& status) { report(status); });
    host_.start(node, [this](std::exception_ptr failure) {
      failures_.post(std::move(failure));
      kill(getpid(), SIGTERM);
    });
    running_.save_with(saver_of("The last good show file"));
    running_.note_started();
    saver_.wait(kSavePatience);
    spdlog::info("{} has started", config_.name);
    await_routers(node);
    prepare(*running_.show());
    for (int signal = 0;
         !must_start_again_ && sigwait(&signals_, &signal) == 0 && signal != SIGINT && signal != SIGTERM;) {
      if (signal == SIGHUP) {
        reload(node);
        reload_bundle();
      } else if (signal == kFollowSignal) {
        follow(node);
      } else if (signal == kUnnotedRefusalSignal) {
        refusal_.publish(
            "The new show file is refused, and the old one stays: the log of `framelock up` says why");
      } else {
        running_.adopt_refusal();
        refusal_.publish(running_.refusal());
      }
    }
    host_.stop();
    historian.stop();
    for (const auto& failure : failures_.take()) end_by(failure);
    saver_.finish();
    running_.note_stopped();
  }

 private:
  FileSaver saver_of(const std::string& what) { return std::bind_front(&PatientSaver::save, &saver_, what); }

  /// Empty until the node has locked.
  std::optional<ShowTime> time_on_air(const Node& node) const {
    const Timebase timebase = *node.shared_timebase().get();
    return timebase.locked ? std::optional(timebase.show(platform().now())) : std::nullopt;
  }

  void reload(Node& node) {
    const ShowPtr awaited = running_.put_off();
    const auto ask = [&](const ShowPtr& /*from*/, Id /*self*/, const ShowPtr& next) {
      return ask_through(node, next);
    };
    if (running_.reload(time_on_air(node), ask)) use_new_show(node);
    is_as_started_ &= awaited && awaited == running_.put_off();
    refusal_.publish(running_.refusal());
    await_routers(node);
  }

  void await_routers(Node& node) {
    if (const ShowPtr next = running_.put_off()) {
      node.ask_routers(next, Patience::kUntilTaken, [this, next](const RoutersWord& /*word*/) {
        routers_show_.publish(next);
        kill(getpid(), kFollowSignal);
      });
    }
  }

  /// A node that has only ever been at odds with its routers loses nothing by starting again.
  void follow(Node& node) {
    if (!running_.put_off() || running_.put_off() != *routers_show_.get()) return;
    if (running_.follow(time_on_air(node))) {
      use_new_show(node);
    } else {
      must_start_again_ = is_as_started_;
    }
    refusal_.publish(running_.refusal());
  }

  void use_new_show(Node& node) {
    prepare(*running_.show());
    numbered_ = numbers_.apply(running_.show());
    saver_.wait(kSavePatience);
    node.reload(running_.show());
    nmos_ ? nmos_->reload(numbered_) : reload_services(numbered_);
    spdlog::info("the new show file is in use");
  }

  void reload_services(const ShowPtr& show) {
    for (rtp::Service* service : services_) service->reload(show);
  }

  void reload_bundle() {
    try {
      keyring_.replace(
          load_next_bundle(*running_.show(), running_.show()->nodes.at(config_.id), keyring_.bundle()));
      bundle_refusal_.publish({});
    } catch (const InputError& error) {
      spdlog::error("{}", error.what());
      bundle_refusal_.publish(error.what());
    }
  }

  void report(Status& status) {
    if (const auto refusal = bundle_refusal_.get(); !refusal->empty())
      status.alarm("bundle_refused", config_.name, "The secret in use stays: " + *refusal);
    if (const Bundle bundle = keyring_.bundle(); bundle.spare) {
      status.alarm("replacing_secret", config_.name,
                   fmt::format("{} has taken step {} of 3 in replacing its secret.", config_.name,
                               bundle.spare_is_next ? 1 : 2));
    }
    if (const std::string trouble = saver_.trouble(); !trouble.empty())
      status.alarm("show_unsaved", config_.name, trouble + ". It is being tried again.");
    host_.report(status);
    for (const rtp::Service* service : services_) service->report(status);
    if (nmos_) nmos_->report(status);
    if (const auto refusal = refusal_.get(); !refusal->empty())
      status.alarm("show_refused", config_.name, *refusal);
  }

  sigset_t signals_ = hold_signals();
  NodeOptions options_;
  RunningShow& running_;
  NodeConfig config_;
  Keyring keyring_;
  drill::Instruments instruments_;
  ProcessHost host_;
  PatientSaver saver_;
  DestinationNumbers numbers_{config_.id, notes_folder(), saver_of("The numbers of destinations")};
  ShowPtr numbered_ = numbers_.apply(running_.show());  ///< For RTP and NMOS.
  std::vector<rtp::Service*> services_;
  std::optional<nmos::Server> nmos_;
  Mailbox<std::exception_ptr> failures_;
  Latest<std::string> refusal_;
  Latest<std::string> bundle_refusal_;
  Latest<ShowPtr> routers_show_;  ///< One that was put off, and which they have taken.
  bool is_as_started_ = true;
  bool must_start_again_ = false;
};

void run_venue(NodeProcess& process) {
  TallySender tally("venue_tally_packets_total");
  Venue venue(process.setup());
  venue.connect(tally);
  venue.add_reporter([&](Status& status) { tally.report(status); });
  proxy::Proxies proxies(process.service_setup(), venue, venue.shared_timebase());
  rtp::Ingest ingest(process.service_setup(), venue, venue.shared_timebase(),
                     std::bind_front(&proxy::Proxies::offer, &proxies), process.notes_folder());
  Historian historian(venue, process.follows_crash(), process.notes_folder());
  process.run(venue, historian, {&ingest, &proxies});
  venue.darken_tally();
}

void run_router(NodeProcess& process) {
  // The store's thread calls back into the router, so it must end first.
  std::optional<Router> router;
  SqliteStore store(process.config().store, process.platform(), *process.setup().show);
  note_store_moves(process.show_file(), *process.setup().show, process.config(), store);
  if (process.last_show()) recall_levels(store, *process.last_show());
  router.emplace(process.setup(), store);
  router->set_stills({.are_to_come = true});
  process.prepare = [&](const Show& show) {
    const auto before = router->stills();
    // At a reload the old ones stay until all the new ones are ready.
    const auto take = [&](const Stills& so_far) {
      if (before->are_to_come) router->set_stills({so_far.pictures, so_far.faults, true});
    };
    router->set_stills(rtp::make_stills(show, *before, {[&] { return router->sources_on_air(); }, take}));
  };
  const TokenKeeper tokens(*router, router->tokens());
  PageKeeper pages(*router);
  router->on_pages = std::bind_front(&PageKeeper::on_message, &pages);
  Historian historian(*router, process.follows_crash(), process.notes_folder());
  process.run(*router, historian);
  router->close();
}

void run_receiver(NodeProcess& process) {
  Receiver receiver(process.setup());
  rtp::Egress egress(process.service_setup());
  receiver.connect(egress);
  Historian historian(receiver, process.follows_crash(), process.notes_folder());
  process.run(receiver, historian, {&egress});
}

void run_desk(NodeProcess& process) {
  // Left to itself, glibc raises this to the size of the longest answer so far, and then keeps such memory
  // for good.
  mallopt(M_MMAP_THRESHOLD, 1 << 20);  // NOLINT(concurrency-mt-unsafe): only the log's thread has started.
  Desk desk(process.setup());
  const TokenKeeper tokens(desk, desk.tokens());
  const LineupKeeper lineups(process.config().store, desk.lineups());
  Historian historian(desk, process.follows_crash(), process.notes_folder());
  const ApiServer api(desk, historian, process.platform());
  process.run(desk, historian);
}

/// Returns whether the node must start again.
bool run_node(const NodeOptions& options, Role role, void (*run)(NodeProcess&)) {
  RunningShow running(options.show_file, options.name, real_platform().wall(), ask_as_scout,
                      options.refused_for);
  while (true) {
    try {
      NodeProcess process(options, role, running);
      run(process);
      return process.must_start_again();
    } catch (const std::exception& error) {
      if (!running.give_way()) throw;
      spdlog::warn("the old show file cannot start, so the new one is tried: {}", error.what());
    }
  }
}

void add_node(CLI::App& app, Role role, const std::string& purpose, void (*run)(NodeProcess&)) {
  const auto options = std::make_shared<NodeOptions>();
  auto* command = app.add_subcommand(std::string(role_name(role)), purpose);
  command->add_option("SHOW", options->show_file, "The show file")->required();
  command->add_option("NAME", options->name, "This node's name in it")->required();
  command->add_option("--refused", options->refused_for,
                      "Start on the last good show file, with this cause in the alarm");
  command->add_option("--record", options->record_file, "Add what a drill's judge needs to this file");
  command->add_option("--faults", options->faults_file,
                      "Let a drill break the clock and disk through this file");
  command->callback([=] {
    hold_signals();  // First, so that a reload does not end a node that is starting.
    const QueuedLog log(options->name);
    require_cipher();
    for (bool starts = true; starts;) starts = run_node(*options, role, run);
  });
}

}  // namespace

void add_nodes(CLI::App& app) {
  add_node(app, Role::kVenue, "Run a venue's gateway, which sends its cameras", run_venue);
  add_node(app, Role::kRouter, "Run a router, which holds schedules and makes outputs", run_router);
  add_node(app, Role::kReceiver, "Run a receiver, which hands outputs on to playout", run_receiver);
  add_node(app, Role::kDesk, "Run a desk, which serves operators", run_desk);
}

}  // namespace framelock
