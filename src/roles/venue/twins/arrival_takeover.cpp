#include "venue/twins/arrival_takeover.h"

#include <algorithm>
#include <utility>

#include "show/show.h"

namespace framelock {

void ArrivalLease::hear(const TwinStanding& standing, const std::map<Id, TwinReport>& twins,
                        bool decides_alone) {
  const ShowTime said = standing.routers_said;
  const ShowTime now = std::max(standing.heard, said);
  std::erase_if(promised_, [&](const auto& each) {
    return std::chrono::abs(now - each.first) > TwinStanding::kWordLife;
  });
  // News takes each path in turn. The promise keeps near the quickest, since every takeover pays for it.
  constexpr int kWordsToRise = 32;
  const Duration delay = std::min(now - said, TwinStanding::kNewsLife);
  promised_.emplace(now, news_delay_);
  news_delay_ = std::min(delay, news_delay_ + (delay - news_delay_) / kWordsToRise);

  // Every table of one report has the same figure, and a sound has no table.
  if (!twins.empty()) twins_news_delay_ = 0s;
  for (const auto& [flow, report] : twins)
    twins_news_delay_ = std::max(twins_news_delay_, report.table.news_delay);
  if (decides_alone) twins_news_delay_ = TwinStanding::kNewsLife;
  end_ = said + std::min(delay, twins_news_delay_) + kLength;

  // Routers say nothing to a twin that is gone.
  if (std::exchange(is_twin_gone_, standing.is_gone) || !standing.is_gone) return;
  const auto longest = std::ranges::max_element(promised_, {}, [](const auto& each) { return each.second; });
  twins_end_ = said + longest->second + kLength;
}

void ArrivalTakeover::leave_to_twin(ShowTime now) {
  left_at_ = now;
  twins_last_frame_.reset();
}

bool ArrivalTakeover::is_beyond_doubt(ShowTime now) const { return now > left_at_ + kMaxDelay; }

bool ArrivalTakeover::twin_may_have_sent(const Sighting& picture, const TableReach& twins, Rate rate) {
  if (!twins.timestamp || is_beyond_doubt(picture.arrival)) return false;
  twins_last_frame_ = twins_last_frame_.value_or(picture.frame);
  const auto reported = std::ranges::find(heard_, std::pair(*twins.timestamp, twins.sequence));
  behind_twin_ = kMaxDelay;
  if (reported == heard_.end()) return true;  // It was lost here, or has yet to come.
  const FrameNumber frame_at_twin = twins.frame + (reported - heard_.begin());
  behind_twin_ =
      rate.period() * std::clamp<FrameNumber>(picture.frame - frame_at_twin, 0, rate.frames_in(kMaxDelay));
  return frame_at_twin <= *twins_last_frame_;
}

}  // namespace framelock
