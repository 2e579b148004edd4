// Operators' personal pages of cameras. Every router keeps a copy of each operator's, and copies are merged.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "wire/id.h"

namespace framelock {

inline constexpr std::size_t kMaxPages = 32;  ///< Of one operator.
inline constexpr std::size_t kMaxPageCameras = 24;
inline constexpr std::size_t kMaxPageNameBytes = 160;
/// Of one operator. A router that misses more deletions than this may bring the earliest of those pages back.
inline constexpr std::size_t kMaxDeletedPages = 200;

/// By name. A camera keeps its id through a rename.
using Pages = std::map<std::string, std::vector<Id>>;

/// All of one operator's pages. It is also the format of a router's file.
struct PageBook {
  struct Page {
    std::uint64_t version = 0;  ///< Higher for each edit. It is 0 for a page that came from format 1.
    std::vector<Id> cameras;    ///< None, once it is deleted.

    auto operator<=>(const Page&) const = default;
  };

  std::map<std::string, Page> entries;
  /// Format 1 had one version for all pages, and no record of deletions. So only the newest such book counts.
  std::uint64_t format1_version = 0;

  bool operator==(const PageBook&) const = default;

  /// Those that are not deleted.
  Pages pages() const;
  /// Changes with every edit.
  std::uint64_t digest() const;
  /// Keeps the newer of each page.
  void merge(const PageBook& other);
  /// Each replaces the page of its name, or deletes it if it has no cameras. Their version is at least
  /// `time`.
  void edit(const Pages& edits, std::uint64_t time);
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
