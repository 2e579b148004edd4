#pragma once

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "time/time.h"

namespace framelock {

/// The running program's own file, from which it starts its other roles.
std::filesystem::path this_program();

/// A process that cannot outlive this object, or the thread that started it. It has a process group of its
/// own, so that Ctrl-C reaches only the parent, which stops its children in good order.
class Child {
 public:
  struct Wiring {
    std::array<int, 3> streams{-1, -1, -1};  ///< Its input, output and errors. -1 shares the parent's.
    std::string program;                     ///< If that is not the command's first word.
    int last_inherited = 0;  ///< It keeps descriptors up to this one, unless they are to close on exec.
    /// Runs in the child, and may make nothing but system calls. The program is run only if it succeeds.
    std::function<bool()> prepare;
  };

  /// `command` starts with the program, which is looked for on PATH. Its output is appended to `log`, or
  /// shares the parent's if that is empty. A program that cannot be run exits with status 127.
  explicit Child(const std::vector<std::string>& command, const std::filesystem::path& log = {},
                 int last_inherited = 0);
  Child(const Wiring& wiring, const std::vector<std::string>& command);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  /// Kills it.
  ~Child();

  pid_t pid() const { return pid_; }
  /// Does nothing once it has ended.
  void signal(int number);
  /// Empty while it runs. Then, as in a shell, its exit status, or 128 plus the signal that ended it.
  std::optional<int> status();
  /// The status, once it has ended or `patience` has run out.
  std::optional<int> wait(Duration patience);
  /// Sends SIGTERM, and SIGKILL if it is still running after `patience`. Returns the status.
  int stop(Duration patience = 3s);
  /// Kills it, and does not wait, here or in the destructor: a process cannot end while it is inside a write
  /// to a hung disk. A later child's start reaps it.
  void abandon();

 private:
  void start(const Wiring& wiring, std::vector<std::string> words);
  void reap(int options);

  pid_t pid_ = 0;
  std::optional<int> status_;
};

}  // namespace framelock
