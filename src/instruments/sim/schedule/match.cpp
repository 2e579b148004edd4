#include <fmt/core.h>

#include <cmath>

#include "sim/schedule/fault_injector.h"
#include "sim/schedule/runs.h"

namespace framelock::schedule::sim {
namespace {

constexpr Duration kWarmUp = 2s;
constexpr Duration kLeastSlack = 10ms;
constexpr Duration kLongestReturn = 3s;
constexpr Duration kLongestColdStart = 2s;
constexpr Duration kLatestAnswer = 200ms;
constexpr Duration kLatestWake = 2ms;

enum class Fault : std::uint8_t {
  kKill,
  kKillOldDisk,
  kKillEmptyDisk,
  kPause,
  kIsolate,
  kCutOneWay,
  kSlowDisk,
  kWrongClock,
  kLostClock,
  kLongerLead,  ///< Each router learns of it at a different time.
  kTwin,  ///< A second machine claims the member's place, and a supervisor restarts whichever of the two is
          ///< replaced.
  kPowerCut,
  kOddTiming,  ///< Never drawn.
};

bool is_kill(Fault fault) { return fault <= Fault::kKillEmptyDisk; }

class Match {
 public:
  explicit Match(std::uint64_t seed) : chance_(seed) {}
  Match(std::uint64_t seed, Fault fault) : chance_(seed), fault_(fault) {}

  RunCounts run() {
    for (const ProcessPtr& process : cluster_.processes()) wake(process);
    const Duration begins = kWarmUp + draw(500ms);
    const Duration ends = begins + draw(pick<Duration>(chance_, {100ms, 1s, 1s, 5s, 5s, 20s}));
    const Duration over = ends + kLongestReturn;
    after(kWarmUp - 500ms, [this] { judge(cluster_.next_due() + 1); });
    after(begins, [this] { begin_fault(); });
    after(ends, [this] { end_fault(); });
    for (Duration time = kWarmUp; time < over - 1s; time += draw(300ms)) after(time, [this] { press(); });
    for (int count = pick(chance_, {0, 40, 400}); count > 0; --count) {
      after(begins - 500ms + draw(1s), [this] { press(); });
    }
    for (const MonoTime last = cluster_.now() + over; cluster_.now() < last;) {
      const auto event = events_.extract(events_.begin());
      cluster_.pass(event.key() - cluster_.now());
      event.mapped()();
    }
    return verdict();
  }

 private:
  Duration draw(Duration most) { return std::chrono::round<Duration>(most * chance_.share()); }
  void after(Duration wait, std::function<void()> event) {
    events_.emplace(cluster_.now() + wait, std::move(event));
  }
  bool suffers(Fault fault, int member) const { return faulty_ && fault_ == fault && member == victim_; }

  Hops draw_hops() {
    if (jitter_ < 1ms) return {200us, 200us, 200us};
    return chance_.happens(0.5) ? Hops{85ms, 85ms, 85ms} : Hops{25ms + draw(60ms), 25ms + draw(60ms), 85ms};
  }

  void wake(const ProcessPtr& process) {
    if (!process->alive || suffers(Fault::kPause, process->member)) return;
    if (process->logic->replaced()) {
      cluster_.kill(process);
      return after(draw(1s), [=, this] { restart_twin(*process); });
    }
    const bool was_saving = process->saving.has_value();
    const FrameNumber was_committed = std::exchange(committed_[process->member], kNoTick);
    const MonoTime was_waking = process->wake;
    for (Packet& packet : cluster_.poll(*process)) send(std::move(packet));
    if (process->logic->replaced()) return wake(process);
    note_progress(*process, was_committed);
    if (process->saving && !was_saving) {
      after(1ms + draw(10ms) + (suffers(Fault::kSlowDisk, process->member) ? 500ms : 0ms), [=, this] {
        if (process->alive) cluster_.finish_save(*process);
        wake(process);
      });
    }
    if (process->wake == was_waking) return;
    after(process->wake - cluster_.now() + draw(kLatestWake), [=, this, due = process->wake] {
      if (process->wake == due) wake(process);
    });
  }

