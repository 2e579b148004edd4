#include "cli/node_process.h"

#include <spdlog/spdlog.h>

#include <CLI/Error.hpp>
#include <future>

#include "cli/former_shows.h"
#include "cli/inherited_connections.h"
#include "cli/reload.h"
#include "cli/version_search.h"
#include "io/metrics_server.h"
#include "io/side_thread.h"
#include "node/versions.h"
#include "proxy/content_monitor.h"
#include "router/router.h"
#include "setup/newest_key.h"
#include "show/input_error.h"
#include "show/secrets.h"

namespace framelock {
namespace {

/// Nodes may start in any order, so one that has no version says nothing of it at first.
constexpr Duration kFirstVersionPatience = 5s;

/// A router waits this long for an edit to be applied at its start. Nothing on air may need the catalogue.
constexpr Duration kEditPatience = 8s;

/// A router that restarts for a version may then be where nodes on the old one cannot reach it. So it first
/// gives them time to fetch the new one.
constexpr Duration kFetchTime = 1500ms;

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

std::string replaced_key_refusal(const Show& show, const NodeConfig& node) {
  return fmt::format(
      "{}: names a key that is no newer than the one in use, which stays; copy the newest show.key to the "
      "folder that it came from, or draw one there with `framelock secrets SHOW --new-key`, and hand out "
      "that "
      "folder's bundles again after `framelock secrets SHOW`",
      find_bundle(show, node).string());
}

void wake_main_thread() { kill(getpid(), kWakeSignal); }

bool is_reload_waiting() {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGHUP) == 1;
}

/// Whether the node hears that peer at the address that `peer` gives. A node that is held up is taken to.
bool is_heard_there(Node& node, const NodeConfig& peer) {
  const auto answer = std::make_shared<std::promise<bool>>();
  std::future<bool> is_heard = answer->get_future();
  node.post([&node, peer, answer](MonoTime now) {
    const LinkHealth& link = node.link(now, peer.id);
    bool is_there = false;
    for (std::size_t path = 0; path < peer.paths.size(); ++path)
      is_there |= link.paths.at(path).up && link.paths.at(path).address == peer.paths[path].address;
    answer->set_value(is_there);
  });
  return is_heard.wait_for(1s) != std::future_status::ready || is_heard.get();
}

}  // namespace

NodeProcess::NodeProcess(NodeShow& show, const drill::Instruments& instruments, const VersionBoard* board)
    : show_(show),
      instruments_(instruments),
      board_(board),
      config_(show.self()),
      keyring_(load_bundle(*show.show(), config_)),
      host_(config_, platform(), instruments_.make_observer) {
  const bool has_nmos = config_.nmos.listen.is_set();
  if (has_nmos) inherit_connections(show);
  note_fellow_gateways(show);
  if (has_nmos) nmos_.emplace(show.show(), show.hosts(), config_.id, platform());
}

NodeSetup NodeProcess::setup(Records& records) {
  const ShowIdentity offered = load_identity(*show_.show(), config_);
  identity_ = keep_newest_key(show_.records(), offered);
  if (identity_.key != offered.key) bundle_refusal_.publish(replaced_key_refusal(*show_.show(), config_));
  return {show_.show(), config_.id, keyring_, host_, records, identity_.key};
}

