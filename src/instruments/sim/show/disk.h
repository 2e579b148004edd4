#pragma once

#include <deque>
#include <variant>

#include "as_run/disk.h"
#include "as_run/memory_log.h"
#include "schedule/store.h"
#include "sim/world.h"

namespace framelock::sim {

/// A router's disk. Like the real store, it syncs all waiting saves together.
class Disk final : public schedule::Store, public AsRunDisk {
 public:
  struct Contents {
    std::map<Id, schedule::Stored> schedules;
    MemoryLog log;
    std::set<ShowTime> inherited_days;
    RecordTable records;
  };

  Disk(World& world, std::uint64_t seed) : world_(world), chance_(seed) {}

  schedule::Stored load(Id production) override;
  bool is_as_left(Id /*production*/) const override { return has_boot_note; }
  void save(Id production, schedule::Save save, std::function<void()> done) override;
  std::optional<Buffer> get(std::string_view name) const override { return with_waiting().get(name); }
  std::vector<std::string> names(std::string_view prefix) const override {
    return with_waiting().names(prefix);
  }
  void put(std::string name, std::optional<Buffer> value, std::function<void()> done) override;
  AsRunDisk& as_run() override { return *this; }
  std::shared_ptr<const DiskHoldings> holdings() const override;
  void add(std::vector<AsRun> entries, std::function<void()> done) override;
  void read(AsRunQuery query, std::function<void(AsRunPage)> done) override;
  void read_range(RowRange range, std::function<void(std::vector<AsRun>)> done) override;
  void refile(VolumeId volume, WindBack wind_back, VolumeId previous) override;
  void mark_inherited(ShowTime day) override;
  void expire_a_day(ShowTime before, Inherited inherited, std::set<ShowTime> spared,
                    std::function<void(Holdings)> done) override;
  void add_status(Status& /*status*/) const override {}

  /// Its machine has died. The sync that was under way may or may not have happened, and the rest are lost.
  void crash();
  /// Its files are now a copy, and it can tell, as a real store can unless its disk was rolled back whole.
  void mark_as_copy();
  /// That day of its log is found to be corrupt.
  void lose_day(ShowTime day);

  Contents contents;
  bool has_boot_note = false;  ///< Its machine does not reboot, and nobody touches `contents`.
  Duration slower{};
  int full = 0;  ///< No sync succeeds unless this is zero.
  // The real store's two threads can fail apart. What these hold up stays so until the machine dies.
  bool holds_up_schedules = false;  ///< And records.
  bool holds_up_log = false;
  bool holds_up_reads = false;  ///< Of the log. They are dropped, as a busy disk drops them.

 private:
  struct Waiting {
    Id production{};
    std::variant<schedule::Save, RecordSave, std::vector<AsRun>> what;
    std::function<void()> done;
  };

  RecordTable with_waiting() const;
  std::vector<AsRun> remove(const std::function<bool(const AsRun&)>& is_to_go);
  void enqueue(Waiting waiting);
  void write(const Waiting& waiting);
  void begin_sync();
  void end_sync();

  World& world_;
  Chance chance_;
  std::deque<Waiting> waiting_;
  std::size_t syncing_ = 0;
  std::uint64_t crashes_ = 0;
  std::uint64_t losses_ = 0;
  mutable std::shared_ptr<const DiskHoldings> holdings_;
  mutable Holdings published_;  ///< Of `contents`, which a test may change, when `holdings_` was made.
};

}  // namespace framelock::sim
