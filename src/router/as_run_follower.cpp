#include "router/as_run_follower.h"

#include "schedule/cold_start.h"
#include "schedule/sound_levels.h"

namespace framelock {
namespace {

using Scene = AsRunFollower::Scene;

/// A frame that airs again after a wind-back has its rows this much later, after the cut and notices that it
/// had before.
constexpr Duration kNextAiring = 4ns;

Duration lag_of(const Scene& scene) { return schedule::count_wind_backs(scene.ledger.state) * kNextAiring; }

NameOfTheDay name_of(const Scene& scene, Id id) {
  for (const Show* show : {scene.show.get(), scene.former_show}) {
    if (show != nullptr &&
        (show->flows.contains(id) || show->stills.contains(id) || show->outputs.contains(id)))
      return {id, show->name_of(id)};
  }
  return {id};
}

/// What each of the output's sound levels carries.
std::vector<Id> heard(const Show& show, Id output, const Switch& cut) {
  std::vector<Id> sounds;
  for (const Output* config = lookup(show.outputs, output);
       config != nullptr && sounds.size() < config->sound.size();)
    sounds.push_back(sound_on(show, *config, cut.cameras, sounds.size()));
  return sounds;
}

/// Null if the show file has dropped the output, or has another of that name.
const Output* config_of(const Scene& scene, Id id, const OutputState& output) {
  const Output* config = lookup(scene.show->outputs, id);
  return config != nullptr && config->initial.size() == output.layers() ? config : nullptr;
}

/// Only a replica's show file has a say in what airs.
bool is_replica(const Scene& scene, Id id, const OutputState& output) {
  const Output* config = config_of(scene, id, output);
  return config != nullptr && std::ranges::count(config->replicas, scene.self) > 0;
}

/// What the output has on air at that frame.
AsRun row_at(const Scene& scene, Id id, FrameNumber frame) {
  const OutputState& output = scene.ledger.state.outputs.at(id);
  const Switch& cut = cut_in_force(output.cuts, frame)->second;
  AsRun row{.time = scene.show->rate.capture(frame) + lag_of(scene),
            .production = {scene.production.name, scene.show->rate, scene.production.routers},
            .output = name_of(scene, id)};
  for (const Id source : std::span(cut.cameras).first(output.layers()))
    row.sources.push_back(name_of(scene, source));
  for (const Id sound : heard(*scene.show, id, cut)) {
    row.sources.push_back(sound != Id{} ? name_of(scene, sound)
                                        : NameOfTheDay{sound, std::string(kSilenceName)});
    ++row.sound_levels;
  }
  row.is_rebuilt = scene.do_files_differ && !is_replica(scene, id, output);
  return row;
}

AsRun notice_at(const Scene& scene, Id output, FrameNumber frame, AsRun::Cause cause) {
  AsRun notice = row_at(scene, output, frame);
  notice.cause = cause;
  notice.time += cause == AsRun::Cause::kRestart ? 1ns : 2ns;
  return notice;
}

}  // namespace

AsRunFollower::Rows AsRunFollower::follow(const Scene& scene) {
  const schedule::Ledger& ledger = scene.ledger;
  Rows rows;
  if (generation_ != ledger.generation && logged_ != 0 && ledger.first <= logged_) {
    // The schedule has been wound back, so it is followed afresh.
    logged_ = 0;
    seen_.clear();
    rows = {.progress = AsRunProgress(), .has_gap = true};
  }
  if (scene.is_joined && generation_ != ledger.generation) {
    add_restart(scene, rows);
    rows.is_first_start = ledger.state.outputs.empty() && generation_ == schedule::Generation{};
  }
  if (!scene.is_joined && logged_ == 0) {
    unsaved_ = scene.show->rate.frame_from(ledger.state.rate.capture(ledger.next));
    for (const auto& [id, output] : ledger.state.outputs) {
      if (config_of(scene, id, output) == nullptr) gone_.insert(id);
    }
  }
  // One that is back in the file, or has begun afresh with new layers, airs like any other.
  std::erase_if(gone_, [&](Id id) {
    const OutputState* output = lookup(ledger.state.outputs, id);
    return output != nullptr && config_of(scene, id, *output) != nullptr;
  });
  generation_ = ledger.generation;
  next_ = ledger.next;

  if (!scene.is_joined || scene.confirmed <= logged_) return rows;
  if (scene.leaving && scene.confirmed >= ledger.first) {
    const FrameNumber airing = std::clamp(*scene.leaving, ledger.first, scene.confirmed);
    if (show_ && show_ != scene.show) add_reload(scene, airing, rows);
    show_ = scene.show;
    add_first_sights(scene, airing, rows);
  }
  rows.progress = progress_in(scene);
  rows.has_gap = logged_ == 0 || std::ranges::any_of(ledger.state.outputs, [&](const auto& output) {
                   return output.second.cuts.begin()->first > logged_;
                 });
  add_cuts(scene, rows);
  logged_ = scene.confirmed;
  return rows;
}

std::optional<AsRun> AsRunFollower::correction_of(const Scene& scene, const AsRun& row) {
  const ShowTime captured = row.production.rate.capture(row.frame());
  const FrameNumber frame = scene.show->rate.frame_from(captured);
  const OutputState* output = lookup(scene.ledger.state.outputs, row.output.id);
  if (row.time >= captured + lag_of(scene) || output == nullptr || frame > scene.confirmed ||
      frame < std::max(scene.ledger.first, output->cuts.begin()->first) ||
      config_of(scene, row.output.id, *output) == nullptr)
    return std::nullopt;
  return notice_at(scene, row.output.id, frame, AsRun::Cause::kRestart);
}

/// A cut airs before it is saved, so a cold start may undo one. An empty disk cannot tell a restart from a
/// first start, and a router that comes later cannot tell what was on air. Both leave the notices to their
/// peers.
void AsRunFollower::add_restart(const Scene& scene, Rows& rows) const {
  const schedule::Ledger& ledger = scene.ledger;
  if (generation_ == schedule::Generation{} ||
      ledger.next - ledger.first > scene.show->rate.frames_in(kHistory))
    return;
  for (const auto& [id, output] : ledger.state.outputs) {
    if (config_of(scene, id, output) == nullptr) continue;
    AsRun& notice = rows.certain.emplace_back(notice_at(scene, id, ledger.first, AsRun::Cause::kRestart));
    notice.id.sequence = static_cast<std::uint64_t>(std::min(next_, ledger.first));
  }
}

/// The show file says what a sound level that follows is to carry. Cuts that have been logged, but have yet
/// to air, are put right too.
void AsRunFollower::add_reload(const Scene& scene, FrameNumber airing, Rows& rows) const {
  for (const auto& [id, output] : scene.ledger.state.outputs) {
    if (!is_replica(scene, id, output) || !show_->outputs.contains(id)) continue;
    const auto end = output.cuts.upper_bound(std::max(airing, logged_));
    for (auto cut = cut_in_force(output.cuts, airing); cut != output.cuts.end() && cut != end; ++cut) {
      if (heard(*show_, id, cut->second) != heard(*scene.show, id, cut->second))
        rows.certain.push_back(notice_at(scene, id, std::max(airing, cut->first), AsRun::Cause::kShowFile));
    }
  }
}

/// The router may have started on another show file, or the output may have begun afresh on its initial
/// cameras.
void AsRunFollower::add_first_sights(const Scene& scene, FrameNumber airing, Rows& rows) {
  for (const auto& [id, output] : scene.ledger.state.outputs) {
    const FrameNumber* seen = lookup(seen_, id);
    if ((seen != nullptr && *seen == output.first_frame) || output.first_frame > scene.confirmed ||
        !is_replica(scene, id, output))
      continue;
    seen_[id] = output.first_frame;
    rows.first_sights.push_back(
        notice_at(scene, id, std::max(airing, output.first_frame), AsRun::Cause::kShowFile));
  }
}

void AsRunFollower::add_cuts(const Scene& scene, Rows& rows) const {
  const FrameNumber recent = scene.leaving.value_or(scene.ledger.next) - scene.show->rate.frames_in(kHistory);
  for (const auto& [id, output] : scene.ledger.state.outputs) {
    for (auto at = output.cuts.upper_bound(logged_); at != output.cuts.end() && at->first <= scene.confirmed;
         ++at) {
      if (!has_aired(scene, id, *at)) continue;
      const Switch& cut = at->second;
      AsRun& row = rows.certain.emplace_back(row_at(scene, id, at->first));
      row.cause = cut.fallback ? AsRun::Cause::kFallback
                  : cut.exact  ? AsRun::Cause::kExactTake
                               : AsRun::Cause::kTake;
      row.operator_name = cut.operator_name;
      row.id = cut.id;
      row.is_rebuilt |= rows.has_gap || at->first < recent;
    }
  }
}

/// An output that leaves the show file off air stays in the state until the routers have started, and said
/// so. A booking that fell due meanwhile never aired. One that had aired is in the log already.
bool AsRunFollower::has_aired(const Scene& /*scene*/, Id id, const Cuts::value_type& cut) const {
  if (!gone_.contains(id) || !cut.second.is_booking() || cut.first < unsaved_) return true;
  return false;
}

AsRunProgress AsRunFollower::progress_in(const Scene& scene) const {
  FrameNumber last_cut = 0;
  FrameNumber remembers_from = 0;
  for (const auto& [id, output] : scene.ledger.state.outputs) {
    const auto& cut = *cut_in_force(output.cuts, scene.confirmed);
    if (has_aired(scene, id, cut)) last_cut = std::max(last_cut, cut.first);
    remembers_from = std::max(remembers_from, output.cuts.begin()->first);
  }
  const Rate rate = scene.show->rate;
  return {rate.capture(scene.confirmed), last_cut > 0 ? rate.capture(last_cut) + lag_of(scene) : ShowTime(),
          rate.capture(remembers_from)};
}

}  // namespace framelock
