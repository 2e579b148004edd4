#pragma once

#include <filesystem>

#include "access/pages.h"

namespace framelock {

/// A router's copies of operators' pages: a file for each operator, beside the schedules and apart from them.
class PageFolder {
 public:
  explicit PageFolder(std::filesystem::path folder) : folder_(std::move(folder)) {}

  static std::string file_of(const std::string& operator_name);
  /// Whether `file_of` could have given it.
  static bool is_file(const std::string& name);

  std::vector<std::string> files() const;
  /// A copy that is missing or damaged is empty, since the other routers have the same.
  PageBook read(const std::string& file) const;
  /// Returns once it is on the disk. Throws if it cannot be saved.
  void write(const std::string& file, const PageBook& book) const;
  /// Whether it has no book, or has had the mark since then.
  bool is_new() const;
  void set_new(bool is_new) const;
  /// Puts on the disk the name of any file whose writing failed or was cut short. Throws if it cannot.
  void sync() const;

 private:
  std::filesystem::path folder_;
};

}  // namespace framelock
