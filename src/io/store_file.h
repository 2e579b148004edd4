#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <stdexcept>

#include "schedule/store.h"

struct sqlite3;

namespace framelock {

/// Covers the tables, and the encoding of rosters, ledgers, ticks and cuts. tests/store/fixtures has a store
/// of each.
inline constexpr int kStoreVersion = 1;
/// The file takes its space in steps of this, and gives none back. One holds three productions with full
/// as-run logs.
inline constexpr int kStoreStepBytes = 8 << 20;

struct CorruptStore : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The SQLite file under a store. Every failure is an exception.
class StoreFile {
 public:
  /// Throws if the file has a version that this program does not know.
  explicit StoreFile(const std::filesystem::path& path);

  /// Checks every record of the schedules.
  std::map<Id, schedule::Stored> read();
  /// The newest first.
  std::vector<AsRun> read_log(Id production, const AsRunQuery& query);

  /// Saves between these two reach the disk together, or not at all.
  void begin();
  void add(Id production, const schedule::Save& save);
  void log(Id production, const std::vector<AsRun>& cuts);
  void commit();

 private:
  void execute(const std::string& sql);
  void put(Id production, std::int64_t position, Bytes bytes);

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  bool has_tables_ = false;
  bool is_writing_ = false;                 ///< Still set at the next `begin` if a commit failed.
  std::map<Id, std::int64_t> log_lengths_;  ///< Of those that have been counted since one last did.
};

}  // namespace framelock
