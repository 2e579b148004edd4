#include "show/changes/version_mark.h"

#include <fmt/core.h>

#include <charconv>
#include <fstream>

#include "show/keys/show_key.h"

namespace framelock {
namespace {

constexpr std::string_view kOpening = "# Edited from version ";
constexpr std::string_view kClosing = ". framelock keeps this line up to date.";

std::string mark_of(ShowId show, std::uint64_t version) {
  return fmt::format("{}{} of show {}{}", kOpening, version, to_string(show), kClosing);
}

struct Split {
  std::string text;
  std::vector<std::string_view> marks;
};

Split split_marks(std::string_view text) {
  Split split;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size()) + 1);
    text.remove_prefix(line.size());
    const std::string_view words = line.substr(0, line.find_last_not_of("\r\n") + 1);
    if (!words.starts_with(kOpening) || !words.ends_with(kClosing)) {
      split.text += line;
      continue;
    }
    split.marks.push_back(words);
    // The text ended with no newline, so the one before the mark came with the mark.
    if (words == line && split.text.ends_with('\n') && !split.text.ends_with("\r\n")) split.text.pop_back();
  }
  return split;
}

}  // namespace

std::string with_mark(const std::string& text, ShowId show, std::uint64_t version) {
  return text.ends_with('\n') ? text + mark_of(show, version) + "\n" : text + "\n" + mark_of(show, version);
}

std::string without_marks(std::string_view text) { return split_marks(text).text; }

std::uint64_t marked_version(std::string_view text, ShowId show) {
  std::optional<std::uint64_t> earliest;
  for (const std::string_view mark : split_marks(text).marks) {
    std::uint64_t version = 0;
    std::from_chars(mark.data() + kOpening.size(), mark.data() + mark.size(), version);
    if (mark == mark_of(show, version)) earliest = std::min(earliest.value_or(version), version);
  }
  return earliest.value_or(1);
}

/// It is written in place, so that it keeps its owner, its mode and any links to it.
bool mark_file(const std::filesystem::path& file, const std::string& text, ShowId show,
               std::uint64_t version) {
  std::ifstream reader(file, std::ios::binary);
  const std::string found(std::istreambuf_iterator<char>(reader), {});
  if (without_marks(found) != text || marked_version(found, show) == version) return true;
  const std::string marked = with_mark(text, show, version);
  std::ofstream writer(file, std::ios::binary | std::ios::in);
  if (!(writer << marked << std::flush)) return false;
  std::error_code error;
  std::filesystem::resize_file(file, marked.size(), error);
  return !error;
}

}  // namespace framelock
