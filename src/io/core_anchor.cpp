#include "io/core_anchor.h"

#include <algorithm>
#include <cerrno>
#include <span>
#include <utility>

namespace framelock {
namespace {

std::size_t bytes_of(std::span<const cpu_set_t> set) { return set.size_bytes(); }
bool get(std::span<cpu_set_t> set) { return sched_getaffinity(0, bytes_of(set), set.data()) == 0; }
bool keep_to(std::span<const cpu_set_t> set) { return sched_setaffinity(0, bytes_of(set), set.data()) == 0; }

}  // namespace

/// The kernel refuses a set with no room for every processor that the machine could have.
CoreAnchor::CoreAnchor() : allowed_(1) {
  constexpr std::size_t kMostSets = 64;
  while (!get(allowed_) && errno == EINVAL && allowed_.size() < kMostSets)
    allowed_.resize(2 * allowed_.size());
  held_ = found_ = allowed_;
}

void CoreAnchor::hold() {
  if (is_held_) return;
  const int core = sched_getcpu();
  if (core < 0 || !get(allowed_)) return;
  std::ranges::fill(held_, cpu_set_t{});
  CPU_SET_S(core, bytes_of(held_), held_.data());
  is_held_ = keep_to(held_);
}

void CoreAnchor::release() {
  if (std::exchange(is_held_, false) && get(found_) &&
      CPU_EQUAL_S(bytes_of(held_), held_.data(), found_.data()))
    keep_to(allowed_);
}

}  // namespace framelock
