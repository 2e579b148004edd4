// A small drill, and the record that a perfect system would leave of it, for tests to spoil.
#pragma once

#include <gmock/gmock.h>

#include "drill/file/drill_file.h"
#include "drill/judge/judge.h"
#include "drill/plan/staging.h"
#include "drill/record/lines.h"

namespace framelock::drill {

inline const std::string kSmallDrill = R"(duration_s = 10
video = { mbps = 8 }
venue = [{ name = "v1", cameras = 4 }, { name = "v2", cameras = 4 }]
hub = [{ name = "london" }]
production = [{ name = "world", outputs = 2, layers = 2, survive = "router", carry = "all" }]
)";

class Stage : public testing::Test {
 protected:
  /// The first frame that is captured in the judged time. Tests count frames from it.
  static constexpr FrameNumber kZero = 89'955'000'000;
  static constexpr FrameNumber kFrames = 500;

  static ShowTime capture(FrameNumber frame) { return Rate().capture(kZero + frame); }
  static ShowTime due(FrameNumber frame) { return capture(frame) + 200ms; }
  static std::vector<Id> pair(int camera) {
    return {id_of(numbered("v1", "cam", camera)), id_of(numbered("v2", "cam", camera))};
  }

  /// Pressed 40 ms before the frame is due, and answered 10 ms later.
  Switch& take(const std::string& sender, FrameNumber frame, Changes changes, Result result = Result::kAck) {
    return record.switches.emplace_back(Switch{.sender = sender,
                                               .sequence = record.switches.size() + 1,
                                               .pressed = due(frame) - 40ms,
                                               .answered = due(frame) - 30ms,
                                               .changes = std::move(changes),
                                               .result = result,
                                               .frame = result == Result::kAck ? kZero + frame : 0});
  }

  void happen(EventKind kind, FrameNumber from, FrameNumber to, std::vector<Id> subjects,
              std::vector<Id> excuses = {}) {
    terms.incidents.push_back({kind, {capture(from), capture(to)}, std::move(subjects), std::move(excuses)});
  }

  /// Fills the record, through the nodes' own lines, with what the acknowledged switches so far call for.
  void air() {
    for (FrameNumber frame = -30; frame < kFrames + 30; ++frame) {
      for (const auto& [id, output] : show.outputs) air(output, frame);
      for (const auto& [id, camera] : show.cameras) write(r1, merged_line(camera.name, kZero + frame));
    }
  }

  StreamKey viewed(Id output) const { return {output, receiver}; }
  StreamKey copied(Id output, int replica = 0) const {
    return {output, receiver, show.outputs.at(output).replicas.at(replica)};
  }
  StreamKey sent(Id output, int replica = 0) const { return {output, {}, copied(output, replica).from}; }

  Row& row(const StreamKey& key, FrameNumber frame) {
    return *std::ranges::find(record.streams.at(key).rows, kZero + frame, &Row::frame);
  }
  Layer& layer(const StreamKey& key, FrameNumber frame, int index) {
    return record.streams.at(key).layers.at(row(key, frame).first_layer + index);
  }
  void drop(const StreamKey& key, FrameNumber from, FrameNumber to) {
    std::erase_if(record.streams.at(key).rows,
                  [&](const Row& row) { return row.frame >= kZero + from && row.frame < kZero + to; });
  }
  void repeat(Id output, FrameNumber from, FrameNumber to) {
    for (FrameNumber frame = from; frame < to; ++frame) row(viewed(output), frame).picture = false;
  }
  void show_on(const StreamKey& key, FrameNumber from, FrameNumber to, const std::vector<Id>& cameras) {
    for (FrameNumber frame = from; frame < to; ++frame) {
      for (const int index : {0, 1}) layer(key, frame, index).camera = cameras[index];
    }
  }
  void show_everywhere(Id output, FrameNumber from, FrameNumber to, const std::vector<Id>& cameras) {
    for (const StreamKey& key : {viewed(output), copied(output, 0), copied(output, 1)})
      show_on(key, from, to, cameras);
  }

  Verdict verdict() const {
    Record copy = record;
    return judge(show, terms, copy);
  }
  testing::AssertionResult passes() const {
    const Verdict found = verdict();
    return testing::AssertionResult(found.passed()) << found.to_string();
  }
  /// That check fails, in those words, and no other.
  testing::AssertionResult fails(Check check, std::string_view words) const {
    const Verdict found = verdict();
    const auto failed =
        std::ranges::count_if(found.checks, [](const Finding& each) { return each.failures > 0; });
    const bool worded = std::ranges::any_of(found.checks[check].examples, [&](const std::string& example) {
      return example.find(words) != std::string::npos;
    });
    return testing::AssertionResult(failed == 1 && worded && !found.passed()) << found.to_string();
  }

  const Id out1 = id_of("world/out1");
  const Id out2 = id_of("world/out2");
  const Id receiver = id_of("london/receiver");
  const Id r1 = id_of("london/r1");
  const Id r2 = id_of("london/r2");
  const Drill drill = parse_drill(kSmallDrill);
  Show show = *Staging(drill).whole_show(Lineup());
  Terms terms = Terms::of(drill, {capture(0), capture(kFrames)});
  Record record;

 private:
  void write(Id node, const std::string& line) {
    ASSERT_TRUE(record.add_line(show.nodes.at(node), line)) << line;
  }

  void air(const Output& output, FrameNumber frame) {
    std::vector<Id> cameras = output.initial;
    FrameNumber since = 0;
    for (const Switch& each : record.switches) {
      if (!each.changes.contains(output.id) || each.frame <= since || each.frame > kZero + frame) continue;
      since = each.frame;
      cameras = each.changes.at(output.id);
    }
    const Evidence picture{show.name_of(cameras[0]) + '+' + show.name_of(cameras[1]),
                           fmt::format("{0}+{0}", kZero + frame),
                           fmt::format("{0}+{0}", capture(frame).time_since_epoch().count())};
    for (const Id replica : output.replicas) {
      write(replica, sent_line(output.name, kZero + frame, true, due(frame) - 10ms));
      write(receiver,
            frame_line(show.name_of(replica), output.name, kZero + frame, &picture, due(frame) + 5ms));
    }
    write(receiver,
          frame_line("", output.name, kZero + frame, &picture, due(frame) + output.deliveries[0].window));
  }
};

}  // namespace framelock::drill
