#include "io/store.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "io/priority.h"

namespace framelock {
namespace {

constexpr Duration kRetryWait = 200ms;
/// A desk asks again.
constexpr std::size_t kMaxReadsWaiting = 256;

/// Two processes on one disk would each count it as theirs. The kernel drops the lock when its holder dies.
Descriptor lock_directory(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  Descriptor lock(checked(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), directory.string()));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format("{}: another router is using this store", directory.string()));
  }
  return lock;
}

}  // namespace

SqliteStore::SqliteStore(const std::filesystem::path& directory, FaultLayer faults)
    : path_(directory / "schedule.db"),
      corrupt_path_(directory / "schedule.db.corrupt"),
      faults_(std::move(faults)),
      lock_(lock_directory(directory)) {
  try {
    contents_ = file_.emplace(path_).read();
  } catch (const CorruptStore& error) {
    set_aside(error);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", path_.string(), error.what()));
  }
  writer_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  set_urgency(Urgency::kRouting, writer_.native_handle());
}

void SqliteStore::set_aside(const CorruptStore& error) {
  file_.reset();
  std::error_code ignored;  // If the file stays, the next write finds it corrupt again.
  std::filesystem::remove(path_.string() + "-wal", ignored);
  std::filesystem::rename(path_, corrupt_path_, ignored);
  rewrite_ = true;
  const std::scoped_lock lock(mutex_);
  corruption_ = fmt::format(
      "The store was corrupt ({}), so the router began a new one. The old file is {}: delete it to clear "
      "this alarm.",
      error.what(), corrupt_path_.string());
  spdlog::error("{}", corruption_);
}

schedule::Stored SqliteStore::load(Id production) {
  const std::scoped_lock lock(mutex_);
  const auto found = contents_.find(production);
  return found == contents_.end() ? schedule::Stored{} : found->second;
}

void SqliteStore::save(Id production, schedule::Save save, std::function<void()> done) {
  const std::scoped_lock lock(mutex_);
  waiting_.push_back(
      {production, std::make_shared<const schedule::Save>(std::move(save)), nullptr, std::move(done)});
  changed_.notify_one();
}

void SqliteStore::log(Id production, std::vector<AsRun> cuts, std::function<void()> done) {
  const std::scoped_lock lock(mutex_);
  waiting_.push_back(
      {production, nullptr, std::make_shared<const std::vector<AsRun>>(std::move(cuts)), std::move(done)});
  changed_.notify_one();
}

void SqliteStore::read_log(Id production, const AsRunQuery& query,
                           std::function<void(std::vector<AsRun>)> done) {
  const std::scoped_lock lock(mutex_);
  if (reads_.size() >= kMaxReadsWaiting) {
    ++reads_refused_;
    return;
  }
  reads_.push_back({production, query, std::move(done)});
  changed_.notify_one();
}

/// Answers wait for saves, so no more than one read comes between two syncs.
void SqliteStore::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !waiting_.empty() || !reads_.empty(); }) &&
         !stop.stop_requested()) {
    if (!waiting_.empty()) save_waiting(lock);
    if (reads_.empty()) {
      if (!failure_.empty()) changed_.wait_for(lock, stop, kRetryWait, [&] { return !reads_.empty(); });
      continue;
    }
    const Read read = std::move(reads_.front());
    reads_.pop_front();
    lock.unlock();
    serve(read);
    lock.lock();
  }
}

void SqliteStore::save_waiting(std::unique_lock<std::mutex>& lock) {
  const std::deque<Waiting> saves = waiting_;  // All that are waiting share one sync.
  lock.unlock();
  const MonoTime began = faults_.now();
  const std::string failure = write(saves);
  lock.lock();
  if (std::exchange(failure_, failure) != failure && !failure.empty()) {
    spdlog::error("{}: {}", path_.string(), failure);
  }
  if (!failure.empty()) {
    ++failures_;
    return;
  }
  ++syncs_;
  last_sync_ = faults_.now() - began;
  for (const Waiting& saved : saves) {
    waiting_.pop_front();
    if (saved.save) contents_[saved.production].add(*saved.save);
  }
  lock.unlock();
  for (const Waiting& saved : saves) saved.done();
  lock.lock();
}

/// A read that fails is not answered, so the desk does not take it for the start of the log.
void SqliteStore::serve(const Read& read) try {
  read.done(file_ ? file_->read_log(read.production, read.query) : std::vector<AsRun>());
} catch (const CorruptStore& error) {
  set_aside(error);
  log(read.production, {},
      [] {});  // The schedules must not wait for their next change to be on a disk again.
} catch (const std::runtime_error& error) {
  spdlog::error("{}: {}", path_.string(), error.what());
}

std::string SqliteStore::write(const std::deque<Waiting>& saves) try {
  if (faults_.faults().disk_full) return "database or disk is full";
  if (!file_) file_.emplace(path_);
  file_->begin();
  if (rewrite_) {
    for (const auto& [production, stored] : contents_) {
      file_->add(production, {stored.roster, stored.snapshot, stored.ticks});
    }
  }
  for (const Waiting& waiting : saves) {
    waiting.save ? file_->add(waiting.production, *waiting.save)
                 : file_->log(waiting.production, *waiting.cuts);
  }
  faults_.delay_sync();
  file_->commit();
  rewrite_ = false;
  return {};
} catch (const CorruptStore& error) {
  set_aside(error);
  return error.what();
} catch (const std::runtime_error& error) {
  return error.what();
}

void SqliteStore::add_status(Status& status) const {
  const std::scoped_lock lock(mutex_);
  std::error_code ignored;
  if (!corruption_.empty() && std::filesystem::exists(corrupt_path_, ignored)) {
    status.alarm("store_corrupt", path_.string(), corruption_);
  }
  status.add("store_syncs_total", {}, static_cast<double>(syncs_));
  status.add("store_failures_total", {}, static_cast<double>(failures_));
  status.add("store_reads_refused_total", {}, static_cast<double>(reads_refused_));
  status.add("store_sync_seconds", {}, to_seconds(last_sync_));
  if (!failure_.empty()) {
    status.alarm(
        "store_failing", path_.string(),
        fmt::format("Saving fails ({}), and is being tried again. Until it works, answers rest on the "
                    "other two disks, and no other router can rejoin.",
                    failure_));
  }
}

}  // namespace framelock
