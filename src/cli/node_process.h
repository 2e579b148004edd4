#pragma once

#include "cli/signals.h"
#include "cli/version_board.h"
#include "drill/record/instruments.h"
#include "io/historian.h"
#include "io/process_host.h"
#include "nmos/server.h"
#include "rtp/service.h"
#include "setup/node_show.h"

namespace framelock {

/// One run of a node in this process, from opening its sockets until it is stopped or must start again. It
/// gives signals and what the node hears to the NodeShow, and does as that says.
class NodeProcess {
 public:
  /// `board` is null unless `framelock up` has started this process.
  NodeProcess(NodeShow& show, const drill::Instruments& instruments, const VersionBoard* board);
  ~NodeProcess() { show_.records().forget_callers(); }

  NodeSetup setup(Records& records);
  rtp::Setup service_setup() const {
    return {nmos_ ? nmos_->show() : show_.show(), config_.id, platform(), nmos_ ? &nmos_->hold() : nullptr};
  }
  const NodeConfig& config() const { return config_; }
  const Platform& platform() const { return instruments_.faults ? *instruments_.faults : real_platform(); }

  /// Slow work for each show, on no thread of the node's. A reload waits for it, and a start does not.
  std::function<void(const Show&)> prepare = [](const Show& /*show*/) {};

  /// Returns kNone when the process is told to stop, or else how it must start again. Throws if the node
  /// does.
  NodeShow::Step run(Node& node, Historian* historian, std::vector<rtp::Service*> services = {});

 private:
  using Step = NodeShow::Step;

  Step serve(Node& node);
  Step reread(Node& node);
  Step take_version(Node& node, const Version& version);
  Step follow_names(Node& node);
  void use_show(Node& node);
  void ask_catalogue(Node& node);
  void tell_up();
  void reload_services(const ShowPtr& show);
  /// False if the bundle is now another show's.
  bool reload_bundle(Node& node);
  void report(Status& status);

  sigset_t signals_ = hold_signals();
  NodeShow& show_;
  const drill::Instruments& instruments_;
  const VersionBoard* board_;
  NodeConfig config_;
  Keyring keyring_;
  ProcessHost host_;
  ShowIdentity identity_;  ///< As the bundle in use has it.
  std::vector<rtp::Service*> services_;
  std::optional<nmos::Server> nmos_;
  Mailbox<std::exception_ptr> failures_;
  Mailbox<VersionPtr> versions_;
  Mailbox<ApplyAnswer> answers_;
  Mailbox<std::uint64_t> orders_;  ///< For the catalogue, each as the version at which it came.
  Latest<std::vector<Alarm>> alarms_;
  Latest<std::string> bundle_refusal_;
};

}  // namespace framelock
