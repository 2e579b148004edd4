// What is left to an ffmpeg that reads a stranger's stream, in case that stream takes it over.
#pragma once

#include <linux/filter.h>

#include <vector>

#include "io/descriptor.h"

namespace framelock::sidecar {

/// It may compute, use its pipes, and read programs and libraries. It can write no file, open no socket, and
/// reach no other process. This needs no privilege.
class Confinement {
 public:
  /// `program` is looked for on PATH.
  explicit Confinement(const std::string& program);

  /// False on a kernel with no Landlock, where it can still read what its user can.
  bool hides_files() const { return static_cast<bool>(files_); }
  /// Binds the calling thread, and all that it runs, for good. It makes nothing but system calls.
  bool enter() const;

 private:
  Descriptor files_;
  std::vector<sock_filter> calls_;
};

}  // namespace framelock::sidecar
