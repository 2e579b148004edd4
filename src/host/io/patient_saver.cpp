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
  // If no thread can be started, the save waits for the next, and `trouble` tells of it.
  if (!thread_.joinable())
    run_or_fail_alone([this] { thread_ = std::jthread(std::bind_front(&PatientSaver::run, this)); });
  changed_.notify_all();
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
    waiting_.empty() ? changed_.wait(lock, stop, has_news) : changed_.wait_for(lock, stop, kRetry, has_news);
    is_last_round = stop.stop_requested();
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
