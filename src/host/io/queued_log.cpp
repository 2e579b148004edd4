#include "io/queued_log.h"

#include <spdlog/details/os.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>

#include "time/time.h"

namespace framelock {
namespace {

/// The wait at the end is counted in turns, so that a pause of the whole process does not use it up.
constexpr Duration kTurn = 10ms;
constexpr int kTurnsAtTheEnd = 200;

const char* colour_of(spdlog::level::level_enum level) {
  if (level >= spdlog::level::err) return "\033[31m\033[1m";
  return level == spdlog::level::warn ? "\033[33m\033[1m" : "\033[32m";
}

/// It goes round stdio, whose lock a hung write would hold against the exit. A line that fails is lost.
void write_line(int descriptor, std::string_view line) {
  while (!line.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(descriptor, line.data(), line.size()));
    if (written <= 0) return;
    line.remove_prefix(static_cast<std::size_t>(written));
  }
}

}  // namespace

class QueuedLog::Sink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  Sink(std::string name, int descriptor)
      : name_(std::move(name)),
        descriptor_(descriptor),
        has_colour_(isatty(descriptor) != 0 && spdlog::details::os::is_color_terminal()) {}

  void write_until_finished() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !lines_.empty() || is_finished_; });
      if (lines_.empty()) return;
      const std::string line = std::move(lines_.front());
      lines_.pop_front();
      lock.unlock();
      write_line(descriptor_, line);
      lock.lock();
      bytes_ -= line.size();
      if (lines_.empty() && dropped_ > 0) {
        const std::string text =
            fmt::format("{} lines were dropped, since the log took none", std::exchange(dropped_, 0));
        queue({name_, spdlog::level::warn, text});
      }
      if (bytes_ == 0) changed_.notify_all();
    }
  }

  /// Returns whether every line has been written.
  bool finish() {
    std::unique_lock lock(mutex_);
    is_finished_ = true;
    changed_.notify_all();
    for (int turn = 0; turn < kTurnsAtTheEnd && bytes_ > 0; ++turn) changed_.wait_for(lock, kTurn);
    return bytes_ == 0;
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (dropped_ > 0 || bytes_ >= kMostBytes) {
      ++dropped_;
    } else {
      queue(message);
    }
  }
  void flush_() override {}

  void queue(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t text;
    formatter_->format(message, text);
    std::string& line = lines_.emplace_back(text.data(), text.size());
    if (has_colour_) {
      line.insert(message.color_range_end, "\033[m");
      line.insert(message.color_range_start, colour_of(message.level));
    }
    bytes_ += line.size();
    changed_.notify_all();
  }

  std::string name_;
  int descriptor_;
  bool has_colour_;
  std::condition_variable changed_;
  std::deque<std::string> lines_;
  std::size_t bytes_ = 0;    ///< With the line that is being written.
  std::size_t dropped_ = 0;  ///< Since the last line that was queued.
  bool is_finished_ = false;
};

QueuedLog::QueuedLog(const std::string& name, int descriptor)
    : sink_(std::make_shared<Sink>(name, descriptor)),
      writer_([sink = sink_] { sink->write_until_finished(); }) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(name, sink_));
}

QueuedLog::~QueuedLog() {
  if (sink_->finish()) {
    writer_.join();
  } else {
    writer_.detach();
  }
}

void write_aside(int descriptor, std::string text) {
  std::thread(write_line, descriptor, std::move(text)).detach();
}

}  // namespace framelock
