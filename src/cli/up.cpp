#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "access/token_file.h"
#include "cli/commands.h"
#include "cli/signals.h"
#include "io/child.h"
#include "io/patient_saver.h"
#include "io/platform.h"
#include "io/queued_log.h"
#include "show/private_file.h"
#include "show/reload.h"
#include "show/running_show.h"
#include "show/secrets.h"
#include "show/setting.h"
#include "show/show_file.h"

namespace framelock {
namespace {

/// How long a node's alarm waits for the note of why the file is refused.
constexpr Duration kNotePatience = 3s;

bool holds_for_most_routers(const Show& show, const std::function<bool(const std::string& name)>& holds) {
  int lead = 0;
  for (const auto& [id, node] : show.nodes) {
    if (node.role == Role::kRouter) lead += holds(node.name) ? 1 : -1;
  }
  return lead > 0;
}

/// The last good show, if its routers have crashed and will start on that, and not on the file. Else null.
ShowPtr show_to_resume(const std::filesystem::path& file) {
  const ShowPtr last = RunningShow::last_good(file);
  const auto silence = [](const ShowPtr& /*from*/, Id /*self*/, const ShowPtr& /*next*/) {
    return RoutersWord{"it drops a source that may be on air"};
  };
  const auto resumes = [&](const std::string& name) {
    if (!RunningShow::has_crashed(file, name)) return false;
    return !RunningShow(file, name, real_platform().wall(), silence).refusal().empty();
  };
  return last && holds_for_most_routers(*last, resumes) ? last : nullptr;
}

/// The last good show, if its routers have crashed. Else null.
ShowPtr crashed_show(const std::filesystem::path& file) {
  const ShowPtr last = RunningShow::last_good(file);
  const auto has_crashed = [&](const std::string& name) { return RunningShow::has_crashed(file, name); };
  return last && holds_for_most_routers(*last, has_crashed) ? last : nullptr;
}

/// Every node of a show, as children of this process.
class LocalShow {
 public:
  explicit LocalShow(std::filesystem::path file) : file_(std::move(file)), show_(show_to_resume(file_)) {
    if (show_) {
      if (exists(file_)) refused_text_ = read_text_file(file_);
      return;
    }
    try {
      show_ = load();
    } catch (const InputError& error) {
      show_ = crashed_show(file_);
      if (!show_) throw;
      refused_for_ = error.what();
    }
  }

  ~LocalShow() {
    for (auto& [id, child] : children_) child.signal(SIGTERM);
    for (auto& [id, child] : children_) {
      if (child.status()) continue;
      // It is no crash if a slow disk kept a node from ending in time.
      if (child.stop() == 128 + SIGKILL) RunningShow::note_stopped(file_, show_->name_of(id));
    }
  }

  /// Starts each node that is not running. One that could not run would only fail again. That ends a show
  /// that is starting, and otherwise leaves the node down until the next reload.
  void tend() {
    follow_routers();
    for (const Id id : show_->node_order) {
      const NodeConfig& node = show_->nodes.at(id);
      std::vector<std::string> command{this_program_, std::string(role_name(node.role)), file_, node.name};
      if (Child* child = lookup(children_, id)) {
        const auto status = child->status();
        if (!status || stranded_.contains(id)) continue;
        if (*status == kCouldNotRun) {
          if (!restarted_.contains(id) && !is_reloaded_ &&
              !RunningShow::has_started(file_, node.name, child->pid()))
            throw InputError(node.name + " could not run, so the show is stopping");
          spdlog::error("{} could not run, and stays down until the next reload", node.name);
          stranded_.insert(id);
          continue;
        }
        spdlog::warn("{} ended with status {}; starting it again", node.name, *status);
        children_.erase(id);
        restarted_.insert(id);
        if (const auto cause = refusal()) command.push_back("--refused=" + *cause);
      } else if (!refused_for_.empty()) {
        command.push_back("--refused=" + refused_for_);
      }
      children_.try_emplace(id, command);
    }
    refused_for_.clear();
  }

  /// Reloads the nodes that can take the new file. `tend` sees to the others once the routers have agreed.
  void reload() {
    follow_routers();
    std::string text = read_text_file(file_);
    next_ = load_next();
    next_text_ = std::move(text);
    refused_text_.clear();
    is_reloaded_ = true;
    for (const Id id : std::exchange(stranded_, {})) children_.erase(id);
    for (auto& [id, child] : children_) {
      if (!restart_cause(*show_, show_->nodes.at(id), *next_)) child.signal(SIGHUP);
    }
  }

