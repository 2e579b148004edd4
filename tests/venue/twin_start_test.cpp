// Twin gateways that start together, and get the show's time at moments of the test's choosing.
#include <gtest/gtest.h>

#include "venue/twins/twin_streams.h"
#include "venue/twins/twin_watch.h"

namespace framelock {
namespace {

constexpr Rate kRate{50};
constexpr ShowTime kStart{1000h};
constexpr Duration kNewsDelay = 60ms;
constexpr Duration kJump = 6s;  ///< When the timestamps jump, so that the table must change.

struct Twin {
  Duration gets_time{};
  Duration host_clock_error{};
  std::pair<Duration, Duration> cut_off{};
  bool is_dead = false;
};

/// The camera runs free, so near to the middle between two frames that each twin would choose a different
/// one.
class TwinStart {
 public:
  explicit TwinStart(const std::array<Twin, 2>& twins) : twins_(twins) {
    for (Duration since{}; since < kJump + 1s; since += 2ms) {
      for (const int index : {0, 1}) {
        if (is_heard(index, since)) talk(index, since);
        if (since % kRate.period() == (index == 0 ? 8ms : 12ms)) shoot(index, since);
      }
    }
  }

  std::map<FrameNumber, std::set<FrameNumber>> frames;  ///< By picture, those under which routers got it.

 private:
  struct Gateway {
    explicit Gateway(bool is_first) {
      streams.set_place(true, is_first);
      camera = streams.open(Id{1}, Essence::kPicture);
    }
    TwinStreams streams{kRate};
    std::shared_ptr<TwinStream> camera;
    TwinWatch watch;
    std::map<Duration, SourceStatus> said;
  };

  bool is_heard(int index, Duration since) const {
    const auto [from, until] = twins_.at(index).cut_off;
    return !twins_.at(index).is_dead && (since < from || since >= until);
  }

  Timebase timebase(int index, Duration since) const {
    const Twin& twin = twins_.at(index);
    const bool locked = since >= twin.gets_time;
    return {.locked = locked, .show_origin = kStart + (locked ? 0s : twin.host_clock_error)};
  }

  void talk(int index, Duration since) {
    if (since % 20ms != 0s) return;
    Gateway& gateway = gateways_.at(index);
    const ShowTime time = timebase(index, since).locked ? kStart + since : ShowTime{};
    gateway.said[since] = {.said = time, .streams = gateway.streams.reports(time)};

    TwinNews news{.is_up = is_heard(1 - index, since - kNewsDelay), .said = kStart + since};
    const auto& twins = gateways_.at(1 - index).said;
    if (const auto after = twins.upper_bound(since - kNewsDelay); after != twins.begin())
      news.status = std::prev(after)->second;
    const MonoTime now(since);
    gateway.watch.take(now, {.id = Id{2}}, news);
    gateway.streams.hear(gateway.watch.standing(now, timebase(index, since)), gateway.watch.status().streams);
  }

  void shoot(int index, Duration since) {
    if (!timebase(index, since).locked) return;
    const ShowTime now = kStart + since;
    const FrameNumber picture = kRate.frame_at(now);
    TwinStream& camera = *gateways_.at(index).camera;
    const Sighting sighting{
        .arrival = now,
        .ssrc = 7,
        .timestamp = static_cast<std::uint32_t>(picture * 1800 + (since < kJump ? 0 : 90'000)),
        .frame = picture + index,
        .captured = now,
        .came = now};
    const auto frame = camera.place(sighting).placed();
    if (frame && camera.admit(now, 7, *frame, {}) && is_heard(index, since)) frames[picture].insert(*frame);
  }

  std::array<Twin, 2> twins_;
  std::array<Gateway, 2> gateways_{Gateway(true), Gateway(false)};
};

void expect_one_frame_each(const Twin& first, const Twin& second = {.gets_time = 2s}) {
  const TwinStart start({first, second});
  EXPECT_EQ(std::ranges::count_if(start.frames, [](const auto& each) { return each.second.size() > 1; }), 0);
  EXPECT_TRUE(start.frames.contains(kRate.frame_at(kStart + kJump - 1s)));
  EXPECT_TRUE(start.frames.contains(kRate.frame_at(kStart + kJump + 500ms)));
}

TEST(TwinStart, APictureGetsOneFrameWheneverEachGetsTheTime) {
  for (Duration first = 1600ms; first <= 4s; first += 40ms) {
    SCOPED_TRACE(to_ms(first));
    expect_one_frame_each({.gets_time = first});
  }
}

/// It lays a table, and comes back while the news that let it do so still holds.
TEST(TwinStart, APictureGetsOneFrameThoughTheFirstIsCutOffAsItGetsTheTime) {
  for (Duration lasting = 106ms; lasting <= 2s; lasting += 100ms) {
    SCOPED_TRACE(to_ms(lasting));
    expect_one_frame_each({.gets_time = 2s, .cut_off = {2s, 2s + lasting}});
  }
}

TEST(TwinStart, TheSecondStartsAloneWhateverItsHostsClockSaid) {
  for (const Duration error : {-1h, 1h}) {
    SCOPED_TRACE(to_ms(error));
    expect_one_frame_each({.is_dead = true}, {.gets_time = 2s, .host_clock_error = error});
  }
}

}  // namespace
}  // namespace framelock
