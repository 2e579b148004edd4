// The processes and disks of one simulated production. What happens when is left to the caller.
#pragma once

#include "impairment/chance.h"
#include "sim/schedule/checker.h"
#include "sim/schedule/rollbacks.h"

namespace framelock::schedule::sim {

using Disk = std::shared_ptr<Stored>;
/// Orders what happens in a run, whatever the clocks say.
using Step = std::int64_t;

/// Each is a `member` here, whether or not it has a seat.
inline constexpr int kMostRouters = 5;
template <class T>
using PerRouter = std::array<T, kMostRouters>;

inline Id node_of(int member) { return Id{static_cast<std::uint32_t>(member + 1)}; }
inline int member_of(Id node) { return static_cast<int>(node) - 1; }

struct Packet {
  int from = 0;
  int to = 0;
  Step sent = 0;
  Buffer bytes;
  Point reached;  ///< By its sender.
  Point saved;
};

/// One process of one router: the production's member, and the least of a router around it.
struct Process {
  struct Pending {
    std::uint64_t sequence = 0;
    FrameNumber offered = kNoTick;
  };

  int member = 0;
  Disk disk;
  Shelf shelf;
  std::optional<LedgerCarrier> carrier;
  std::vector<std::weak_ptr<PartFetch>> fetches;
  std::optional<Member> logic;
  bool alive = true;
  Duration clock_error{};
  bool clock_locked = true;
  Duration extra_lead{};  ///< As when it has learned of a new lead, and the others have not.
  std::optional<Save> saving;
  std::vector<Pending> inbox;
  Duration host_clock_error{};
  bool hears_catalogue = true;
  bool hears_desk = true;
  PerMember<Id> wanted{};  ///< As it last learnt them.
  MonoTime wake;

  // For the checker.
  std::size_t owed = 0;        ///< The answers that had been released when it started.
  std::optional<Step> joined;  ///< When the life began in which it last joined.
  std::optional<Step> saving_joined;
  Knowledge knowledge;
  Knowledge saving_knowledge;
  Life life;
  Step life_began = 0;
  std::uint64_t joins = 0;
  FrameNumber seen_changed = kNoTick;
  FrameNumber seen_committed = kNoTick;
  FrameNumber seen_durable = kNoTick;
};
using ProcessPtr = std::shared_ptr<Process>;

struct ClusterSetup {
  Rate rate;
  Hops hops{};  ///< As the routers measure them.
  Duration lead = kLeastLead;
  bool clocks_mostly_true = true;
  std::optional<Duration> host_clock_error;  ///< At most. Without it, hosts have no idea of the time.
  int routers = kMembers;                    ///< Those past the first three have no seat at first.
  bool desk_remembers = false;               ///< Otherwise the routers have only their disks to go by.
  bool are_ledgers_long = false;             ///< None is enclosed in a report, and each is fetched.
};

struct Press {
  Command command;
  CommandKey key;
  ShowTime time;
  std::optional<ShowTime> answered;
  Remembered answer;
};

/// What all the routers have sent and saved.
struct Traffic {
  std::size_t reports = 0;
  std::size_t report_bytes = 0;
  std::size_t saves = 0;
  std::size_t saved_bytes = 0;
};

class Cluster {
 public:
  /// The routers start on empty disks, and the first era is called for.
  Cluster(const ClusterSetup& setup, Chance& chance);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;

  /// Stories stop show time, so that routers can talk without a slot closing.
  void pass(Duration span, bool show_time_too = true);
  MonoTime now() const { return now_; }
  ShowTime show_time() const { return show_time_; }
  ShowTime due(FrameNumber frame) const { return production_.due(setup_.rate, frame); }
  FrameNumber next_due() const { return production_.first_due_from(setup_.rate, show_time_); }
  const ClusterSetup& setup() const { return setup_; }

  const std::vector<ProcessPtr>& processes() const { return processes_; }
  ProcessPtr start(int member, Disk disk);
  /// Nothing on it shows that it has been put back.
  void note_rollback(const Disk& disk) { knowledge_of(disk).is_put_back = true; }
  /// A save that was under way is lost.
  void kill(const ProcessPtr& process);
  std::vector<Packet> poll(Process& process);
  void deliver(const Packet& packet, Process& process);
  void finish_save(Process& process);

  /// An order. As the catalogue does, it has the wanted routers draw tickets, records those once it has them
  /// all, and then tells each process that hears it.
  void call_era(std::optional<int> absent = std::nullopt);

  /// Makes up a take, and returns its sequence number.
  std::uint64_t press();
  static void submit(std::uint64_t sequence, Process& process) { process.inbox.push_back({sequence}); }
  const Press& pressed(std::uint64_t sequence) const { return presses_[sequence - 1]; }
  const std::vector<Press>& presses() const { return presses_; }

  /// The disk of the member's last process to have joined and saved, and when it joined.
  struct Home {
    Step joined = -1;
    Disk disk;
  };
  const Home& home(int member) const { return homes_[member]; }
  /// Whether a process on another of its disks has asked for its seat since then, and so may yet get it.
  bool is_challenged(int member) const;
  /// Some of what the member's disks have held, from empty on.
  const std::vector<Stored>& past_disks(int member) const { return past_disks_[member]; }
  /// Counts starts, joins, first saves and answers: the moments at which a fault does the most harm.
  std::uint64_t milestones() const { return milestones_; }
  const Checker& checker() const { return checker_; }
  Checker& checker() { return checker_; }
  /// How often a router has found that the schedule which it joined lacks acknowledged commands.
  std::uint64_t forks() const { return forks_; }
  const Traffic& traffic() const { return traffic_; }
  /// Over every process so far.
  MemberCounters counters() const;
  /// A line for each process, to go with a failure.
  std::string describe() const;

  PerMember<Id> wanted{node_of(0), node_of(1), node_of(2)};  ///< For a process that starts now.
  std::vector<Id> spares;

 private:
  CommandBatch batch_for(Process& process, FrameNumber tick) const;
  void bring_parts(int source, Process& process);
  void tend_era(Process& process);
  Knowledge& knowledge_of(const Disk& disk);
  void judge_proposal(const Proposal& proposal);
  void observe(Process& process);
  void release_answers(Process& process);
  void settle(const Process& process, Step joined);

  ClusterSetup setup_;
  Chance& chance_;
  Production production_{.delay = 200ms};
  std::vector<Id> routers_;
  Era era_;
  std::optional<Era> called_;
  std::optional<int> absent_from_call_;
  Checker checker_;
  Milestone desks_answers_;
  Seating desks_seating_;
  MonoTime now_{1h};
  ShowTime show_time_{1'800'000'000s};
  Step step_ = 0;
  std::uint64_t milestones_ = 0;
  std::uint64_t forks_ = 0;
  std::vector<ProcessPtr> processes_;
  MemberCounters of_the_dead_;
  Traffic traffic_;
  std::map<Disk, Knowledge> knowledge_;
  PerRouter<Knowledge> furthest_;
  std::map<std::uint64_t, std::pair<int, Disk>> started_on_;  ///< Each process's member and disk.
  std::set<Generation> proposed_;
  PerRouter<std::map<Disk, Step>> last_asked_;
  PerRouter<Home> homes_;
  PerRouter<std::vector<Stored>> past_disks_;
  std::vector<Press> presses_;
};

}  // namespace framelock::schedule::sim
