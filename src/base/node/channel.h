// The two ways in which a node's threads share anything.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

namespace framelock {

/// Items that any thread posts and one thread takes. The poster wakes the taker if it is urgent.
template <class T>
class Mailbox {
 public:
  void post(T item) {
    const std::scoped_lock lock(mutex_);
    items_.push_back(std::move(item));
    has_items_ = true;
  }
  std::vector<T> take() {
    if (!has_items_) return {};
    const std::scoped_lock lock(mutex_);
    has_items_ = false;
    std::vector<T> next;
    next.reserve(items_.size());
    return std::exchange(items_, std::move(next));
  }

 private:
  std::mutex mutex_;
  std::vector<T> items_;
  std::atomic<bool> has_items_ = false;
};

/// The newest version of a value that one thread publishes and any thread reads.
template <class T>
class Latest {
 public:
  void publish(T value) {
    auto fresh = std::make_shared<const T>(std::move(value));
    const std::scoped_lock lock(mutex_);
    value_.swap(fresh);
    newest_ = value_.get();
  }
  std::shared_ptr<const T> get() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }
  /// Takes no lock, so a reader may ask before each batch of packets.
  bool is_newest(const std::shared_ptr<const T>& copy) const { return copy.get() == newest_; }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const T> value_ = std::make_shared<const T>();
  std::atomic<const T*> newest_ = value_.get();
};

}  // namespace framelock
