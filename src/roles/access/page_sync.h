#pragma once

#include <optional>

#include "access/page_folder.h"
#include "time/time.h"

namespace framelock {

/// A router's side of operators' pages. It copies those of every router that it has a link to, all of them
/// after either starts and then what changes. It answers desks only once it has caught up, since its disk may
/// be new or old. Any call may throw, if the disk fails.
class PageSync {
 public:
  static constexpr Duration kPollPeriod = 200ms;

  /// `run` is this process's own, and is not 0.
  PageSync(PageFolder folder, std::uint64_t run) : folder_(std::move(folder)), run_(run) {}

  /// `linked` are the routers that answer, of the `others` that the show has. Returns what to send them.
  std::vector<std::pair<Id, PageMessage>> poll(const std::vector<Id>& linked, std::size_t others);
  /// Returns the reply.
  std::optional<PageMessage> on_message(Id from, PageMessage message);
  /// Merges books in, by the names of their files.
  void take_books(const std::map<std::string, PageBook>& books);
  PageCopies copies_after(PageCursor asked);

 private:
  struct Source {
    PageCursor cursor;
    bool is_read = false;  ///< To its end, at some time.
  };

  PageBook keep(const std::string& file, const PageBook& offered);
  void keep_or_hold(const std::string& file, const PageBook& offered);
  void note_change(const std::string& file);
  std::optional<PageMessage> take(Id from, const PageCopies& copies);

  PageFolder folder_;
  std::uint64_t run_;
  std::int64_t polls_ = 0;
  bool is_listed_ = false;
  std::optional<bool> is_new_;  ///< As in PageExchange. Empty until the folder has been looked at.
  bool has_read_all_ = false;
  bool is_synced_ = false;
  bool has_caught_up_ = false;
  std::uint64_t revision_ = 0;
  std::map<std::uint64_t, std::string> changes_;    ///< Each file, at the revision of its last change.
  std::map<std::string, std::uint64_t> revisions_;  ///< The same, by file.
  std::map<Id, Source> sources_;                    ///< Those that have answered.
  /// By file, the digest of its last sound save. A write that fails may leave another book to be read.
  std::map<std::string, std::uint64_t> on_disk_;
  /// The files that cannot be read, with what other routers have of each. They hold up no other file.
  std::map<std::string, PageBook> unreadable_;
};

}  // namespace framelock
