// Operators' personal pages of cameras. Every router keeps a copy of each operator's, and copies are merged.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "wire/id.h"

namespace framelock {

inline constexpr std::size_t kMaxPages = 32;         ///< Of one operator.
inline constexpr std::size_t kMaxDeletedPages = 32;  ///< Likewise. The oldest are forgotten.
inline constexpr std::size_t kMaxPageCameras = 24;
inline constexpr std::size_t kMaxPageNameBytes = 160;

/// By name. A camera keeps its id through a rename.
using Pages = std::map<std::string, std::vector<Id>>;

/// A page as releases before 4.0.0 kept it, where the highest version of each name stands.
struct OlderPage {
  std::uint64_t version = 0;  ///< It is 0 for a page that came from format 1.
  std::vector<Id> cameras;    ///< None, once it is deleted or replaced.

  auto operator<=>(const OlderPage&) const = default;
};

struct PageSave {
  std::uint64_t version = 0;  ///< Higher than all that its edit had seen.
  std::string name;
  std::vector<Id> cameras;
  std::uint64_t author = 0;  ///< It is 0 for a save of a release that had no authors.

  auto operator<=>(const PageSave&) const = default;
  /// The same on every router and in every release.
  std::uint64_t id() const;
};

/// All of one operator's pages. It is also the format of a router's file.
///
/// A save stands until an edit that has seen it replaces it. So two saves of one page that were made apart,
/// as on the two sides of a broken network, both stand, and the earlier is shown as "Goals (2)".
///
/// Each edit has an **author**, a number that stands for a run of edits of which each has seen the one
/// before. One version for each author so tells all the saves that a book has seen. If it lacks one, that was
/// replaced.
struct PageBook {
  std::map<std::string, OlderPage> entries;  ///< Those of earlier releases. None is ever added.
  /// Format 1 had one version for all pages, and no record of deletions. So only the newest such book counts.
  std::uint64_t format1_version = 0;
  std::vector<PageSave> saves;  ///< Those that stand, the newest first.
  /// By the id of a save that has no author, the version of the edit that replaced it.
  std::map<std::uint64_t, std::uint64_t> replaced;
  std::map<std::uint64_t, std::uint64_t> seen;  ///< By author, the version of its last edit.
  /// As each was when it was deleted, with the version of that edit. The newest is first.
  std::vector<PageSave> deleted;

  bool operator==(const PageBook&) const = default;

  Pages pages() const;
  /// The deleted pages, but for those whose cameras a page has again. The newest is first.
  std::vector<PageSave> restorable() const;
  /// Changes with every edit.
  std::uint64_t digest() const;
  /// Takes in the other's saves and replacements.
  void merge(const PageBook& other);
  /// Each replaces the page of its name, or deletes it if it has no cameras. Their version is at least
  /// `time`. The author is not 0, and this book has seen all its earlier edits.
  void edit(const Pages& edits, std::uint64_t time, std::uint64_t author);
};

struct PageEdits {
  Pages pages;  ///< Each replaces the page of its name, or deletes it if it has no cameras.
  /// The digest of the book that they were made from. If the book has changed since, they are refused.
  std::optional<std::uint64_t> made_from;

  bool operator==(const PageEdits&) const = default;
};

/// A desk offers a book. The router merges it into its own, and answers with what is then on its disk.
struct PageExchange {
  std::uint64_t number = 0;  ///< Echoed.
  std::string operator_name;
  PageBook book;
  /// The router takes the offer only if this is the digest of its own book.
  std::optional<std::uint64_t> only_onto;
  /// In an answer: the router's folder began empty, and some router has yet to be copied from.
  bool is_from_new_disk = false;
};

/// A router asks another for the books that changed after that revision of that run's folder.
struct PageCursor {
  std::uint64_t run = 0;
  std::uint64_t revision = 0;

  bool operator==(const PageCursor&) const = default;
};

/// The answer to a cursor.
struct PageCopies {
  PageCursor asked;
  PageCursor next;
  bool is_last = false;
  std::map<std::string, PageBook> books;  ///< By the name of the file.
};

/// Topic::kPages.
using PageMessage = std::variant<PageExchange, PageCursor, PageCopies>;

}  // namespace framelock
