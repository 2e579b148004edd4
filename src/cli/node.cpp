// The commands that run one node: venue, router, receiver and desk.
#include <malloc.h>
#include <spdlog/spdlog.h>

#include "access/page_keeper.h"
#include "access/token_keeper.h"
#include "as_run/witness.h"
#include "cli/commands.h"
#include "cli/former_shows.h"
#include "cli/node_process.h"
#include "cli/version_search.h"
#include "desk/api/api_server.h"
#include "drill/record/instruments.h"
#include "io/allocator.h"
#include "io/queued_log.h"
#include "io/record_folder.h"
#include "io/store.h"
#include "node/versions.h"
#include "proxy/content_monitor.h"
#include "proxy/proxies.h"
#include "receiver/receiver.h"
#include "router/router.h"
#include "rtp/egress.h"
#include "rtp/ingest.h"
#include "rtp/stills.h"
#include "sidecar/supervisor.h"
#include "tally/guard.h"
#include "tally/sender.h"
#include "venue/venue.h"

namespace framelock {
namespace {

using Step = NodeShow::Step;

struct NodeOptions {
  std::filesystem::path show_file;
  std::string name;
  std::filesystem::path board;
  std::filesystem::path record_file;
  std::filesystem::path faults_file;
};

/// Makes a NodeProcess, which opens the node's sockets.
using OpenProcess = std::function<std::unique_ptr<NodeProcess>()>;

Step run_venue(NodeShow& show, const Platform& /*platform*/, const OpenProcess& open) {
  keep_freed_memory();
  const auto process = open();
  TallySender tally("venue_tally_packets_total");
  LampGuard guard(tally);
  Venue venue(process->setup(show.records()));
  venue.connect(guard);
  venue.add_reporter([&](Status& status) { tally.report(status); });
  proxy::Proxies proxies(process->service_setup(), venue, venue.shared_timebase());
  proxy::ContentMonitor content(process->service_setup(), venue);
  rtp::Ingest ingest(process->service_setup(), venue, venue.shared_timebase(),
                     std::bind_front(&proxy::Proxies::offer, &proxies), show.home().folder(), &content);
  Historian historian(venue, show.follows_crash(), show.home().folder());
  sidecar::Supervisor supervisor(process->service_setup(), venue.shared_timebase());
  const Step step = process->run(venue, &historian, {&ingest, &proxies, &content, &supervisor});
  venue.darken_tally();
  return step;
}

/// Stands for a router that has another show's store. It says so to whoever asks, and does nothing else.
class IdleNode final : public Node {
 public:
  using Node::Node;

  Actor& worker(int /*index*/) override { return idle_; }

 private:
  struct Idle final : Actor {
    void receive(MonoTime /*now*/, const Batch& /*batch*/) override {}
    MonoTime poll(MonoTime /*now*/) override { return kNever; }
  };

  void on_show(MonoTime /*now*/) override {}
  void on_message(MonoTime /*now*/, const Message& /*message*/) override {}
  MonoTime on_poll(MonoTime /*now*/) override { return kNever; }
  void on_status(MonoTime /*now*/, Status& /*status*/) override {}

