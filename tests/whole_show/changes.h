// For tests that change the studio's show, or stop and start its nodes.
#pragma once

#include "show/shows.h"
#include "whole_show/studio.h"

namespace framelock::sim {
inline namespace changes {

using Names = std::vector<std::string>;
inline const Names kRouters{"a/r1", "a/r2", "a/r3"};

inline Machine& machine_of(const Studio& studio, const std::string& name) {
  return studio.cluster.machine(id_of(name));
}

inline std::uint64_t version_at(const Studio& studio, const std::string& node) {
  return machine_of(studio, node).node()->show().version;
}

/// The text of the file that a node has in force.
inline std::string text_at(const Studio& studio, const std::string& node = "a/desk") {
  return machine_of(studio, node).node()->version()->file.text;
}

inline std::string without_camera(const std::string& text, int camera) {
  const std::string name = fmt::format("\"cam{}\"", camera);
  std::string edited = text.find("," + name) < text.find(name) ? replaced(text, "," + name, "")
                                                               : replaced(text, name + ",", "");
  return camera == 1 ? replaced(edited, "[\"v1/cam1\"]", "[\"v1/cam4\"]") : edited;
}

inline std::string with_camera(const std::string& text, int camera) {
  const std::size_t end = text.find(']', text.find("cameras = ["));
  return std::string(text).insert(end, fmt::format(",\"cam{}\"", camera));
}

/// Returns at once. The answer is set when it comes.
inline std::shared_ptr<std::optional<ApplyAnswer>> begin_apply(Studio& studio, const std::string& text,
                                                               Insistence insistence = Insistence::kAsk,
                                                               const std::string& through = "a/desk") {
  auto answer = std::make_shared<std::optional<ApplyAnswer>>();
  studio.cluster.apply(id_of(through), text, insistence,
                       [answer](const ApplyAnswer& given) { *answer = given; });
  return answer;
}

inline ApplyAnswer await(Studio& studio, const std::shared_ptr<std::optional<ApplyAnswer>>& answer) {
  studio.world.run_until([&] { return answer->has_value(); }, 1min);
  return answer->value();
}

/// Also lets the version reach the nodes that are in touch.
inline ApplyAnswer apply_text(Studio& studio, const std::string& text,
                              Insistence insistence = Insistence::kAsk,
                              const std::string& through = "a/desk") {
  ApplyAnswer answer = await(studio, begin_apply(studio, text, insistence, through));
  studio.world.run_for(600ms);
  return answer;
}

inline void stop(Studio& studio, const Names& nodes) {
  for (const std::string& node : nodes) studio.cluster.stop(id_of(node));
}

inline void start(Studio& studio, const Names& nodes) {
  for (const std::string& node : nodes) studio.cluster.start(id_of(node));
}

inline void restart(Studio& studio, const Names& nodes = kRouters) {
  stop(studio, nodes);
  studio.world.run_for(1s);
  start(studio, nodes);
  studio.world.run_for(4s);
}

inline void isolate(Studio& studio, const Names& nodes, Duration lasts) {
  NetworkEvent event{.kind = NetworkEvent::Kind::kIsolate, .lasts = lasts};
  for (const std::string& node : nodes) event.nodes.push_back(id_of(node));
  studio.world.impair(event);
}

/// The texts of a node's alarms of that kind.
inline std::string alarms(const Studio& studio, const std::string& node, std::string_view kind) {
  Machine& machine = machine_of(studio, node);
  std::string texts;
  for (const Alarm& alarm : machine.node()->status(machine.now()).alarms)
    texts += alarm.kind == kind ? alarm.text : "";
  return texts;
}

/// How many of an output's frames from `first` on its receiver has had to repeat.
inline std::int64_t repeats_from(const Studio& studio, FrameNumber first, Id output = kOutput,
                                 const std::string& receiver = "a/receiver") {
  return std::ranges::count_if(studio.record.streams.at({output, id_of(receiver)}).rows,
                               [&](const drill::Row& row) { return row.frame >= first && !row.picture; });
}

inline FrameNumber book(Studio& studio, const Changes& changes, Duration ahead = 1h) {
  const FrameNumber frame = studio.leaving_in(ahead);
  EXPECT_EQ(studio.press(Take{changes, frame, frame, true}).result, Result::kAck);
  return frame;
}

}  // namespace changes
}  // namespace framelock::sim
