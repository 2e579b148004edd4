#include "schedule/followers.h"

#include <algorithm>
#include <utility>

#include "schedule/fallback.h"
#include "show/show.h"

namespace framelock {
namespace {

/// Null unless there is such an output, and the other can follow it.
const OutputState* find_leader(const ScheduleState& state, const OutputState& follower, Id id) {
  const OutputState* leader = id != Id{} ? lookup(state.outputs, id) : nullptr;
  return leader != nullptr && leader != &follower && leader->layers() == follower.layers() ? leader : nullptr;
}

bool keeps(const Switch& cut, std::size_t level) { return std::ranges::count(cut.kept, level) > 0; }

/// Whether an operator cuts a picture with it. Sound, fallbacks and a show file's cuts are each output's own.
bool is_followed(const Switch& cut, std::size_t layers) {
  return !cut.fallback && !cut.id.sender.empty() && cut.id.sender != kShowFileOperator &&
         std::cmp_less(std::ranges::count_if(cut.kept, [&](Level level) { return level < layers; }), layers);
}

/// What an operator last put on that layer, even if a fallback stands in for it.
Id chosen_on(const Switch& cut, Level layer) {
  const Id lost = stands_in_for(cut, layer);
  return lost != kNotNamed ? lost : cut.cameras[layer];
}

Switch copy_for(const OutputState& follower, Switch cut) {
  cut.cameras.resize(follower.levels());
  std::erase_if(cut.kept, [&](Level level) { return level >= follower.layers(); });
  for (std::size_t level = follower.layers(); level < follower.levels(); ++level)
    cut.kept.push_back(static_cast<Level>(level));
  cut.with_leader = WithLeader::kWholly;
  return cut;
}

bool is_missing(const Switch* own) { return own == nullptr || own->fallback; }

/// Adds the leader's takes that passed the follower by. Those before `near` are added though there is no
/// room.
void copy_missed_cuts(const ScheduleState& state, const OutputState& leader, OutputState& follower,
                      FrameNumber from, FrameNumber near = 0) {
  std::optional<std::size_t> bookings;  // Counting reads the whole state.
  bool has_rejoined = false;
  for (auto at = leader.cuts.lower_bound(from); at != leader.cuts.end(); ++at) {
    const auto& [frame, cut] = *at;
    if (!is_followed(cut, leader.layers())) continue;
    Switch* own = lookup(follower.cuts, frame);
    has_rejoined |= cut.is_booking() || (!is_missing(own) && own->with_leader != WithLeader::kNo);
    if (!has_rejoined) continue;
    if (!is_missing(own)) {
      own->with_leader = std::max(own->with_leader, WithLeader::kInPart);
      continue;
    }
    if (!bookings) bookings = count_bookings(state);
    if (++*bookings > kMaxBookingsWithCopies && frame >= near) return;
    follower.cuts[frame] = copy_for(follower, cut);
    void_fallbacks_after(follower.cuts, frame);
  }
}

/// A new show file may call off a leader's cut for the sake of its sound, which the follower's does not name.
void drop_orphans(const OutputState& leader, Cuts& cuts, FrameNumber from) {
  for (auto at = cuts.lower_bound(from); at != cuts.end();) {
    const bool is_orphan = at->second.with_leader == WithLeader::kWholly && !leader.cuts.contains(at->first);
    at = is_orphan ? cuts.erase(at) : std::next(at);
  }
}

/// Gives the layers that the take left to the follower's last cut again.
void give_back_layers(Switch& cut) {
  std::ranges::copy(std::exchange(cut.borrowed, {}), std::back_inserter(cut.kept));
  std::ranges::sort(cut.kept);
}

/// A layer that the leader's cut leaves is left too, if it shows the same, or has its own fallback for that.
void borrow_layers(const Switch& before, Switch& cut, const Switch& leaders, std::size_t layers) {
  for (Level layer = 0; layer < std::min(layers, kMaxLayers); ++layer) {
    const Id wanted = leaders.cameras[layer];
    const bool is_in_step =
        before.cameras[layer] == wanted || stands_in_for(before, layer) == chosen_on(leaders, layer);
    if (!keeps(cut, layer) || (keeps(leaders, layer) && is_in_step)) continue;
    std::erase(cut.kept, layer);
    cut.borrowed.push_back(layer);
    cut.cameras[layer] = wanted;
  }
}

/// Leaves only what takes named for the follower itself.
void drop_leaders_cuts(OutputState& follower, FrameNumber from) {
  Cuts& cuts = follower.cuts;
  for (auto at = cuts.lower_bound(std::max(from, cuts.begin()->first + 1)); at != cuts.end();) {
    give_back_layers(at->second);
    follow_on(std::prev(at)->second, at->second, follower.layers());
    at = at->second.with_leader == WithLeader::kWholly ? cuts.erase(at) : std::next(at);
  }
}

/// Until the file's Review, the cut still goes with the take that it was part of.
void leave_to(const ScheduleState& state, Switch& cut, Id output) {
  if (state.adoption.is_final && !cut.parting)
    cut.parting = {cut.left_to, cut.with_leader == WithLeader::kWholly};
  cut.left_to = output;
}

/// A booking and the copy that a former follower kept are one again, once either output follows the other.
void rejoin_copies(const ScheduleState& state, OutputState& follower) {
  const OutputState* leader = find_leader(state, follower, follower.leader.value_or(Id{}));
  if (leader == nullptr) return;
  for (auto& [frame, cut] : follower.cuts) {
    const Switch* leaders = lookup(leader->cuts, frame);
    if (leaders == nullptr || leaders->id != cut.id || leaders->namesakes != cut.namesakes) continue;
    if (cut.left_to == leaders->left_to) continue;
    leave_to(state, cut, leaders->left_to);
    cut.with_leader = WithLeader::kWholly;
  }
}

/// An older release marked no cut as a leader's. Those name the leader's pictures, and nothing else.
void set_first_leader(const ScheduleState& state, OutputState& follower, Id id) {
  if (follower.leader) return;
  follower.leader = id;
  const OutputState* leader = find_leader(state, follower, id);
  if (leader == nullptr) return;
  for (auto& [frame, cut] : follower.cuts) {
    const Switch* leaders = lookup(leader->cuts, frame);
    if (leaders == nullptr || leaders->id != cut.id || !is_followed(*leaders, leader->layers())) continue;
    const Switch copy = copy_for(follower, *leaders);
    if (copy.on_its_levels(copy.cameras) == cut.on_its_levels(cut.cameras))
      cut.with_leader = WithLeader::kWholly;
  }
}

}  // namespace

void add_followers(const ScheduleState& state, const Command& take, Changes& changes) {
  std::map<Id, Id> leaders = take.leaders;
  // Its desk may not know of them all.
  if (take.version != state.adoption.version) {
    for (const auto& [id, output] : state.outputs) {
      if (output.leader.value_or(Id{}) != Id{}) leaders[id] = *output.leader;
    }
  }
  if (leaders.empty()) return;
  std::erase_if(changes, [&](const auto& change) { return take.adds_follower(change.first); });
  const Changes named = changes;
  for (const auto& [id, by_desk] : leaders) {
    const OutputState* follower = lookup(state.outputs, id);
    if (follower == nullptr || !follower->locked_by.empty()) continue;
    const Id leader = follower->leader.value_or(by_desk);
    const Sources* pictures = lookup(named, leader);
    if (pictures == nullptr || find_leader(state, *follower, leader) == nullptr) continue;
    for (std::size_t layer = 0; layer < follower->layers(); ++layer) {
      if (!is_named(*pictures, layer)) continue;
      Sources& own = changes.try_emplace(id, follower->layers(), kNotNamed).first->second;
      if (layer < own.size() && own[layer] == kNotNamed) own[layer] = (*pictures)[layer];
    }
  }
}

void adopt_leaders(ScheduleState& state, FrameNumber tick, FrameNumber from,
                   const std::map<Id, Id>& leaders) {
  for (auto& [id, output] : state.outputs) {
    const Id leader = leaders.contains(id) ? leaders.at(id) : Id{};
    set_first_leader(state, output, leader);
    if (std::exchange(output.leader, leader) == leader) continue;
    if (leader != Id{}) drop_leaders_cuts(output, from);
    for (auto& [frame, cut] : output.cuts) {
      if (cut.with_leader == WithLeader::kWholly) leave_to(state, cut, id);
      cut.with_leader = WithLeader::kNo;
      cut.borrowed.clear();
    }
  }
  for (auto& output : state.outputs) rejoin_copies(state, output.second);
  keep_all_in_step(state, tick);
}

void learn_leaders(ScheduleState& state, const Command& command) {
  if (command.version != state.adoption.version) return;
  for (const auto& [id, leader] : command.leaders) {
    OutputState* follower = lookup(state.outputs, id);
    if (follower != nullptr) set_first_leader(state, *follower, leader);
  }
}

void learn_leaders(ScheduleState& state, FrameNumber tick, const std::map<Id, Id>& leaders) {
  for (auto& [id, output] : state.outputs)
    set_first_leader(state, output, leaders.contains(id) ? leaders.at(id) : Id{});
  keep_all_in_step(state, tick);
}

void keep_in_step(ScheduleState& state, OutputState& follower, FrameNumber from) {
  const OutputState* leader = find_leader(state, follower, follower.leader.value_or(Id{}));
  if (leader == nullptr) return;
  from = std::max(from, follower.cuts.begin()->first + 1);
  const std::size_t layers = follower.layers();
  drop_orphans(*leader, follower.cuts, from);
  if (follower.locked_by.empty()) copy_missed_cuts(state, *leader, follower, from);
  for (auto at = follower.cuts.lower_bound(from); at != follower.cuts.end(); ++at) {
    Switch& cut = at->second;
    const Switch* leaders = lookup(leader->cuts, at->first);
    give_back_layers(cut);
    if (leaders == nullptr || !is_followed(*leaders, layers) || cut.fallback) {
      cut.with_leader = WithLeader::kNo;
    } else if (cut.with_leader != WithLeader::kNo) {
      borrow_layers(std::prev(at)->second, cut, *leaders, layers);
    }
    follow_on(std::prev(at)->second, cut, layers);
  }
}

void keep_all_in_step(ScheduleState& state, FrameNumber tick) {
  const FrameNumber unleased = first_unleased_frame(state.leases, state.rate, tick);
  for (auto& output : state.outputs) keep_in_step(state, output.second, unleased);
}

bool lacks_near_bookings(const ScheduleState& state, FrameNumber tick) {
  const FrameNumber unleased = first_unleased_frame(state.leases, state.rate, tick);
  const FrameNumber near = tick + state.rate.frames_in(kNearBooking / 2);
  return std::ranges::any_of(state.outputs, [&](const auto& output) {
    const OutputState& follower = output.second;
    const OutputState* leader = find_leader(state, follower, follower.leader.value_or(Id{}));
    const FrameNumber from = std::max(unleased, follower.cuts.begin()->first + 1);
    if (leader == nullptr || !follower.locked_by.empty() || from >= near) return false;
    return std::any_of(leader->cuts.lower_bound(from), leader->cuts.lower_bound(near), [&](const auto& cut) {
      return cut.second.is_booking() && is_followed(cut.second, leader->layers()) &&
             is_missing(lookup(follower.cuts, cut.first));
    });
  });
}

void copy_near_bookings(ScheduleState& state, FrameNumber tick) {
  const FrameNumber unleased = first_unleased_frame(state.leases, state.rate, tick);
  for (auto& [id, follower] : state.outputs) {
    const OutputState* leader = find_leader(state, follower, follower.leader.value_or(Id{}));
    if (leader == nullptr || !follower.locked_by.empty()) continue;
    copy_missed_cuts(state, *leader, follower, std::max(unleased, follower.cuts.begin()->first + 1),
                     tick + state.rate.frames_in(kNearBooking));
  }
  keep_all_in_step(state, tick);
}

}  // namespace framelock
