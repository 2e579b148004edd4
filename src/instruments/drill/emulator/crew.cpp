#include "drill/emulator/crew.h"

#include <sys/prctl.h>

#include <future>
#include <numbers>

#include "io/cores.h"

namespace framelock {
namespace {

constexpr Duration kTick = Timetable::kTick;
/// Packets bear the kernel's stamp, so those with far to go can wait this long to be read. Sleeping without
/// watching their fronts spares the senders the cost of waking a thread.
constexpr Duration kLongestNap = 4ms;
/// A helper rests after this many rounds in a row that took under a third of a long one.
constexpr int kSlackRounds = 3;

MonoTime tick_after(MonoTime time) { return time - time.time_since_epoch() % kTick + kTick; }

/// False if it was at work already.
bool rouse_helper(std::atomic<int>& at_work) {
  if (at_work != 0 || at_work.exchange(1) != 0) return false;
  at_work.notify_one();
  return true;
}

}  // namespace

ForwarderCrew::ForwarderCrew(Wiring& wiring, const CrewWork& duty, std::uint64_t seed)
    : long_round_(duty.long_round),
      posts_(duty.shares.size()),
      at_work_(std::min(posts_.size(), duty.most_threads)) {
  // Touching memory is slow, so all do it at once.
  std::vector<std::future<std::unique_ptr<Forwarder>>> making;
  for (const Share& share : duty.shares) {
    making.push_back(std::async(std::launch::async, [&, own_seed = Chance::bits_at(seed, making.size())] {
      return std::make_unique<Forwarder>(wiring, share, own_seed);
    }));
  }
  for (std::size_t post = 0; post < posts_.size(); ++post) {
    posts_[post].forwarder = making[post].get();
    if (duty.shares[post].shortest_delay < 2 * kLongestNap)
      watched_.push_back({posts_[post].forwarder->arrivals_fd(), POLLIN});
  }
  for (std::size_t rank = 0; rank < at_work_.size(); ++rank) {
    std::jthread& thread = threads_.emplace_back([this, rank](const std::stop_token& stop) {
      prctl(PR_SET_TIMERSLACK, 1);
      rank == 0 ? lead(stop) : help(stop, rank);
    });
    real_time_ &= set_urgency(duty.urgency, thread.native_handle());
    keep_off_disk_core(thread.native_handle());
  }
}

void ForwarderCrew::lead(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const MonoTime due =
        make_round(0, std::ranges::all_of(at_work_, [](int at_work) { return at_work == 0; }));
    const Duration wait = std::min(due - emulator_time(), kLongestNap);
    if (wait <= kTick) {
      std::this_thread::sleep_for(wait);
    } else {
      const timespec timeout{.tv_nsec = wait.count()};
      ppoll(watched_.data(), watched_.size(), &timeout, nullptr);
    }
  }
}

void ForwarderCrew::help(const std::stop_token& stop, std::size_t rank) {
  std::atomic<int>& at_work = at_work_[rank];
  const std::stop_callback rouse(stop, [&] { rouse_helper(at_work); });
  while (!stop.stop_requested()) {
    at_work.wait(0);
    for (int slack_rounds = 0; slack_rounds < kSlackRounds && !stop.stop_requested();) {
      const MonoTime began = emulator_time();
      const MonoTime due = make_round(rank, false);
      const MonoTime ended = emulator_time();
      slack_rounds = ended - began < long_round_ / 3 ? slack_rounds + 1 : 0;
      if (slack_rounds < kSlackRounds) std::this_thread::sleep_for(due - ended);
    }
    at_work = 0;
  }
}

MonoTime ForwarderCrew::make_round(std::size_t rank, bool alone) {
  // The golden ratio spreads any number of ranks evenly, so that each post tends to stay with one core.
  const auto first_post =
      static_cast<std::size_t>(static_cast<double>(rank * posts_.size()) * std::numbers::phi);
  const MonoTime began = emulator_time();
  MonoTime call_at = began + long_round_;
  MonoTime due = kNever;
  for (std::size_t step = 0; step < posts_.size(); ++step) {
    Post& post = posts_[(first_post + step) % posts_.size()];
    const MonoTime now = emulator_time();
    if (!alone && now < post.rests_until.load()) continue;
    const std::unique_lock turn(post.turn, std::try_to_lock);
    if (!turn) continue;
    if (now >= call_at) {
      call_helper();
      call_at = now + long_round_;
      alone = false;
    }
    const MonoTime next = post.forwarder->serve();
    post.rests_until = std::min(next, tick_after(now));
    due = std::min(due, next);
  }
  // Only a thread that saw every post knows that some ticks can be slept through.
  return alone ? due : std::min(due, tick_after(began));
}

void ForwarderCrew::call_helper() {
  for (std::size_t rank = 1; rank < at_work_.size() && !rouse_helper(at_work_[rank]);) ++rank;
}

void ForwarderCrew::count(EmulatorReport& report, LatenessTotals& lateness) const {
  report.threads += static_cast<int>(threads_.size());
  report.real_time &= real_time_;
  for (const Post& post : posts_) post.forwarder->count(report, lateness);
}

}  // namespace framelock
