#include "receiver/flow_settings.h"

#include "show/packet_settings.h"

namespace framelock {
namespace {

constexpr std::size_t kMostShows = 4;
/// Replicas that say nothing for this long are off air, and will come back on the newest version.
constexpr Duration kNamedFor = 1s;

}  // namespace

void KnownSettings::add(const ShowPtr& show, Id flow) {
  const std::uint32_t settings = packet_settings_of(*show, flow);
  std::erase_if(shows_, [&](const auto& each) { return each.first == settings; });
  // The oldest are likely to be the ones on air.
  if (shows_.size() == kMostShows) shows_.erase(shows_.begin() + 1);
  shows_.emplace_back(settings, show);
}

const Show* KnownSettings::find(std::uint32_t settings) const {
  const auto found = std::ranges::find(shows_, settings, &std::pair<std::uint32_t, ShowPtr>::first);
  return found != shows_.end() ? found->second.get() : nullptr;
}

void KnownSettings::note_use(std::uint32_t settings) {
  if (settings == newest()) shows_.erase(shows_.begin(), shows_.end() - 1);
}

void FlowSettings::on_show(const ShowPtr& show, Id flow) {
  known_.add(show, flow);
  if (known_.find(chosen_) == nullptr) chosen_ = known_.newest();
}

std::uint32_t FlowSettings::choose(FrameNumber frame, std::uint32_t named) {
  if (std::exchange(chosen_for_, frame) == frame && named == 0) return chosen_;
  if (named != 0) named_[frame] = named;
  const FrameNumber oldest = frame - show().rate.frames_in(kNamedFor);
  chosen_ = known_.newest();
  if (const auto after = named_.upper_bound(frame); after != named_.begin()) {
    const auto [last_frame, settings] = *named_.erase(named_.begin(), std::prev(after));
    if (last_frame >= oldest && known_.find(settings) != nullptr) chosen_ = settings;
    known_.note_use(settings);
  }
  return chosen_;
}

}  // namespace framelock