NodeShow::Step NodeProcess::run(Node& node, Historian* historian, std::vector<rtp::Service*> services) {
  services_ = std::move(services);
  // The services end before this object does, even by an exception.
  const auto stop_nmos = [](nmos::Server* server) { server->stop(); };
  const std::unique_ptr<nmos::Server, decltype(stop_nmos)> serving(nmos_ ? &*nmos_ : nullptr);
  if (nmos_) nmos_->start(std::bind_front(&NodeProcess::reload_services, this));
  std::optional<MetricsServer> metrics;
  if (config_.metrics.is_set()) metrics.emplace(node, config_.metrics);
  alarms_.publish(show_.alarms(false));
  node.add_reporter([this](Status& status) { report(status); });
  node.set_on_version([this](VersionPtr version) {
    versions_.post(std::move(version));
    wake_main_thread();
  });
  if (show_.is_edit_pending()) node.versions().edit_awaited_until = platform().now() + kEditPatience;
  node.versions().on_catalogue_order = [this, &node] {
    orders_.post(node.show().version);
    wake_main_thread();
  };
  node.versions().why_unreadable = [origin = show_.own_file().path()](const ShowFile& file) {
    return why_unreadable(file, origin);
  };
  SideThread copier;
  node.versions().run_aside = std::bind_front(&SideThread::post, &copier);
  host_.start(node, [this](std::exception_ptr failure) {
    failures_.post(std::move(failure));
    kill(getpid(), SIGTERM);
  });

  Step step = Step::kNone;
  {
    const auto stop = [&](ProcessHost* host) {
      host->stop();
      if (historian != nullptr) historian->stop();
    };
    const std::unique_ptr<ProcessHost, decltype(stop)> running(&host_, stop);
    step = serve(node);
  }
  for (const auto& failure : failures_.take()) end_by(failure);
  show_.hear({});
  return step;
}

NodeShow::Step NodeProcess::serve(Node& node) {
  constexpr timespec kBetweenLooks{.tv_sec = 1};
  const MonoTime started = platform().now();
  show_.note_started();
  show_.records().keep_files();
  spdlog::info("{} has started", config_.name);
  tell_up();
  ask_catalogue(node);
  prepare(*show_.show());
  VersionSearch search(show_, node);
  for (bool awaits_edit = true;;) {
    if (!show_.is_edit_pending() && std::exchange(awaits_edit, false))
      node.post([&node](MonoTime now) { node.versions().edit_awaited_until = now; });
    alarms_.publish(show_.alarms(platform().now() - started > kFirstVersionPatience));
    if (const auto is_refused = show_.is_reload_refused(); is_refused && !is_reload_waiting())
      answer_reload_requests({*is_refused, !bundle_refusal_.get()->empty()});
    siginfo_t sender{};
    const int signal = sigtimedwait(&signals_, &sender, &kBetweenLooks);
    if (signal == SIGHUP) note_reload_request(sender);
    if (signal == SIGINT || signal == SIGTERM) return Step::kNone;
    for (const ApplyAnswer& answer : answers_.take()) show_.hear(answer);
    for (const std::uint64_t version : orders_.take()) show_.order_catalogue(version);
    Step step = Step::kNone;
    if (const auto versions = versions_.take(); !versions.empty())
      step = take_version(node, *versions.back());
    if (signal == SIGHUP && step != Step::kNone) kill(getpid(), SIGHUP);  // The next run has it.
    if (signal == SIGHUP && step == Step::kNone) step = reread(node);
    if (step == Step::kNone) step = follow_names(node);
    if (step != Step::kNone) return step;
    search.poll(platform().now(), identity_);
    ask_catalogue(node);
  }
}

NodeShow::Step NodeProcess::take_version(Node& node, const Version& version) {
  const ShowPtr before = show_.show();
  if (config_.role == Role::kDesk && version.number > show_.version().number)
    save_former_version(show_.records(), show_.version(), platform().wall());
  const Step step = show_.take(version);
  tell_up();
  if (step == Step::kReload) use_show(node);
  if (before->version > 0 && before->digest != show_.show()->digest)
    spdlog::info("the new show file is in use, as version {}", version.number);
  if (step == Step::kRestart && config_.role == Role::kRouter && before->version > 0)
    std::this_thread::sleep_for(kFetchTime);
  return step == Step::kReload ? Step::kNone : step;
}