  /// The nodes raise the alarm. They are not told to reload, since one of them might take the file.
  void refuse(const std::string& cause) {
    spdlog::error("the new show file is refused, and the old one stays: {}", cause);
    bool does_disk_answer = true;
    for (auto& [id, child] : children_) {
      does_disk_answer = does_disk_answer && note_refusal(show_->name_of(id), cause);
      child.signal(does_disk_answer ? kRefusalSignal : kUnnotedRefusalSignal);
    }
  }

  void announce() const {
    const std::filesystem::path token = local_token_file(show_->secrets);
    std::string login;
    // Output that is redirected ends up in logs, which are read by more people than may cut.
    if (exists(token) && isatty(STDOUT_FILENO) != 0) std::istringstream(read_private_file(token)) >> login;
    for (const Id id : show_->node_order) {
      const NodeConfig& node = show_->nodes.at(id);
      if (node.role != Role::kDesk) continue;
      fmt::print("Console of {}: {}://{}/{}\n", node.name, node.api.certificate.empty() ? "http" : "https",
                 node.api.listen.to_string(), login.empty() ? "" : "#token=" + login);
    }
    if (login.empty() && exists(token)) fmt::print("Sign in with the token in {}.\n", token.string());
    fmt::print("Started {} nodes. Ctrl-C stops them, and SIGHUP reloads {}.\n", children_.size(),
               file_.string());
    std::fflush(stdout);
  }

 private:
  /// False if the disk does not answer. The note is then emptied, or it would pass for a later refusal's.
  bool note_refusal(const std::string& node, const std::string& cause) {
    const auto save = [&](const std::string& text) {
      saver_.save(node, [file = file_, node, text] { RunningShow::note_refusal(file, node, text); });
    };
    save(cause);
    if (saver_.wait(kNotePatience)) return true;
    save("");
    return false;
  }

  /// A file that drops sources is the routers' to refuse.
  bool is_next_taken() const {
    const auto runs_it = [&](Id router) {
      return RunningShow::runs(file_, show_->name_of(router), next_text_);
    };
    return std::ranges::all_of(productions_to_ask(*show_, *next_), [&](Id id) {
      return std::ranges::count_if(show_->productions.at(id).routers, runs_it) >= 2;
    });
  }

  /// Once they have the new file, stops the nodes that cannot reload it, for `tend` to start afresh.
  void follow_routers() {
    // Routers that cannot start on the last good file take the other by themselves.
    const auto gave_way = [&](const std::string& name) {
      return RunningShow::has_copy(file_, name, refused_text_);
    };
    if (!refused_text_.empty() && holds_for_most_routers(*show_, gave_way)) {
      next_ = RunningShow::last_good(file_);
      next_text_ = std::exchange(refused_text_, {});
    }
    if (!next_ || !is_next_taken()) return;
    for (const auto& [id, node] : show_->nodes) {
      Child* child = lookup(children_, id);
      if (child == nullptr || !restart_cause(*show_, node, *next_)) continue;
      child->stop();
      children_.erase(id);
      stranded_.erase(id);
    }
    show_ = std::exchange(next_, nullptr);
  }

  ShowPtr load() const {
    ShowPtr show = load_show(file_);
    for (const auto& [id, node] : show->nodes) load_bundle(*show, node);
    return show;
  }

  /// Throws an InputError unless the file may replace the running show.
  ShowPtr load_next() const {
    ShowPtr next = load();
    check_reload(*show_, *next, nullptr, real_platform().wall());
    return next;
  }

  std::optional<std::string> refusal() const {
    try {
      load_next();
      return std::nullopt;
    } catch (const InputError& error) {
      return error.what();
    }
  }

  std::filesystem::path this_program_ = this_program();
  std::filesystem::path file_;
  ShowPtr show_;
  ShowPtr next_;  ///< The nodes have been told to reload it.
  std::string next_text_;
  std::string
      refused_text_;         ///< The file at the start, while the nodes run their last good one in its place.
  std::string refused_for_;  ///< Why `up` alone refuses the file, until it has started the nodes.
  PatientSaver saver_;
  std::map<Id, Child> children_;
  std::set<Id> restarted_;
  std::set<Id> stranded_;
  bool is_reloaded_ = false;
};

void up(const std::filesystem::path& file) {
  const sigset_t signals = hold_signals();
  const QueuedLog log("framelock");

  LocalShow show(file);
  show.tend();
  show.announce();
  constexpr timespec kBetweenChecks{.tv_sec = 1};
  for (int signal = 0; signal != SIGINT && signal != SIGTERM;
       signal = sigtimedwait(&signals, nullptr, &kBetweenChecks)) {
    try {
      if (signal == SIGHUP) show.reload();
    } catch (const InputError& error) {
      show.refuse(error.what());
    }
    show.tend();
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
