#include "show/changes/edits.h"

#include <fmt/format.h>

#include <sstream>

#include "show/setting.h"

namespace framelock {
namespace {

/// Every node fetches and saves the edits with each version.
constexpr std::size_t kMostEditBytes = 64 << 10;
constexpr std::size_t kMostSentences = 20;

struct Difference {
  std::string subject;
  std::string in_force;  ///< What the last edit of it did, as in "set x = 5".
  bool is_picture = false;
};

struct Statement {
  std::string edit;     ///< One that has made it so.
  std::string entries;  ///< Of a list, which are too long to print.

  bool operator==(const Statement&) const = default;
};

/// A table with no name goes by its place, as in "link 2", and another takes that place if it is removed. So
/// a list of them is a subject too.
void add_to_nameless_lists(std::vector<std::string> key, const std::string& entry,
                           std::map<std::string, Statement>& statements) {
  for (; !key.empty(); key.pop_back()) {
    const std::size_t space = key.back().find_last_not_of("0123456789");
    if (space == std::string::npos || space != key.back().find(' ')) continue;
    key.back().resize(space);
    const std::string subject = fmt::format("the list {}", fmt::join(key, ": "));
    Statement& list = statements[subject];
    list.edit = "changed " + subject;
    list.entries += entry;
  }
}

/// By subject: each setting and comment.
std::map<std::string, Statement> statements_in(const std::string& text) {
  std::map<std::string, Statement> statements;
  for (const auto& [key, value] : flatten_settings(text)) {
    const std::string subject = fmt::to_string(fmt::join(key, ": "));
    statements[subject].edit = fmt::format("set {} = {}", subject, value);
    add_to_nameless_lists(key, statements[subject].edit, statements);
  }
  for (const auto& [key, before] : flatten_order(text)) {
    const std::string subject = fmt::to_string(fmt::join(key, ": "));
    statements[subject].edit =
        fmt::format("put {} {}", subject, before.empty() ? "first" : "after " + before);
  }
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with('\r')) line.pop_back();
    if (const std::size_t start = line.find('#'); start != std::string::npos)
      statements[line.substr(start)].edit = "wrote " + line.substr(start);
  }
  return statements;
}

std::vector<Difference> differences(const ShowFile& from, const ShowFile& to) {
  const auto before = statements_in(from.text);
  const auto after = statements_in(to.text);
  std::vector<Difference> found;
  for (const auto& [subject, statement] : before) {
    if (const Statement* now = lookup(after, subject); now == nullptr || *now != statement)
      found.push_back({subject, statement.edit});
  }
  for (const auto& [subject, statement] : after) {
    if (!before.contains(subject)) found.push_back({subject, "took out " + subject});
  }
  // A still comes and goes by the text.
  for (const auto& [name, picture] : to.stills) {
    if (const Buffer* was = lookup(from.stills, name); was == nullptr || *was != picture)
      found.push_back({name, was != nullptr ? "gave " + name + " its picture" : "", true});
  }
  return found;
}

std::size_t bytes_of(const Edits& edits) {
  std::size_t bytes = 0;
  for (const auto& [subject, edit] : edits.last)
    bytes += subject.size() + edit.by.size() + edit.origin.size();
  return bytes;
}

void forget_oldest(Edits& edits) {
  const auto version_of = [](const auto& each) { return each.second.version; };
  const Edit oldest = std::ranges::min_element(edits.last, {}, version_of)->second;
  std::erase_if(edits.last, [&](const auto& each) { return version_of(each) == oldest.version; });
  const Edit earlier = edits.forgotten.value_or(oldest);
  edits.forgotten = Edit{.version = oldest.version,
                         .origin = earlier.origin == oldest.origin ? oldest.origin : "",
                         .is_reload = earlier.is_reload && oldest.is_reload};
}

bool has_seen(const Edit& earlier, bool is_picture, const Edit& edit, const SeenEdits& seen) {
  if (earlier.version <= (is_picture ? seen.stills : seen.text)) return true;
  // A node reloads only a text that was edited from the one in force, wherever its folder has moved since.
  if (!is_picture && earlier.is_reload && edit.is_reload) return true;
  // Nothing marks a picture, or a file that is reloaded. Those are known by where they are.
  return (is_picture || earlier.is_reload) && earlier.origin == edit.origin;
}

}  // namespace

Edits edits_after(const ShowFile& from, const ShowFile& to, const Edit& edit) {
  Edits edits = from.edits;
  for (const Difference& difference : differences(from, to)) edits.last[difference.subject] = edit;
  while (bytes_of(edits) > kMostEditBytes) forget_oldest(edits);
  return edits;
}

std::uint64_t last_edited_in(const ShowFile& file) {
  std::uint64_t version = file.edits.forgotten.value_or(Edit{}).version;
  for (const auto& [part, edit] : file.edits.last) version = std::max(version, edit.version);
  return version;
}

std::vector<std::string> undone_edits(const ShowFile& from, const ShowFile& to, const Edit& edit,
                                      const SeenEdits& seen) {
  std::vector<std::string> undone;
  for (const auto& [subject, in_force, is_picture] : differences(from, to)) {
    const Edit* known = lookup(from.edits.last, subject);
    const std::optional<Edit> last = known != nullptr ? *known : from.edits.forgotten;
    if (in_force.empty() || !last || has_seen(*last, is_picture, edit, seen)) continue;
    undone.push_back(known != nullptr
                         ? fmt::format("version {} (by {}) {}", last->version, last->by, in_force)
                         : fmt::format("version {} or an earlier one {}", last->version, in_force));
  }
  if (const std::size_t all = undone.size(); all > kMostSentences) {
    undone.resize(kMostSentences - 1);
    undone.push_back(fmt::format("and {} more", all - undone.size()));
  }
  return undone;
}

}  // namespace framelock
