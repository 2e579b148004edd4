#include "router/as_run_gaps.h"

#include "show/show.h"
#include "wire/packed.h"

namespace framelock {
namespace {

/// Stands where a production's key would.
Id gaps_key() { return id_of("as-run gaps"); }

}  // namespace

void widen(TimeSpans& spans, const std::string& production, TimeSpan span) {
  TimeSpan& held = spans.try_emplace(production, span).first->second;
  held = {std::min(held.first, span.first), std::max(held.last, span.last)};
}

AsRunGaps::AsRunGaps(schedule::Store& store)
    : store_(store),
      gaps_(unpack<TimeSpans>(store.load(gaps_key()).snapshot).value_or(TimeSpans())),
      saved_(pack(gaps_)) {}

std::optional<TimeSpan> AsRunGaps::of(const std::string& production) const {
  const TimeSpan* gap = lookup(gaps_, production);
  return gap != nullptr ? std::optional(*gap) : std::nullopt;
}

void AsRunGaps::expire(ShowTime before) {
  std::erase_if(gaps_, [&](const auto& gap) { return day_of(gap.second.last) + 24h <= before; });
}

void AsRunGaps::save(TimeSpans in_memory_only) {
  for (const auto& [production, gap] : gaps_) widen(in_memory_only, production, gap);
  if (Buffer record = pack(in_memory_only); record != saved_) {
    saved_ = std::move(record);
    store_.save(gaps_key(), {.snapshot = saved_}, [] {});
  }
}

}  // namespace framelock
