#include "sim/show/change_checker.h"

#include <fmt/core.h>

#include "drill/judge/sound.h"

namespace framelock::sim {
namespace {

/// A live take that was never answered has landed by then, or never will.
constexpr Duration kLongestTake = 5s;
/// An order has been obeyed by then, or never will be.
constexpr Duration kLongestOrder = 17s;
constexpr ShowTime kEnd = ShowTime::max();

const Sources& sources_of(const Take& take) { return take.changes.begin()->second; }

bool has(const Show& show, Id id) {
  return show.flows.contains(id) || show.stills.contains(id) || show.outputs.contains(id);
}

bool is_sound_flow_of(const Output& output, Id flow) {
  return !output.sound.empty() && output.sound.front().flow == flow;
}

/// The first frame that an engineer was told to have the file. kForever if there was none.
FrameNumber frame_told(const ChangeChecker::Applied& applied, Id production) {
  const FrameNumber* frame = applied.answer ? lookup(applied.answer->frames, production) : nullptr;
  return frame != nullptr ? *frame : kForever;
}

}  // namespace

void ChangeChecker::see(const Version& version, const ShowPtr& show) {
  if (!versions_.contains(version.number)) {
    versions_[version.number] = {show, version.file.approval, digest_of(version.file), version.applied_at};
    outputs_.insert(show->outputs.begin(), show->outputs.end());
  }
  if (versions_.at(version.number).show->digest != show->digest && forks_.empty())
    forks_.push_back(fmt::format("two files: version {} has two", version.number));
}

void ChangeChecker::find_removals() {
  removals_.clear();
  for (auto was = versions_.begin(), next = std::next(was); next != versions_.end(); was = next++) {
    const Show& before = *was->second.show;
    const Show& show = *next->second.show;
    const ShowTime at = next->second.at;
    for (Removal& removal : removals_) {
      if (has(show, removal.what)) removal.back_at = std::min(removal.back_at, at);
    }
    const bool is_forced = next->second.approval.by.starts_with(kForcedBy);
    const auto look_for = [&](const auto& things) {
      for (const auto& thing : things) {
        if (!has(show, thing.first)) removals_.push_back({thing.first, next->first, at, is_forced});
      }
    };
    look_for(before.cameras);
    look_for(before.sounds);
    look_for(before.stills);
    look_for(before.outputs);
    for (const auto& [id, output] : before.outputs) {
      if (!output.sound.empty() && output.sound.front().initial != show.outputs.at(id).sound.front().initial)
        removals_.push_back({output.sound.front().flow, next->first, at, is_forced, at});
    }
  }
}

ShowTime ChangeChecker::adopted_by(Id production, std::uint64_t version) const {
  ShowTime first = kEnd;
  for (const Applied& applied : applies) {
    if (frame_told(applied, production) != kForever && applied.answer->version >= version)
      first = std::min(first, applied.answered);
  }
  return first;
}

bool ChangeChecker::may_undo(const Removal& removal, const Pressed& press) const {
  const Output& output = outputs_.at(press.output);
  const auto* take = std::get_if<Take>(&press.action);
  // An output may go while it is on air, but not while it is locked or booked.
  const bool is_on_air =
      take != nullptr && (!take->exact || newest().rate.capture(take->not_before) < removal.at);
  const bool names_it =
      take != nullptr && (sources_of(*take).back() == removal.what ||
                          (sources_of(*take).size() > 1 && is_sound_flow_of(output, removal.what)));
  const bool is_hit =
      removal.what == press.output ? removal.is_forced || is_on_air : removal.is_forced && names_it;
  return is_hit && press.at < adopted_by(output.production, removal.version);
}

bool ChangeChecker::may_be_undone(const Pressed& press, ShowTime before) const {
  const auto is_lost = [&](const LossyOrder& order) {
    return order.production == outputs_.at(press.output).production && order.at < before &&
           press.at < order.at + kLongestOrder;
  };
  const auto is_removed = [&](const Removal& removal) {
    return removal.at < before && may_undo(removal, press);
  };
  return std::ranges::any_of(lossy_orders, is_lost) || std::ranges::any_of(removals_, is_removed);
}

bool ChangeChecker::is_forgotten(const Pressed& press, FrameNumber frame) const {
  const Id production = outputs_.at(press.output).production;
  return std::ranges::any_of(removals_, [&](const Removal& removal) {
    return removal.what == press.output && press.answered < removal.back_at &&
           !versions_.at(removal.version).show->productions.contains(production) &&
           adopted_by(production, removal.version) < newest().rate.capture(frame);
  });
}

std::set<Id> ChangeChecker::sources_allowed(const Output& output, std::size_t level, FrameNumber frame,
                                            ShowTime time) const {
  const Rate rate = newest().rate;
  const Id initial = level == 0 ? output.initial.front() : kFollow;
  std::vector<const Pressed*> takes;
  // The last cut that nothing can have undone, and all that may have come after it.
  FrameNumber sure = 0;
  for (const Pressed& press : presses) {
    const auto* take = std::get_if<Take>(&press.action);
    if (press.output != output.id || take == nullptr || sources_of(*take).size() != level + 1 ||
        press.is_refused())
      continue;
    if (press.at > time) break;
    takes.push_back(&press);
    if (press.is_acknowledged() && press.answer->frame <= frame && !may_be_undone(press, time))
      sure = std::max(sure, press.answer->frame);
  }
  std::set<Id> sources;
  if (sure == 0) sources.insert(initial);
  for (const Pressed* press : takes) {
    const auto& take = std::get<Take>(press->action);
    FrameNumber first = take.exact ? take.not_before : rate.frame_at(press->at - kMaxDelay);
    FrameNumber last = take.exact ? take.not_before : rate.frame_at(press->at + kLongestTake);
    if (press->is_acknowledged()) first = last = press->answer->frame;
    if (first > frame || last < sure) continue;
    if (!is_forgotten(*press, frame)) sources.insert(sources_of(take).back());
    if (may_be_undone(*press, time)) sources.insert(initial);
  }
  return sources;
}

std::vector<const Show*> ChangeChecker::shows_allowed(Id production, const drill::Row& row) const {
  std::uint64_t oldest = 0;
  std::uint64_t too_new = std::numeric_limits<std::uint64_t>::max();
  for (const Applied& applied : applies) {
    const FrameNumber frame = frame_told(applied, production);
    if (frame == kForever) continue;
    const std::uint64_t version = applied.answer->version;
    // A production that has gone on to a later version tells the frame of that.
    const auto next = versions_.upper_bound(version);
    const bool is_exact = had_no_fault_ && (next == versions_.end() || next->second.at > applied.answered);
    if (frame <= row.frame) oldest = std::max(oldest, version);
    if (frame > row.frame && is_exact) too_new = std::min(too_new, version);
  }
  std::vector<const Show*> shows;
  for (auto seen = versions_.lower_bound(oldest); seen != versions_.end() && seen->first < too_new; ++seen) {
    if (seen->second.at < row.at || seen->first == oldest) shows.push_back(seen->second.show.get());
  }
  return shows;
}

std::set<Id> ChangeChecker::sounds_allowed(const Output& output, const drill::Row& row) const {
  std::set<Id> sounds = sources_allowed(output, 1, row.frame, row.at);
  if (sounds.erase(kFollow) == 0) return sounds;
  for (const Show* show : shows_allowed(output.production, row)) {
    const SoundLevel& level = show->outputs.at(output.id).sound.front();
    if (level.follow == Follow::kNothing) {
      sounds.insert(level.initial);
      continue;
    }
    // The first version has every camera.
    for (const Id picture : sources_allowed(output, 0, row.frame, row.at)) {
      if (const Camera* camera = lookup(versions_.begin()->second.show->cameras, picture))
        sounds.insert(camera->sound);
      if (!show->cameras.contains(picture)) sounds.insert(id_of(drill::kNoSound));
    }
  }
  return sounds;
}

void ChangeChecker::judge_frames(const drill::Record& record, Complaints& complaints) const {
  const Show& first = *versions_.begin()->second.show;
  for (const auto& [key, stream] : record.streams) {
    if (!key.handed_on()) continue;
    const bool is_sound = !outputs_.contains(key.output);
    const Output& output = outputs_.at(is_sound ? first.output_flows.at(key.output).output : key.output);
    for (const drill::Row& row : stream.rows) {
      if (!row.picture) continue;
      const drill::Layer& layer = stream.layers_of(row).front();
      // A receiver records a source by its name, and has none for one that its version lacks.
      const auto is_it = [&](Id source) {
        return layer.camera == source || layer.camera == id_of(Show{}.name_of(source));
      };
      if (layer.number == row.frame &&
          std::ranges::any_of(
              is_sound ? sounds_allowed(output, row) : sources_allowed(output, 0, row.frame, row.at), is_it))
        continue;
      complaints.push_back(fmt::format("wrong frame: {} has frame {} of {} as frame {}", output.name,
                                       layer.number, first.name_of(layer.camera), row.frame));
      break;
    }
  }
}

bool ChangeChecker::is_surely(bool locked, Id output, ShowTime time, ShowTime answered_by) const {
  const auto sets = [&](const Pressed& press, bool state) {
    const auto* lock = std::get_if<Lock>(&press.action);
    return press.output == output && lock != nullptr && lock->locked == state;
  };
  return std::ranges::any_of(presses, [&](const Pressed& press) {
    const auto may_end_it = [&](const Pressed& other) {
      return sets(other, !locked) && !other.is_refused() && other.at < time &&
             (other.is_acknowledged() ? other.answered : other.at + kLongestTake) > press.at;
    };
    return sets(press, locked) && press.is_acknowledged() && press.answered < answered_by &&
           !may_be_undone(press, time) && std::ranges::none_of(presses, may_end_it);
  });
}

/// One that was not forced must have found nothing to take away.
void ChangeChecker::judge_removal(const Removal& removal, Complaints& complaints) const {
  const Show& before = *std::prev(versions_.find(removal.version))->second.show;
  const auto complain = [&](std::string_view what, Id output) {
    complaints.push_back(fmt::format("lost command: version {} removed {} in spite of {} on {}",
                                     removal.version, before.name_of(removal.what), what,
                                     before.name_of(output)));
  };
  const auto is_use = [&](const Output& output, std::size_t level, Id source) {
    return source == removal.what ||
           (level > 0 && source != kFollow && is_sound_flow_of(output, removal.what));
  };
  const FrameNumber frame = before.rate.frame_at(removal.at);
  for (const auto& entry : before.outputs) {
    const Output& output = entry.second;
    for (std::size_t level = 0; level <= output.sound.size(); ++level) {
      const auto is_it = [&](Id source) { return is_use(output, level, source); };
      if (std::ranges::all_of(sources_allowed(output, level, frame, removal.at), is_it))
        complain("a cut", output.id);
    }
  }
  for (const Pressed& press : presses) {
    const auto* take = std::get_if<Take>(&press.action);
    if (take == nullptr || !press.is_acknowledged() || press.answer->frame <= frame ||
        press.answered >= removal.back_at || may_be_undone(press, removal.at))
      continue;
    const Sources& sources = sources_of(*take);
    if (is_use(outputs_.at(press.output), sources.size() - 1, sources.back()) ||
        (press.output == removal.what && take->exact))
      complain(fmt::format("a take for frame {}", press.answer->frame), press.output);
  }
  if (is_surely(true, removal.what, removal.at, removal.back_at)) complain("a lock", removal.what);
}

void ChangeChecker::judge_end(Complaints& complaints) const {
  for (const auto& [id, held] : held_at_end) {
    if (is_surely(!held.is_locked, id, kEnd, kEnd))
      complaints.push_back(fmt::format("lost command: {} ends {}", outputs_.at(id).name,
                                       held.is_locked ? "locked" : "unlocked"));
    for (const Pressed& press : presses) {
      if (press.output == id && std::holds_alternative<Take>(press.action) && press.is_acknowledged() &&
          press.answer->frame >= held.from && !held.cuts.contains(press.answer->frame) &&
          !may_be_undone(press, kEnd))
        complaints.push_back(fmt::format("lost command: {} ends with no booking for frame {}",
                                         outputs_.at(id).name, press.answer->frame));
    }
  }
}

void ChangeChecker::judge_applies(Complaints& complaints) const {
  for (const Applied& applied : applies) {
    if (!applied.answer || applied.answer->result == ApplyResult::kUnknown) continue;
    const Seen* said = lookup(versions_, applied.answer->version);
    const bool was_in_force = std::ranges::any_of(
        versions_, [&](const auto& version) { return version.second.approval == applied.file.approval; });
    if (applied.answer->result == ApplyResult::kApplied
            ? said == nullptr || said->digest != digest_of(applied.file)
            : was_in_force)
      complaints.push_back(
          fmt::format("wrong answer: to the file that followed version {}", applied.file.approval.follows));
  }
}

std::vector<std::string> ChangeChecker::judge(const drill::Record& record, bool had_no_fault) {
  had_no_fault_ = had_no_fault;
  find_removals();
  Complaints complaints = forks_;
  judge_frames(record, complaints);
  for (const Removal& removal : removals_) {
    if (!removal.is_forced) judge_removal(removal, complaints);
  }
  judge_end(complaints);
  judge_applies(complaints);
  return complaints;
}

}  // namespace framelock::sim
