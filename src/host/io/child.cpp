#include "io/child.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <thread>

#include "io/descriptor.h"

namespace framelock {
namespace {

constexpr int kCannotRun = 127;

std::mutex abandoned_mutex;
std::vector<pid_t> abandoned;

void reap_abandoned() {
  const std::scoped_lock lock(abandoned_mutex);
  std::erase_if(abandoned, [](pid_t pid) { return waitpid(pid, nullptr, WNOHANG) != 0; });
}

/// Runs between vfork and exec, in the parent's memory: so nothing but system calls.
[[noreturn]] void become(const Child::Wiring& wiring, char* const* arguments, pid_t parent,
                         const sigset_t& held) {
  pthread_sigmask(SIG_SETMASK, &held, nullptr);
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (int stream = 0; stream <= STDERR_FILENO; ++stream) {
    if (wiring.streams[stream] >= 0) dup2(wiring.streams[stream], stream);
  }
  if (wiring.prepare && !wiring.prepare()) _exit(kCannotRun);
  closefrom(std::max(STDERR_FILENO, wiring.last_inherited) + 1);
  if (getppid() == parent) execvp(wiring.program.empty() ? arguments[0] : wiring.program.c_str(), arguments);
  _exit(kCannotRun);
}

/// After a fork, each page that a node's media threads wrote to would cost them a fault.
pid_t spawn(const Child::Wiring& wiring, char* const* arguments) {
  const pid_t parent = getpid();
  // A reload must wait for a node that is still being loaded, and not end it. So it is held from birth.
  sigset_t held;
  sigemptyset(&held);
  sigaddset(&held, SIGHUP);
  sigset_t before;
  pthread_sigmask(SIG_BLOCK, &held, &before);
  // NOLINTBEGIN(*vfork,*Vfork): posix_spawn cannot tie a child's life to its parent's.
  const pid_t pid = vfork();
  if (pid == 0) become(wiring, arguments, parent, held);
  // NOLINTEND(*vfork,*Vfork)
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return pid;
}

}  // namespace

std::filesystem::path this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

Child::Child(const std::vector<std::string>& command, const std::filesystem::path& log, int last_inherited) {
  const Descriptor log_file(
      log.empty() ? -1 : checked(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), log));
  start({.streams = {-1, log_file.get(), log_file.get()}, .last_inherited = last_inherited}, command);
}

Child::Child(const Wiring& wiring, const std::vector<std::string>& command) { start(wiring, command); }

void Child::start(const Wiring& wiring, std::vector<std::string> words) {
  reap_abandoned();
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  pid_ = checked(spawn(wiring, arguments.data()), "starting " + words.front());
}

Child::~Child() {
  signal(SIGKILL);
  reap(0);
}

void Child::reap(int options) {
  int result = 0;
  if (status_ || TEMP_FAILURE_RETRY(waitpid(pid_, &result, options)) != pid_) return;
  status_ = WIFEXITED(result) ? WEXITSTATUS(result) : 128 + WTERMSIG(result);
}

void Child::signal(int number) {
  if (!status()) kill(pid_, number);
}

std::optional<int> Child::status() {
  reap(WNOHANG);
  return status_;
}

std::optional<int> Child::wait(Duration patience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (!status() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(2ms);
  return status_;
}

int Child::stop(Duration patience) {
  signal(SIGTERM);
  signal(SIGCONT);
  if (!wait(patience)) signal(SIGKILL);
  reap(0);
  return status_.value_or(kCannotRun);
}

void Child::abandon() {
  signal(SIGKILL);
  if (status_) return;
  status_ = 128 + SIGKILL;
  const std::scoped_lock lock(abandoned_mutex);
  abandoned.push_back(pid_);
}

}  // namespace framelock
