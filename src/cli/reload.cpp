#include "cli/reload.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include "cli/commands.h"
#include "io/descriptor.h"

namespace framelock {
namespace {

/// A process that does not expect it ignores it.
constexpr int kAnswerSignal = SIGURG;
constexpr timespec kPatience{.tv_sec = 60};

std::vector<pid_t>& askers() {
  static std::vector<pid_t> all;
  return all;
}

void reload(pid_t node) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kAnswerSignal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // A node may answer root only if root's process has the node's user as its saved one.
  if (struct stat process{}; stat(fmt::format("/proc/{}", node).c_str(), &process) == 0)
    checked(setresuid(getuid(), geteuid(), process.st_uid), fmt::format("cannot signal process {}", node));
  checked(sigqueue(node, SIGHUP, {}), fmt::format("cannot signal process {}", node));
  siginfo_t answer{};
  if (sigtimedwait(&signals, &answer, &kPatience) < 0)
    throw std::runtime_error(fmt::format("process {} has not answered", node));
  if (answer.si_value.sival_int == 0) return;
  fmt::print(stderr, "The reload is refused, and the node runs on as it was. Its log says why.\n");
  throw CLI::RuntimeError(1);
}

}  // namespace

void note_reload_request(const siginfo_t& request) {
  if (request.si_code == SI_QUEUE) askers().push_back(request.si_pid);
}

void answer_reload_requests(bool is_refused) {
  for (const pid_t asker : std::exchange(askers(), {}))
    sigqueue(asker, kAnswerSignal, {.sival_int = is_refused ? 1 : 0});
}

void add_reload(CLI::App& app) {
  const auto node = std::make_shared<pid_t>();
  auto* command =
      app.add_subcommand("reload", "Have a node read its files again, and say if it refuses them");
  command->add_option("PID", *node, "The node's process")->required()->check(CLI::PositiveNumber);
  command->callback([=] { reload(*node); });
}

}  // namespace framelock
