#pragma once

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <system_error>

namespace framelock::drill {

/// Calls `write` with a stream to the file, and throws unless all of it got there.
template <class Write>
void write_file(const std::filesystem::path& file, Write write) {
  std::ofstream out(file, std::ios::binary);
  write(out);
  if (!out.flush()) throw std::system_error(errno, std::generic_category(), file.string());
}

}  // namespace framelock::drill
