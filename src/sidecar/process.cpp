#include "sidecar/process.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <csignal>
#include <thread>

#include "io/child_pipe.h"
#include "io/platform.h"
#include "wire/codec.h"

namespace framelock::sidecar {
namespace {

constexpr std::size_t kMostBytes = 1 << 16;
constexpr std::size_t kLongestLine = 1000;
constexpr int kSignalled = 128;

}  // namespace

void join_supervisor() {
  prctl(PR_SET_NAME, "framelock");
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  spdlog::set_pattern("%v");
}

void tell_supervisor(const Status& status) {
  // A message of no bytes would read as the end of the stream.
  Status report = status;
  report.add("sidecar_up", {}, 1);
  const Buffer bytes = encode(report);
  send(STDOUT_FILENO, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

std::optional<Briefing> hear_supervisor() {
  std::optional<Briefing> newest;
  std::array<std::uint8_t, 1024> bytes{};
  for (ssize_t size = 0; (size = recv(STDOUT_FILENO, bytes.data(), bytes.size(), MSG_DONTWAIT)) > 0;)
    newest = decode<Briefing>(Bytes(bytes).first(size));
  return newest;
}

void Process::tell(const Briefing& briefing) const {
  const Buffer bytes = encode(briefing);
  if (child_) send(reports_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

Process::~Process() {
  if (child_) child_->abandon();
}

void Process::poll(MonoTime now, const std::string& name, Status& status) {
  if (is_killed_ && child_ && child_->status()) child_.reset();
  // Nothing is started beside one that lingers: the next would hang on the same disk.
  if (child_ && !is_killed_) {
    const std::optional<int> end = child_->status();
    read_reports(now);
    read_log(name);
    if (end) {
      note_end(now, name,
               *end > kSignalled ? fmt::format("was ended by signal {}", *end - kSignalled)
                                 : fmt::format("ended with status {}, after \"{}\"", *end, last_line_));
    } else if (now - heard_at_ > kPatience) {
      note_end(now, name, "stopped answering");
    } else if (heard_at_ - started_at_ > kPatience) {
      trouble_.clear();
      pause_ = kFirstPause;
    }
  } else if (!child_ && now >= start_due_) {
    try {
      start(now);
    } catch (const std::system_error& error) {
      note_end(now, name, fmt::format("could not be started ({})", error.code().message()));
    }
  }

  const Labels labels{{"sidecar", name}};
  status.add("sidecar_restarts_total", labels, static_cast<double>(restarts_));
  if (report_.metrics.empty()) status.add("sidecar_up", labels, 0);
  for (const Metric& metric : report_.metrics) status.add(metric.name, labels, metric.value);
  for (const Alarm& alarm : report_.alarms)
    status.alarm(alarm.kind, name, fmt::format("{} {}", name, alarm.text), alarm.about, alarm.age);
  if (!trouble_.empty()) {
    status.alarm("sidecar_down", name,
                 fmt::format("The process of {} {}. It {} started again.", name, trouble_,
                             child_ && !is_killed_ ? "has been" : "will be"));
  }
}

bool Process::retire(MonoTime now) {
  if (!child_ || is_killed_) return true;
  if (!retired_at_) {
    retired_at_ = now;
    child_->signal(SIGTERM);
    child_->signal(SIGCONT);
  }
  is_killed_ = now - *retired_at_ > kTimeToHangUp;
  if (is_killed_) child_->signal(SIGKILL);
  return child_->status().has_value();
}

void Process::start(MonoTime now) {
  ChildPipe reports(SOCK_SEQPACKET);
  ChildPipe log(SOCK_STREAM);
  child_.emplace(Child::Wiring{{-1, reports.far.get(), log.far.get()}, program_}, command_);
  is_killed_ = false;
  reports_ = std::move(reports.near);
  log_ = std::move(log.near);
  started_at_ = heard_at_ = now;
}

void Process::read_reports(MonoTime now) {
  Buffer bytes(kMostBytes);
  for (ssize_t size = 0; (size = recv(reports_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT)) > 0;) {
    if (auto report = decode<Status>(Bytes(bytes).first(size))) {
      report_ = *std::move(report);
      heard_at_ = now;
    }
  }
}

/// One read for each poll bounds what a sidecar can add to the log.
void Process::read_log(const std::string& name) {
  std::string text(kMostBytes, '\0');
  text.resize(std::max<ssize_t>(0, recv(log_.get(), text.data(), text.size(), MSG_DONTWAIT)));
  for (const char letter : text) {
    if (letter == '\n') {
      last_line_ = std::exchange(unfinished_line_, {});
      spdlog::info("{}: {}", name, last_line_);
    } else if (unfinished_line_.size() < kLongestLine) {
      unfinished_line_ += letter;
    }
  }
}

void Process::note_end(MonoTime now, const std::string& name, std::string cause) {
  spdlog::error("the process of {} {}", name, cause);
  if (child_) child_->signal(SIGKILL);
  is_killed_ = true;
  report_ = {};
  last_line_.clear();
  unfinished_line_.clear();
  trouble_ = std::move(cause);
  start_due_ = now + std::exchange(pause_, std::min(2 * pause_, kLongestPause));
  ++restarts_;
}

void stop_all(std::vector<std::unique_ptr<Process>> processes) {
  for (;;) {
    std::erase_if(processes, [](const auto& process) { return process->retire(real_platform().now()); });
    if (processes.empty()) return;
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace framelock::sidecar