  void send(Packet packet) {
    if (suffers(Fault::kIsolate, packet.from) || suffers(Fault::kIsolate, packet.to)) return;
    if (suffers(Fault::kCutOneWay, packet.from) && packet.to == peers_of(victim_)[0]) return;
    const Duration delay = hops_[third_of(packet.from, packet.to)] - draw(jitter_);
    after(delay, [this, packet = std::move(packet), sent = cluster_.now()] {
      if (!died_sending(packet, sent)) arrive(packet);
    });
  }

  /// What a router sent just before it was killed reaches only one of its peers.
  bool died_sending(const Packet& packet, MonoTime sent) const {
    return faulty_ && is_kill(fault_) && packet.from == victim_ && packet.to == peers_of(victim_)[0] &&
           sent > began_ - 5ms;
  }

  void arrive(const Packet& packet) {
    if (suffers(Fault::kPause, packet.to)) return buffered_.push_back(packet);
    for (const ProcessPtr& process : std::vector(cluster_.processes())) {
      if (process->member != packet.to) continue;
      cluster_.deliver(packet, *process);
      wake(process);
    }
  }

  void press() {
    const std::uint64_t sequence = cluster_.press();
    for (const ProcessPtr& process : cluster_.processes()) Cluster::submit(sequence, *process);
  }

  void begin_fault() {
    faulty_ = true;
    began_ = cluster_.now();
    for (const ProcessPtr& process : std::vector(cluster_.processes())) {
      if (fault_ == Fault::kLongerLead) {
        after(draw(2 * hops_[process->member]), [=, this] {
          process->extra_lead = 300ms;
          wake(process);
        });
      }
      if (process->member != victim_ && fault_ != Fault::kPowerCut) continue;
      if (is_kill(fault_) || fault_ == Fault::kPowerCut) cluster_.kill(process);
      if (fault_ == Fault::kWrongClock)
        process->clock_error = (draw(2s) - 1s) * pick(chance_, {1, 3600}) / 10;
      if (fault_ == Fault::kOddTiming)
        process->clock_error = from_ms(std::pow(3000, chance_.share())) * pick(chance_, {1, 1, -1});
      if (fault_ == Fault::kLostClock) process->clock_locked = false;
    }
    if (fault_ == Fault::kTwin) wake(cluster_.start(victim_, std::make_shared<Stored>()));
  }

  void restart_twin(const Process& replaced) {
    if (faulty_) wake(cluster_.start(replaced.member, replaced.disk));
  }

  void end_fault() {
    faulty_ = false;
    ended_ = cluster_.now();
    for (const ProcessPtr& process : std::vector(cluster_.processes())) {
      if (fault_ == Fault::kTwin && process->member == victim_) cluster_.kill(process);
    }
    for (int member = 0; member < kMembers; ++member) {
      Disk disk = cluster_.home(member).disk;
      if (fault_ == Fault::kKillOldDisk)
        disk = std::make_shared<Stored>(pick(chance_, cluster_.past_disks(member)));
      if (fault_ == Fault::kKillEmptyDisk) disk = std::make_shared<Stored>();
      if (std::ranges::count(cluster_.processes(), member, &Process::member) == 0)
        cluster_.start(member, disk);
    }
    for (const Packet& packet : std::exchange(buffered_, {})) arrive(packet);
    for (const ProcessPtr& process : std::vector(cluster_.processes())) {
      process->clock_error = {};
      process->clock_locked = true;
      process->wake = {};
      wake(process);
    }
  }

  bool must_keep_time(int member) const {
    if (cluster_.now() < began_) return true;
    if (fault_ == Fault::kPowerCut) return cluster_.now() - ended_ > kLongestColdStart;
    return member != victim_ || fault_ == Fault::kSlowDisk || fault_ == Fault::kCutOneWay ||
           fault_ == Fault::kLongerLead;
  }

