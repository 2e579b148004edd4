#pragma once

#include <memory>

#include "drill/faults/fault_layer.h"
#include "drill/file/drill.h"
#include "drill/run/disk_image.h"
#include "drill/run/folder.h"
#include "drill/run/usage.h"
#include "io/child.h"

namespace framelock::drill {

/// One node's process, disk and clock, and a supervisor that runs it whenever no event keeps it down.
/// Faults that overlap add up: each `kill`, `pause` and `rival` stands until it has been undone.
class Machine {
 public:
  Machine(const Folder& folder, NodeConfig node, const std::filesystem::path& show_file);

  const NodeConfig& node() const { return node_; }
  Faults& faults() const { return faults_.faults(); }
  bool is_running() const { return child_ && !ending_ && pauses_ == 0; }

  // These two hold from its next start.
  void install(std::string program) { command_.front() = std::move(program); }
  void keep_to(std::vector<int> cores) { cores_ = std::move(cores); }
  /// Starts the node if it is due, and notices its end. Returns how it ended, if nobody asked it to.
  std::optional<std::string> tend();

  void kill(bool gently);
  void revive() { --kills_; }
  void pause();
  void resume();
  /// While another process has its name, a router may bow out, and then stays down.
  void add_rivals(int count) { rivals_ += count; }
  /// It is being removed from the show, so it may end, and then stays down.
  void retire() { add_rivals(1); }
  /// Sends SIGHUP as soon as the process is old enough to take it.
  void reload() { stale_ = true; }

  void keep_old_disk() { old_disk_ = DiskImage::of(node_.store); }
  DiskImage disk_as(Disk disk) const;
  /// Takes effect at the next start.
  void swap_disk(Disk disk);

  /// Of all its processes so far.
  Usage usage();

  /// The two halves of a shutdown, so that all machines can stop at once.
  void ask_to_stop();
  std::optional<std::string> await_stop();

 private:
  void start();
  std::string describe_end(int status) const;

  NodeConfig node_;
  std::vector<std::string> command_;
  std::filesystem::path log_;
  FaultLayer faults_;
  std::vector<int> cores_;  ///< Empty for all.

  std::unique_ptr<Child> child_;
  ShowTime started_;
  bool ending_ = false;  ///< It has been told to.
  bool stale_ = false;
  bool bowed_out_ = false;
  int kills_ = 0;
  int pauses_ = 0;
  int rivals_ = 0;

  Disk next_disk_ = Disk::kKept;
  std::optional<DiskImage> old_disk_;
  Duration earlier_cpu_{};
  Usage usage_;
};

}  // namespace framelock::drill
