#include "router/production/cold_takes.h"

#include "media/subscriber.h"
#include "router/needs.h"
#include "router/production/cold_frames.h"
#include "schedule/warmth.h"

namespace framelock {
namespace {

/// A cut needs this much in hand, from its own frame on. With the lead, that is its slack until the backlog
/// has gained more.
constexpr Duration kCushion = 80ms;

Id hub_of(const Show& show, const Production& production, int member) {
  return show.nodes.at(production.routers.at(member)).site;
}

bool is_in_one_hub(const Show& show, const Production& production) {
  return routers_at(show, production, hub_of(show, production, 0)).size() == production.routers.size();
}

}  // namespace

FrameNumber last_prompt_frame(const Command& take, Rate rate) {
  const Take& range = std::get<Take>(take.action);
  return std::min(range.not_after, std::max(range.not_before, take.pressed) + rate.frames_in(kUsualPatience));
}

bool ColdTakes::consider(MonoTime now, const Production& production, const CommandKey& key,
                         const JudgedCommand& judged, const Changes& changes, Duration spread,
                         Duration warm_for) {
  const Command& command = judged.command;
  const auto* take = std::get_if<Take>(&command.action);
  // Only one router has a fallback, and it may make no output.
  if (take == nullptr || command.replaces || judged.unknown_camera || judged.warnings != Warnings{})
    return false;
  const Show& show = node_.show();
  const ShowTime time = node_.timebase().show(now);
  const Duration lead = member_.state().lead + production.slack;
  const Duration fetch = time_to_fetch(node_, now, production, changes, was_slow_itself(member_, now));
  const Duration to_come = std::max(spread + fetch - warm_for, 0ns);
  const FrameNumber soonest = production.first_due_from(show.rate, time + to_come + lead);
  Wait wait{first_free_frame(member_.state(), command, std::max(soonest, take->not_before), take->not_after),
            judged.cold};
  const FrameNumber without_backlog = landing(judged, changes, member_.committed() + 1);
  // A preview is on its way to being warm, and may change while its take waits. So that waits only if it
  // would be long in landing.
  const bool gains = without_backlog > (takes_preview(command) ? last_prompt_frame(command, show.rate)
                                                               : std::min(wait.first + 1, take->not_after));
  if (!gains || wait.first > take->not_after) return false;

  wait.began = time;
  wait.changes = changes;
  wait.name = key;
  if (takes_preview(command)) wait.name.fingerprint = fingerprint_of("", Take{changes}, key.fingerprint);
  wait.asked_by = production.first_due_from(show.rate, time + spread + lead + lead / 2);
  for (const auto& change : changes) {
    for (const Id id : named_sources(change.second)) {
      if (const Flow* flow = usable_source(show, production, id))
        wait.quickest_ways[id] = quickest_round_trip(node_, now, flow->site) / 2;
    }
  }
  waits_.emplace(key, std::move(wait));
  return true;
}

std::optional<FrameNumber> ColdTakes::backlog_of(const CommandKey& key) const {
  const Wait* wait = lookup(waits_, key);
  return wait != nullptr ? std::optional(wait->first) : std::nullopt;
}

const Changes* ColdTakes::changes_fetched_for(const CommandKey& key) const {
  const Wait* wait = lookup(waits_, key);
  return wait != nullptr ? &wait->changes : nullptr;
}

/// Where the machine would put it, as the state stands.
FrameNumber ColdTakes::landing(JudgedCommand judged, const Changes& changes, FrameNumber from) const {
  auto& take = std::get<Take>(judged.command.action);
  take.changes = changes;
  from = std::max({from, take.not_before, first_warm_frame(member_.state(), judged)});
  return first_free_frame(member_.state(), judged.command, from, take.not_after);
}

void ColdTakes::promise(const Production& production, const CommandKey& key, FrameNumber tick,
                        JudgedCommand& judged) const {
  const Wait* wait = lookup(waits_, key);
  if (wait == nullptr) return;
  FrameNumber cold = judged.cold;
  if (!wait->was_offered && is_asked_for(production, wait->name)) cold = std::min(cold, wait->cold);
  cold = std::min(cold, first_in_hand(production, wait->name, tick, cold).value_or(kForever));
  if (!takes_preview(judged.command)) {
    judged.cold = cold;
    return;
  }
  for (const auto& way : wait->quickest_ways) {
    FrameNumber& sooner = judged.sooner.try_emplace(way.first, cold).first->second;
    sooner = std::min(sooner, cold);
  }
}

bool ColdTakes::should_wait(const Production& production, const CommandKey& key, FrameNumber tick,
                            const JudgedCommand& judged, FrameNumber cold_if_kept) const {
  const Wait* wait = lookup(waits_, key);
  if (wait == nullptr || wait->was_offered || first_in_hand(production, wait->name, tick, judged.cold))
    return false;
  if (cold_if_kept > judged.cold && !is_asked_for(production, wait->name)) return false;
  // A venue that sheds sends no backlog, and until the cut is booked its full paths carry both cameras.
  if (!judged.shed.empty()) return false;
  // A hub that gets the take late would offer it with a later frame than this router still can.
  if (tick > wait->asked_by && is_any_hub_silent(production, wait->name)) return false;
  // The tick in hand is for this router's slot to be given up.
  const FrameNumber frame = landing(judged, wait->changes, tick);
  const FrameNumber last = std::get<Take>(judged.command.action).not_after;
  return frame > last ? tick < last : frame > std::max(tick + 1, wait->first);
}

void ColdTakes::note_offered(const CommandKey& key) {
  if (Wait* wait = lookup(waits_, key)) wait->was_offered = true;
}

bool ColdTakes::is_any_hub_silent(const Production& production, const CommandKey& name) const {
  const Show& show = node_.show();
  std::map<Id, bool> has_asked;  // By hub.
  for (int member = 0; member < schedule::kMembers; ++member) {
    if (is_replica(show, production, production.routers.at(member)))
      has_asked[hub_of(show, production, member)] |= told_.at(member).contains(name);
  }
  return !std::ranges::all_of(has_asked, [](const auto& hub) { return hub.second; });
}

/// A router asks for its whole hub, so in one hub any replica's request is enough.
bool ColdTakes::is_asked_for(const Production& production, const CommandKey& name) const {
  return is_in_one_hub(node_.show(), production) &&
         std::ranges::any_of(told_, [&](const auto& takes) { return takes.contains(name); });
}

/// What one replica has, another in its hub can fetch within the lead, as for any warm camera.
std::optional<FrameNumber> ColdTakes::first_in_hand(const Production& production, const CommandKey& name,
                                                    FrameNumber tick, FrameNumber cold) const {
  const Show& show = node_.show();
  const auto carries = [&](const InHand& run, FrameNumber frame) {
    return run.end >= cold || (run.is_flowing && run.end >= frame + show.rate.frames_in(kCushion));
  };
  FrameNumber frame = tick;
  std::map<Id, const InHand*> best;  // By hub.
  for (int member = 0; member < schedule::kMembers; ++member) {
    if (!is_replica(show, production, production.routers.at(member))) continue;
    const InHand*& of_hub = best[hub_of(show, production, member)];
    const InHand* run = lookup(told_.at(member), name);
    if (run != nullptr && run->end > run->first && carries(*run, std::max(tick, run->first)) &&
        (of_hub == nullptr || run->first < of_hub->first))
      of_hub = run;
  }
  for (const auto& [hub, run] : best) {
    if (run == nullptr) return std::nullopt;
    frame = std::max(frame, run->first);
  }
  const bool do_all_carry =
      std::ranges::all_of(best, [&](const auto& entry) { return carries(*entry.second, frame); });
  return do_all_carry && !best.empty() ? std::optional(frame) : std::nullopt;
}

/// Frames that were left over from an earlier use of the camera say nothing of those that come after them.
/// On a slow route they may still be arriving, so what counts is when they left.
InHand ColdTakes::in_hand(const Wait& wait) const {
  InHand all{std::max(wait.first, member_.committed() + 1), kForever, true};
  for (const auto& [source, way] : wait.quickest_ways) {
    const Run run = outlook_.run_in_hand(source, all.first);
    all.end = std::min(all.end, run.end);
    const ShowTime left_venue = run.grew - std::max(run.transit, way);
    all.is_flowing &= left_venue >= wait.began + way;
  }
  return all.end > all.first ? all : InHand{};
}

bool ColdTakes::poll(MonoTime now, const Production& production) {
  std::map<CommandKey, InHand> own;
  if (!waits_.empty() && is_replica(node_.show(), production, node_.self().id)) {
    for (const auto& [key, wait] : waits_) {
      InHand& run = own[wait.name] = in_hand(wait);
      // A backlog that has reached frames left over from an earlier use is still flowing.
      const InHand* before = lookup(told_.at(place_), wait.name);
      run.is_flowing |= before != nullptr && before->is_flowing && run.end >= before->end;
    }
  }
  const bool has_heard = std::exchange(has_heard_, false);
  if (own == told_.at(place_)) return has_heard;
  told_.at(place_) = own;
  for (const int peer : schedule::peers_of(place_)) {
    const Id router = production.routers.at(peer);
    const bool sees_for_itself = hub_of(node_.show(), production, peer) == node_.self().site &&
                                 is_replica(node_.show(), production, router);
    if (!sees_for_itself) node_.send(now, router, Topic::kInHand, InHandMessage{production.id, own});
  }
  return true;
}

void ColdTakes::hear(int peer, std::map<CommandKey, InHand> takes) {
  std::erase_if(takes,
                [](const auto& take) { return !is_frame(take.second.first) || !is_frame(take.second.end); });
  told_.at(peer) = std::move(takes);
  has_heard_ = true;
}

}  // namespace framelock
