#pragma once

#include <string>

namespace framelock {

/// In what `framelock token add` has printed.
inline std::string token_in(const std::string& output) {
  const std::size_t start = output.find("fl_");
  return output.substr(start, output.find('\n', start) - start);
}

}  // namespace framelock
