// To flush a disk, Linux needs one of its own ordinary threads, on the core that asked and on the one that
// takes the disk's interrupts. Real-time threads that fill the machine shut those out for up to a second, and
// every answer waits. So on a large machine they keep off one core, and the store works there.
#pragma once

#include <pthread.h>

#include <istream>
#include <optional>
#include <vector>

namespace framelock {

/// A smaller machine cannot spare a core.
inline constexpr std::size_t kLeastCoresForDiskCore = 16;

/// Those that this process may use, in order.
std::vector<int> usable_cores();
/// Likewise, for the calling thread.
std::vector<int> own_cores();
void keep_to_cores(const std::vector<int>& cores, pthread_t thread);

/// The one of `cores` that has finished the most requests to disks, by the text of /proc/softirqs, or else
/// the last.
std::optional<int> choose_disk_core(const std::vector<int>& cores, std::istream& softirqs);

/// These do nothing on a machine that has no disk core.
void keep_off_disk_core(pthread_t thread = pthread_self());
void keep_to_disk_core(pthread_t thread);

}  // namespace framelock
