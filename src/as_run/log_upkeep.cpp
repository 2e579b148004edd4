// What a router does to keep its log whole: it learns of volumes, ends them, and finds the rows that it
// lacks.
#include "as_run/log.h"

namespace framelock {
namespace {

/// A day goes each hour and no faster, so clocks that are years ahead do not wipe the log.
constexpr Duration kExpireEvery = 1h;

}  // namespace

void AsRunLog::look_at_disk() {
  const auto before = std::exchange(on_disk_, disk_.holdings());
  if (on_disk_ == before) return;
  volumes_.learn(on_disk_->holdings);
  if (before && before->losses == on_disk_->losses) return;
  may_lack_rows_ = true;
  if (before) peers_.ask_again();
}

void AsRunLog::learn_from(const LogIndex& index) {
  for (const auto& [id, volume] : index.volumes) volumes_.learn(volume);
  end_left_volumes();
  may_lack_rows_ = true;
  next_review_ = MonoTime::min();
}

void AsRunLog::review() {
  const std::set<Id> heard = peers_.heard();
  for (auto& [id, followed] : followed_) followed.follows_another_log = false;
  for (const auto& [id, volume] : volumes_.all()) {
    const RowRuns* held = on_disk_ ? &on_disk_->holdings.of(id).rows : nullptr;
    if (const auto& back = volume.head.wind_back;
        back && held != nullptr &&
        std::ranges::any_of(*held, [&](const RowRun& run) { return run.last_time >= back->to; }))
      disk_.refile(id, *back);

    const Production* production = lookup_named(show_->productions, volume.production);
    Followed* own = production != nullptr ? lookup(followed_, production->id) : nullptr;
    if (own == nullptr || !own->is_joined) continue;
    own->follows_another_log |= volume.head.root != own->follower.head().root && volume.head.rows > 0;
    if (id != volume.head.root || volume.is_past_known || could_hide_a_log(*show_, *production, heard))
      continue;
    Volume settled = volume;
    settled.is_past_known = true;
    volumes_.learn(settled);
  }
}

std::map<VolumeId, bool> AsRunLog::left_volumes() const {
  std::map<VolumeId, bool> left;
  for (const auto& [id, volume] : volumes_.all()) {
    if (volume.has_ended || volume.is_only_found() ||
        std::ranges::count(volume.routers, node_.self().id) == 0)
      continue;
    // One that waits to join may have cuts in its stored schedule that are in no log.
    const Followed* own = followed(volume.production);
    if (own == nullptr || (own->is_joined && own->follower.head().id != id))
      left[id] = volumes_.took_part(id);
  }
  return left;
}

/// A generation cannot go on once two routers are out of it at the same time. Each of its ticks was seen by
/// one of any two, unless that one has lost its disk. A router that is empty, restored or removed says
/// nothing of the last row.
void AsRunLog::end_left_volumes() {
  for (const auto& [id, took_part] : left_volumes()) {
    Volume volume = volumes_.all().at(id);
    int out = 1;
    int with_their_disks = took_part ? 1 : 0;
    for (const Id router : volume.routers) {
      const LogIndex* index = lookup(peers_.indexes(), router);
      const bool* theirs = index != nullptr ? lookup(index->left, id) : nullptr;
      out += theirs != nullptr || !show_->nodes.contains(router) ? 1 : 0;
      with_their_disks += theirs != nullptr && *theirs ? 1 : 0;
    }
    volume.has_ended = with_their_disks >= 2;
    if (out == 3) volume.over_by = time_;
    volumes_.learn(volume);
  }
}

std::vector<Wanted> AsRunLog::wanted(const Holdings& own) const {
  if (peers_.indexes().empty()) return {};
  std::vector<Wanted> wanted;
  const std::set<std::string> kept = kept_by(*show_, volumes_.all(), node_.self().id);
  for (const auto& [router, index] : peers_.indexes()) {
    for (const auto& [id, theirs] : index.holdings.volumes) {
      const Volume* volume = lookup(volumes_.all(), id);
      if (volume == nullptr || !kept.contains(volume->production)) continue;
      // It will soon have the later ones from its own schedule.
      const Followed* live = followed(volume->production);
      const bool is_live = live != nullptr && live->is_joined && live->follower.head().id == id;
      const RowNumber last = is_live ? live->follower.head().rows : kForever;
      const auto want = [&, from = router, of = id](const RowRuns& offered, const RowRuns& held) {
        for (RowRun run : offered) {
          run = {std::max(run.first, volume->expired + 1), std::min(run.last, last), run.first_time,
                 run.last_time};
          for (const RowRun& gap : gaps_in(run, held)) {
            if (gap.last_time >= kept_from(*show_, *volume, time_.value_or(ShowTime())))
              wanted.push_back({from, {of, gap.first, gap.last}, gap.last_time, volume->is_inherited});
          }
        }
      };
      want(theirs.rows, own.of(id).rows);
      want(theirs.sure, own.of(id).sure);
    }
  }
  return wanted;
}

/// A row that no router has is not waited for.
bool AsRunLog::is_whole(const std::string& production, const Holdings& own,
                        std::span<const Wanted> wanted) const {
  const Followed* live = followed(production);
  const auto is_its = [&](const Wanted& each) {
    return volumes_.all().at(each.range.volume).production == production;
  };
  if (!on_disk_ || !time_ || (live != nullptr && !live->is_joined) || std::ranges::any_of(wanted, is_its))
    return false;
  const auto is_silent = [&](Id router) {
    return router != node_.self().id && show_->nodes.contains(router) && !peers_.indexes().contains(router);
  };
  const VolumeHead head = live != nullptr ? live->follower.head() : VolumeHead{.until = *time_};
  const bool has_silent_peer =
      live != nullptr &&
      std::ranges::any_of(lookup_named(show_->productions, production)->routers, is_silent);
  return std::ranges::none_of(volumes_.all(), [&](const auto& each) {
    const Volume& volume = each.second;
    const TimeSpan kept{kept_from(*show_, volume, *time_), head.until};
    return volume.production == production && volume.last_heard_of() >= kept.from &&
           (has_silent_peer || std::ranges::any_of(volume.routers, is_silent)) &&
           std::ranges::any_of(unsure_times(volumes_.all(), volume, own.of(each.first).rows,
                                            std::span(&head, head.id == each.first ? 1 : 0)),
                               [&](const TimeSpan& span) { return span.meets(kept); });
  });
}

void AsRunLog::expire(MonoTime now) {
  if (!next_expiry_) next_expiry_ = now + kExpireEvery;
  if (now < *next_expiry_ || !time_ || !on_disk_) return;
  next_expiry_ = now + kExpireEvery;
  volumes_.forget_old(*show_, *time_, holdings());
  disk_.expire_a_day(
      *time_ - show_->as_run_life, show_->is_as_run_life_set ? Inherited::kExpires : Inherited::kStays,
      [this](Holdings gone) {
        node_.post([this, gone = std::move(gone)](MonoTime /*now*/) { volumes_.expire(gone); });
      });
}

}  // namespace framelock