  Idle idle_;
};

Step run_idle(NodeShow& show, NodeProcess& process) {
  for (const Alarm& alarm : show.alarms(false)) spdlog::error("{}", alarm.text);
  IdleNode node(process.setup(show.records()));
  return process.run(node, nullptr);
}

Step run_router(NodeShow& show, const Platform& platform, const OpenProcess& open) {
  keep_freed_memory();
  std::unique_ptr<NodeProcess> process = open();
  // The store's thread calls back into the router, so it must end first.
  std::optional<Router> router;
  std::optional<SqliteStore> store(std::in_place, show.self().store, platform, *show.show(),
                                   kBootNotesFolder);
  if (const Step step = show.meet(*store); step != Step::kNone) return step;
  if (show.other_show()) {
    store.reset();
    return run_idle(show, *process);
  }
  router.emplace(process->setup(*store), *store);
  if (const auto& guard = show.upgrade_guard()) {
    router->versions().object_to_founding = std::bind_front(&UpgradeGuard::objection_to, *guard);
    router->versions().knows_last_file = guard->knows_last_file();
  }
  router->set_stills({.are_to_come = true});
  process->prepare = [&](const Show& next) {
    if (next.version == 0) return;  // It has no stills, and makes no output.
    const auto before = router->stills();
    // At a reload the old ones stay until all the new ones are ready.
    const auto take = [&](const Stills& so_far) {
      if (before->are_to_come)
        router->set_stills({so_far.pictures, so_far.faults, true, next.digest}, platform.now());
    };
    router->set_stills(rtp::make_stills(next, *before, {[&] { return router->sources_on_air(); }, take}),
                       platform.now());
  };
  const TokenKeeper tokens(*router, router->tokens());
  PageKeeper pages(*router);
  router->on_pages = std::bind_front(&PageKeeper::on_message, &pages);
  Historian historian(*router, show.follows_crash(), show.home().folder());
  const Step step = process->run(*router, &historian);
  router->close();
  return step;
}

Step run_receiver(NodeShow& show, const Platform& /*platform*/, const OpenProcess& open) {
  const auto process = open();
  Receiver receiver(process->setup(show.records()));
  rtp::Egress egress(process->service_setup());
  receiver.connect(egress);
  process->prepare = [&](const Show& next) {
    receiver.set_slates(rtp::make_slates(next, process->config().id));
  };
  Historian historian(receiver, show.follows_crash(), show.home().folder());
  sidecar::Supervisor supervisor(process->service_setup(), receiver.shared_timebase());
  return process->run(receiver, &historian, {&egress, &supervisor});
}

/// Drops a desk's records if they are another show's. Those of an earlier release name none, and stay.
void claim_for_show(Records& records, ShowId show) {
  const std::string record = "show";
  const std::string id = to_string(show);
  const Buffer owner(id.begin(), id.end());
  const std::optional<Buffer> last = records.get(record);
  if (last == owner) return;
  for (const std::string& name : last ? records.names("as-run/") : std::vector<std::string>())
    records.put(name, std::nullopt, {});
  records.put(record, owner, {});
}

Step run_desk(NodeShow& show, const Platform& platform, const OpenProcess& open) {
  // Left to itself, glibc raises this to the size of the longest answer so far, and then keeps such memory
  // for good.
  mallopt(M_MMAP_THRESHOLD, 1 << 20);  // NOLINT(concurrency-mt-unsafe): it takes glibc's own lock.
  const auto process = open();
  Desk desk(process->setup(show.records()));
  const TokenKeeper tokens(desk, desk.tokens());
  RecordFolder records(process->config().store / "records");
  records.keep_files();
  claim_for_show(records, show.version().show);
  desk.log_witness().keep_in(records);
  Historian historian(desk, show.follows_crash(), show.home().folder());
  const ApiServer api(desk, historian, platform, saved_former_shows(show, platform));
  return process->run(desk, &historian);
}

using Run = Step (*)(NodeShow&, const Platform&, const OpenProcess&);

/// A version may give a node the ports that it takes from another, which has yet to hear of it.
Step run_when_ports_are_free(const NodeShow& show, bool is_restart, const std::function<Step()>& run) {
  constexpr timespec kBetweenTries{.tv_nsec = 250'000'000};
  constexpr int kTries = 40;
  for (int tries = 1;; ++tries) {
    try {
      return run();
    } catch (const std::system_error& error) {
      const bool may_be_freed = error.code() == std::errc::address_in_use && show.version().number > 1;
      if (!may_be_freed || tries == kTries) {
        if (!is_restart) throw;
        // Nobody is at hand, so whatever restarts the node must go on trying.
        spdlog::critical("{}", error.what());
        throw CLI::RuntimeError(1);
      }
      if (tries == 1) spdlog::warn("{}; waiting for it", error.what());
    }
    if (is_told_to_stop(kBetweenTries)) return Step::kNone;
  }
}

void run_node(const NodeOptions& options, Role role, Run run) {
  const drill::Instruments instruments = drill::instruments_for(options.record_file, options.faults_file);
  std::optional<VersionBoard> board;
  if (!options.board.empty()) board.emplace(options.board);
  ReturnGate gate;
  for (Step step = Step::kStartAfresh; step == Step::kStartAfresh;) {
    NodeShow show(options.show_file, options.name, role, board ? board->read_after(0) : std::nullopt);
    if (!gate.lets_start(show)) {
      if (is_told_to_stop({.tv_sec = 1})) return;
      continue;
    }
    const auto open = [&] {
      return std::make_unique<NodeProcess>(show, instruments, board ? &*board : nullptr);
    };
    do {
      step = run_when_ports_are_free(show, step == Step::kRestart, [&] {
        return run(show, instruments.faults ? *instruments.faults : real_platform(), open);
      });
    } while (step == Step::kRestart);
    show.note_stopped();
  }
}

void add_node(CLI::App& app, Role role, const std::string& purpose, Run run) {
  const auto options = std::make_shared<NodeOptions>();
  auto* command = app.add_subcommand(std::string(role_name(role)), purpose);
  command->add_option("SHOW", options->show_file, "This machine's show file")->required();
  command->add_option("NAME", options->name, "This node's name in it")->required();
  command->add_option("--board", options->board, "Where `framelock up` keeps the show's version")->group("");
  command->add_option("--record", options->record_file, "Add what a drill's judge needs to this file");
  command->add_option("--faults", options->faults_file,
                      "Let a drill break the clock and disk through this file");
  command->callback([=] {
    hold_signals();  // First, so that a reload does not end a node that is starting.
    const QueuedLog log(options->name);
    require_cipher();
    run_node(*options, role, run);
  });
}

}  // namespace

void add_nodes(CLI::App& app) {
  app.add_subcommand("guard-lamps", "A gateway starts this for itself")->group("")->callback([] {
    TallySender sender("");
    guard_lamps(sender);
  });
  add_node(app, Role::kVenue, "Run a venue's gateway, which sends its cameras", run_venue);
  add_node(app, Role::kRouter, "Run a router, which holds schedules and makes outputs", run_router);
  add_node(app, Role::kReceiver, "Run a receiver, which hands outputs on to playout", run_receiver);
  add_node(app, Role::kDesk, "Run a desk, which serves operators", run_desk);
}

}  // namespace framelock
