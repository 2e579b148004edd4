#include "venue/twins/twin_watch.h"

namespace framelock {

bool TwinWatch::take(MonoTime now, const NodeConfig& router, TwinNews news) {
  Heard& heard = heard_[router.id];
  // A word that is a little older has been overtaken. One that is much older is from a new clock.
  const auto is_overtaken = [](ShowTime said, ShowTime known) {
    return said < known && known - said < kSourceStatusLapse;
  };
  if (news.said < ShowTime{} || news.status.said < ShowTime{} || is_overtaken(news.said, heard.news.said))
    return false;
  if (news.status.said != ShowTime{} && !is_overtaken(news.status.said, latest_.said)) latest_ = news.status;
  const bool has_changed = heard.news.is_up != news.is_up || heard.news.is_ailing != news.is_ailing ||
                           news.status.is_news_after(heard.news.status);
  heard = {router.site, std::move(news), now + kSubscriptionLapse};
  return has_changed;
}

/// One router's doubt is enough, since sending the whole costs only bytes.
bool TwinWatch::shares(MonoTime now, Id hub, const Flow& flow) const {
  if (distrusted_.contains(flow.id)) return false;
  bool is_heard = false;
  for (const auto& [router, heard] : heard_) {
    const auto& [is_up, is_ailing, status, said] = heard.news;
    if (heard.hub != hub || heard.lapses <= now || !is_up) continue;
    if (!*is_up || is_ailing || std::ranges::count(status.no_signal, flow.source) > 0 ||
        std::ranges::count(status.no_signal, flow.id) > 0 ||
        std::ranges::count(status.shed, std::pair(hub, flow.id)) > 0)
      return false;
    is_heard = true;
  }
  return is_heard;
}

TwinStanding TwinWatch::standing(MonoTime now, const Timebase& timebase) const {
  const ShowTime time = timebase.show(now);
  TwinStanding standing{.twin_said = latest_.said, .lacks_time = !timebase.locked};
  int routers = 0;
  int deaf = 0;
  int doubtful = 0;
  for (const auto& [router, heard] : heard_) {
    if (heard.lapses <= now) continue;
    // A twin that does not have the time yet sends nothing.
    const bool lacks_time = heard.news.is_up == true && heard.news.status.said == ShowTime{};
    const bool is_deaf = heard.news.is_up == false || lacks_time;
    standing.twin_lacks_time |= lacks_time;
    ++routers;
    deaf += is_deaf ? 1 : 0;
    doubtful += is_deaf || heard.news.is_ailing ? 1 : 0;
    if (std::chrono::abs(heard.news.said - time) < std::chrono::abs(standing.routers_said - time))
      standing.routers_said = heard.news.said;
  }
  standing.heard = timebase.locked ? time : standing.routers_said;
  standing.is_gone = routers > 0 && deaf == routers;
  standing.is_ailing = 2 * doubtful > routers;
  return standing;
}

}  // namespace framelock
