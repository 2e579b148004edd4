#pragma once

#include <atomic>
#include <deque>

#include "io/as_run_folder.h"
#include "io/platform.h"
#include "io/service_thread.h"
#include "node/channel.h"
#include "node/status.h"

namespace framelock {

/// The log stops growing when the disk has less than this free, which leaves the schedules room for one more
/// step of their file, and for its journal.
inline constexpr std::uintmax_t kScheduleRoomBytes = 16 << 20;

/// The as-run log's real disk. It has a thread of its own, so that no answer waits behind a search.
class AsRunStore final : public AsRunDisk {
 public:
  AsRunStore(const std::filesystem::path& folder, const Platform& platform,
             std::uintmax_t room_bytes = kScheduleRoomBytes);

  std::shared_ptr<const DiskHoldings> holdings() const override {
    return is_surveyed_ ? holdings_.get() : nullptr;
  }
  void add(std::vector<AsRun> entries, std::function<void()> done) override;
  void read(AsRunQuery query, std::function<void(AsRunPage)> done) override;
  void read_range(RowRange range, std::function<void(std::vector<AsRun>)> done) override;
  void refile(VolumeId volume, WindBack wind_back, VolumeId previous) override;
  void mark_inherited(ShowTime day) override;
  void expire_a_day(ShowTime before, Inherited inherited, std::set<ShowTime> spared,
                    std::function<void(Holdings)> done) override;
  /// Any thread may call it.
  void add_status(Status& status) const;

 private:
  struct Health {
    std::string failure;          ///< Why adding fails.
    std::string corrupt_file;     ///< One of those that have been set aside.
    std::string unreadable_file;  ///< Likewise.
    std::uintmax_t bytes = 0;
    bool is_low = false;  ///< Adding will soon fail for want of room.
  };

  void post_read(std::function<void()> read);
  /// Returns why it failed, or nothing.
  std::string attempt(const std::function<void()>& work);
  void require_room() const;
  void add_waiting();
  void publish_holdings();
  void look_at_folder();

  AsRunFolder folder_;
  const Platform& platform_;
  std::uintmax_t room_bytes_;
  std::deque<std::pair<std::vector<AsRun>, std::function<void()>>> waiting_;
  std::string failure_;
  std::string last_logged_;
  std::optional<std::uint64_t> published_;  ///< As of so many of the folder's changes.

  Latest<DiskHoldings> holdings_;
  std::atomic<bool> is_surveyed_ = false;
  Latest<Health> health_;
  std::atomic<int> reads_waiting_ = 0;
  std::atomic<std::uint64_t> reads_refused_ = 0;
  ServiceThread thread_;
};

}  // namespace framelock
