#include "io/patient_saver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/fail_alone.h"

namespace framelock {
namespace {

constexpr Duration kRetry = 200ms;
constexpr Duration kHung = 5s;

std::string failure_of(const PatientSaver::Save& save) try {
  save();
  return "";
} catch (const std::exception& error) {
  return error.what();
}

}  // namespace

void PatientSaver::save(const std::string& what, Save save) {
  const std::scoped_lock lock(mutex_);
  Waiting& waiting = waiting_[what];
  waiting.save = std::make_shared<const Save>(std::move(save));
  waiting.is_tried = false;
  start();
  changed_.notify_all();
}

void PatientSaver::watch(const std::filesystem::path& file, std::function<void()> on_loss) {
  auto watched = on_loss ? std::make_shared<Watched>(Watched{KeptFile(file), std::move(on_loss)}) : nullptr;
  const std::scoped_lock lock(mutex_);
  watched_.erase(file);
  if (watched) watched_[file] = std::move(watched);
  start();
}

/// If no thread can be started, a save waits for the next, and `trouble` tells of it.
void PatientSaver::start() {
  if (has_thread_) return;
  run_or_fail_alone([this] { thread_ = std::jthread(std::bind_front(&PatientSaver::run, this)); });
  has_thread_ = thread_.joinable();
}

void PatientSaver::finish() {
  thread_.request_stop();
  if (thread_.joinable()) thread_.join();
  const std::scoped_lock lock(mutex_);
  has_thread_ = false;
}

void PatientSaver::look_for_losses(std::unique_lock<std::mutex>& lock) {
  next_look_ = Clock::now() + kLookAtFilesEvery;
  for (const auto all = watched_; const auto& [file, watched] : all) {
    lock.unlock();
    const bool is_lost = watched->file.is_lost();
    lock.lock();
    if (!is_lost || !watched_.contains(file) || watched_.at(file) != watched) continue;
    watched_.erase(file);
    lock.unlock();
    spdlog::warn("{}", LostFile(file).what());
    watched->on_loss();
    lock.lock();
  }
}

bool PatientSaver::wait(Duration patience) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, patience, [this] { return are_all_tried(); });
}

std::string PatientSaver::trouble() const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [what, waiting] : waiting_) {
    if (std::string trouble = trouble_of(what, waiting); !trouble.empty()) return trouble;
  }
  return "";
}

std::string PatientSaver::trouble(const std::string& what) const {
  const std::scoped_lock lock(mutex_);
  const auto found = waiting_.find(what);
  return found == waiting_.end() ? "" : trouble_of(what, found->second);
}

std::string PatientSaver::trouble_of(const std::string& what, const Waiting& waiting) {
  if (!waiting.failure.empty()) return what + " cannot be saved: " + waiting.failure;
  return Clock::now() > waiting.since + kHung ? what + " cannot be saved: the disk does not answer" : "";
}

bool PatientSaver::are_all_tried() const {
  return std::ranges::all_of(waiting_, [](const auto& entry) { return entry.second.is_tried; });
}

void PatientSaver::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  for (bool is_last_round = false; !is_last_round;) {
    const auto has_news = [this] { return !are_all_tried(); };
    changed_.wait_until(lock, stop, waiting_.empty() ? next_look_ : Clock::now() + kRetry, has_news);
    is_last_round = stop.stop_requested();
    if (Clock::now() >= next_look_) look_for_losses(lock);
    for (auto entry = waiting_.begin(); entry != waiting_.end();) {
      Waiting& waiting = entry->second;
      const auto save = waiting.save;
      lock.unlock();
      std::string failure = failure_of(*save);
      // Only this thread writes `failure`.
      if (!failure.empty() && waiting.failure.empty())
        spdlog::warn("{} cannot be saved: {}", entry->first, failure);
      lock.lock();
      waiting.failure = std::move(failure);
      waiting.is_tried = waiting.save == save;
      waiting.since = Clock::now();
      entry = waiting.is_tried && waiting.failure.empty() ? waiting_.erase(entry) : std::next(entry);
    }
    changed_.notify_all();
  }
}

}  // namespace framelock
