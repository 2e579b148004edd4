#pragma once

#include <deque>

#include "schedule/store.h"
#include "sim/world.h"

namespace framelock::sim {

/// A router's disk. Like the real store, it syncs all waiting saves together.
class Disk final : public schedule::Store {
 public:
  using Contents = std::map<Id, schedule::Stored>;

  Disk(World& world, std::uint64_t seed) : world_(world), chance_(seed) {}

  schedule::Stored load(Id production) override;
  void save(Id production, schedule::Save save, std::function<void()> done) override;
  void add_status(Status& /*status*/) const override {}

  /// Its machine has died. The sync that was under way may or may not have happened, and the rest are lost.
  void crash();

  Contents contents;
  Duration slower{};
  int full = 0;  ///< No sync succeeds unless this is zero.

 private:
  struct Waiting {
    Id production{};
    schedule::Save save;
    std::function<void()> done;
    bool abandoned = false;
  };

  void begin_sync();
  void end_sync();

  World& world_;
  Chance chance_;
  std::deque<Waiting> waiting_;
  std::size_t syncing_ = 0;
  std::uint64_t crashes_ = 0;
};

}  // namespace framelock::sim
