// A panel stores crosspoints in a numbered group, and a go cuts them together.
#include "desk/api/panels/panels.h"

namespace framelock {

void Panels::store(Panel& panel, const swp08::Request& request) {
  if (config().panels.salvos.contains(request.group)) return context_.count_refusal("panel_salvo");
  std::size_t stored = 0;
  for (const auto& [number, group] : panel.groups) stored += group.points.size();
  Group& group = panel.groups[request.group];
  if (request.matrix != 0) {
    group.lacks_a_point = true;
    return context_.count_refusal("panel_salvo");
  }
  const auto earlier = std::ranges::find_if(group.points, [&](const swp08::Crosspoint& point) {
    return point.destination == request.point.destination && point.level == request.point.level;
  });
  if (earlier != group.points.end()) {
    *earlier = request.point;
  } else if (stored < kMaxStoredCrosspoints) {
    group.points.push_back(request.point);
  } else {
    group.lacks_a_point = true;
    return context_.count_refusal("panel_salvo");
  }
  panel.stream->send(swp08::stored(request));
}

void Panels::send_stored(const Panel& panel, const swp08::Request& request) const {
  const Group* group = lookup(panel.groups, request.group);
  panel.stream->send(
      swp08::group_tally(request, group == nullptr ? Crosspoints() : Crosspoints(group->points)));
}

/// A group is emptied even if it is refused, so that none of it can air with a later salvo.
void Panels::go(Panel& panel, const swp08::Request& request, ArrivedAt arrived) {
  using swp08::GoResult;
  const Group group = std::exchange(panel.groups[request.group], {});
  const auto answer = [&](GoResult result) { panel.stream->send(swp08::gone(request.group, result)); };
  if (request.clears) return answer(group.points.empty() ? GoResult::kNothing : GoResult::kCleared);

  const std::string* name = lookup(config().panels.salvos, request.group);
  const std::optional<Takes> takes = name != nullptr       ? takes_of_salvo(*name)
                                     : group.lacks_a_point ? std::nullopt
                                                           : takes_of(group.points);
  const auto done = [this, request, points = group.points](const Panel& asker, Outcome outcome) {
    if (outcome != Outcome::kAll) {
      for (const swp08::Crosspoint& point : points) send_tally(asker, point, asker.extended);
    }
    // SW-P-08 has no word for a go that was made in part. What was not cut has been cleared.
    const GoResult result = outcome == Outcome::kAll    ? GoResult::kSet
                            : outcome == Outcome::kNone ? GoResult::kNothing
                                                        : GoResult::kCleared;
    asker.stream->send(swp08::gone(request.group, result));
  };
  // Productions share no schedule, so one's refusal could not call off another's cut.
  if (takes && (takes->size() == 1 || !would_fail(panel, *takes))) return cut(panel, *takes, arrived, done);
  context_.count_refusal("panel_salvo");
  done(panel, Outcome::kNone);
}

bool Panels::would_fail(const Panel& panel, const Takes& takes) {
  const Snapshot snapshot = context_.desk_handle.snapshot();
  for (const auto& [production, take] : takes) {
    for (const auto& [output, sources] : take.changes) {
      const std::optional<std::string> holder = holder_of(snapshot, show_->outputs.at(output));
      if (!holder || (!holder->empty() && *holder != operator_of(panel))) return true;
    }
  }
  return false;
}

Panels::Takes Panels::takes_of_salvo(const std::string& name) const {
  Takes takes;
  for (const Id id : config().panels.productions) {
    for (const Salvo& salvo : show_->productions.at(id).salvos) {
      if (salvo.name == name) takes[id].changes = salvo.changes;
    }
  }
  return takes;
}

}  // namespace framelock
