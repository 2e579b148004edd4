// A backup's file: a first line, then pages of rows, and last the contents. Each of those follows its length
// and its SHA-256. Every failure is an exception.
#pragma once

#include "backup/contents.h"

namespace framelock::backup {

/// Writes what `make` gives and returns. The file appears only once all of it is on the disk, and never in
/// place of another. Only its owner may read it.
Contents write_file(const std::filesystem::path& file, const std::function<Contents(const TakeRows&)>& make);

/// Checks every byte.
Contents read_file(const std::filesystem::path& file, const TakeRows& take_rows = {});

}  // namespace framelock::backup
