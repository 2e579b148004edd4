#include "desk/api/stall_queue.h"

#include <iterator>
#include <utility>

namespace framelock {
namespace {

/// Of two commands of one sender. Arrivals are not compared: several segments on one connection are all dated
/// from the start of the stall, however late they came.
bool is_known_to_be_older(const Press& one, const Press& other) {
  if (one.sequence && other.sequence) return *one.sequence < *other.sequence;
  return one.pressed_frame && other.pressed_frame && *one.pressed_frame < *other.pressed_frame;
}

}  // namespace

void StallQueue::add(Entry entry) {
  const Press& press = entry.press;
  auto place = entries_.end();
  for (auto at = entries_.end(); at != entries_.begin();) {
    const Press& held = (--at)->press;
    if (press.connection != 0 && held.connection == press.connection) break;
    if (held.sender != press.sender) continue;
    if (is_known_to_be_older(held, press)) break;
    if (is_known_to_be_older(press, held)) place = at;
  }
  if (place - entries_.begin() < due_) ++due_;
  entries_.insert(place, std::move(entry));
}

std::vector<StallQueue::Entry> StallQueue::beat(MonoTime now) {
  follows_stall_ = is_late(now);
  last_beat_ = now;
  // A thread that is always late still sends on those that have waited for a whole beat.
  const auto end = follows_stall_ ? entries_.begin() + due_ : entries_.end();
  std::vector<Entry> sent(std::make_move_iterator(entries_.begin()), std::make_move_iterator(end));
  entries_.erase(entries_.begin(), end);
  due_ = std::ssize(entries_);
  return sent;
}

}  // namespace framelock
