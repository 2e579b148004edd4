#include "router/carrier/source_reports.h"

#include "router/carrier/voters_lists.h"
#include "router/fallback_watch.h"

namespace framelock {
namespace {

constexpr Duration kStandstill = kReplicaSilence / 2;

bool has_fallback(const Output& output) {
  return !output.fallback.sources.empty() ||
         std::ranges::any_of(output.sound, [](const SoundLevel& level) { return !level.fallback.empty(); });
}

bool is_whole(const SendOutcome& outcome) {
  return outcome.how != SendResult::kRepeat && outcome.missing_levels == 0;
}

}  // namespace

bool SourceReports::is_worth_telling(MonoTime now, const SendOutcome& outcome) {
  if (outcome.frame == 0 || outcome.how == SendResult::kUncommitted ||
      outcome.missing_camera == kDisputedSource)
    return false;
  if (is_whole(outcome)) shown_.insert(outcome.output);
  return now >= excused_until_ || shown_.contains(outcome.output);
}

void SourceReports::add(MonoTime now, const Show& show, const Production& production,
                        std::span<const SendOutcome> outcomes) {
  if (last_added_ < now - kStandstill) {
    const Duration stood = now - std::max(last_added_, now - kStartUpGrace);
    excused_until_ = std::max(excused_until_, now + stood + production.longest_delay());
    shown_.clear();
  }
  last_added_ = now;
  for (const SendOutcome& outcome : outcomes) {
    const OutputFlow* flow = lookup(show.output_flows, outcome.output);
    if (flow == nullptr || flow->essence == Essence::kData) continue;
    const Output& output = show.outputs.at(flow->output);
    if (output.production != production.id || !has_fallback(output) || !is_worth_telling(now, outcome))
      continue;
    // A picture says all that the frames before it under the same cut would.
    std::erase_if(outcomes_, [&](const SendOutcome& earlier) {
      return is_whole(outcome) && earlier.output == outcome.output && earlier.cut == outcome.cut &&
             earlier.frame < outcome.frame;
    });
    outcomes_.push_back(outcome);
  }
}

}  // namespace framelock
