#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "io/descriptor.h"
#include "io/fault_layer.h"
#include "io/store_file.h"

namespace framelock {

/// A router's real disk: one SQLite file in a directory that no other process may use, written by a thread of
/// its own. Any thread may call it.
class SqliteStore final : public schedule::Store {
 public:
  /// Makes the directory if need be. Throws if it is locked, unreadable or of an unknown version. A corrupt
  /// file is set aside: at the start it counts as an empty disk, and later its schedules are written again
  /// from memory.
  SqliteStore(const std::filesystem::path& directory, FaultLayer faults);

  schedule::Stored load(Id production) override;
  void save(Id production, schedule::Save save, std::function<void()> done) override;
  void log(Id production, std::vector<AsRun> cuts, std::function<void()> done) override;
  void read_log(Id production, const AsRunQuery& query,
                std::function<void(std::vector<AsRun>)> done) override;
  void add_status(Status& status) const override;

 private:
  struct Waiting {
    Id production{};
    std::shared_ptr<const schedule::Save> save;  ///< Null if it has only cuts.
    std::shared_ptr<const std::vector<AsRun>> cuts;
    std::function<void()> done;
  };
  struct Read {
    Id production{};
    AsRunQuery query;
    std::function<void(std::vector<AsRun>)> done;
  };

  void set_aside(const CorruptStore& error);
  void run(const std::stop_token& stop);
  void save_waiting(std::unique_lock<std::mutex>& lock);
  void serve(const Read& read);
  /// Returns why it failed, or nothing.
  std::string write(const std::deque<Waiting>& saves);

  std::filesystem::path path_;
  std::filesystem::path corrupt_path_;
  FaultLayer faults_;
  Descriptor lock_;
  std::optional<StoreFile> file_;
  bool rewrite_ = false;  ///< The file is new, and lacks `contents_`.

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<Id, schedule::Stored>
      contents_;  ///< As on disk, so a load never waits. Only the writer changes it.
  std::deque<Waiting> waiting_;
  std::deque<Read> reads_;
  std::uint64_t reads_refused_ = 0;
  std::string failure_;
  std::uint64_t syncs_ = 0;
  std::uint64_t failures_ = 0;
  Duration last_sync_{};
  std::string corruption_;  ///< What this process found wrong with a file.

  std::jthread writer_;
};

}  // namespace framelock
