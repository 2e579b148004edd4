// Tells a store that is just as this machine's last process left it from one that has been put back since.
// Each commit counts up a serial in the store, and then in a file in memory, which no snapshot of a disk has.
// After a reboot that file is gone, and nothing is known.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "io/descriptor.h"
#include "wire/bytes.h"
#include "wire/id.h"

namespace framelock {

inline constexpr std::string_view kSerialRecord = "store/serial";
inline constexpr const char* kBootNotesFolder = "/dev/shm";

class BootNote {
 public:
  /// `serial` is the store's record. It vouches for nothing unless `folder` is in memory, and can be written.
  BootNote(const std::filesystem::path& folder, const std::filesystem::path& store,
           const std::optional<Buffer>& serial);

  /// Whether the store has lost no save since that schedule last ran on it.
  bool vouches_for(Id schedule) const { return content_.schedules.contains(schedule); }
  /// The record for the next commit.
  Buffer next_serial() const;
  /// Call it after that commit, before anyone is told of it. `running` are the schedules whose ledgers it
  /// saved.
  void count_commit(const std::set<Id>& running);

 private:
  struct Content {
    std::string boot;
    std::string store;
    std::uint64_t serial = 0;
    std::set<Id> schedules;
  };

  static std::optional<Content> read(const Descriptor& file);
  static void remove_notes_of_lost_stores(const std::filesystem::path& folder);
  void write();

  std::filesystem::path path_;
  Descriptor file_;
  Content content_;
};

}  // namespace framelock
