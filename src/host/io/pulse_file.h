#pragma once

#include <filesystem>
#include <optional>

#include "time/time.h"

namespace framelock {

/// When a router was last running, in `pulse` in its store. After a power cut no other node can say.
class PulseFile {
 public:
  explicit PulseFile(const std::filesystem::path& store) : path_(store / "pulse") {}

  /// Empty if the file is missing or damaged.
  std::optional<ShowTime> read() const;
  /// Returns once it is on the disk. It is written in place, so a full disk takes it too. Throws if it fails.
  void write(ShowTime now) const;
  void remove() const;

 private:
  std::filesystem::path path_;
};

}  // namespace framelock
