// One seeded show, on the nodes' own code. Operators cut and search while routers, disks and the power fail.
#include "history.h"
#include "router/router.h"
#include "whole_show/studio.h"

namespace as_run_sim {
namespace {

using namespace framelock;
using sim::Disk;

constexpr int kFaults = 8;
const std::array<Id, 3> kRouters{id_of("a/r1"), id_of("a/r2"), id_of("a/r3")};

std::vector<Row> rows_of(const std::vector<AsRun>& log) {
  std::vector<Row> rows;
  rows.reserve(log.size());
  for (const AsRun& row : log)
    rows.push_back({row.frame(), row.sources.at(0).name, row.id.sender, row.unsure_from(), row.is_off_air});
  return rows;
}

class Play {
 public:
  explicit Play(std::uint64_t seed) : chance_(Chance::bits_at(seed, 0)), is_reckless_(seed % 3 == 0) {}

  History run() {
    work_for(3s);
    for (int fault = 0; fault < kFaults; ++fault) {
      for (std::size_t each = 0; each < kRouters.size(); ++each) {
        if (chance_.happens(0.3)) backups_.at(each) = disk(kRouters.at(each)).contents;
      }
      fail();
      work_for(up_to(4s));
    }
    finish();
    return std::move(history_);
  }

 private:
  Duration up_to(Duration most) { return from_ms(chance_.share() * to_seconds(most) * 1000); }
  Id any_router() { return kRouters.at(chance_.below(3)); }
  Disk& disk(Id router) const { return studio_.cluster.disk(router); }
  sim::Machine& machine(Id router) const { return studio_.cluster.machine(router); }

  double metric(Id router, std::string_view name) const {
    const Status status = machine(router).node()->status(machine(router).now());
    const auto found = std::ranges::find(status.metrics, name, &Metric::name);
    return found != status.metrics.end() ? found->value : -1;
  }
  bool are_all(std::string_view name, double value) const {
    return std::ranges::all_of(kRouters, [&](Id router) { return metric(router, name) == value; });
  }

  void kill(Id router) const {
    machine(router).kill();
    Disk& its = disk(router);
    its.crash();
    its.holds_up_log = its.holds_up_reads = its.holds_up_schedules = false;
  }
  void start(Id router) { studio_.cluster.start(router); }

  void take() {
    const std::string sender = fmt::format("take{}", history_.takes.size());
    const int camera = 1 + static_cast<int>(chance_.below(4));
    const bool is_booking = chance_.happens(0.3);
    const FrameNumber frame = studio_.leaving_in(500ms + up_to(6s));
    history_.takes[sender] = {fmt::format("v1/cam{}", camera), is_booking};
    const Press press{.operator_name = "anna",
                      .sender = sender,
                      .sequence = 1,
                      .production = sim::kHome,
                      .action = is_booking ? framelock::Take{sim::to(camera), frame, frame, true}
                                           : framelock::Take{sim::to(camera)}};
    studio_.desk().post([=, this](MonoTime now) {
      studio_.desk().submit(now, press, [=, this](const Answer& answer) {
        Take& made = history_.takes.at(sender);
        made.is_acknowledged = answer.result == Result::kAck;
        made.is_refused = answer.result == Result::kRefused;
        made.frame = answer.frame;
      });
    });
  }

