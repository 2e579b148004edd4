// What a router does to keep its log whole: it learns of volumes, ends them, and finds the rows that it
// lacks.
#include "as_run/log.h"

namespace framelock {
namespace {

/// A day goes each hour and no faster, so clocks that are years ahead do not wipe the log.
constexpr Duration kExpireEvery = 1h;

/// Rows that were made after a later era had begun go just before it, so that an output's last row names what
/// it carries. Each router must work out the same places, whatever other volumes it knows of.
WindBack places_before(ShowTime era_began, const VolumeHead& superseded) {
  constexpr Duration kRoom = 100ms;
  constexpr int kCloserBy = 10'000'000;
  const Duration later_by = superseded.started - era_began;
  const Duration offset = later_by < 0ns ? -kRoom : later_by / kCloserBy % (kRoom / 2);
  return {.to = era_began, .filed_at = era_began - kRoom + offset};
}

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
      disk_.refile(id, *back, volume.head.previous);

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
  for (const auto& [id, followed] : followed_) {
    if (!followed.is_joined) continue;
    review_eras(show_->productions.at(id), followed.follower.head());
    if (peers_.have_all_been_asked()) review_wind_backs(followed.follower.head().id);
  }
  log_leftovers();
}

void AsRunLog::review_eras(const Production& production, const VolumeHead& own) {
  std::vector<const Volume*> its;
  std::uint64_t reached = own.era;
  for (const Volume* volume : volumes_.of(production.name)) {
    if (volume->is_only_found() || volume->head.era > own.era) continue;
    its.push_back(volume);
    if (volume->head.era == own.era) reached = std::max(reached, volume->outlasted);
  }
  // A catalogue that it has missed may have given an order.
  const std::uint64_t least = least_era(production.added, show_->version);
  if (least / kErasOfOneCatalogue == reached / kErasOfOneCatalogue + 1 && volumes_.all().contains(own.id))
    volumes_.learn(Volume{.head = {.id = own.id}, .outlasted = least});

  for (const Volume* volume : its) {
    const VolumeHead& head = volume->head;
    if (head.era == own.era) continue;
    const VolumeHead* next = &own;
    for (const Volume* later : its) {
      if (later->head.era > head.era && later->head.started < next->started &&
          (later->head.era == own.era || later->last_heard_of() > head.from))
        next = &later->head;
    }
    if (head.last_row < next->started || (head.wind_back && head.wind_back->to <= next->started)) continue;
    WindBack back = places_before(next->started, head);
    // Only an order replaces an era, and only one that has begun. Otherwise the clocks were wrong.
    const auto began_before = [&](const Volume* each) {
      return each->head.era == head.era && each->head.started < next->started;
    };
    back.is_superseded = next->previous == kUnknownVolume &&
                         head.era / first_era(1) == next->era / first_era(1) &&
                         std::ranges::any_of(its, began_before);
    volumes_.learn(Volume{.head = {.id = head.id, .wind_back = back}});
  }
}

/// A schedule winds back only the last few volumes, which it remembers. Those before them get their places
/// here, in steps that are coarse enough for routers whose counts differ to agree.
void AsRunLog::review_wind_backs(VolumeId own) {
  const Volume* later = lookup(volumes_.all(), own);
  // What peers have told could form a loop.
  for (std::size_t left = volumes_.all().size(); later != nullptr && left > 0; --left) {
    const Volume* volume = lookup(volumes_.all(), later->head.previous);
    const std::optional<WindBack> back = std::exchange(later, volume)->head.wind_back;
    if (volume == nullptr || !back || back->is_superseded) continue;
    const VolumeHead& head = volume->head;
    if ((head.wind_back ? head.wind_back->to : head.until) <= back->to) continue;
    const Duration room = std::chrono::ceil<std::chrono::milliseconds>(Duration(head.rows + 1));
    volumes_.learn(Volume{.head = {.id = head.id, .wind_back = WindBack{back->to, back->filed_at - room}}});
  }
}

void AsRunLog::log_leftovers() {
  if (leftovers_.empty() || !time_ || !peers_.have_all_been_asked()) return;
  const std::vector<AsRun> due = leftovers_.take_due(volumes_.all(), *time_);
  for (const AsRun& row : due) {
    if (!has(row)) waiting_.add(row, true);
    volumes_.learn({{.id = row.volume, .rows = row.number, .last_row = row.time},
                    row.production.name,
                    row.production.routers,
                    true});
  }
  waiting_.park();
  if (!due.empty() || leftovers_.empty()) leftovers_.save();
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
      if (volume == nullptr || !kept.contains(volume->production) || !keeps(*show_, *volume, node_.self().id))
        continue;
      // It will soon have the later ones from its own schedule.
      const Followed* live = followed(volume->production);
      const bool is_live = live != nullptr && live->is_joined && live->follower.head().id == id;
      const RowNumber last = is_live ? live->follower.head().rows : kForever;
      const auto want = [&, from = router, of = id](const RowRuns& offered, const RowRuns& held) {
        for (RowRun run : offered) {
          run = {std::max(run.first, volume->expired_by(time_.value_or(kEndOfTime)) + 1),
                 std::min(run.last, last), run.first_time, run.last_time};
          // However old they seem, since the clocks may be wrong.
          for (const RowRun& gap : gaps_in(run, held))
            wanted.push_back({from, {of, gap.first, gap.last}, gap.last_time, volume->is_inherited});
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
  return std::ranges::none_of(volumes_.of(production), [&](const Volume* each) {
    const Volume& volume = *each;
    const TimeSpan kept{kept_from(*show_, volume, *time_), head.until};
    return keeps(*show_, volume, node_.self().id) && volume.last_heard_of() >= kept.from &&
           (has_silent_peer || std::ranges::any_of(volume.routers, is_silent)) &&
           std::ranges::any_of(unsure_times(volumes_.all(), volume, own.of(volume.head.id).rows,
                                            std::span(&head, head.id == volume.head.id ? 1 : 0), *time_),
                               [&](const TimeSpan& span) { return span.meets(kept); });
  });
}

void AsRunLog::expire(MonoTime now) {
  if (!next_expiry_) next_expiry_ = now + kExpireEvery;
  if (now < *next_expiry_ || !time_ || !on_disk_) return;
  next_expiry_ = now + kExpireEvery;
  volumes_.forget_old(*show_, *time_, holdings());
  // Nothing says which clocks were wrong, so a row that is dated ahead stays until that date is old too.
  std::set<ShowTime> spared;
  for (const auto& [id, volume] : volumes_.all()) {
    if (const auto& back = volume.head.wind_back;
        back && volume.head.last_row >= kept_from(*show_, volume, *time_))
      spared.insert({day_of(back->filed_at), day_of(back->to - 1ns)});
  }
  disk_.expire_a_day(
      *time_ - show_->as_run_life, show_->is_as_run_life_set ? Inherited::kExpires : Inherited::kStays,
      std::move(spared), [this, life = show_->as_run_life](Holdings gone) {
        node_.post([this, life, gone = std::move(gone)](MonoTime /*now*/) { volumes_.expire(gone, life); });
      });
}

}  // namespace framelock
