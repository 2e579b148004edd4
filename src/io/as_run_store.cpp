#include "io/as_run_store.h"

#include <spdlog/spdlog.h>

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRetryWait = 1s;
/// 30 days take two hours.
constexpr Duration kScrubEvery = 10s;
/// Whoever asked asks again.
constexpr int kMaxReadsWaiting = 64;
/// The alarm comes this much before the log stops, which is a day and a half at 400 cuts a minute.
constexpr std::uintmax_t kWarningBytes = 48 << 20;

}  // namespace

AsRunStore::AsRunStore(const fs::path& folder, const Platform& platform, std::uintmax_t room_bytes)
    : folder_(folder), platform_(platform), room_bytes_(room_bytes) {
  look_at_folder();
  thread_.post([this] { add_waiting(); });
  thread_.every(kRetryWait, [this] { add_waiting(); });
  thread_.every(kLookAtFilesEvery, [this] { attempt([&] { folder_.look_for_losses(); }); });
  thread_.every(kScrubEvery, [this] { attempt([&] { folder_.scrub(); }); });
  thread_.start();
}

void AsRunStore::add(std::vector<AsRun> entries, std::function<void()> done) {
  thread_.post([this, entries = std::move(entries), done = std::move(done)]() mutable {
    waiting_.emplace_back(std::move(entries), std::move(done));
    add_waiting();
  });
}

void AsRunStore::read(AsRunQuery query, std::function<void(AsRunPage)> done) {
  post_read([this, query = std::move(query), done = std::move(done)] { done(folder_.read(query)); });
}

void AsRunStore::read_range(RowRange range, std::function<void(std::vector<AsRun>)> done) {
  post_read([this, range, done = std::move(done)] { done(folder_.read_range(range)); });
}

void AsRunStore::refile(VolumeId volume, WindBack wind_back, VolumeId previous) {
  post_read([=, this] {
    require_room();
    folder_.refile(volume, wind_back, previous);
  });
}

void AsRunStore::mark_inherited(ShowTime day) {
  thread_.post([this, day] { attempt([&] { folder_.mark_inherited(day); }); });
}

void AsRunStore::expire_a_day(ShowTime before, Inherited inherited, std::set<ShowTime> spared,
                              std::function<void(Holdings)> done) {
  thread_.post([=, this] { attempt([&] { done(folder_.expire_a_day(before, inherited, spared)); }); });
}

void AsRunStore::post_read(std::function<void()> read) {
  if (reads_waiting_ >= kMaxReadsWaiting) {
    ++reads_refused_;
    return;
  }
  ++reads_waiting_;
  thread_.post([this, read = std::move(read)] {
    attempt(read);
    --reads_waiting_;
  });
}

std::string AsRunStore::attempt(const std::function<void()>& work) try {
  work();
  publish_holdings();
  return {};
} catch (const std::runtime_error& error) {
  if (std::exchange(last_logged_, error.what()) != error.what())
    spdlog::error("as-run log: {}", error.what());
  publish_holdings();
  look_at_folder();
  return error.what();
}

void AsRunStore::require_room() const {
  if (fs::space(folder_.path().parent_path()).available < room_bytes_)
    throw std::runtime_error(fmt::format("the disk has under {} MiB free", room_bytes_ >> 20));
}

void AsRunStore::publish_holdings() {
  if (std::exchange(published_, folder_.changes()) != published_) holdings_.publish(folder_.holdings());
}

void AsRunStore::add_waiting() {
  failure_ = attempt([&] {
    if (!is_surveyed_) {
      folder_.survey();
      publish_holdings();
      is_surveyed_ = true;
    }
    for (; !waiting_.empty(); waiting_.pop_front()) {
      require_room();
      platform_.before_sync();
      folder_.add(waiting_.front().first);
      publish_holdings();
      waiting_.front().second();
    }
  });
  look_at_folder();
}

void AsRunStore::look_at_folder() {
  Health health{failure_};
  std::error_code gone;
  for (fs::directory_iterator file(folder_.path(), gone); file != fs::directory_iterator();
       file.increment(gone)) {
    if (file->path().extension() == ".corrupt") health.corrupt_file = file->path();
    if (file->path().extension() == ".unreadable") health.unreadable_file = file->path();
    if (const auto bytes = file->file_size(gone); !gone) health.bytes += bytes;
  }
  health.is_low = fs::space(folder_.path().parent_path(), gone).available < room_bytes_ + kWarningBytes;
  health_.publish(std::move(health));
}

void AsRunStore::add_status(Status& status) const {
  const auto health = health_.get();
  status.add("as_run_bytes", {}, static_cast<double>(health->bytes));
  status.add("store_reads_refused_total", {}, static_cast<double>(reads_refused_));
  if (!health->corrupt_file.empty()) {
    status.alarm(
        "store_corrupt", folder_.path(),
        fmt::format("A day of the as-run log was corrupt, so the router takes it again from the others. "
                    "The old file is {}: delete it to clear this alarm.",
                    health->corrupt_file));
  }
  if (!health->unreadable_file.empty()) {
    status.alarm(
        "as_run_failing", health->unreadable_file,
        "This day of the as-run log cannot be read, so the router takes it again from the others. "
        "The file is taken back once it can be read. Delete it only if the log is whole without it.");
  }
  if (!health->failure.empty()) {
    status.alarm(
        "as_run_failing", folder_.path(),
        fmt::format("The as-run log cannot be written ({}). New cuts wait beside the schedules, and the "
                    "log catches up when it can.",
                    health->failure));
  } else if (health->is_low) {
    status.alarm("as_run_failing", folder_.path(),
                 fmt::format("The disk has under {} MiB free, and the as-run log stops at {} MiB.",
                             (room_bytes_ + kWarningBytes) >> 20, room_bytes_ >> 20));
  }
}

}  // namespace framelock
