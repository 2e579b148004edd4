#include "sim/schedule/mover.h"
#include "sim/schedule/runs.h"

namespace framelock::schedule::sim {
namespace {

constexpr int kSteps = 1200;

/// Each run draws its own mix, since a rare order of events is common in some mix.
struct Mix {
  explicit Mix(Chance& chance) : chance(chance) {
    for (int count = pick(chance, {1, 2, 4, 8}); count > 0; --count) {
      mishaps.push_back(
          pick(chance, {Mishap::kCrash, Mishap::kCrash, Mishap::kBlackout, Mishap::kBadDisk,
                        Mishap::kBadBlackout, Mishap::kZombie, Mishap::kZombie, Mishap::kFalseAlarm}));
    }
  }

  Chance& chance;
  std::vector<Mishap> mishaps;
  /// At a low rate the horizon is only a tick or two ahead, and so is often reached.
  Rate rate{pick(chance, {1, 2, 4, 4, 10, 50})};
  Duration stride = rate.period() / pick(chance, {2, 6, 20});
  Duration hop = pick(chance, {0ns, stride, 4 * stride});
  int wrong_clocks = pick(chance, {0, 1, 1, kMembers});
  bool restarts_replaced = chance.happens(0.2);
  std::optional<Duration> host_clock_error =
      pick<std::optional<Duration>>(chance, {std::nullopt, std::nullopt, 0s, 24h});
  bool has_hung_disk = chance.happens(0.2);  ///< The last member's, whose saves seldom end.

  // How likely each is, at a step or a change of spell.
  double mishap = pick(chance, {0.0, 0.05, 0.15, 0.3});
  double mishap_at_milestone = mishap > 0 ? pick(chance, {0.0, 0.0, 0.02, 0.1}) : 0;
  double late_packet = pick(chance, {0.0, 0.03, 0.15, 0.4});
  double lost_packet = pick(chance, {0.0, 0.0, 0.2, 0.6});
  double cut_link = pick(chance, {0.0, 0.1, 0.3});
  double stalled_disk = pick(chance, {0.0, 0.1, 0.3});
  double new_spell = pick(chance, {0.02, 0.05, 0.1});
  double press = pick(chance, {0.02, 0.1});
  double leap = pick(chance, {0.0, 0.0, 0.0, 0.05});
};

template <class Injector>
class Storm {
 public:
  explicit Storm(std::uint64_t seed) : are_ledgers_long_(seed % 4 == 0), chance_(seed) {}

  RunCounts run() {
    // Most of what can go wrong needs a generation to go wrong in.
    for (int round = pick(chance_, {0, 14, 14, 14}); round > 0; --round)
      injector_.converse(std::vector(cluster_.processes()));
    int calm_steps = 0;
    for (int step = 0; step < kSteps; ++step) {
      if (chance_.happens(mix_.new_spell) || awake_.empty() ||
          !std::ranges::all_of(awake_, &Process::alive)) {
        begin_spell();
      }
      const std::uint64_t milestones = cluster_.milestones();
      const ProcessPtr process = pick(chance_, awake_);
      if (calm_steps < 4 && chance_.happens(mix_.mishap_at_milestone)) {
        injector_.cause(pick(chance_, mix_.mishaps), process);
      } else {
        act(process);
      }
      calm_steps = cluster_.milestones() == milestones ? calm_steps + 1 : 0;
    }
    injector_.require_recovery();
    return RunCounts::of(cluster_);
  }

 private:
  /// For a spell only a few processes run, over some of their links and disks.
  void begin_spell() {
    injector_.begin_spell();
    if (chance_.happens(mix_.mishap)) {
      injector_.cause(pick(chance_, mix_.mishaps), pick(chance_, cluster_.processes()));
    }
    if (chance_.happens(mix_.leap)) cluster_.pass(pick<Duration>(chance_, {5s, 5s, 1min, 3h}));
    awake_ = cluster_.processes();
    for (const auto most = pick<std::size_t>(chance_, {2, 3, Injector::kRouters, 6}); awake_.size() > most;) {
      awake_.erase(std::ranges::find(awake_, pick(chance_, awake_)));
    }
    for (std::size_t from = 0; from < awake_.size(); ++from) {
      for (std::size_t to = 0; to < awake_.size(); ++to) {
        works_[from][to] = !chance_.happens(from == to ? mix_.stalled_disk : mix_.cut_link);
      }
      if (mix_.has_hung_disk && awake_[from]->member == kMembers - 1 && chance_.happens(0.9))
        works_[from][from] = false;
    }
    if (Process& process = *pick(chance_, awake_); process.member < mix_.wrong_clocks) upset_clock(process);
  }

  void upset_clock(Process& process) {
    const Duration most = mix_.wrong_clocks == 1 && chance_.happens(0.3)
                              ? 24h
                              : mix_.rate.period() * pick(chance_, {0, 1, 3, 10});
    process.clock_error = std::chrono::round<Duration>(most * (2 * chance_.share() - 1));
    process.clock_locked = chance_.happens(0.9);
    if (mix_.wrong_clocks > 1) process.extra_lead = mix_.rate.period() * pick(chance_, {0, 0, 1, 6});
  }

  void act(const ProcessPtr& process) {
    const auto index = static_cast<std::size_t>(std::ranges::find(awake_, process) - awake_.begin());
    if (chance_.happens(mix_.late_packet) && !sent_[process->member].empty()) {
      const std::vector<Packet>& sent = sent_[process->member];
      const std::size_t age = chance_.below(std::min(sent.size(), pick<std::size_t>(chance_, {3, 10, 2000})));
      return injector_.deliver(sent[sent.size() - 1 - age], process);
    }
    if (chance_.happens(mix_.press)) {
      const std::size_t presses = cluster_.presses().size();
      const bool retry = presses > 0 && chance_.happens(0.3);
      Cluster::submit(retry ? presses - chance_.below(std::min<std::size_t>(presses, 8)) : cluster_.press(),
                      *process);
    }
    if (works_[index][index] && chance_.happens(0.7)) cluster_.finish_save(*process);
    cluster_.pass(std::chrono::round<Duration>(mix_.stride * chance_.share()));
    for (Packet& packet : cluster_.poll(*process)) {
      for (std::size_t to = 0; to < awake_.size(); ++to) {
        if (works_[index][to] && !chance_.happens(mix_.lost_packet)) injector_.deliver(packet, awake_[to]);
      }
      sent_[packet.to].push_back(std::move(packet));
    }
  }

  bool are_ledgers_long_;
  Chance chance_;
  Mix mix_{chance_};
  Cluster cluster_{{.rate = mix_.rate,
                    .hops = {mix_.hop, mix_.hop, mix_.hop},
                    .clocks_mostly_true = mix_.wrong_clocks <= 1,
                    .host_clock_error = mix_.host_clock_error,
                    .routers = Injector::kRouters,
                    .are_ledgers_long = are_ledgers_long_},
                   chance_};
  Injector injector_{cluster_, chance_, mix_.restarts_replaced};
  std::vector<ProcessPtr> awake_;
  std::array<std::array<bool, kMostProcesses>, kMostProcesses>
      works_{};                          ///< A link, or a process's own disk.
  PerRouter<std::vector<Packet>> sent_;  ///< By recipient.
};

}  // namespace

RunCounts run_storm(std::uint64_t seed) { return Storm<FaultInjector>(seed).run(); }

RunCounts run_moves(std::uint64_t seed) { return Storm<Mover>(seed).run(); }

}  // namespace framelock::schedule::sim