  void note_progress(const Process& process, FrameNumber was_committed) {
    const Member& logic = *process.logic;
    committed_[process.member] = logic.committed();
    if (judging_ && must_keep_time(process.member) && logic.committed() > was_committed) {
      counts_.least_slack =
          std::min(counts_.least_slack, cluster_.due(was_committed + 1) - cluster_.show_time());
    }
    const bool on_time = logic.votes() && logic.committed() >= cluster_.next_due();
    if (process.member == victim_ && cluster_.now() >= ended_ && !on_time) back_ = kNever;
    if (process.member == victim_ && cluster_.now() >= ended_ && on_time)
      back_ = std::min(back_, cluster_.now());
  }

  /// Runs a little before each frame is due.
  void judge(FrameNumber frame) {
    for (const ProcessPtr& process : cluster_.processes()) {
      if (judging_ && must_keep_time(process->member) && !process->logic->airable().contains(frame - 1)) {
        fail(fmt::format("member {} could not air a frame", process->member));
      }
    }
    judging_ = true;
    after(cluster_.due(frame) - kLeastSlack - cluster_.show_time(), [=, this] { judge(frame + 1); });
  }

  RunCounts verdict() {
    if (back_ == kNever) fail("the router did not vote again in time");
    counts_.longest_return = back_ - ended_;
    for (const Press& press : cluster_.presses()) {
      if (fault_ == Fault::kPowerCut) break;
      if (!press.answered) fail("a command has no answer");
      const Duration put_off = cluster_.due(press.answer.tick) - press.time - cluster_.setup().lead;
      if (fault_ == Fault::kOddTiming && put_off > cluster_.setup().rate.period())
        fail(fmt::format("a command missed the next tick, and waited {:.0f} ms", to_ms(put_off)));
      counts_.latest_answer =
          std::max(counts_.latest_answer, *press.answered - cluster_.due(press.answer.tick));
    }
    if (counts_.latest_answer > kLatestAnswer) fail("an answer was late");
    FaultInjector(cluster_, chance_, false).require_recovery();
    counts_.add(RunCounts::of(cluster_));
    return counts_;
  }

  [[noreturn]] void fail(const std::string& what) const {
    throw Violation(
        fmt::format("timing: {}, {:.0f} ms after fault {} struck member {}, with a lead of {:.0f} ms{}", what,
                    to_ms(cluster_.now() - began_), static_cast<int>(fault_), victim_,
                    to_ms(cluster_.setup().lead), cluster_.describe()));
  }

  Chance chance_;
  Duration jitter_ = pick<Duration>(chance_, {100us, 5ms});
  Hops hops_ = draw_hops();
  Cluster cluster_{{.hops = hops_, .lead = lead_for(hops_, hops_)}, chance_};
  Fault fault_{static_cast<std::uint8_t>(chance_.below(static_cast<int>(Fault::kPowerCut) + 1))};
  int victim_ = static_cast<int>(chance_.below(kMembers));

  std::multimap<MonoTime, std::function<void()>> events_;
  std::vector<Packet> buffered_;  ///< In a paused router's socket.
  bool faulty_ = false;
  bool judging_ = false;
  MonoTime began_ = kNever;
  MonoTime ended_ = kNever;
  MonoTime back_ = kNever;  ///< Since when the victim has been voting and on time.
  PerMember<FrameNumber> committed_{};
  RunCounts counts_;
};

}  // namespace

RunCounts run_match(std::uint64_t seed) { return Match(seed).run(); }

RunCounts run_rising_lead(std::uint64_t seed) { return Match(seed, Fault::kLongerLead).run(); }

RunCounts run_odd_match(std::uint64_t seed) { return Match(seed, Fault::kOddTiming).run(); }

}  // namespace framelock::schedule::sim
