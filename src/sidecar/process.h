// One sidecar, kept running. Its output is a socket that takes a Status in each message, and its errors go to
// the node's log.
#pragma once

#include "io/child.h"
#include "io/descriptor.h"
#include "node/status.h"
#include "time/timebase.h"

namespace framelock::sidecar {

/// What a node keeps telling each of its recorders.
struct Briefing {
  Timebase timebase;
  std::string source;  ///< Its present name.
};

/// For the sidecar's own process: has SIGTERM sent when its node dies, so that it can hang up first.
void join_supervisor();
/// Likewise: it must call this at least once a second. It never waits.
void tell_supervisor(const Status& status);
/// Likewise: what its node has last told it, if there is news. It never waits.
std::optional<Briefing> hear_supervisor();

class Process {
 public:
  static constexpr Duration kFirstPause = 250ms;
  static constexpr Duration kLongestPause = 8s;
  /// One that says nothing for this long is killed, and one that has run this long counts as mended.
  static constexpr Duration kPatience = 5s;
  static constexpr Duration kTimeToHangUp = 1s;

  /// The default `program` is the node's very own, even if its file has since been replaced.
  explicit Process(std::vector<std::string> command, std::string program = "/proc/self/exe")
      : command_(std::move(command)), program_(std::move(program)) {}
  /// Kills it, and waits for nothing.
  ~Process();

  /// Starts it, hears it and restarts it, without waiting for anything. Adds how it is to `status`.
  void poll(MonoTime now, const std::string& name, Status& status);
  void tell(const Briefing& briefing) const;
  bool has_begun() const { return child_ || restarts_ > 0; }
  /// In place of `poll`, once it is no longer wanted. True when it has ended, or has outlasted being killed.
  bool retire(MonoTime now);

 private:
  void start(MonoTime now);
  void read_reports(MonoTime now);
  void read_log(const std::string& name);
  void note_end(MonoTime now, const std::string& name, std::string cause);

  std::vector<std::string> command_;
  std::string program_;
  std::optional<Child> child_;
  bool is_killed_ = false;  ///< It may still linger, inside a write to a hung disk.
  Descriptor reports_;
  Descriptor log_;
  std::string unfinished_line_;
  std::string last_line_;
  Status report_;
  MonoTime started_at_;
  MonoTime heard_at_;
  MonoTime start_due_ = MonoTime::min();
  std::optional<MonoTime> retired_at_;
  Duration pause_ = kFirstPause;
  std::string trouble_;  ///< Why it last ended, until it counts as mended.
  std::uint64_t restarts_ = 0;
};

/// For a node that stops. They share one `kTimeToHangUp`.
void stop_all(std::vector<std::unique_ptr<Process>> processes);

}  // namespace framelock::sidecar
