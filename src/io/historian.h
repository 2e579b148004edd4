#pragma once

#include <atomic>

#include "incident/fact_sync.h"
#include "incident/incident_log.h"
#include "incident/path_history.h"
#include "incident/witness.h"
#include "io/fact_file.h"
#include "io/pulse_file.h"
#include "io/service_thread.h"
#include "node/leap_sync.h"
#include "node/node.h"

namespace framelock {

/// What a desk knows of the last 30 days.
struct KnownFacts {
  Facts facts;
  bool is_complete = false;  ///< Whether it is in step with a keeper.
};

/// A node's memory of what has gone wrong. Once a second it takes the node's status, logs alarms, reports
/// them as facts, and adds to the history of paths. It saves its own facts, and a router those of
/// others too. It also keeps the show's leap seconds, by which all of that is dated. A keeper logs incidents.
/// It has threads of its own, so the control thread only passes messages. Construct it before the node's
/// threads start, and destroy it after they stop.
class Historian {
 public:
  using HistoryDone = std::function<void(const std::shared_ptr<const LinkHistory>&)>;

  /// A node that has no store saves in a folder under `notes`.
  Historian(Node& node, bool follows_crash, const std::filesystem::path& notes);
  ~Historian() { stop(); }
  /// It calls nothing back after this.
  void stop();

  // Any thread of a desk may call these.

  const Latest<KnownFacts>& known_facts() const { return known_; }
  /// Asks `node` for its paths to `peer`, and calls back on the historian's thread: with null, if it does not
  /// answer. Those who ask within a step of the history share one answer.
  void fetch_history(Id node, std::string peer, HistoryDone done);

 private:
  struct Look {
    MonoTime now;
    Timebase time;
    ShowPtr show;
    Status status;
  };
  struct Fetch {
    std::vector<HistoryDone> waiting;
    std::shared_ptr<const LinkHistory> history;
    int looks = 0;  ///< Since it began.
  };

  void ask_node();
  void follow(const Look& look);
  void note_pulse(const Look& look);
  void follow_leaps(const Look& look);
  void on_leaps(Id from, const LeapMessage& message);
  void report(Status& status) const;
  void log_incidents(ShowTime now);
  void save_facts();
  void follow_fetches();
  void on_message(MonoTime now, const Message& message);
  void on_history(Id from, LinkHistory history);
  void send(Id to, Topic topic, Buffer body);

  ServiceThread thread_;
  ServiceThread disk_thread_;  ///< A disk that hangs must not stop the report of it.
  Node& node_;
  bool follows_crash_;
  NodeConfig self_;
  ShowPtr show_;
  std::uint64_t run_;
  bool is_asking_ = false;
  AlarmLog alarms_;
  Witness witness_;
  FactLog facts_;
  FactSync sync_;
  Latest<KnownFacts> known_;
  PathHistory history_;
  Latest<std::vector<Metric>> worst_losses_;
  std::map<std::pair<Id, std::string>, Fetch> fetches_;

  LeapSync leaps_;
  Latest<std::string> leap_trouble_;

  std::optional<PulseFile> pulse_;      ///< Of a router.
  std::optional<ShowTime> last_pulse_;  ///< Before a crash, until that is reported.
  std::optional<MonoTime> started_;
  bool is_noting_ = false;
  std::atomic<int> looks_at_pulse_ = 0;  ///< Since the write that is under way began.

  std::optional<IncidentLog> incidents_;
  std::filesystem::path folder_;
  FactFile file_{folder_};  ///< Only the disk's thread calls it.
  bool is_saving_ = false;
  FactLog::Revision saved_ = 0;
  Latest<std::string> save_failure_;
};

}  // namespace framelock
