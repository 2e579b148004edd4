#pragma once

#include "desk/desk.h"

namespace framelock {

/// One reading of as-run logs, backwards and a page at a time. A router's log has a gap where it was down, so
/// all three of each production are merged. Each is read only as far back as the merge has come, so the work
/// follows the length of the answer, and not the size of the show.
class AsRunFetch {
 public:
  AsRunFetch(Node& node, std::uint64_t query, const AsRunRequest& request);

  void on_page(MonoTime now, Id router, Id production, AsRunPage page);
  /// Returns when to be polled next, or nothing once `take_result` may be called.
  std::optional<MonoTime> poll(MonoTime now);
  AsRunResult take_result();

 private:
  using Place = std::pair<FrameNumber, Id>;
  static constexpr Place kEndOfLog{kForever, Id{}};

  struct Reader {
    std::uint32_t page_cuts = 0;
    Place before = kEndOfLog;    ///< It has given all from here on.
    Place page_end = kEndOfLog;  ///< The next page is asked for when the merge has entered the last.
    bool asking = false;
    MonoTime next_try;
    MonoTime expires;

    bool has_begun() const { return before != kEndOfLog; }
  };

  void give_up_on_silent_routers(MonoTime now);
  /// Moves to the result what no router can still add to, and returns how far back that is.
  Place merge();
  void ask(MonoTime now, Place merged_to);

  Node& node_;
  std::uint64_t query_;
  FrameNumber from_;
  std::size_t most_;
  std::map<std::pair<Id, Id>, Reader> readers_;  ///< By production and router, until it has no more.
  std::map<Id, std::size_t> silent_;             ///< By production: how many of its routers never answered.
  std::map<Place, AsRun> unmerged_;
  AsRunResult result_;  ///< Newest first, until it is taken.
  MonoTime due_ = MonoTime::min();
};

/// Those that are under way at a desk.
class AsRunFetches {
 public:
  using Done = std::function<void(AsRunResult)>;

  explicit AsRunFetches(Node& node) : node_(node) {}

  void fetch(const AsRunRequest& request, Done done);
  void on_page(MonoTime now, Id router, Id production, AsRunPage page);
  MonoTime poll(MonoTime now);

 private:
  struct UnderWay {
    AsRunFetch fetch;
    Done done;
  };

  Node& node_;
  std::map<std::uint64_t, UnderWay> fetches_;
};

}  // namespace framelock
