#pragma once

#include <filesystem>

#include "access/pages.h"

namespace framelock {

/// Past this many, the pages that were saved longest ago go.
inline constexpr std::size_t kMaxPageBooks = 1000;

/// A router's copies of operators' pages: a file for each operator, beside the schedules and apart from them.
class PageFolder {
 public:
  explicit PageFolder(std::filesystem::path folder, std::size_t most_books = kMaxPageBooks)
      : folder_(std::move(folder)), most_books_(most_books) {}

  /// The newer of the offered book and the saved one, once that is on the disk. Throws if it cannot be saved.
  PageBook keep_newer(const std::string& operator_name, const PageBook& offered) const;

 private:
  void make_room() const;

  std::filesystem::path folder_;
  std::size_t most_books_;
};

}  // namespace framelock
