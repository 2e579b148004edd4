#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "io/as_run_store.h"
#include "io/boot_note.h"
#include "io/descriptor.h"
#include "io/platform.h"
#include "io/store_file.h"

namespace framelock {

/// A router's real disk: a directory that no other process may use. The schedules and records are one SQLite
/// file, written by a thread of its own, and the as-run log is a folder beside it. Any thread may call it.
class SqliteStore final : public schedule::Store {
 public:
  /// Makes the directory if need be. Throws if it is locked, unreadable or of an unknown version. A corrupt
  /// file is set aside: at the start the schedules of `show` count as lost, and later they are written again
  /// from memory, as they are if the file is lost (io/kept_file.h). `show` also gives names to what an older
  /// format held. It keeps a BootNote in `boot_notes`, unless that is empty.
  SqliteStore(const std::filesystem::path& directory, const Platform& platform, const Show& show,
              const std::filesystem::path& boot_notes = {});

  schedule::Stored load(Id production) override;
  bool is_as_left(Id production) const override;
  void save(Id production, schedule::Save save, std::function<void()> done) override;
  std::optional<Buffer> get(std::string_view name) const override;
  std::vector<std::string> names(std::string_view prefix) const override;
  void put(std::string name, std::optional<Buffer> value, std::function<void()> done) override;
  AsRunDisk& as_run() override { return *as_run_; }
  void add_status(Status& status) const override;

 private:
  struct Waiting {
    Id production{};
    std::shared_ptr<const schedule::Save> save;  ///< It has this or `record`.
    std::shared_ptr<const RecordSave> record;
    std::function<void()> done;
  };

  void look_for_marker();
  void enqueue(Waiting waiting);
  void set_aside(std::string_view cause);
  void begin_new_file();
  bool has_lost_a_file();
  void run(const std::stop_token& stop);
  void save_waiting(std::unique_lock<std::mutex>& lock);
  /// Returns why it failed, or nothing.
  std::string write(const std::deque<Waiting>& saves);

  std::filesystem::path path_;
  std::filesystem::path corrupt_path_;
  const Platform& platform_;
  Descriptor lock_;
  std::optional<StoreFile> file_;
  bool rewrite_ = false;  ///< The file lacks some of `contents_` and `saved_records_`.
  RecordTable saved_records_;
  std::optional<Buffer> marker_;  ///< This process's own (io/copy_marker.h), once it has made one.

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<Id, schedule::Stored>
      contents_;         ///< As on disk, so a load never waits. Only the writer changes it.
  RecordTable records_;  ///< With the saves that still wait.
  std::deque<Waiting> waiting_;
  std::optional<BootNote> boot_note_;  ///< Only the writer changes it.
  std::string failure_;
  std::uint64_t syncs_ = 0;
  std::uint64_t failures_ = 0;
  Duration last_sync_{};
  std::optional<MonoTime> syncing_since_;
  std::string corruption_;  ///< What this process found wrong with a file.

  std::optional<AsRunStore> as_run_;  ///< Opened after any migration.
  std::jthread writer_;
};

}  // namespace framelock
