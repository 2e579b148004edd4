#include "access/page_sync.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "show/read_failure.h"
#include "wire/codec.h"

namespace framelock {
namespace {

/// One answer at a time is on its way, and it comes in by the socket that takes use.
constexpr std::size_t kAnswerBytes = 12'000;
/// Of a router that has been read to its end.
constexpr std::int64_t kPollsBetweenAsks = 1s / PageSync::kPollPeriod;
/// After a start, a router that is silent for this long is taken to be down.
constexpr std::int64_t kPollsForAll = 2s / PageSync::kPollPeriod;

}  // namespace

std::vector<std::pair<Id, PageMessage>> PageSync::poll(const std::vector<Id>& linked, std::size_t others) {
  ++polls_;
  std::vector<std::pair<Id, PageMessage>> asks;
  std::size_t read = 0;
  bool is_copying = false;
  for (const Id router : linked) {
    const auto known = sources_.find(router);
    const Source source = known == sources_.end() ? Source{} : known->second;
    read += source.is_read ? 1 : 0;
    is_copying = is_copying || (known != sources_.end() && !source.is_read);
    if (!source.is_read || polls_ % kPollsBetweenAsks == 0) asks.emplace_back(router, source.cursor);
  }
  if (read == others || (read > 0 && !is_copying && polls_ >= kPollsForAll)) has_caught_up_ = true;
  has_read_all_ |= std::cmp_greater_equal(
      std::ranges::count_if(sources_, [](const auto& each) { return each.second.is_read; }), others);
  return asks;
}

std::optional<PageMessage> PageSync::on_message(Id from, PageMessage message) {
  if (!is_new_) is_new_ = folder_.is_new();
  if (has_read_all_ && std::exchange(*is_new_, false)) folder_.set_new(false);
  if (const auto* cursor = std::get_if<PageCursor>(&message)) return copies_after(*cursor);
  if (const auto* copies = std::get_if<PageCopies>(&message)) return take(from, *copies);
  if (!has_caught_up_) return std::nullopt;
  auto& exchange = std::get<PageExchange>(message);
  const std::string file = PageFolder::file_of(exchange.operator_name);
  const bool is_overtaken = exchange.only_onto && *exchange.only_onto != folder_.read(file).digest();
  exchange.book = keep(file, is_overtaken ? PageBook{} : exchange.book);
  exchange.is_from_new_disk = *is_new_;
  return message;
}

PageBook PageSync::keep(const std::string& file, const PageBook& offered) {
  const PageBook saved = folder_.read(file);
  PageBook merged = saved;
  merged.merge(offered);
  const auto held = unreadable_.find(file);
  if (held != unreadable_.end()) merged.merge(held->second);
  std::uint64_t& on_disk = on_disk_.try_emplace(file, saved.digest()).first->second;
  const bool is_in_doubt = saved.digest() != on_disk;
  if (merged != saved || is_in_doubt) {
    if (is_new_ == true) folder_.set_new(true);
    folder_.write(file, merged);
    note_change(file);
  }
  if (is_in_doubt || !is_synced_) folder_.sync();
  is_synced_ = true;
  on_disk = merged.digest();
  if (unreadable_.erase(file) > 0) note_change(file);  // Others have read past it.
  return merged;
}

void PageSync::keep_or_hold(const std::string& file, const PageBook& offered) try {
  keep(file, offered);
} catch (const ReadFailure& error) {
  if (!unreadable_.contains(file))
    spdlog::error("an operator's pages are left to the other routers: {}", error.what());
  unreadable_[file].merge(offered);
}

void PageSync::note_change(const std::string& file) {
  changes_.erase(std::exchange(revisions_[file], ++revision_));
  changes_[revision_] = file;
}

PageCopies PageSync::copies_after(PageCursor asked) {
  if (!is_listed_) {
    for (const std::string& file : folder_.files()) note_change(file);
    is_listed_ = true;
  }
  for (const auto& [file, book] : std::map(unreadable_)) keep_or_hold(file, book);
  PageCopies copies{asked, {run_, revision_}, true, {}};
  std::size_t bytes = 0;
  for (auto at = changes_.upper_bound(asked.run == run_ ? asked.revision : 0); at != changes_.end(); ++at) {
    PageBook book;
    try {
      book = folder_.read(at->second);
    } catch (const ReadFailure&) {
      unreadable_[at->second];
      continue;
    }
    bytes += at->second.size() + encode(book).size();
    if (bytes > kAnswerBytes && !copies.books.empty()) {
      copies.next.revision = at->first - 1;
      copies.is_last = false;
      break;
    }
    copies.books[at->second] = std::move(book);
  }
  return copies;
}

void PageSync::take_books(const std::map<std::string, PageBook>& books) {
  for (const auto& [file, book] : books) {
    if (PageFolder::is_file(file)) keep_or_hold(file, book);
  }
}

std::optional<PageMessage> PageSync::take(Id from, const PageCopies& copies) {
  Source& source = sources_[from];
  if (copies.asked != source.cursor) return std::nullopt;
  take_books(copies.books);
  source = {copies.next, source.is_read || copies.is_last};
  if (copies.is_last) return std::nullopt;
  return source.cursor;
}

}  // namespace framelock
