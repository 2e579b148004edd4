// Random histories of commands, copies and pauses, each held to a model that shares no code with the machine.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "machine/fixture.h"
#include "schedule/view.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr int kCameras = 6;

int draw(int low, int high) { return *rc::gen::resize(100, rc::gen::inRange(low, high + 1)); }
Id any_output() { return *rc::gen::element(kOut1, kOut2, kOut3); }

Changes any_changes() {
  Changes changes;
  for (int count = draw(0, 4) == 0 ? 3 : 1; count > 0; --count)
    changes[any_output()] = {camera(draw(1, kCameras))};
  return changes;
}

struct History : Machine {
  std::vector<JudgedCommand> pressed;
  std::map<CommandKey, Answer> first_answers;
  std::set<CommandId> cancelled;
  std::map<CommandKey, Changes> stood;  ///< The previews that stood when each command first came.
  std::map<std::pair<Id, FrameNumber>, Id> aired;
  std::set<std::pair<Id, FrameNumber>> sent;  ///< By a venue that sends only what is wanted at capture.

  Action any_action() {
    const int kind = draw(0, 9);
    const FrameNumber frame = tick + draw(-2, 40);
    if (draw(0, 7) == 0) return Take{{{any_output(), {}}}, 0, frame + draw(0, 30)};
    if (draw(0, 19) == 0)
      return CancelAt{frame, draw(0, 1) == 0 ? std::optional(any_output()) : std::nullopt};
    if (kind < 4) return Take{any_changes(), draw(0, 3) == 0 ? frame : 0, frame + draw(0, 30)};
    if (kind < 6) return Take{any_changes(), frame, frame, true};
    if (kind < 8) return Preview{draw(0, 2) == 0 ? Changes{{any_output(), {}}} : any_changes()};
    if (kind == 8 && !pressed.empty())
      return Cancel{pressed.at(pressed.size() - draw(1, std::min<int>(4, pressed.size()))).command.id};
    return Lock{any_output(), draw(0, 3) == 0, true};
  }

  void deliver(JudgedCommand command) {
    command.cold = tick + kColdFrames;
    const bool is_first = !first_answers.contains(key_of(command.command));
    for (const auto& [id, output] : view_of(state, tick).outputs)
      stood[key_of(command.command)].try_emplace(id, output.preview);
    const Answer answer = apply(command);
    RC_ASSERT(first_answers.try_emplace(answer.key, answer).first->second == answer);
    const auto* cancel = std::get_if<Cancel>(&command.command.action);
    if (cancel != nullptr && answer.result == Result::kAck) cancelled.insert(cancel->booking);
    const auto* at = std::get_if<CancelAt>(&command.command.action);
    if (at == nullptr || answer.result != Result::kAck || !is_first) return;
    for (const auto& [id, take, frame] : cuts()) {
      if (take.exact && frame == at->frame && (!at->output || take.changes.contains(*at->output)))
        cancelled.insert(id);
    }
  }

  void commit() {
    const FrameNumber captured = tick + kColdFrames;
    for (const auto& [id, output] : state.outputs) {
      aired[{id, tick}] = on_air(id, tick);
      sent.insert({on_air(id, captured), captured});
      for (const Previewed& preview : output.previews) {
        if (preview.until > tick) sent.insert({preview.source, captured});
      }
    }
    ++tick;
  }

  History() {
    for (FrameNumber frame = tick; frame < tick + kColdFrames; ++frame) {
      for (const int number : {1, 2, 3}) sent.insert({camera(number), frame});
    }
    for (int steps = *rc::gen::inRange(0, 150); steps > 0; --steps) {
      pressed.push_back(judged(*rc::gen::element<std::string>("anna", "ben", "carl"), any_action()));
      if (draw(0, 9) > 0) deliver(pressed.back());
      if (draw(0, 3) == 0) deliver(pressed.at(draw(0, static_cast<int>(pressed.size()) - 1)));
      for (int pause = *rc::gen::element(0, 0, 0, 1, 1, 2, 6, 14); pause > 0; --pause) commit();
    }
    for (int rest = 0; rest < 100; ++rest) commit();
  }

  /// Acknowledged takes that were not cancelled, in the order of pressing.
  std::vector<std::tuple<CommandId, Take, FrameNumber>> cuts() const {
    std::vector<std::tuple<CommandId, Take, FrameNumber>> found;
    for (const JudgedCommand& command : pressed) {
      const auto answer = first_answers.find(key_of(command.command));
      const auto* take = std::get_if<Take>(&command.command.action);
      if (take != nullptr && answer != first_answers.end() && answer->second.result == Result::kAck &&
          !cancelled.contains(command.command.id)) {
        found.emplace_back(command.command.id, *take, answer->second.frame);
        for (auto& [output, cameras] : std::get<Take>(found.back()).changes) {
          if (cameras.empty()) cameras = stood.at(answer->first).at(output);
        }
      }
    }
    return found;
  }
};

RC_GTEST_PROP(Machine, AirsExactlyWhatItAcknowledged, ()) {
  const History history;
  std::map<Id, std::map<FrameNumber, Id>> promised{
      {kOut1, {{0, camera(1)}}}, {kOut2, {{0, camera(2)}}}, {kOut3, {{0, camera(3)}}}};
  for (const auto& [id, take, frame] : history.cuts()) {
    RC_ASSERT(take.not_before <= frame && frame <= take.not_after);
    for (const auto& [output, cameras] : take.changes)
      RC_ASSERT(promised[output].emplace(frame, cameras[0]).second);
  }
  for (const auto& [place, shown] : history.aired) {
    RC_ASSERT(std::prev(promised[place.first].upper_bound(place.second))->second == shown);
  }
}

RC_GTEST_PROP(Machine, KeepsEachSendersOrderOnAnOutput, ()) {
  std::map<std::pair<std::string, Id>, FrameNumber> last;
  for (const auto& [id, take, frame] : History().cuts()) {
    if (take.exact) continue;
    for (const auto& change : take.changes)
      RC_ASSERT(std::exchange(last[{id.sender, change.first}], frame) < frame);
  }
}

RC_GTEST_PROP(Machine, AirsOnlyFramesThatWereAskedForBeforeTheirCapture, ()) {
  const History history;
  for (const auto& [place, shown] : history.aired) RC_ASSERT(history.sent.contains({shown, place.second}));
}

RC_GTEST_PROP(Machine, GoesOnAlikeFromAnEncodedState, ()) {
  History history;
  Machine copy;
  copy.state = decode<ScheduleState>(encode(history.state)).value();
  copy.tick = history.tick;
  const JudgedCommand next = history.judged("anna", history.any_action());
  RC_ASSERT(history.apply(next) == copy.apply(next));
  RC_ASSERT(encode(history.state) == encode(copy.state));
}

}  // namespace
}  // namespace framelock
