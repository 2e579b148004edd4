#include "io/store.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "io/copy_marker.h"
#include "io/cores.h"
#include "io/priority.h"
#include "io/pulse_file.h"
#include "show/read_failure.h"

namespace framelock {
namespace {

constexpr Duration kRetryWait = 200ms;
/// A disk that hangs gives no error. A save that has taken this long counts as failing.
constexpr Duration kHungAfter = 3s;

/// Two processes on one disk would each count it as theirs. The kernel drops the lock when its holder dies.
Descriptor lock_directory(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  Descriptor lock(checked(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), directory.string()));
  const std::string what = directory.string() + ": cannot lock this store";
  const int result = ::flock(lock.get(), LOCK_EX | LOCK_NB);
  if (result != 0 && errno == EWOULDBLOCK)
    throw std::runtime_error(fmt::format("{}: another router is using this store", directory.string()));
  checked(result, what);
  return lock;
}

}  // namespace

SqliteStore::SqliteStore(const std::filesystem::path& directory, const Platform& platform, const Show& show,
                         const std::filesystem::path& boot_notes)
    : path_(directory / kStoreFileName),
      corrupt_path_(directory / "schedule.db.corrupt"),
      platform_(platform),
      lock_(lock_directory(directory)) {
  const std::filesystem::path as_run_folder = directory / "as-run";
  try {
    read_patiently([&] {
      file_.emplace(path_).migrate(show, as_run_folder);
      saved_records_ = file_->read_named();
      contents_ = file_->read();
    });
  } catch (const ReadFailure& error) {
    throw std::runtime_error(
        fmt::format("{}: {}. The file is left as it is. If the disk cannot be mended, give the router an "
                    "empty store, and it will rejoin from its peers",
                    path_.string(), error.what()));
  } catch (const CorruptStore& error) {
    saved_records_ = {};
    set_aside(error.what());
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path_.string(), error.what()));
  }
  records_ = saved_records_;
  look_for_marker();
  if (!boot_notes.empty()) boot_note_.emplace(boot_notes, directory, records_.get(kSerialRecord));
  as_run_.emplace(as_run_folder, platform_);
  writer_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  set_urgency(Urgency::kRouting, writer_.native_handle());
  keep_to_disk_core(writer_.native_handle());
}

/// What it finds reaches the disk with the first save, and with the new marker. Until then, another start
/// would find the same.
void SqliteStore::look_for_marker() {
  const std::optional<Buffer> marker = records_.get(kMarkerRecord);
  if (!marker || has_marker(path_.parent_path(), *marker)) return;
  spdlog::warn("{} is a copy of a store, or has been restored from one", path_.parent_path().string());
  // The router may have run on long after the copy was made.
  PulseFile(path_.parent_path()).remove();
  for (auto& [production, stored] : contents_) stored.is_copy = true;
  for (const std::string& name : records_.names(kOriginalsRecords)) SqliteStore::put(name, std::nullopt, {});
  rewrite_ = true;
}

void SqliteStore::set_aside(std::string_view cause) {
  file_.reset();
  std::error_code ignored;  // If the file stays, the next write finds it corrupt again.
  std::filesystem::remove(path_.string() + "-wal", ignored);
  std::filesystem::rename(path_, corrupt_path_, ignored);
  rewrite_ = true;
  const std::scoped_lock lock(mutex_);
  corruption_ = fmt::format(
      "The store was corrupt ({}), so the router began a new one. The old file is {}: delete it to clear "
      "this alarm.",
      cause, corrupt_path_.string());
  spdlog::error("{}", corruption_);
}

/// The folder may have gone with the last file, and another router may be using the one that is there now.
void SqliteStore::begin_new_file() {
  lock_ = {};
  lock_ = lock_directory(path_.parent_path());
  if (std::filesystem::exists(path_) && !std::filesystem::is_empty(path_))
    set_aside("another program has changed it");
  rewrite_ = true;
  file_.emplace(path_);
}

bool SqliteStore::has_lost_a_file() {
  return (file_ && file_->is_lost()) || (marker_ && !has_marker(path_.parent_path(), *marker_));
}

schedule::Stored SqliteStore::load(Id production) {
  const std::scoped_lock lock(mutex_);
  const auto found = contents_.find(production);
  schedule::Stored stored = found == contents_.end() ? schedule::Stored{} : found->second;
  for (const Waiting& waiting : waiting_) {
    if (waiting.save && waiting.production == production) stored.add(*waiting.save);
  }
  return stored;
}

bool SqliteStore::is_as_left(Id production) const {
  const std::scoped_lock lock(mutex_);
  return boot_note_ && boot_note_->vouches_for(production);
}

void SqliteStore::save(Id production, schedule::Save save, std::function<void()> done) {
  enqueue({.production = production,
           .save = std::make_shared<const schedule::Save>(std::move(save)),
           .done = std::move(done)});
}

std::optional<Buffer> SqliteStore::get(std::string_view name) const {
  const std::scoped_lock lock(mutex_);
  return records_.get(name);
}

