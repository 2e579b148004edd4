// In any order of arrival, at either twin, a packet gets one frame or none. Seeds draw the faults.
// TABLE_SEEDS=FIRST-LAST runs others, and prints what the faults cost. One seed alone is traced.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "rtp/free_venue.h"

namespace framelock::rtp {
namespace {

using enum FreeVenue::Kind;

constexpr std::array kRates{Rate{50}, Rate{60'000, 1001}, Rate{25}};

/// Returns what it did.
std::string trouble_camera(FreeVenue& venue) {
  const auto say = [](const char* what, Duration span) {
    return fmt::format("{} {:.0f} ms", what, to_ms(span));
  };
  const Duration span = venue.dice() % 4 == 0 ? venue.within(200ms, 6s) : venue.within(10ms, 200ms);
  switch (venue.dice() % 8) {
    case 0:
      venue.jump(span);
      return say("jump", span);
    case 1:
      venue.jump(-span);
      return say("jump back", span);
    case 2:
      venue.pause(span / 2);
      return say("pause", span / 2);
    case 3:
      venue.late = venue.late > 0s ? 0s : std::min<Duration>(span, 300ms);
      return say("delay", venue.late);
    case 4:
      venue.growth = venue.within(200us, 2ms);
      venue.run_for(venue.rate.period() * (150ms / venue.growth));
      return say("150 ms more, by", std::exchange(venue.growth, 0s));
    case 5:
      venue.jump(1h + span);
      return "restart";
    case 6:
      venue.jump(venue.dice() % 2 == 0 ? span : -span);
      venue.run_for(venue.within(20ms, 400ms));
      venue.jump(venue.dice() % 2 == 0 ? span : -span);
      return say("two jumps", span);
    default:
      return "nothing";
  }
}

/// One twin's trouble, which overlaps the camera's.
std::string play_round(FreeVenue& venue, int gateways) {
  const int twin = static_cast<int>(venue.dice() % 2);
  const auto fault = gateways == 2 ? venue.dice() % 9 : 9;
  FreeVenue::Way& way = venue.ways.at(twin);
  if (fault == 0) way.late = venue.within(10ms, 400ms);
  if (fault == 1) way.jitter = venue.within(5ms, 60ms);
  if (fault == 2) way.loss.fill(0.3);
  if (fault == 3) way.loss.at(venue.dice() % 3) = 1;
  if (fault == 4) way.data_late = venue.within(10ms, 300ms);
  const bool is_gone_first = venue.dice() % 2 == 0;
  const auto leave = [&] {
    if (fault == 5) venue.kill(twin);
    if (fault == 6) way.is_cut_off = true;
  };
  if (is_gone_first) leave();
  venue.run_for(venue.within(0s, 2s));
  const auto at_s = static_cast<double>(venue.shots.size());
  const std::string camera = trouble_camera(venue);
  venue.run_for(venue.within(0s, 400ms));
  if (!is_gone_first) leave();
  venue.run_for(venue.within(100ms, 3s));
  way = {};
  if (fault == 5) venue.start(twin);
  venue.run_for(venue.within(500ms, 3s));
  return fmt::format("shot {}: {}, with fault {} at twin {} until shot {}\n", at_s, camera, fault, twin,
                     venue.shots.size());
}

/// Counts, by name.
using Findings = std::map<std::string, std::int64_t>;

class Judge {
 public:
  explicit Judge(const FreeVenue& venue) : venue_(venue) {
    for (const auto kind : FreeVenue::kKinds) {
      FrameNumber last = 0;
      for (const auto& [serial, frames] : venue.frames.at(kind)) {
        if (frames.size() > 1) wrong("a packet has two frames", serial / (kind == kData ? 2 : 1));
        if (kind == kData) continue;
        if (*frames.begin() <= last) wrong("a picture is out of order, or shares its frame", serial);
        last = *frames.rbegin();
        pictures_.at(kind)[last] = serial;
      }
    }
    for (const auto& [frame, serial] : pictures_[kFill]) {
      const std::int64_t* key = lookup(pictures_[kKey], frame);
      if (key != nullptr && *key != serial) wrong("a key is not its fill's", serial);
    }
  }

  /// From that shot on, all has been well for some time.
  void expect_calm(std::int64_t first, std::int64_t end) {
    int lost = 0;
    for (std::int64_t serial = first; serial < end; ++serial) {
      const auto fill = frame_of(kFill, serial);
      const auto cue = frame_of(kData, 2 * serial);
      lost += fill && frame_of(kKey, serial) ? 0 : 1;
      if (fill && periods_out(serial, *fill) > 1.3) wrong("a picture stays off its instant", serial);
      if (!venue_.shots.at(serial).has_cue) continue;
      if (!cue || (venue_.has_second_stamp && !frame_of(kData, 2 * serial + 1)))
        wrong("cues stay lost", serial);
      if (fill && cue && fill != cue) wrong("cues stay apart from their pictures", serial);
    }
    if (lost > 1) wrong("pictures stay lost", first);
  }

  void add_costs(Findings& costs) const {
    for (std::int64_t serial = 0; serial < std::ssize(venue_.shots); ++serial) {
      const auto fill = frame_of(kFill, serial);
      const auto cue = frame_of(kData, 2 * serial);
      ++costs["pictures"];
      costs["pictures lost"] += fill ? 0 : 1;
      costs["pictures numbered ahead"] +=
          fill && periods_out(serial, *fill) > 1.3 && is_ahead(serial, *fill) ? 1 : 0;
      costs["pictures numbered behind"] +=
          fill && periods_out(serial, *fill) > 1.3 && !is_ahead(serial, *fill) ? 1 : 0;
      if (!venue_.shots[serial].has_cue) continue;
      ++costs["cues"];
      costs["cues lost"] += cue ? 0 : 1;
      costs["cues apart from their pictures"] += fill && cue && fill != cue ? 1 : 0;
    }
    for (const auto& [what, shots] : wrongs) ++costs["seeds in which " + what];
  }

  std::map<std::string, std::vector<std::int64_t>> wrongs;  ///< The shots, by what is wrong with them.

 private:
  void wrong(const std::string& what, std::int64_t shot) { wrongs[what].push_back(shot); }
  std::optional<FrameNumber> frame_of(FreeVenue::Kind kind, std::int64_t serial) const {
    const auto* const frames = lookup(venue_.frames.at(kind), serial);
    return frames != nullptr ? std::optional(*frames->begin()) : std::nullopt;
  }
  Duration ahead_by(std::int64_t serial, FrameNumber frame) const {
    return venue_.rate.capture(frame) - venue_.shots.at(serial).captured;
  }
  bool is_ahead(std::int64_t serial, FrameNumber frame) const { return ahead_by(serial, frame) > 0s; }
  double periods_out(std::int64_t serial, FrameNumber frame) const {
    return std::abs(to_seconds(ahead_by(serial, frame))) * venue_.rate.per_second();
  }

  const FreeVenue& venue_;
  std::array<std::map<FrameNumber, std::int64_t>, 2> pictures_;
};

void search(int gateways, unsigned first, unsigned last) {
  const char* const seeds = std::getenv("TABLE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  if (seeds != nullptr)
    std::tie(first, last) = std::pair(std::stoul(seeds), std::stoul(std::strchr(seeds, '-') + 1));
  Findings costs;
  for (unsigned seed = first; seed <= last; ++seed) {
    FreeVenue venue(kRates.at(seed % 3), gateways, seed);
    venue.is_traced = seeds != nullptr && first == last;
    venue.drift = (2 * venue.share() - 1) * 1000e-6;
    venue.cue_every = std::array{1, 1, 1, 7, 60}.at(venue.dice() % 5);
    venue.has_second_stamp = venue.dice() % 4 == 0;
    if (venue.dice() % 6 == 0 && venue.rate.frames <= 50) venue.stamp_step = kTicksPerSecond / 64.0;
    venue.news_delay = venue.within(10ms, 150ms);
    std::string story = fmt::format("seed {}: {} fps, a cue every {}, timestamps in steps of {}\n", seed,
                                    venue.rate.to_string(), venue.cue_every, venue.stamp_step);
    venue.run_for(2s);
    for (int round = 0; round < 4; ++round) story += play_round(venue, gateways);
    venue.late = 0s;
    venue.run_for(10s);
    const auto calm = std::ssize(venue.shots);
    venue.run_for(3s);
    const auto end = std::ssize(venue.shots);
    venue.run_for(200ms);

    Judge judge(venue);
    judge.expect_calm(calm, end);
    judge.add_costs(costs);
    for (const auto& [what, shots] : judge.wrongs)
      ADD_FAILURE() << fmt::format("{}, in shots {} to {} ({})\n{}", what, shots.front(), shots.back(),
                                   shots.size(), story);
  }
  for (const auto& [what, count] : seeds != nullptr ? costs : Findings{})
    fmt::print("{:>10} {}\n", count, what);
}

TEST(TableSearch, APacketGetsOneFrameOrNoneAtTwins) { search(2, 1, 200); }

/// Each of these once gave a wrong answer. journal/one-table.md has their causes.
TEST(TableSearch, HardSeeds) {
  for (const unsigned seed :
       {1014,  1071,  1502,  1565,  1882,  1979,  2102,  2353,   2512,   2869,   2979,   3186,  3235,
        3307,  3415,  3501,  3601,  3603,  3630,  3996,  10028,  10965,  11403,  11431,  11774, 11897,
        11900, 11968, 12339, 12414, 12512, 13650, 14083, 14178,  14884,  14888,  23390,  24767, 30726,
        33794, 38001, 50501, 53019, 58031, 61132, 80232, 106656, 204753, 207598, 210349, 311588})
    search(2, seed, seed);
  search(1, 1576, 1576);
}

TEST(TableSearch, APacketGetsOneFrameOrNoneAtALoneGateway) { search(1, 1, 100); }

}  // namespace
}  // namespace framelock::rtp