NodeShow::Step NodeProcess::reread(Node& node) {
  const auto is_heard_router = [&](const auto& peer) {
    return peer.second.role == Role::kRouter && peer.first != config_.id && is_heard_there(node, peer.second);
  };
  const Step step = show_.reread(std::ranges::none_of(show_.show()->nodes, is_heard_router));
  if (step == Step::kReload) use_show(node);
  if (!reload_bundle(node)) return Step::kStartAfresh;
  return step == Step::kReload ? Step::kNone : step;
}

NodeShow::Step NodeProcess::follow_names(Node& node) {
  const Duration period = std::max<Duration>(1500ms, static_cast<int>(show_.host_names()) * 100ms);
  const Step step =
      show_.follow_names([&](const std::string& name) { return ask_in_background(name, period); },
                         [&](const NodeConfig& peer) { return is_heard_there(node, peer); });
  if (step == Step::kReload) use_show(node);
  return step == Step::kReload ? Step::kNone : step;
}

void NodeProcess::use_show(Node& node) {
  const ShowPtr show = show_.show();
  note_fellow_gateways(show_);
  prepare(*show);
  node.reload(show);
  nmos_ ? nmos_->reload(show, show_.hosts()) : reload_services(show);
}

void NodeProcess::ask_catalogue(Node& node) {
  const Timebase timebase = *node.shared_timebase().get();
  const auto now = timebase.locked ? timebase.show(platform().now()) : platform().wall();
  if (std::optional<ShowFile> file = show_.next_request(now)) {
    node.apply(*std::move(file), [this](const ApplyAnswer& answer) {
      answers_.post(answer);
      wake_main_thread();
    });
  }
}

void NodeProcess::tell_up() {
  if (board_ == nullptr) return;
  if (config_.role == Role::kRouter) board_->post(show_.version());
  kill(getppid(), started_signal());
}

void NodeProcess::reload_services(const ShowPtr& show) {
  for (rtp::Service* service : services_) service->reload(show);
}

bool NodeProcess::reload_bundle(Node& node) try {
  const Show& show = *show_.show();
  const ShowIdentity identity = load_identity(show, show_.self());
  if (identity.id != show.id) {
    if (show.version == 0 || show_.other_show()) return false;
    throw InputError(fmt::format("{}: is for another show; restart {} if that is meant",
                                 find_bundle(show, show_.self()).string(), config_.name));
  }
  const Bundle next = load_next_bundle(show, show_.self(), keyring_.bundle());
  if (keep_newest_key(show_.records(), identity).key != identity.key)
    throw InputError(replaced_key_refusal(show, show_.self()));
  keyring_.replace(next);
  node.post([&node, identity](MonoTime /*now*/) { node.versions().show_key = identity.key; });
  identity_ = identity;
  bundle_refusal_.publish({});
  return true;
} catch (const InputError& error) {
  spdlog::error("{}", error.what());
  bundle_refusal_.publish(error.what());
  return true;
}

void NodeProcess::report(Status& status) {
  if (const auto refusal = bundle_refusal_.get(); !refusal->empty())
    status.alarm("bundle_refused", config_.name, "The secret in use stays: " + *refusal);
  if (const Bundle bundle = keyring_.bundle(); bundle.spare) {
    status.alarm("replacing_secret", config_.name,
                 fmt::format("{} has taken step {} of 3 in replacing its secret.", config_.name,
                             bundle.spare_is_next ? 1 : 2));
  }
  const bool is_raised = std::ranges::count(status.alarms, "show_unsaved", &Alarm::kind) > 0;
  if (const std::string trouble = show_.records().trouble(); !trouble.empty() && !is_raised)
    status.alarm("show_unsaved", config_.name, trouble + ". It is being tried again.");
  host_.report(status);
  for (const rtp::Service* service : services_) service->report(status);
  proxy::drop_alarms_of_idle_sources(status);
  if (nmos_) nmos_->report(status);
  const auto alarms = alarms_.get();
  status.alarms.insert(status.alarms.end(), alarms->begin(), alarms->end());
}

}  // namespace framelock
