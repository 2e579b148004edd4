#include "proxy/content_monitor.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <thread>

#include "rtp/streams.h"
#include "show/shows.h"

namespace framelock::proxy {
namespace {

/// Runs the test's code on the monitor's own thread, which reads the clock between its polls. Time stands
/// still, so nothing depends on how much of a core that thread gets.
class SteppedClock final : public Platform {
 public:
  MonoTime now() const override {
    if (std::this_thread::get_id() != test_ && !std::exchange(is_in_step_, true)) {
      const std::scoped_lock lock(mutex_);
      if (step_ && step_()) step_ = nullptr;
      is_in_step_ = false;
    }
    return time;
  }
  ShowTime wall() const override { return {}; }
  void before_sync() const override {}

  /// Returns once `step` has returned true.
  void run(std::function<bool()> step) {
    std::unique_lock lock(mutex_);
    for (step_ = std::move(step); step_; lock.lock()) {
      lock.unlock();
      std::this_thread::sleep_for(1ms);
    }
  }

  std::atomic<MonoTime> time = MonoTime(1h);

 private:
  const std::thread::id test_ = std::this_thread::get_id();
  mutable std::mutex mutex_;
  mutable std::function<bool()> step_;
  mutable bool is_in_step_ = false;
};

class OneInUse final : public Intake {
 public:
  void deliver(Id /*flow*/, FrameNumber /*frame*/, Bytes /*bytes*/) override {}
  std::shared_ptr<Pairing> pairing(Id /*flow*/, Essence /*essence*/) override { return nullptr; }
  bool is_wanted(Id flow) const override { return flow == id_of("v1/c23"); }
};

TEST(ContentMonitor, LooksAtALostCameraThatIsInUseBeforeAnyOther) {
  std::string cameras;
  for (int number = 0; number < 24; ++number) {
    cameras += fmt::format(
        R"({{ name = "c{}", rtp = "127.0.0.1:{}", format = "{}", watch = {{ black_ms = 1000, fallback = true }} }},)",
        number, 5004 + 2 * number, rtp::kRaw.to_string());
  }
  const ShowPtr show = parse_show(replaced(small_show(), "cameras = 4", "camera = [" + cameras + "]"));
  const std::vector<Id>& all = show->sites.at(id_of("v1")).cameras;
  SteppedClock clock;
  const OneInUse intake;
  ContentMonitor monitor({show, id_of("v1"), clock}, intake);
  clock.run([polls = 0]() mutable { return ++polls > 3; });  // It has read the show.
  const auto passing = [&] { return std::ranges::count_if(all, [&](Id id) { return monitor.passes(id); }); };
  const auto show_until = [&](FrameNumber frame, const Buffer& picture,
                              const std::function<bool(int)>& is_over) {
    clock.run([&, polls = 0]() mutable {
      if (polls == 0) {
        clock.time = clock.time.load() + 1s;
        for (const Id id : all) monitor.look_at(show->cameras.at(id), {frame, Pieces(picture)});
      }
      return is_over(polls++) || polls > 40;
    });
  };
  const Buffer black(rtp::noise_picture(rtp::kRaw, 1).size());
  show_until(50, black, [](int polls) { return polls > 26; });
  show_until(100, black, [&](int) { return passing() == 0; });
  std::ptrdiff_t back = 0;
  show_until(150, rtp::noise_picture(rtp::kRaw, 1), [&](int) {
    back = passing();
    return monitor.passes(id_of("v1/c23"));
  });
  EXPECT_EQ(back, 1);
}

}  // namespace
}  // namespace framelock::proxy
