// What a node keeps on disk, by name. io/store.h is the real disk, and sim/show/disk.h the simulated one.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/bytes.h"

namespace framelock {

/// Such a record is true only of the store that saved it. A copy may be of any age, so it drops them.
inline constexpr std::string_view kOriginalsRecords = "original/";

/// Names are "part/key", such as "show/version". Any thread may call it.
class Records {
 public:
  virtual ~Records() = default;

  /// With the saves that still wait. It never waits for the disk.
  virtual std::optional<Buffer> get(std::string_view name) const = 0;
  /// In order, and with the saves that still wait.
  virtual std::vector<std::string> names(std::string_view prefix) const = 0;
  /// Returns at once. No value erases the record. Saves, a schedule's too, reach the disk in the order asked.
  /// `done`, which may be empty, is called later, on any thread, when a power cut can no longer undo the
  /// save. A save that fails is tried again until it succeeds, so `done` may outlive whoever asked.
  virtual void put(std::string name, std::optional<Buffer> value, std::function<void()> done) = 0;
};

/// Records in memory, for a disk to keep its own in.
class RecordTable {
 public:
  using Entries = std::map<std::string, Buffer, std::less<>>;

  std::optional<Buffer> get(std::string_view name) const {
    const auto found = entries_.find(name);
    return found == entries_.end() ? std::nullopt : std::optional(found->second);
  }
  std::vector<std::string> names(std::string_view prefix) const {
    std::vector<std::string> names;
    for (auto at = entries_.lower_bound(prefix); at != entries_.end() && at->first.starts_with(prefix); ++at)
      names.push_back(at->first);
    return names;
  }
  void put(const std::string& name, std::optional<Buffer> value) {
    if (value) {
      entries_[name] = *std::move(value);
    } else {
      entries_.erase(name);
    }
  }
  const Entries& entries() const { return entries_; }

  bool operator==(const RecordTable&) const = default;

 private:
  Entries entries_;
};

/// For a node that keeps nothing once it has ended.
class VolatileRecords final : public Records {
 public:
  std::optional<Buffer> get(std::string_view name) const override { return table_.get(name); }
  std::vector<std::string> names(std::string_view prefix) const override { return table_.names(prefix); }
  void put(std::string name, std::optional<Buffer> value, std::function<void()> done) override {
    table_.put(name, std::move(value));
    if (done) done();
  }

 private:
  RecordTable table_;
};

/// One call of `put`, while it waits for the disk.
struct RecordSave {
  std::string name;
  std::optional<Buffer> value;
};

}  // namespace framelock
