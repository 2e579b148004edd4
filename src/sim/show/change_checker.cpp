#include "sim/show/change_checker.h"

#include <fmt/core.h>

namespace framelock::sim {
namespace {

/// A live take that was never answered has landed by then, or never will.
constexpr Duration kLongestTake = 5s;

Id camera_of(const Take& take) { return take.changes.begin()->second.front(); }

bool may_undo(const auto& removal, const ChangeChecker::Pressed& press) {
  const auto* take = std::get_if<Take>(&press.action);
  const bool is_live = take != nullptr && !take->exact;
  const bool has_aired =
      take != nullptr && take->exact && press.answer && Rate{}.capture(press.answer->frame) < removal.at;
  if (removal.version <= press.version) return false;
  if (removal.what == press.output) return removal.is_forced || is_live || has_aired;
  return removal.is_forced && take != nullptr && removal.what == camera_of(*take);
}

bool may_be_undone(const auto& removals, const ChangeChecker::Pressed& press) {
  return std::ranges::any_of(removals, [&](const auto& removal) { return may_undo(removal, press); });
}

}  // namespace

void ChangeChecker::see(const Version& version, const ShowPtr& show) {
  const auto [seen, is_new] =
      versions_.try_emplace(version.number, Seen{show, version.file.approval, version.applied_at});
  if (is_new) outputs_.insert(show->outputs.begin(), show->outputs.end());
  if (seen->second.show->digest != show->digest && forks_.empty())
    forks_.push_back(fmt::format("two files: version {} has two", version.number));
}

std::vector<ChangeChecker::Removal> ChangeChecker::removals() const {
  std::vector<Removal> all;
  for (auto was = versions_.begin(), next = std::next(was); next != versions_.end(); was = next++) {
    const Show& show = *next->second.show;
    const auto has = [&](Id id) { return show.cameras.contains(id) || show.outputs.contains(id); };
    for (Removal& removal : all) {
      if (has(removal.what)) removal.back_at = std::min(removal.back_at, next->second.at);
    }
    const auto look_for = [&](const auto& things) {
      for (const auto& thing : things) {
        if (!has(thing.first))
          all.push_back({thing.first, next->first, next->second.at, next->second.approval.by == kForcedBy});
      }
    };
    look_for(was->second.show->cameras);
    look_for(was->second.show->outputs);
  }
  return all;
}

std::set<Id> ChangeChecker::cameras_allowed(const Output& output, FrameNumber frame,
                                            const std::vector<Removal>& removals) const {
  const Rate rate = newest().rate;
  // The last cut that nothing can have undone, and all that may have come after it.
  FrameNumber sure = 0;
  for (const Pressed& press : presses) {
    if (press.output == output.id && std::holds_alternative<Take>(press.action) && press.is_acknowledged() &&
        press.answer->frame <= frame && !may_be_undone(removals, press))
      sure = std::max(sure, press.answer->frame);
  }
  std::set<Id> cameras;
  if (sure == 0) cameras.insert(output.initial.front());
  for (const Pressed& press : presses) {
    const auto* take = std::get_if<Take>(&press.action);
    if (press.output != output.id || take == nullptr || press.is_refused()) continue;
    FrameNumber first = take->exact ? take->not_before : rate.frame_at(press.at - kMaxDelay);
    FrameNumber last = take->exact ? take->not_before : rate.frame_at(press.at + kLongestTake);
    if (press.is_acknowledged()) first = last = press.answer->frame;
    if (first > frame || last < sure) continue;
    cameras.insert(camera_of(*take));
    if (may_be_undone(removals, press)) cameras.insert(output.initial.front());
  }
  return cameras;
}

void ChangeChecker::judge_frames(const drill::Record& record, const std::vector<Removal>& removals,
                                 Complaints& complaints) const {
  for (const auto& [key, stream] : record.streams) {
    const Output* output = lookup(outputs_, key.output);
    if (output == nullptr || !key.handed_on()) continue;
    for (const drill::Row& row : stream.rows) {
      if (!row.picture) continue;
      // A version cannot change a frame that had left before it was made.
      std::vector<Removal> so_far = removals;
      std::erase_if(so_far, [&](const Removal& removal) { return removal.at > row.at; });
      const drill::Layer& layer = stream.layers_of(row).front();
      // A receiver records a camera by its name, and has none for one that its version lacks.
      const auto is_it = [&](Id camera) {
        return layer.camera == camera || layer.camera == id_of(Show{}.name_of(camera));
      };
      if (layer.number == row.frame &&
          std::ranges::any_of(cameras_allowed(*output, row.frame, so_far), is_it))
        continue;
      complaints.push_back(fmt::format("wrong frame: {} shows frame {} of {} as frame {}", output->name,
                                       layer.number, versions_.begin()->second.show->name_of(layer.camera),
                                       row.frame));
      break;
    }
  }
}

bool ChangeChecker::is_surely_locked(const Removal& removal, const std::vector<Removal>& others) const {
  const auto is_lock = [&](const Pressed& press, bool locked) {
    const auto* lock = std::get_if<Lock>(&press.action);
    return press.output == removal.what && lock != nullptr && lock->locked == locked;
  };
  return std::ranges::any_of(presses, [&](const Pressed& lock) {
    const auto may_end_it = [&](const Pressed& unlock) {
      return is_lock(unlock, false) && !unlock.is_refused() && unlock.at < removal.at &&
             (unlock.is_acknowledged() ? unlock.answered : unlock.at + kLongestTake) > lock.at;
    };
    return is_lock(lock, true) && lock.is_acknowledged() && lock.answered < removal.back_at &&
           !may_be_undone(others, lock) && std::ranges::none_of(presses, may_end_it);
  });
}

/// One that was not forced must have found nothing to take away.
void ChangeChecker::judge_removal(const Removal& removal, const std::vector<Removal>& all,
                                  Complaints& complaints) const {
  std::vector<Removal> earlier = all;
  std::erase_if(earlier, [&](const Removal& other) { return other.version >= removal.version; });
  // What is removed with it has no more frames.
  const auto goes_too = [&](Id output) {
    return output != removal.what && !versions_.at(removal.version).show->outputs.contains(output);
  };
  const Show& before = *std::prev(versions_.find(removal.version))->second.show;
  const auto complain = [&](std::string_view what, Id output) {
    complaints.push_back(fmt::format("lost command: version {} removed {} in spite of {} on {}",
                                     removal.version, before.name_of(removal.what), what,
                                     before.name_of(output)));
  };
  const FrameNumber frame = before.rate.frame_at(removal.at);
  for (const auto& [id, output] : before.outputs) {
    if (!goes_too(id) && cameras_allowed(output, frame, earlier) == std::set{removal.what})
      complain("a cut", id);
  }
  for (const Pressed& press : presses) {
    const auto* take = std::get_if<Take>(&press.action);
    if (take == nullptr || !press.is_acknowledged() || press.answer->frame <= frame ||
        press.answered >= removal.back_at || may_be_undone(earlier, press) || goes_too(press.output))
      continue;
    if (camera_of(*take) == removal.what || (press.output == removal.what && take->exact))
      complain(fmt::format("a take for frame {}", press.answer->frame), press.output);
  }
  if (is_surely_locked(removal, earlier)) complain("a lock", removal.what);
}

void ChangeChecker::judge_applies(Complaints& complaints) const {
  for (const Applied& applied : applies) {
    if (!applied.answer || applied.answer->result == ApplyResult::kUnknown) continue;
    const std::uint64_t digest = read_show({.file = applied.file})->digest;
    const Seen* said = lookup(versions_, applied.answer->version);
    const bool was_in_force = std::ranges::any_of(
        versions_, [&](const auto& version) { return version.second.approval == applied.file.approval; });
    if (applied.answer->result == ApplyResult::kApplied ? said == nullptr || said->show->digest != digest
                                                        : was_in_force)
      complaints.push_back(
          fmt::format("wrong answer: to the file that followed version {}", applied.file.approval.follows));
  }
}

std::vector<std::string> ChangeChecker::judge(const drill::Record& record) const {
  Complaints complaints = forks_;
  const std::vector<Removal> all = removals();
  judge_frames(record, all, complaints);
  for (const Removal& removal : all) {
    if (!removal.is_forced) judge_removal(removal, all, complaints);
  }
  judge_applies(complaints);
  return complaints;
}

}  // namespace framelock::sim
