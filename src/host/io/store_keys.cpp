#include "io/store_keys.h"

#include <numeric>

namespace framelock {
namespace {

// 1.0.0 took any fraction within these.
constexpr std::int64_t kMostFramesASecond = 240;
constexpr std::int64_t kLargestTerm = 1'000'000;

Rate reduced(std::int64_t frames, std::int64_t seconds) {
  const std::int64_t common = std::gcd(frames, seconds);
  return {frames / common, seconds / common};
}

/// Those at which an earlier show may have run, the likeliest first.
std::vector<Rate> usual_rates(Rate of_the_show) {
  std::vector<Rate> rates{of_the_show};
  for (std::int64_t frames = 1; frames <= kMostFramesASecond; ++frames)
    rates.insert(rates.end(), {{frames, 1}, reduced(frames * 1000, 1001)});
  for (std::int64_t hundredths = 100; hundredths <= 100 * kMostFramesASecond; ++hundredths)
    rates.push_back(reduced(hundredths, 100));
  return rates;
}

/// Offers every fraction that now stands for `exact`, the simplest first, until one is taken.
void offer_roundings(Rate exact, const std::function<bool(Rate)>& take) {
  for (std::int64_t seconds = 1; seconds * exact.frames / exact.seconds <= kLargestTerm; ++seconds) {
    const std::int64_t below = seconds * exact.frames / exact.seconds;
    for (const std::int64_t step : {-1, 1}) {
      for (Rate rate{step < 0 ? below : below + 1, seconds}; Rate::parse(rate.to_string()) == exact;
           rate.frames += step) {
        if (std::gcd(rate.frames, seconds) == 1 && take(rate)) return;
      }
    }
  }
}

}  // namespace

std::map<Id, ProductionOfTheDay> recognise_store_keys(const Show& show, const std::set<Id>& keys) {
  std::map<Id, ProductionOfTheDay> known;
  std::set<const Production*> without_schedule;
  for (const auto& [id, production] : show.productions) without_schedule.insert(&production);
  const auto try_rate = [&](const Production& production, Rate rate) {
    const Id key = old_store_key(production.name, rate);
    if (!keys.contains(key) ||
        !known.try_emplace(key, ProductionOfTheDay{production.name, rate, production.routers}).second)
      return;
    if (Rate::parse(rate.to_string()) == show.rate) without_schedule.erase(&production);
  };
  for (const Rate rate : usual_rates(show.rate)) {
    if (known.size() == keys.size()) break;
    for (const auto& [id, production] : show.productions) try_rate(production, rate);
  }
  // There are millions of these, so they are tried only where they could save a schedule.
  offer_roundings(show.rate, [&](Rate rate) {
    for (auto next = without_schedule.begin(); next != without_schedule.end();) try_rate(**next++, rate);
    return known.size() == keys.size() || without_schedule.empty();
  });
  for (const Id key : keys) known.try_emplace(key, ProductionOfTheDay{NameOfTheDay{key}.text(), show.rate});
  return known;
}

}  // namespace framelock
