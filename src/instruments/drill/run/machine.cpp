#include "drill/run/machine.h"

#include <fmt/core.h>

#include <csignal>

#include "drill/faults/fault_layer.h"
#include "drill/report/frame_rows.h"
#include "io/cores.h"

namespace framelock::drill {
namespace {

constexpr int kSignalled = 128;
constexpr Duration kStartUp = 1s;
constexpr Duration kStopTimeout = 10s;

std::filesystem::path with_folder(std::filesystem::path file) {
  std::filesystem::create_directories(file.parent_path());
  return file;
}

std::string last_line(const std::filesystem::path& file) {
  std::ifstream in(file);
  std::string last;
  for (std::string line; std::getline(in, line);) last = line;
  return last;
}

/// Until a node has blocked SIGHUP to wait for it, that would end it. On a full machine it can take seconds.
bool has_set_itself_up(pid_t node) {
  // Its first thread unblocks the signal while it waits, but starts a second only after the blocking.
  std::error_code gone;
  return std::distance(std::filesystem::directory_iterator(fmt::format("/proc/{}/task", node), gone), {}) > 1;
}

}  // namespace

Machine::Machine(const Folder& folder, NodeConfig node, const std::filesystem::path& show_file)
    : node_(std::move(node)),
      command_{this_program(), std::string(role_name(node_.role)),
               show_file,      node_.name,
               "--record",     with_folder(node_file(folder.records(), node_, "record")),
               "--faults",     with_folder(node_file(folder.nodes(), node_, "faults"))},
      log_(folder.log(node_)),
      faults_(command_.back()) {}

std::optional<std::string> Machine::tend() {
  if (const auto status = child_ ? child_->status() : std::nullopt) {
    child_.reset();
    earlier_cpu_ = usage_.cpu;
    bowed_out_ = !ending_ && rivals_ > 0 && status < kSignalled;
    if (!ending_ && !bowed_out_) {
      ++kills_;
      return describe_end(*status);
    }
  }
  if (!child_ && kills_ == 0 && !(bowed_out_ && rivals_ > 0)) start();
  if (stale_ && is_running() && true_time() > started_ + kStartUp && has_set_itself_up(child_->pid())) {
    child_->signal(SIGHUP);
    stale_ = false;
  }
  return std::nullopt;
}

void Machine::start() {
  if (next_disk_ != Disk::kKept) disk_as(next_disk_).restore(node_.store);
  next_disk_ = Disk::kKept;
  // A child has the cores of the thread that starts it.
  const std::vector<int> own_cores = usable_cores();
  if (!cores_.empty()) keep_to_cores(cores_, pthread_self());
  child_ = std::make_unique<Child>(command_, log_, faults().link_board.load());
  keep_to_cores(own_cores, pthread_self());
  started_ = true_time();
  ending_ = stale_ = false;
  if (pauses_ > 0) child_->signal(SIGSTOP);
}

void Machine::kill(bool gently) {
  ++kills_;
  if (!child_ || child_->status()) return;
  usage();
  ending_ = true;
  child_->signal(gently ? SIGTERM : SIGKILL);
}

void Machine::pause() {
  if (++pauses_ == 1 && child_) child_->signal(SIGSTOP);
}

void Machine::resume() {
  if (--pauses_ == 0 && child_) child_->signal(SIGCONT);
}

DiskImage Machine::disk_as(Disk disk) const {
  if (disk == Disk::kEmpty) return {};
  if (disk == Disk::kOld && old_disk_) return *old_disk_;
  const DiskImage now = DiskImage::of(node_.store);
  return disk == Disk::kCorrupt ? now.corrupted(static_cast<std::uint64_t>(node_.id)) : now;
}

void Machine::swap_disk(Disk disk) {
  if (disk != Disk::kKept && node_.role == Role::kRouter) next_disk_ = disk;
}

Usage Machine::usage() {
  const Usage now = child_ && !child_->status() ? Usage::of(child_->pid()) : Usage();
  usage_ = {std::max(usage_.cpu, earlier_cpu_ + now.cpu), now.rss_mb,
            std::max(usage_.peak_rss_mb, now.peak_rss_mb)};
  return usage_;
}

void Machine::ask_to_stop() {
  faults().sync_extra_ns = 0;
  if (!child_) return;
  child_->signal(SIGTERM);
  child_->signal(SIGCONT);
}

std::optional<std::string> Machine::await_stop() {
  if (!child_ || ending_) return std::nullopt;
  const int status = child_->wait(kStopTimeout).value_or(kSignalled + SIGKILL);
  const bool expected = status == 0 || status == kSignalled + SIGTERM || (rivals_ > 0 && status < kSignalled);
  return expected ? std::nullopt : std::optional("when asked to stop, " + describe_end(status));
}

std::string Machine::describe_end(int status) const {
  return fmt::format("{} ended with {} {}. The last line of {} is: {}", node_.name,
                     status > kSignalled ? "signal" : "status",
                     status > kSignalled ? status - kSignalled : status, log_.string(), last_line(log_));
}

}  // namespace framelock::drill
