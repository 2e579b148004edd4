#pragma once

#include <map>
#include <set>

#include "io/as_run_folder.h"
#include "schedule/ledger.h"
#include "schedule/store.h"
#include "show/show.h"

namespace framelock {

/// Covers the tables, the files of the as-run log, and the encoding of all that is in them.
/// tests/store/fixtures has a store of each released one. It also covers the rules of the state machine,
/// since stored ticks are replayed. A new rule needs no migration if it applies only to entries that ask for
/// it.
inline constexpr int kStoreVersion = 8;
inline constexpr std::string_view kStoreFileName = "schedule.db";
/// The file takes its space in steps of this, and gives none back.
inline constexpr int kStoreStepBytes = 8 << 20;
/// The part of its log that saves of the usual size go round in.
inline constexpr int kStoreLogBytes = 1 << 20;

/// The SQLite file of a router's schedules. Every failure is an exception.
class StoreFile {
 public:
  /// Throws if the file has a version that this program does not know.
  explicit StoreFile(const std::filesystem::path& path);

  /// Nothing has ever been saved in it.
  bool is_new() const { return version_ == 0; }
  bool is_lost() { return database_.is_lost(); }
  /// Checks every record.
  std::map<Id, schedule::Stored> read();
  RecordTable read_named();
  /// Those of its schedules, if its format is before 5 (io/store_keys.h).
  std::set<Id> old_keys();
  /// The schedule that each of the show's productions ran last, if release 1.0.0 wrote the file.
  std::map<Id, schedule::Ledger> first_releases_ledgers(const Show& show);

  /// Saves between these two reach the disk together, or not at all. An older file must be migrated first.
  void begin();
  void add(Id production, const schedule::Save& save);
  void add(const RecordSave& save);
  void commit();

  /// Brings an older file up to date. The as-run log of format 1 goes to `folder`, with the names that `show`
  /// has.
  void migrate(const Show& show, const std::filesystem::path& folder);

 private:
  void migrate_from_format5();
  void migrate_from_format6_or_7();
  void make_tables();
  /// By production, in the order of their positions.
  std::map<Id, std::vector<Buffer>> read_records();
  void put(Id production, std::int64_t position, Bytes bytes);

  Database database_;
  std::int64_t version_ = 0;  ///< Zero until it has its table.
  bool is_log_laid_out_ = false;
  bool has_committed_ = false;  ///< The last transaction that this object began.
};

/// SQLite checks its own structure, but not what is in it.
std::int64_t record_checksum(Id production, std::int64_t position, Bytes bytes);

}  // namespace framelock
