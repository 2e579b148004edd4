#pragma once

#include <string>

#include "drill/file/drill.h"

namespace framelock::drill {

/// A status line that rewrites itself on a terminal. Elsewhere it is printed now and then.
class Progress {
 public:
  void status(Duration elapsed, const std::string& text);
  /// A line that stays.
  void say(const std::string& text) const;

 private:
  const bool terminal_ = is_terminal();
  Duration next_printed_ = 5s;

  static bool is_terminal();
};

/// Such as "  18.5 s  kill london/r1".
std::string announce(const Event& event, bool undone);

}  // namespace framelock::drill
