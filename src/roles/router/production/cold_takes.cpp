#include "router/production/cold_takes.h"

#include "media/subscriber.h"
#include "router/production/cold_frames.h"
#include "schedule/warmth.h"
#include "show/placing/carriers.h"

namespace framelock {
namespace {

/// A cut needs this much in hand, from its own frame on. With the lead, that is its slack until the backlog
/// has gained more.
constexpr Duration kCushion = 80ms;

}  // namespace

FrameNumber last_prompt_frame(const Command& take, Rate rate) {
  const Take& range = std::get<Take>(take.action);
  return std::min(range.not_after, std::max(range.not_before, take.pressed) + rate.frames_in(kUsualPatience));
}

AwaitedSources::AwaitedSources(Node& node, MonoTime now, const Production& production,
                               const std::vector<Id>& sources)
    : began_(node.timebase().show(now)) {
  for (const Id id : sources) {
    if (const Flow* flow = usable_source(node.show(), production, id))
      quickest_ways_[id] = quickest_round_trip(node, now, flow->site) / 2;
  }
}

std::vector<Id> AwaitedSources::sources() const {
  std::vector<Id> ids;
  for (const auto& way : quickest_ways_) ids.push_back(way.first);
  return ids;
}

/// Frames that were left over from an earlier use of the camera say nothing of those that come after them.
/// On a slow route they may still be arriving, so what counts is when they left.
InHand AwaitedSources::in_hand(const CameraOutlook& outlook, FrameNumber first, const InHand* before) const {
  InHand all{first, kForever, true};
  for (const auto& [source, way] : quickest_ways_) {
    const Run run = outlook.run_in_hand(source, first);
    all.end = std::min(all.end, run.end);
    const ShowTime left_venue = run.grew - std::max(run.transit, way);
    all.is_flowing &= left_venue >= began_ + way;
  }
  if (all.end <= first) all = {};
  // A backlog that has reached frames left over from an earlier use is still flowing.
  all.is_flowing |= before != nullptr && before->is_flowing && all.end >= before->end;
  return all;
}

void ColdTakes::on_show(const Production& production) {
  const Show& show = node_.show();
  auto before = std::exchange(replicas_, {});
  const Id hub = show.nodes.at(production.routers.front()).site;
  is_in_one_hub_ = routers_at(show, production, hub).size() == production.routers.size();
  for (const Id id : replicas_of(show, production)) {
    replicas_[id] = {show.nodes.at(id).site, std::move(before[id].told)};
    is_in_one_hub_ &= replicas_[id].hub == hub;
  }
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
  const FrameNumber first =
      first_free_frame(member_.state(), command, std::max(soonest, take->not_before), take->not_after);
  const FrameNumber without_backlog = landing(judged, changes, member_.committed() + 1);
  // A preview is on its way to being warm, and may change while its take waits. So that waits only if it
  // would be long in landing.
  const bool gains = without_backlog > (takes_preview(command) ? last_prompt_frame(command, show.rate)
                                                               : std::min(first + 1, take->not_after));
  if (!gains || first > take->not_after) return false;

  std::vector<Id> sources;
  for (const auto& change : changes)
    std::ranges::copy(named_sources(change.second), std::back_inserter(sources));
  Wait wait{.first = first,
            .cold = judged.cold,
            .asked_by = production.first_due_from(
                show.rate, time + spread + lead + lead / 2 + 2 * way_to_carriers(show, production)),
            .backlog = AwaitedSources(node_, now, production, sources),
            .changes = changes,
            .name = key};
  if (takes_preview(command)) wait.name.fingerprint = fingerprint_of("", Take{changes}, key.fingerprint);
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

void ColdTakes::promise(const CommandKey& key, FrameNumber tick, JudgedCommand& judged) const {
  const Wait* wait = lookup(waits_, key);
  if (wait == nullptr) return;
  FrameNumber cold = judged.cold;
  if (!wait->was_offered && is_asked_for(wait->name)) cold = std::min(cold, wait->cold);
  cold = std::min(cold, first_in_hand(wait->name, tick, cold).value_or(kForever));
  if (!takes_preview(judged.command)) {
    judged.cold = cold;
    return;
  }
  for (const Id source : wait->backlog.sources()) {
    FrameNumber& sooner = judged.sooner.try_emplace(source, cold).first->second;
    sooner = std::min(sooner, cold);
  }
}

bool ColdTakes::should_wait(const CommandKey& key, FrameNumber tick, const JudgedCommand& judged,
                            FrameNumber cold_if_kept) const {
  const Wait* wait = lookup(waits_, key);
  if (wait == nullptr || wait->was_offered || first_in_hand(wait->name, tick, judged.cold)) return false;
  if (cold_if_kept > judged.cold && !is_asked_for(wait->name)) return false;
  // A venue that sheds sends no backlog, and until the cut is booked its full paths carry both cameras.
  if (!judged.shed.empty()) return false;
  // A hub that gets the take late would offer it with a later frame than this router still can.
  if (tick > wait->asked_by && is_any_hub_silent(wait->name)) return false;
  // The tick in hand is for this router's slot to be given up.
  const FrameNumber frame = landing(judged, wait->changes, tick);
  const FrameNumber last = std::get<Take>(judged.command.action).not_after;
  return frame > last ? tick < last : frame > std::max(tick + 1, wait->first);
}

void ColdTakes::note_offered(const CommandKey& key) {
  if (Wait* wait = lookup(waits_, key)) wait->was_offered = true;
}

bool ColdTakes::is_any_hub_silent(const CommandKey& name) const {
  std::map<Id, bool> has_asked;  // By hub.
  for (const auto& [id, replica] : replicas_) has_asked[replica.hub] |= replica.told.contains(name);
  return !std::ranges::all_of(has_asked, [](const auto& hub) { return hub.second; });
}

/// A router asks for its whole hub, so in one hub any replica's request is enough.
bool ColdTakes::is_asked_for(const CommandKey& name) const {
  return is_in_one_hub_ && std::ranges::any_of(replicas_, [&](const auto& replica) {
           return replica.second.told.contains(name);
         });
}

/// What one replica has, another in its hub can fetch within the lead, as for any warm camera.
std::optional<FrameNumber> ColdTakes::first_in_hand(const CommandKey& name, FrameNumber tick,
                                                    FrameNumber cold) const {
  const Show& show = node_.show();
  const auto carries = [&](const InHand& run, FrameNumber frame) {
    return run.end >= cold || (run.is_flowing && run.end >= frame + show.rate.frames_in(kCushion));
  };
  FrameNumber frame = tick;
  std::map<Id, const InHand*> best;  // By hub.
  for (const auto& [id, replica] : replicas_) {
    const InHand*& of_hub = best[replica.hub];
    const InHand* run = lookup(replica.told, name);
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

bool ColdTakes::poll(MonoTime now, const Production& production) {
  const bool has_heard = std::exchange(has_heard_, false);
  // A carrier speaks for itself, even to its own router.
  Replica* self = production.carriers.empty() ? lookup(replicas_, node_.self().id) : nullptr;
  if (self == nullptr) return has_heard;
  std::map<CommandKey, InHand> own;
  for (const auto& [key, wait] : waits_) {
    own[wait.name] = wait.backlog.in_hand(outlook_, std::max(wait.first, member_.committed() + 1),
                                          lookup(self->told, wait.name));
  }
  if (own == self->told) return has_heard;
  self->told = own;
  for (const Id router : production.routers) {
    const Replica* peer = lookup(replicas_, router);
    const bool sees_for_itself = peer != nullptr && peer->hub == self->hub;
    if (!sees_for_itself) node_.send(now, router, Topic::kInHand, InHandMessage{production.id, own});
  }
  return true;
}

void ColdTakes::hear(Id router, std::map<CommandKey, InHand> takes) {
  Replica* replica = lookup(replicas_, router);
  if (replica == nullptr) return;
  std::erase_if(takes,
                [](const auto& take) { return !is_frame(take.second.first) || !is_frame(take.second.end); });
  replica->told = std::move(takes);
  has_heard_ = true;
}

std::map<CommandKey, AwaitedFrames> ColdTakes::awaited() const {
  std::map<CommandKey, AwaitedFrames> all;
  for (const auto& [key, wait] : waits_) all[wait.name] = {wait.first, wait.backlog.sources()};
  return all;
}

}  // namespace framelock
