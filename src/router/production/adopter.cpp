#include "router/production/adopter.h"

#include <spdlog/spdlog.h>

#include "node/versions.h"
#include "router/needs.h"
#include "router/production/cold_frames.h"
#include "router/production/uses.h"
#include "show/cascade.h"
#include "show/packet_settings.h"

namespace framelock {
namespace {

/// A router that is out of the schedule for long must not keep every version meanwhile.
constexpr std::size_t kMostShows = 16;
/// A slot that is slow to reach a peer is given up, so no entry is much longer than a tick's commands.
constexpr std::size_t kMostShapeBytes = 8 << 10;
constexpr std::size_t kMostMisfits = 512;

/// Lists as many as fit of the outputs that the state has yet to be told of. Returns whether that was all.
/// `turnover` is that of the version which the state has.
bool list_outputs(const Show& show, const Production& production, const ScheduleState& state,
                  std::uint64_t turnover, Adopt& adopt) {
  const std::optional<Adopt>& coming = state.adoption.coming;
  adopt.instalment = {state.adoption.version, static_cast<std::uint32_t>(production.outputs.size())};
  std::size_t bytes = 0;
  for (const Id output : production.outputs) {
    if (coming && coming->version == adopt.version && coming->outputs.contains(output)) continue;
    if (bytes >= kMostShapeBytes) return false;
    OutputShape& shape = adopt.outputs[output] = shape_of(show.outputs.at(output));
    if (has_shape(state, output, shape) &&
        state.outputs.at(output).removals == show.outputs.at(output).removals)
      shape = {};
    bytes += encode(shape).size() + sizeof(Id) + sizeof(SoundRules);
    std::set<Misfit> replaced = find_replaced(show, show.outputs.at(output), state, state.changed, turnover);
    bytes += encode(replaced).size();
    adopt.replaced.merge(replaced);
  }
  return true;
}

std::map<Id, Id> leaders_in(const Show& show, const Production& production) {
  std::map<Id, Id> leaders;
  for (const Id id : production.outputs) {
    if (const Id leader = show.outputs.at(id).leader; leader != Id{}) leaders[id] = leader;
  }
  return leaders;
}

bool knows(const Show& show, Id output, const Sources& sources) {
  return show.outputs.contains(output) && std::ranges::all_of(named_sources(sources), [&](Id source) {
           return show.flows.contains(source) || show.stills.contains(source) ||
                  show.shuffles.contains(source);
         });
}

/// A desk that is cut off does not know that it lacks a newer file, so the routers look.
bool may_be_misnamed(const Show& show, const Command& command) {
  return command.turnover.value_or(show.turnover.count) < show.turnover.count &&
         std::ranges::any_of(things_named_by(command),
                             [&](Id thing) { return show.turnover.may_mistake(thing, *command.turnover); });
}

/// Whether a newer show than the one that judges it may be needed to understand the command.
bool waits_for_version(const Show& show, const Command& command) {
  if (command.version <= show.version) return false;
  if (const auto* lock = std::get_if<Lock>(&command.action)) return !show.outputs.contains(lock->output);
  return !fits(show, command) || std::ranges::any_of(changes_of(command), [&](const auto& change) {
    const Output* output = lookup(show.outputs, change.first);
    return output == nullptr || names_sound(change.second, output->initial.size());
  });
}

/// A frame by which each level that the show adds to one of the production's cascades has begun, or 0. Until
/// then the levels that will follow it keep to the cascade's first. Upstream adopts the show by itself, and
/// this is the latest frame that it can choose while it is on air.
FrameNumber start_of_upstream_levels(const Show& before, const Show& show, const Production& production,
                                     ShowTime now) {
  FrameNumber start = 0;
  for (const Id id : cascades_of(show, production)) {
    const Output& output = show.outputs.at(id);
    const Output* was = lookup(before.outputs, id);
    if (was == nullptr || was->sound.empty() || was->sound.size() >= output.sound.size()) continue;
    const Duration way_to_venues = show.productions.at(output.production).longest_delay();
    start = std::max(start, show.rate.frame_from(now + Adopter::kWaitForThird + kMaxLead + way_to_venues));
  }
  return start;
}

}  // namespace

void Adopter::on_show(MonoTime now) {
  const ShowPtr& show = node_.shared_show();
  if (shows_.empty() || !adoption().is_before(shows_.back()->version)) behind_since_ = now;
  if (!shows_.empty() && member_.joined() && node_.timebase().locked &&
      shows_.back()->digest != show->digest) {
    const ScheduleState& state = overtaken_ ? *overtaken_ : member_.state();
    for (const std::string& loss : find_losses(*shows_.back(), *show, state, member_.committed()))
      spdlog::warn("version {} of the show was forced, though {}", show->version, loss);
  }
  overtaken_.reset();
  if (shows_.size() >= kMostShows) {
    const auto is_unadopted = [&](const ShowPtr& each) { return each->version > adoption().version; };
    const auto skipped = std::ranges::find_if(shows_, is_unadopted);
    shows_.erase(skipped != shows_.end() ? skipped : shows_.begin());
  }
  shows_.push_back(show);
}

void Adopter::follow(std::optional<ScheduleState> before_adoption) {
  if (before_adoption && !overtaken_ && adoption().version > shows_.back()->version)
    overtaken_ = std::move(before_adoption);
  if (shows_.size() == 1 || !member_.joined() || shows_[1]->version > adoption().version) return;
  const FrameNumber oldest = member_.committed() - member_.state().rate.frames_in(kHistory);
  const std::uint64_t file = shows_[0]->digest;
  const auto names_it = [&](const auto& entry) { return entry.first > oldest && entry.second == file; };
  const bool is_on_air =
      adoption().file_at(oldest) == file || std::ranges::any_of(adoption().files, names_it);
  if (!is_on_air || std::ranges::count(shows_, file, &Show::digest) > 1) shows_.erase(shows_.begin());
}

/// With one router alone on a version, its death would leave the other two unable to take commands. From the
/// version's frame on, replicas need it, and so do the gateways and receivers whose work it changes.
std::vector<Id> Adopter::awaited_peers(MonoTime now) const {
  const Show& show = node_.show();
  const Production& production = show.productions.at(id_);
  std::vector<Id> awaited;
  const auto is_behind = [&](Id peer) { return node_.link(now, peer).up && !is_ready(now, peer); };
  const auto await = [&](Id peer) {
    if (is_behind(peer)) awaited.push_back(peer);
  };
  for (const Id router : production.routers) {
    if (is_replica(show, production, router)) await(router);
  }
  const Show* before = adoption().files.empty() ? &show : show_with(adoption().files.rbegin()->second);
  const auto is_new = [&](Id source) {
    return before == nullptr || !before->flows.contains(source) ||
           show.turnover.is_new_since(source, before->turnover.count);
  };
  for (const Id id : production.venues) {
    const Site& venue = show.sites.at(id);
    if (std::ranges::any_of(venue.gateways, is_behind) &&
        (std::ranges::any_of(venue.cameras, is_new) || std::ranges::any_of(venue.sounds, is_new)))
      std::ranges::for_each(venue.gateways, await);
  }
  const auto has_new_settings = [&](Id flow) {
    return before == nullptr || (before->output_flows.contains(flow) &&
                                 packet_settings_of(*before, flow) != packet_settings_of(show, flow));
  };
  for (const Id id : production.outputs) {
    const Output& output = show.outputs.at(id);
    if (std::ranges::any_of(output.deliveries, is_behind, &Delivery::receiver) &&
        std::ranges::any_of(output.flows(), has_new_settings))
      std::ranges::for_each(output.deliveries, await, &Delivery::receiver);
  }
  return awaited;
}

bool Adopter::is_ready(MonoTime now, Id peer) const {
  return node_.link(now, peer).versions.in_use >= node_.show().version;
}

/// A peer is waited for as long as the version is on its way there, and a while longer.
bool Adopter::are_peers_ready(MonoTime now) {
  const auto& routers = node_.show().productions.at(id_).routers;
  const auto is_taking_it = [&](Id peer) {
    return !is_ready(now, peer) && node_.link(now, peer).versions.is_taking_newer;
  };
  const std::vector<Id> awaited = awaited_peers(now);
  const bool has_second = std::ranges::any_of(routers, [&](Id router) { return is_ready(now, router); });
  if (std::ranges::any_of(awaited, is_taking_it) ||
      (!has_second && std::ranges::any_of(routers, is_taking_it)))
    held_up_at_ = now;
  return has_second && (awaited.empty() || now >= std::max(behind_since_, held_up_at_) + kWaitForThird);
}

bool Adopter::is_held_up(MonoTime now) const {
  return node_.versions().is_taking_newer(now) ||
         (adoption().is_before(node_.show().version) && now < held_up_at_ + kWaitForThird);
}

void Adopter::offer(MonoTime now, Duration lead, FrameNumber leaving, FrameNumber tick, CommandBatch& batch) {
  if (offered_ > member_.committed() && offered_ <= tick) return;
  const Show& show = node_.show();
  const Production& production = show.productions.at(id_);
  const auto cold_frame = [&](const Changes& sources) {
    return first_cold_frame(node_, now, production, sources, {node_.timebase().show(now + lead)});
  };
  const auto objections = [&](const Show& of) {
    return of.proposed ? find_objections(of, member_.state(), leaving) : std::vector<std::string>();
  };
  // An older release's schedule does not know which outputs follow.
  const auto lacks_leader = [](const auto& output) { return !output.second.leader; };
  if (const Show* adopted = show_numbered(adoption().version);
      adopted != nullptr && std::ranges::any_of(member_.state().outputs, lacks_leader))
    batch.leaders = leaders_in(*adopted, adopted->productions.at(id_));
  if (adoption().is_before(show.version) && are_peers_ready(now)) {
    Adopt& adopt = batch.adopt.emplace(Adopt{show.version, show.digest, show.rate});
    Changes initial;
    adopt.leaders = leaders_in(show, production);
    for (const Id id : production.outputs) {
      const Output& output = show.outputs.at(id);
      initial[id] = output.initial;
      if (output.removals > 0) adopt.removals[id] = output.removals;
    }
    adopt.cold = cold_frame(adoption().files.empty() ? initial : any_cameras(show, production));
    if (const Show* before =
            adoption().files.empty() ? nullptr : show_with(adoption().files.rbegin()->second))
      adopt.cold = std::max(adopt.cold,
                            start_of_upstream_levels(*before, show, production, node_.timebase().show(now)));
    adopt.objections = objections(show);
    adopt.turnover = show.turnover.count;
    adopt.applied_at = show.applied_at;
    // An earlier release's schedule does not say.
    const Show* const last = show_numbered(adoption().version);
    const std::uint64_t turnover =
        adoption().turnover.value_or((last != nullptr ? *last : show).turnover.count);
    offered_version_ = list_outputs(show, production, member_.state(), turnover, adopt) ? show.version : 0;
    offered_frame_ = adopt.cold;
    has_objected_ = !adopt.objections.empty();
    offered_ = tick;
  } else if (const Show* adopted = show_numbered(adoption().version);
             adopted != nullptr && !adoption().files.empty() && !adoption().reviewed) {
    batch.review = {adopted->version, cold_frame(any_cameras(show, production)),
                    find_misfits(*adopted, member_.state(), member_.committed()), objections(*adopted)};
    std::set<Misfit>& misfits = batch.review->misfits;
    batch.review->has_more = misfits.size() > kMostMisfits;
    if (batch.review->has_more) misfits.erase(std::next(misfits.begin(), kMostMisfits), misfits.end());
    offered_ = tick;
  }
}

const Show* Adopter::show_numbered(std::uint64_t version) const {
  const auto found = std::ranges::find(shows_, version, &Show::version);
  return found != shows_.end() ? found->get() : nullptr;
}

const Show* Adopter::show_with(std::uint64_t file) const {
  const auto found = std::ranges::find(shows_, file, &Show::digest);
  return found != shows_.end() ? found->get() : nullptr;
}

void Adopter::judge(CommandBatch& batch) const {
  const bool is_adopting = offered_ > member_.committed() && offered_version_ > adoption().version;
  const Show* show = show_numbered(is_adopting ? offered_version_ : adoption().version);
  if (show == nullptr) {
    batch.commands.clear();  // They are offered again, and the other routers have them too.
    return;
  }
  batch.version = show->version;
  const bool is_asking = show->proposed && (is_adopting || adoption().objections.empty());
  for (auto judged = batch.commands.begin(); judged != batch.commands.end();) {
    const Command& command = judged->command;
    // A dead source is worse than a file that is refused, or than a source that then has to go.
    judged->is_leaving = is_asking && !command.replaces && would_object(*show, member_.state(), command);
    // Its own objection may not count, since another router's Adopt may come first.
    if (waits_for_version(*show, command) || (judged->is_leaving && is_adopting && has_objected_)) {
      judged = batch.commands.erase(judged);
      continue;
    }
    judged->is_leaving |= may_be_misnamed(node_.show(), command);
    chill_new_sources(is_adopting ? offered_frame_ : frame_of_version(), *judged);
    judged->unknown_camera |= !fits(*show, command);
    ++judged;
  }
}

FrameNumber Adopter::frame_of_version() const {
  return adoption().files.empty() ? 0 : adoption().files.rbegin()->first;
}

/// However long ago it was asked for, a source that a version adds is sure only from that version's frame.
void Adopter::chill_new_sources(FrameNumber frame, JudgedCommand& judged) const {
  if (frame <= member_.committed()) return;
  const auto& files = adoption().files;
  std::vector shows{show_with(adoption().file_at(member_.committed()))};
  for (auto file = files.upper_bound(member_.committed()); file != files.end(); ++file)
    shows.push_back(show_with(file->second));
  const auto is_in_all = [&](Id output, Id source) {
    return std::ranges::all_of(shows, [&](const Show* show) {
      // The schedule may have skipped a file that removed it, and which its gateway ran.
      return show != nullptr && knows(*show, output, {source}) &&
             !node_.show().turnover.is_new_since(source, show->turnover.count);
    });
  };
  for (const auto& [output, sources] : changes_of(judged.command)) {
    for (const Id source : named_sources(sources)) {
      if (is_in_all(output, source)) continue;
      judged.cold = std::max(judged.cold, frame);
      std::erase(judged.carried, source);
    }
  }
}

std::optional<Adopted> Adopter::adopted() const {
  if (!adoption().reviewed || *adoption().reviewed > member_.durable()) return std::nullopt;
  return Adopted{adoption().version, std::max(frame_of_version(), member_.ledger().first),
                 adoption().objections};
}

std::vector<Cut> Adopter::cuts_of(Id id, const OutputState& output, FrameNumber first,
                                  FrameNumber end) const {
  std::vector<Cut> cuts;
  for (auto cut = cut_in_force(output.cuts, first);
       cut != output.cuts.end() && (cuts.empty() || cut->first < end); ++cut)
    cuts.push_back({.frame = cut->first, .cameras = cut->second.cameras, .under = cut->second.under});
  const auto& files = adoption().files;
  if (files.empty() || (files.rbegin()->first <= first && files.rbegin()->second == node_.show().digest))
    return cuts;
  for (auto file = files.upper_bound(first); file != files.end() && file->first < end; ++file) {
    const auto after = std::ranges::upper_bound(cuts, file->first, {}, &Cut::frame);
    if (after == cuts.begin() || std::prev(after)->frame == file->first) continue;
    const Cut& before = *std::prev(after);
    cuts.insert(after, {.frame = file->first,
                        .cameras = before.cameras,
                        .continues = before.continues.value_or(before.frame),
                        .under = before.under});
  }
  for (Cut& cut : cuts) choose_settings(id, std::max(cut.frame, first), cut);
  return cuts;
}

/// A source or output that a version adds may be used before that version's frame. It then brings its own
/// settings.
void Adopter::choose_settings(Id output, FrameNumber frame, Cut& cut) const {
  const auto& files = adoption().files;
  auto file = files.upper_bound(frame);
  for (file = file == files.begin() ? file : std::prev(file); file != files.end(); ++file) {
    const auto show = std::ranges::find(shows_, file->second, &Show::digest);
    cut.lacks_settings = show == shows_.end();
    if (cut.lacks_settings) return;
    cut.settings = file->second != node_.show().digest ? *show : nullptr;
    if (knows(**show, output, cut.cameras)) return;
  }
}

}  // namespace framelock
