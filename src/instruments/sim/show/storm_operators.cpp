#include "sim/show/storm_operators.h"

#include <fmt/core.h>

namespace framelock::sim {
namespace {

std::string describe(const Show& show, const Action& action) {
  if (const auto* lock = std::get_if<Lock>(&action)) return lock->locked ? "a lock" : "an unlock";
  const auto& take = std::get<Take>(action);
  const Id source = take.changes.begin()->second.back();
  return fmt::format("a {} of {}", take.exact ? "booking" : "take",
                     source == kFollow ? "the picture's sound" : show.name_of(source));
}

}  // namespace

Desk* StormOperators::any_desk() {
  auto* desk = dynamic_cast<Desk*>(stage_.node_at(stage_.pick(stage_.desks)));
  return desk != nullptr && desk->show().version > 0 ? desk : nullptr;
}

Take StormOperators::take(Id output, Sources sources, bool is_booked) {
  const Changes changes{{output, std::move(sources)}};
  const Duration ahead = stage_.between(200ms, stage_.chance.happens(0.8) ? 3s : 30s);
  const FrameNumber frame = stage_.drill.rate.frame_at(stage_.world.now() + ahead);
  return is_booked ? Take{changes, frame, frame, true} : Take{changes};
}

void StormOperators::press() {
  Desk* desk = any_desk();
  if (desk == nullptr) return;
  const Show& show = desk->show();
  const Output output = stage_.pick(show.outputs).second;
  if (stage_.chance.happens(0.2)) return submit(*desk, output, Lock{output.id, stage_.chance.happens(0.3)});
  // Mostly one that stays, or hardly anything could be removed.
  const std::span cameras(show.camera_order);
  const Id camera = stage_.pick(stage_.chance.happens(0.6) ? cameras.first(3) : cameras);
  Sources sources{!show.stills.empty() && stage_.chance.happens(0.1) ? show.stills.begin()->first : camera};
  if (!output.sound.empty() && stage_.chance.happens(0.3))
    sources = {kNotNamed, stage_.chance.happens(0.3) ? show.cameras.at(camera).sound : kFollow};
  submit(*desk, output, take(output.id, sources, stage_.chance.happens(0.15)));
}

void StormOperators::use(Id thing) {
  Desk* desk = any_desk();
  if (desk == nullptr) return;
  const Show& show = desk->show();
  if (const Output* output = lookup(show.outputs, thing)) {
    submit(*desk, *output,
           stage_.chance.happens(0.7) ? Action(Lock{thing}) : take(thing, output->initial, true));
  } else if (show.cameras.contains(thing) || show.stills.contains(thing)) {
    const Output any = stage_.pick(show.outputs).second;
    submit(*desk, any, take(any.id, {thing}, stage_.chance.happens(0.7)));
  }
}

void StormOperators::submit(Desk& desk, const Output& output, const Action& action) {
  ChangeChecker& checker = stage_.checker;
  auto& pressed = checker.presses.emplace_back(ChangeChecker::Pressed{output.id, action, stage_.world.now()});
  const Press press{.operator_name = "anna",
                    .sender = std::to_string(checker.presses.size()),
                    .production = output.production,
                    .action = action};
  const auto hear = [this, &pressed,
                     what = describe(desk.show(), action) + " on " + output.name](const Answer& answer) {
    pressed.answer = answer;
    pressed.answered = stage_.world.now();
    if (!pressed.is_acknowledged()) return;
    ++stage_.outcome.counts["commands acknowledged"];
    stage_.note(fmt::format("  {} has frame {}", what, answer.frame));
  };
  desk.post([&desk, press, hear](MonoTime now) { desk.submit(now, press, hear); });
}

void StormOperators::audit() {
  Desk* desk = any_desk();
  if (desk == nullptr) return;
  const auto views = std::make_shared<std::optional<Views>>();
  desk->post(
      [desk, views](MonoTime now) { desk->watch_all(now, [views](const Views& given) { *views = given; }); });
  stage_.world.run_until([&] { return views->has_value(); }, 5s);
  for (const auto& [production, watched] : views->value_or(Views{})) {
    if (!watched.view) continue;
    for (const auto& [id, output] : watched.view->outputs) {
      ChangeChecker::Held& held = stage_.checker.held_at_end[id] = {
          !output.locked_by.empty(), stage_.drill.rate.frame_at(stage_.world.now())};
      for (const auto& [frame, cut] : output.cuts) held.cuts.insert(frame);
    }
  }
}

}  // namespace framelock::sim
