#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "access/token_file.h"
#include "cli/commands.h"
#include "cli/reload.h"
#include "cli/signals.h"
#include "cli/version_board.h"
#include "io/child.h"
#include "io/queued_log.h"
#include "setup/home.h"
#include "show/keys/private_file.h"
#include "show/keys/secrets.h"
#include "show/show_file.h"

namespace framelock {
namespace {

/// Every node of a show, as children of this process. They are those of the newest version that any of them
/// has. What becomes of an edited file is for them to settle.
class LocalShow {
 public:
  explicit LocalShow(std::filesystem::path file) : file_(std::move(file)) {
    std::optional<Version> saved = newest_version_here(file_);
    try {
      show_ = load_show(file_);
      std::set<ShowId> shows;
      for (const auto& [id, node] : show_->nodes) shows.insert(load_identity(*show_, node).id);
      if (saved && !shows.contains(saved->show)) saved.reset();
      secrets_ = show_->secrets;
    } catch (const InputError&) {
      // A person who has stopped the show is there to mend the file.
      if (!saved || Home(file_, saved->show, saved->file.pins.catalogue.front()).is_stopped()) throw;
    }
    if (saved) board_.post(*saved);
  }

  ~LocalShow() {
    for (auto& [id, child] : children_) child.process.signal(SIGTERM);
    for (auto& [id, child] : children_) {
      if (child.process.status()) continue;
      // It is no crash if a slow disk kept a node from ending in time.
      if (child.process.stop() == 128 + SIGKILL) Home(file_, show_->id, id).set_stopped(true);
    }
  }

  /// Starts each node that is not running. One that could not run would only fail again. That ends a show
  /// that is starting, and otherwise leaves the node down until the next reload or version.
  void tend() {
    follow_version();
    for (const Id id : show_->node_order) {
      const NodeConfig& node = show_->nodes.at(id);
      if (Running* child = lookup(children_, id)) {
        const auto status = child->process.status();
        if (!status || child->is_stranded) continue;
        if (*status == kCouldNotRun) {
          if (child->ends_show) throw InputError(node.name + " could not run, so the show is stopping");
          spdlog::error("{} could not run, and stays down until the next reload", node.name);
          child->is_stranded = true;
          continue;
        }
        spdlog::warn("{} ended with status {}; starting it again", node.name, *status);
        children_.erase(id);
      }
      const std::vector<std::string> command{
          this_program_, std::string(role_name(node.role)), file_, node.name, "--board", board_.path()};
      children_.try_emplace(id, command, is_starting_);
    }
    is_starting_ = false;
  }

  void note_started(pid_t process) {
    for (auto& [id, child] : children_) child.ends_show &= child.process.pid() != process;
  }

  void reload() {
    forget_stranded();
    ++reloads_;
    outcome_ = {};
    for (auto& [id, child] : children_) {
      child.ends_show = false;
      child.owes_answer = !child.process.status();
      if (child.owes_answer) pass_reload_on(child.process.pid(), reloads_);
    }
  }

  void note_reloaded(const siginfo_t& answer) {
    const std::optional<ReloadOutcome> outcome = read_reload_answer(answer, reloads_);
    if (!outcome) {
      // SIGHUP is not queued, so the last request may have been lost behind the one that this answers.
      for (const auto& [id, child] : children_) {
        if (child.owes_answer && child.process.pid() == answer.si_pid)
          pass_reload_on(answer.si_pid, reloads_);
      }
      return;
    }
    outcome_.refuses_file |= outcome->refuses_file;
    outcome_.refuses_bundle |= outcome->refuses_bundle;
    for (auto& [id, child] : children_) child.owes_answer &= child.process.pid() != answer.si_pid;
  }

  /// Once every node that was asked has answered, or ended.
  std::optional<ReloadOutcome> reload_outcome() const {
    const auto is_awaited = [](const auto& child) {
      return child.second.owes_answer && !child.second.is_stranded;
    };
    return std::ranges::any_of(children_, is_awaited) ? std::nullopt : std::optional(outcome_);
  }

  std::string announcement() const {
    std::string text;
    const std::filesystem::path token = local_token_file(secrets_.empty() ? show_->secrets : secrets_);
    std::string login;
    // Output that is redirected ends up in logs, which are read by more people than may cut.
    if (exists(token) && isatty(STDOUT_FILENO) != 0) std::istringstream(read_private_file(token)) >> login;
    for (const Id id : show_->node_order) {
      const NodeConfig& node = show_->nodes.at(id);
      if (node.role != Role::kDesk) continue;
      text += fmt::format("Console of {}: {}://{}/{}\n", node.name,
                          node.api.certificate.empty() ? "http" : "https", node.api.listen.to_string(),
                          login.empty() ? "" : "#token=" + login);
    }
    if (login.empty() && exists(token))
      text += fmt::format("Sign in with the token in {}.\n", token.string());
    text += fmt::format("Started {} nodes. Ctrl-C stops them, and SIGHUP reloads {}.\n", children_.size(),
                        file_.string());
    return text;
  }

 private:
  struct Running {
    Running(const std::vector<std::string>& command, bool is_first) : process(command), ends_show(is_first) {}

    Child process;
    bool ends_show;  ///< It was started with the show, and has yet to come up.
    bool is_stranded = false;
    bool owes_answer = false;  ///< To the last reload.
  };

  void forget_stranded() {
    std::erase_if(children_, [](const auto& child) { return child.second.is_stranded; });
  }

  void follow_version() {
    const std::optional<Version> version = board_.read_after(show_ ? show_->version : 0);
    if (!version) return;
    const ShowPtr before = std::exchange(show_, read_show(*version, {file_}));
    forget_stranded();
    for (auto child = children_.begin(); child != children_.end();) {
      const NodeConfig* const node = lookup(show_->nodes, child->first);
      const bool stays = node != nullptr && node->role == before->nodes.at(child->first).role;
      if (!stays) child->second.process.stop();
      child = stays ? std::next(child) : children_.erase(child);
    }
  }

  std::filesystem::path this_program_ = this_program();
  std::filesystem::path file_;
  std::filesystem::path secrets_;  ///< As the file has it, if that can be read.
  VersionBoard board_;
  ShowPtr show_;
  std::map<Id, Running> children_;
  bool is_starting_ = true;
  int reloads_ = 0;
  ReloadOutcome outcome_;  ///< Of the last, so far.
};

void up(const std::filesystem::path& file) {
  const sigset_t signals = hold_signals();
  const QueuedLog log("framelock");

  LocalShow show(file);
  show.tend();
  write_aside(STDOUT_FILENO, show.announcement());
  constexpr timespec kBetweenChecks{.tv_sec = 1};
  siginfo_t from{};
  for (int signal = 0; signal != SIGINT && signal != SIGTERM;
       signal = sigtimedwait(&signals, &from, &kBetweenChecks)) {
    if (signal == SIGHUP) {
      note_reload_request(from);
      show.reload();
    }
    if (signal == reloaded_signal()) show.note_reloaded(from);
    if (signal == started_signal()) show.note_started(from.si_pid);
    show.tend();
    if (const auto outcome = show.reload_outcome()) answer_reload_requests(*outcome);
  }
}

}  // namespace

void add_up(CLI::App& app) {
  const auto file = std::make_shared<std::filesystem::path>();
  auto* command = app.add_subcommand("up", "Start every node of a show on this machine, until Ctrl-C");
  command->add_option("SHOW", *file, "The show file")->required();
  command->callback([file] { up(*file); });
}

}  // namespace framelock
