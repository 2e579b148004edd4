#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "drill/file/drill_file.h"
#include "sim/show/founding.h"
#include "sim/show/sim_cluster.h"

namespace framelock::sim {

inline const Id kHome = id_of("home");
inline const Id kOutput = id_of("home/out1");

inline Changes to(int camera) { return {{kOutput, {id_of(fmt::format("v1/cam{}", camera))}}}; }

/// A production in hub a, with a venue and a second desk 40 ms away. Its output starts on camera 1.
struct Studio {
  drill::Drill drill;
  drill::Staging staging{drill};
  ShowPtr show = staging.whole_show(staging.opening());
  World world{staging.network()};
  drill::Record record;
  bool is_founded = true;
  SimCluster cluster{drill, staging, world, record, is_founded};
  ShowPtr handed = cluster.engineer().read(cluster.engineer().first_version());
  std::uint64_t handed_file = show->digest;

  explicit Studio(const std::string& events = "", const std::string& more_productions = "", double mbps = 0.1,
                  int sound_channels = 0, const std::string& more_venues = "", const std::string& links = "",
                  int routers = 3, bool founded = true)
      : Studio(drill::parse_drill(
                   fmt::format("video = {{ mbps = {}, sound_channels = {} }}", mbps, sound_channels) + R"(
          venue = [{ name = "v1", cameras = 4 })" +
                   more_venues + R"(]
          hub = [{ name = "a", routers = )" +
                   std::to_string(routers) + R"( }, { name = "b", routers = 0 }]
          network = { delay_ms = 40, loss = 0 }
          production = [{ name = "home", outputs = 1 })" +
                   more_productions + "]\nevent = [" + events + "]\nlink = [" + links + "]"),
               founded) {}

  /// Any drill that has a production "home".
  explicit Studio(drill::Drill played, bool founded = true) : drill(std::move(played)), is_founded(founded) {
    spdlog::set_level(spdlog::level::off);
    world.run_for(2s);
    cluster.start_events();
  }

  /// For a test that hands nodes a file itself, with no catalogue: the file as a version, which is a new one
  /// unless it is the last that was handed out. A production that no disk has begins afresh, as if by an
  /// order.
  const ShowPtr& as_version(const ShowPtr& file) {
    if (std::exchange(handed_file, file->digest) == file->digest) return handed;
    Show next = *file;
    next.id = handed->id;
    next.version = handed->version + 1;
    for (const auto& [id, node] : show->nodes) {
      if (node.role == Role::kRouter) found_eras(cluster.disk(id), next, id);
    }
    return handed = std::make_shared<const Show>(std::move(next));
  }

  Desk& desk(const std::string& hub = "a") const { return *cluster.desk(id_of(hub + "/desk")); }
  FrameNumber leaving_in(Duration wait) const {
    return show->productions.at(kHome).first_due_from(show->rate, world.now() + wait);
  }

  /// Makes a call on a desk's control thread, and runs the world until its callback.
  template <class Reply, class Call>
  Reply ask(const std::string& hub, Call call) {
    std::optional<Reply> reply;
    desk(hub).post(
        [&](MonoTime now) { call(desk(hub), now, [&](const Reply& given) { reply.emplace(given); }); });
    world.run_until([&] { return reply.has_value(); }, 1min);
    return reply.value();
  }
  Answer submit(const Press& press, const std::string& hub = "a") {
    return ask<Answer>(hub, [&](Desk& desk, MonoTime now, auto done) { desk.submit(now, press, done); });
  }
  Answer press(Action action, const std::string& name = "anna") {
    return submit({.operator_name = name, .sender = name, .production = kHome, .action = std::move(action)});
  }
  Watched view(const std::string& hub = "a") {
    return ask<Views>(hub, [](Desk& desk, MonoTime now, auto done) { desk.watch_all(now, done); }).at(kHome);
  }
  Statuses statuses() {
    return *ask<std::shared_ptr<const Statuses>>(
        "a", [](Desk& desk, MonoTime now, auto done) { desk.gather_status(now, done); });
  }
  std::optional<std::vector<AsRun>> as_run(FrameNumber from, std::size_t most) {
    auto log = ask<AsRunResult>("b", [&](Desk& desk, MonoTime now, auto done) {
      desk.fetch_as_run(now, {{.search = {show->rate.capture(from)}, .most = most}}, done);
    });
    return !log.failure.empty() ? std::nullopt : std::optional(std::move(log.cuts));
  }

  /// What the receiver hands on as this frame.
  std::string shown(FrameNumber frame) {
    world.run_until(show->productions.at(kHome).due(show->rate, frame) + 100ms);
    const drill::Stream& stream = record.streams.at({kOutput, id_of("a/receiver")});
    const auto row = std::ranges::find(stream.rows, frame, &drill::Row::frame);
    return row != stream.rows.end() && row->picture ? show->name_of(stream.layers_of(*row)[0].camera)
                                                    : "nothing";
  }
};

}  // namespace framelock::sim
