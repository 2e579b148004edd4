#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "io/kept_file.h"

namespace framelock {

/// Saves small files on a thread of its own, so that a hung disk holds nobody up. It tries again until each
/// is saved, and can tell when one must be saved again.
class PatientSaver {
 public:
  ~PatientSaver() { finish(); }

  /// It throws if it fails.
  using Save = std::function<void()>;

  /// Replaces any save of `what` that has yet to succeed.
  void save(const std::string& what, Save save);
  /// Takes the file as it is now. If it is lost (io/kept_file.h), `on_loss` is called once, on the saver's
  /// thread. An empty one ends the watch.
  void watch(const std::filesystem::path& file, std::function<void()> on_loss);
  /// Gives up any save of `what`.
  void forget(const std::string& what) {
    save(what, [] {});
  }
  /// Returns true once every save has been tried, or false after `patience`.
  bool wait(Duration patience);
  /// Tries once more what is left, and ends the thread. So does the destructor.
  void finish();
  /// What is not saved, and why. Empty while the disk keeps up. Any thread may ask.
  std::string trouble() const;
  /// The same, of one save.
  std::string trouble(const std::string& what) const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Waiting {
    std::shared_ptr<const Save> save;
    Clock::time_point since = Clock::now();
    bool is_tried = false;
    std::string failure;
  };

  struct Watched {
    KeptFile file;
    std::function<void()> on_loss;
  };

  void start();
  void look_for_losses(std::unique_lock<std::mutex>& lock);
  static std::string trouble_of(const std::string& what, const Waiting& waiting);
  bool are_all_tried() const;
  void run(const std::stop_token& stop);

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<std::string, Waiting> waiting_;
  std::map<std::filesystem::path, std::shared_ptr<Watched>> watched_;
  Clock::time_point next_look_ = Clock::now() + kLookAtFilesEvery;
  bool has_thread_ = false;
  std::jthread thread_;  ///< Started by the first save or watch.
};

}  // namespace framelock
