#pragma once

#include "router/router.h"
#include "show/show_file.h"
#include "show/shows.h"
#include "studio.h"
#include "support/as_run.h"

namespace framelock::sim {

inline constexpr Duration kDay = 24h;
inline const std::array<std::string, 3> kRouters{"a/r1", "a/r2", "a/r3"};

inline MemoryLog& log_of(Studio& studio, const std::string& router) {
  return studio.cluster.disk(id_of(router)).contents.log;
}

/// What a search of that router's disk alone would give.
inline std::vector<AsRun> rows_of(Studio& studio, const std::string& router) {
  return log_of(studio, router).read({.newest_first = false, .most = 1'000'000}).entries;
}

/// Rows from before a schedule began give its outputs a notice, which this leaves out.
inline std::vector<AsRun> cuts_of(Studio& studio, const std::string& router) {
  std::vector<AsRun> cuts = rows_of(studio, router);
  std::erase_if(cuts, std::mem_fn(&AsRun::is_notice));
  return cuts;
}

/// The schedule keeps its last rows until it has changed twice, some seconds apart.
inline void let_schedule_forget(Studio& studio) {
  for (const bool locked : {true, false}) {
    studio.press(Lock{kOutput, locked});
    studio.world.run_for(3500ms);
  }
}

/// As an older release stored them.
inline std::vector<AsRun> give_rows(Studio& studio, std::span<const std::string> routers,
                                    std::vector<AsRun> rows) {
  rows = migration::number_old_rows(std::move(rows));
  for (const std::string& router : routers) {
    for (const AsRun& row : rows) log_of(studio, router).add(row);
  }
  return rows;
}

inline AsRunResult fetch(Studio& studio, const AsRunQuery& query, bool partial = false) {
  return studio.ask<AsRunResult>("b", [&](Desk& desk, MonoTime now, auto done) {
    desk.fetch_as_run(now, {query, {}, partial}, done);
  });
}

/// 30 days, with a busy hour and a production that has left the show.
inline std::vector<AsRun> give_history(Studio& studio) {
  const ShowTime now = studio.world.now();
  std::vector<AsRun> history;
  history.reserve(2530);
  for (int day = 0; day < 30; ++day) history.push_back(cut_at(now - 1min - day * kDay));
  for (int cut = 0; cut < 2500; ++cut) history.push_back(cut_at(now - 3 * kDay + cut * 20ms, "gone/out1"));
  return give_rows(studio, kRouters, std::move(history));
}

inline Disk& disk_of(Studio& studio, const std::string& router) { return studio.cluster.disk(id_of(router)); }

/// As when schedule.db is deleted.
inline void keep_only_the_log(Disk::Contents& disk) { disk = {.log = disk.log}; }

/// A schedule that none of its routers has begins afresh, as if by an order.
inline void start(Studio& studio, const std::string& router, const ShowPtr& show) {
  const ShowPtr& version = studio.as_version(show);
  Disk& disk = found_eras(disk_of(studio, router), *version, id_of(router));
  disk.contents.records.put(std::string(kVersionRecord), encode(studio.cluster.engineer().first_version()));
  if (version->version == 1) return studio.cluster.start(id_of(router));
  studio.cluster.machine(id_of(router)).start<Router>(version, disk);
}

/// No order has come before a schedule that `start` begins afresh, so a desk would speak against it. Call it
/// while the desk is off.
inline void forget_schedules(Disk& desks) {
  for (const char* record : {"show/seats", "show/answered"}) desks.contents.records.put(record, std::nullopt);
}

inline void let_desks_forget(Studio& studio) {
  for (const char* desk : {"a/desk", "b/desk"}) {
    studio.cluster.stop(id_of(desk));
    forget_schedules(disk_of(studio, desk));
    studio.cluster.start(id_of(desk));
  }
}

/// Its store was founded apart, as a rehearsal's or a trial's is.
inline void start_in_another_show(Studio& studio, const std::string& node) {
  Engineer other(99, studio.cluster.engineer().first_version().file.text);
  disk_of(studio, node).contents.records.put(std::string(kVersionRecord), encode(other.first_version()));
  studio.cluster.start(id_of(node));
}

/// They lose power together, and come back on healthy disks.
inline void restart(Studio& studio, std::span<const std::string> routers, const ShowPtr& show) {
  for (const std::string& router : routers) {
    studio.cluster.machine(id_of(router)).kill();
    Disk& disk = disk_of(studio, router);
    disk.crash();
    disk.holds_up_log = disk.holds_up_reads = disk.holds_up_schedules = false;
  }
  studio.world.run_for(1s);
  for (const std::string& router : routers) start(studio, router, show);
  studio.world.run_for(5s);
}

inline void reload(Studio& studio, const ShowPtr& show) {
  for (const auto& [id, node] : show->nodes)
    studio.cluster.machine(id).node()->reload(studio.as_version(show));
  studio.world.run_for(3s);
}

inline ShowPtr with_text_changed(const Studio& studio, std::string_view from, std::string_view to) {
  return parse_show(replaced(studio.staging.show_text(studio.staging.opening()), from, to));
}

inline double metric(Studio& studio, const std::string& router, std::string_view name) {
  Machine& machine = studio.cluster.machine(id_of(router));
  const Status status = machine.node()->status(machine.now());
  const auto found = std::ranges::find(status.metrics, name, &Metric::name);
  return found != status.metrics.end() ? found->value : -1;
}

inline void kill(Studio& studio, const std::string& router) {
  studio.cluster.machine(id_of(router)).kill();
  disk_of(studio, router).crash();
}

inline void stop_in_order(Studio& studio, std::span<const std::string> routers) {
  for (const std::string& router : routers) {
    Machine& machine = studio.cluster.machine(id_of(router));
    dynamic_cast<Router&>(*machine.node()).close();
    // Its store writes what is waiting, and has nobody left to tell.
    machine.pause();
    studio.world.run_for(50ms);
    kill(studio, router);
  }
}

/// Returns the moment that the manual says to go on to the next.
inline void replace_disk(Studio& studio, const std::string& router, const ShowPtr& show) {
  kill(studio, router);
  disk_of(studio, router).contents = {};
  disk_of(studio, router).holds_up_log = false;
  start(studio, router, show);
  studio.world.run_for(1ms);
  const auto is_done = [&] {
    return metric(studio, router, "as_run_copying") == 0 && metric(studio, router, "schedule_votes") == 1;
  };
  for (int looks = 0; looks < 600 && !is_done(); ++looks) studio.world.run_for(50ms);
  EXPECT_TRUE(is_done()) << router;
}

}  // namespace framelock::sim
