// The comment by which a show file names the version that it was edited from. It travels with the text,
// through copies and editors, and is no part of any version.
#pragma once

#include <filesystem>

#include "show/show.h"

namespace framelock {

/// `text` has no mark. Adds one as the last line, so that no other line changes its number.
std::string with_mark(const std::string& text, ShowId show, std::uint64_t version);
std::string without_marks(std::string_view text);

/// The earliest version of that show that the text names, or else 1, which every file is taken to have.
std::uint64_t marked_version(std::string_view text, ShowId show);

/// Marks the file, unless it no longer has that text. Returns false if it cannot be written.
bool mark_file(const std::filesystem::path& file, const std::string& text, ShowId show,
               std::uint64_t version);

}  // namespace framelock