  /// The answer may come much later.
  void search(Frame first, Frame last) {
    ++searching_;
    const Frame owed_until = studio_.leaving_in(-2100ms);
    const AsRunQuery query{.search = {.first_frame = first, .last_frame = last},
                           .newest_first = chance_.happens(0.5),
                           .most = 100'000};
    studio_.desk("b").post([=, this](MonoTime now) {
      studio_.desk("b").fetch_as_run(now, {query}, [=, this](const AsRunResult& log) {
        --searching_;
        history_.is_whole_at_the_end = log.failure.empty();
        history_.doubts += log.failure.empty() ? 0 : 1;
        if (log.failure.empty()) history_.searches.push_back({first, last, owed_until, rows_of(log.cuts)});
      });
    });
  }

  void work_for(Duration time) {
    for (const ShowTime end = studio_.world.now() + time; studio_.world.now() < end;) {
      if (chance_.happens(0.5)) take();
      if (chance_.happens(0.15)) search(0, kForever);
      if (const Frame first = studio_.leaving_in(-up_to(30s)); chance_.happens(0.3))
        search(first, first + static_cast<Frame>(chance_.below(400)));
      studio_.world.run_for(std::min(up_to(400ms) + 1ms, end - studio_.world.now()));
    }
  }

  /// As the manual says to, before the next disk is touched.
  void settle() {
    for (int looks = 0; looks < 60 && !(are_all("as_run_copying", 0) && are_all("schedule_votes", 1));
         ++looks)
      work_for(1s);
    work_for(500ms);
  }

  void fail() {
    switch (chance_.below(8)) {
      case 0:
        return cut_power(3);
      case 1:
        return cut_power(1 + chance_.below(2));
      case 2:
        return hang_disks();
      case 3:
        return lose_disk();
      case 4:
        return lose_logs();
      case 5:
        return pause();
      case 6:
        return fill_disks();
      default:
        return hide_the_best_logs();
    }
  }

  /// They come back one at a time.
  void cut_power(std::size_t routers) {
    const std::size_t first = chance_.below(3);
    const auto nth = [&](std::size_t count) { return kRouters.at((first + count) % 3); };
    for (std::size_t each = 0; each < routers; ++each) kill(nth(each));
    const Frame dark_from = studio_.leaving_in(500ms);
    for (std::size_t each = 0; each < routers; ++each) {
      work_for(up_to(5s));
      if (routers == 3 && each == 0) history_.outages.emplace_back(dark_from, studio_.leaving_in(0s));
      start(nth(each));
    }
    // The next may come before the new generation has got far.
    if (chance_.happens(0.3)) studio_.world.run_for(up_to(1s));
  }

  /// Only a power cut frees them.
  void hang_disks() {
    const bool hangs_schedules = chance_.happens(0.5);
    for (const Id router : kRouters) {
      disk(router).holds_up_log = chance_.happens(0.7);
      disk(router).holds_up_schedules = hangs_schedules && chance_.happens(0.7);
    }
    work_for(up_to(8s));
    cut_power(3);
  }

  void lose_disk() {
    settle();
    const std::size_t place = chance_.below(3);
    const Id router = kRouters.at(place);
    kill(router);
    work_for(up_to(6s));
    disk(router).contents = chance_.happens(0.5) ? Disk::Contents() : backups_.at(place);
    start(router);
    settle();
  }

  /// Only the log's own files are lost, or put back. A reckless play does not wait for them to be copied.
  void lose_logs() {
    if (!is_reckless_) settle();
    history_.has_kept_every_row &= !is_reckless_;
    for (std::size_t left = is_reckless_ ? 1 + chance_.below(3) : 1, place = chance_.below(3); left > 0;
         --left) {
      const Id router = kRouters.at(++place % 3);
      if (chance_.happens(0.3)) {
        disk(router).lose_day(day_of(studio_.world.now()));
        continue;
      }
      kill(router);
      disk(router).contents.log = chance_.happens(0.5) ? MemoryLog() : backups_.at(place % 3).log;
      start(router);
    }
    work_for(500ms);
    if (!is_reckless_) settle();
  }

  void pause() {
    const Id router = any_router();
    machine(router).pause();
    work_for(up_to(8s));
    machine(router).resume();
  }

  void fill_disks() {
    for (const Id router : kRouters) disk(router).full = chance_.happens(0.6) ? 1 : 0;
    work_for(up_to(6s));
    for (const Id router : kRouters) disk(router).full = 0;
  }

  /// One router misses some cuts, and is then the only one whose log can be read.
  void hide_the_best_logs() {
    const Id behind = any_router();
    kill(behind);
    work_for(2s + up_to(6s));
    for (const Id router : kRouters) disk(router).holds_up_reads = router != behind;
    start(behind);
    work_for(3s);
    studio_.world.run_until([&] { return searching_ == 0; }, 20s);
    for (const Id router : kRouters) disk(router).holds_up_reads = false;
  }

  void finish() {
    studio_.world.run_for(45s);
    search(0, kForever);
    studio_.world.run_until([&] { return searching_ == 0; }, 20s);
    history_.has_stopped_copying = are_all("as_run_copying", 0);
    for (const Id router : kRouters)
      history_.routers_logs.push_back(rows_of(disk(router).contents.log.read({.most = 100'000}).entries));
    const drill::Stream& stream = studio_.record.streams.at({sim::kOutput, id_of("a/receiver")});
    for (const drill::Row& row : stream.rows) {
      if (row.picture && !row.withdrawn)
        history_.aired[row.frame] = studio_.show->name_of(stream.layers_of(row)[0].camera);
    }
  }

  History history_;
  sim::Studio studio_;
  Chance chance_;
  bool is_reckless_;
  std::array<Disk::Contents, 3> backups_;
  int searching_ = 0;
};

}  // namespace

History play(std::uint64_t seed) { return Play(seed).run(); }

}  // namespace as_run_sim