std::vector<std::string> SqliteStore::names(std::string_view prefix) const {
  const std::scoped_lock lock(mutex_);
  return records_.names(prefix);
}

void SqliteStore::put(std::string name, std::optional<Buffer> value, std::function<void()> done) {
  enqueue({.record = std::make_shared<const RecordSave>(RecordSave{std::move(name), std::move(value)}),
           .done = std::move(done)});
}

void SqliteStore::enqueue(Waiting waiting) {
  // A record may be large, and the control thread needs the lock for each save.
  std::optional<Buffer> copy = waiting.record ? waiting.record->value : std::nullopt;
  const std::scoped_lock lock(mutex_);
  if (waiting.record) records_.put(waiting.record->name, std::move(copy));
  waiting_.push_back(std::move(waiting));
  changed_.notify_one();
}

void SqliteStore::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto has_work = [&] { return !waiting_.empty() || !failure_.empty(); };
  for (bool is_last_round = false; !is_last_round;) {
    bool must_save = changed_.wait_for(lock, stop, kLookAtFilesEvery, has_work);
    is_last_round = stop.stop_requested();
    if (!must_save) {
      lock.unlock();
      must_save = has_lost_a_file();
      lock.lock();
    }
    if (must_save) save_waiting(lock);
    if (!failure_.empty()) changed_.wait_for(lock, stop, kRetryWait, [] { return false; });
  }
}

void SqliteStore::save_waiting(std::unique_lock<std::mutex>& lock) {
  const std::deque<Waiting> saves = waiting_;  // All that are waiting share one sync.
  const MonoTime began = platform_.now();
  syncing_since_ = began;
  lock.unlock();
  const std::string failure = write(saves);
  lock.lock();
  syncing_since_.reset();
  if (std::exchange(failure_, failure) != failure && !failure.empty()) {
    spdlog::error("{}: {}", path_.string(), failure);
  }
  if (!failure.empty()) {
    ++failures_;
    return;
  }
  ++syncs_;
  last_sync_ = platform_.now() - began;
  std::set<Id> running;
  for (const Waiting& saved : saves) {
    waiting_.pop_front();
    if (saved.save) contents_[saved.production].add(*saved.save);
    // A member saves a ledger only once it has joined.
    if (saved.save && saved.save->snapshot) running.insert(saved.production);
  }
  if (boot_note_) boot_note_->count_commit(running);
  lock.unlock();
  for (const Waiting& saved : saves) {
    if (saved.record) saved_records_.put(saved.record->name, saved.record->value);
    if (saved.done) saved.done();
  }
  lock.lock();
}

std::string SqliteStore::write(const std::deque<Waiting>& saves) try {
  platform_.before_sync();
  if (file_ && file_->is_lost()) {
    spdlog::error("{}, so the router writes it again", LostFile(path_).what());
    file_.reset();
  }
  if (!file_) begin_new_file();
  if (!marker_ || has_lost_a_file()) marker_ = make_marker(path_.parent_path());
  const bool is_marker_new = marker_ && marker_ != saved_records_.get(kMarkerRecord);
  file_->begin();
  if (rewrite_) {
    for (const auto& [production, stored] : contents_) file_->add(production, stored.whole());
    for (const auto& [name, value] : saved_records_.entries()) file_->add({name, value});
  }
  if (is_marker_new) file_->add({std::string(kMarkerRecord), marker_});
  if (boot_note_) file_->add({std::string(kSerialRecord), boot_note_->next_serial()});
  for (const Waiting& waiting : saves)
    waiting.save ? file_->add(waiting.production, *waiting.save) : file_->add(*waiting.record);
  file_->commit();
  rewrite_ = false;
  if (is_marker_new) {
    saved_records_.put(std::string(kMarkerRecord), marker_);
    remove_other_markers(path_.parent_path(), *marker_);
  }
  return {};
} catch (const CorruptStore& error) {
  set_aside(error.what());
  return error.what();
} catch (const std::runtime_error& error) {
  return error.what();
}

void SqliteStore::add_status(Status& status) const {
  as_run_->add_status(status);
  const std::scoped_lock lock(mutex_);
  std::error_code ignored;
  if (!corruption_.empty() && std::filesystem::exists(corrupt_path_, ignored)) {
    status.alarm("store_corrupt", path_.string(), corruption_);
  }
  status.add("store_syncs_total", {}, static_cast<double>(syncs_));
  status.add("store_failures_total", {}, static_cast<double>(failures_));
  status.add("store_sync_seconds", {}, to_seconds(last_sync_));
  if (!failure_.empty()) {
    status.alarm(
        "store_failing", path_.string(),
        fmt::format("Saving fails ({}), and is being tried again. Until it works, answers rest on the "
                    "other two disks, and no other router can rejoin.",
                    failure_));
  } else if (syncing_since_ && platform_.now() - *syncing_since_ >= kHungAfter) {
    status.alarm("store_failing", path_.string(),
                 "A save has not ended, so the disk may have hung. Until it ends, answers rest on the other "
                 "two disks.");
  }
}

}  // namespace framelock
