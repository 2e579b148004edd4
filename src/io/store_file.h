#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <stdexcept>

#include "schedule/store.h"

struct sqlite3;

namespace framelock {

/// Covers the table, and the encoding of rosters, ledgers and ticks. tests/store/fixtures has a store of
/// each.
inline constexpr int kStoreVersion = 1;

struct CorruptStore : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The SQLite file under a store. Every failure is an exception.
class StoreFile {
 public:
  /// Throws if the file has a version that this program does not know.
  explicit StoreFile(const std::filesystem::path& path);

  /// Checks every record.
  std::map<Id, schedule::Stored> read();

  /// Saves between these two reach the disk together, or not at all.
  void begin();
  void add(Id production, const schedule::Save& save);
  void commit();

 private:
  void execute(const std::string& sql);
  void put(Id production, std::int64_t position, Bytes bytes);

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  bool has_table_ = false;
};

}  // namespace framelock
