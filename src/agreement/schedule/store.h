// What a member keeps on disk. io/store.h is the real disk, and a simulator needs only a `Stored`.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "node/records.h"
#include "node/status.h"
#include "schedule/papers.h"
#include "schedule/view.h"
#include "wire/bytes.h"
#include "wire/id.h"

namespace framelock {
class AsRunDisk;
}

namespace framelock::schedule {

/// One step on disk, which happens whole or not at all.
struct Save {
  Papers papers;
  std::optional<Buffer> snapshot;  ///< An encoded Ledger. It replaces the last, and all ticks before these.
  std::vector<Buffer> ticks;       ///< Encoded CommittedTicks, to go after those already there.
  bool is_copy = false;            ///< Only a disk sets it.
};

/// All that the saves so far add up to. The default value is an empty disk.
struct Stored {
  Papers papers;
  Buffer snapshot;
  std::vector<Buffer> ticks;
  /// The files were copied here from elsewhere, and no member has saved in this schedule since.
  bool is_copy = false;

  void add(const Save& save) {
    papers = save.papers;
    is_copy = save.is_copy;
    if (save.snapshot) {
      snapshot = *save.snapshot;
      ticks.clear();
    }
    ticks.insert(ticks.end(), save.ticks.begin(), save.ticks.end());
  }

  /// The one save that an empty disk needs to hold this.
  Save whole() const {
    return {papers, snapshot.empty() ? std::nullopt : std::optional(snapshot), ticks, is_copy};
  }

  bool operator==(const Stored&) const = default;
};

/// One router's disk, for all its productions.
class Store : public Records {
 public:
  /// With the saves that still wait.
  virtual Stored load(Id production) = 0;
  /// Whether it can prove that it has lost no save since that schedule last ran on it.
  virtual bool is_as_left(Id /*production*/) const { return false; }
  /// Returns at once. `done` is called later, on any thread, when a power cut can no longer undo the save.
  /// A save that fails is tried again until it succeeds, so `done` may outlive the member that asked.
  virtual void save(Id production, Save save, std::function<void()> done) = 0;
  virtual AsRunDisk& as_run() = 0;
  virtual void add_status(Status& status) const = 0;
};

}  // namespace framelock::schedule
