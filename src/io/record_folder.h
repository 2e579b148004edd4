#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <mutex>

#include "io/patient_saver.h"
#include "node/records.h"

namespace framelock {

/// Records as a file each, for what seldom changes. Unlike a router's store it takes no room in advance, and
/// a disk that is full, hung or read-only keeps no node from running. A damaged record counts as missing.
class RecordFolder final : public Records {
 public:
  /// The folder is made by the first save.
  explicit RecordFolder(std::filesystem::path folder);
  /// One record, without the others being read.
  static std::optional<Buffer> read(const std::filesystem::path& folder, std::string_view name);

  /// When it was last put. The earliest time if it is missing.
  static std::filesystem::file_time_type saved_at(const std::filesystem::path& folder, std::string_view name);

  std::optional<Buffer> get(std::string_view name) const override;
  std::vector<std::string> names(std::string_view prefix) const override;
  void put(std::string name, std::optional<Buffer> value, std::function<void()> done) override;

  /// From now on, a file that is lost (io/kept_file.h) is written again. Only the process that runs the node
  /// may call it, since another's records would be stale.
  void keep_files();
  /// Saves that are under way go on, but their `done` is never called. For a node that ends before they do.
  void forget_callers();

  /// As PatientSaver's.
  bool wait(Duration patience) { return saver_.wait(patience); }
  void finish() { saver_.finish(); }
  std::string trouble() const { return saver_.trouble(); }

 private:
  struct Waiting {
    RecordSave save;
    std::function<void()> done;
  };

  void save_waiting();
  void watch(const std::string& name);
  void save_again(const std::string& name);

  std::filesystem::path folder_;
  mutable std::mutex mutex_;
  RecordTable records_;
  std::deque<Waiting> waiting_;
  std::atomic<bool> keeps_files_ = false;
  PatientSaver saver_;
};

}  // namespace framelock
