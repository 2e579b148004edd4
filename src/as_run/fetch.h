#pragma once

#include <list>

#include "as_run/message.h"
#include "as_run/request.h"
#include "as_run/wholeness.h"
#include "as_run/witness.h"
#include "schedule/papers.h"

namespace framelock {

/// One reading of the as-run log, a page at a time. A router may have a gap that it has yet to fill, and only
/// the routers know which of them hold a production that has left the show, so all are asked and merged. Each
/// is read only as far as the merge has come, so the work follows the length of the answer.
class AsRunFetch {
 public:
  AsRunFetch(Node& node, MonoTime now, const AsRunRequest& request, DeskKnowledge knowledge);

  /// It takes from the answer, if that is to a question of its own.
  void on_answer(MonoTime now, Id router, std::uint64_t number, AsRunAnswer& answer);
  /// Returns when to be polled next, or nothing once `take_result` may be called.
  std::optional<MonoTime> poll(MonoTime now);
  AsRunResult take_result();

 private:
  using Reach = std::optional<AsRunPlace>;  ///< Empty before the first page.

  struct Reader {
    std::size_t page_cuts = 0;
    Reach reached;
    Reach page_start;          ///< The next page is asked for when the merge has entered the last.
    std::uint64_t asking = 0;  ///< The number of the query that is under way.
    MonoTime asked;
    MonoTime next_try;
    std::uint64_t edition = 0;
  };

  bool is_behind(const Reach& one, const Reach& other) const;
  std::vector<std::string> doubted(const IndexByRouter& indexes) const;
  void give_up_on_silent_routers(MonoTime now);
  void give_up_on(Id router);
  bool is_misfiled(const AsRun& row) const;
  bool is_of_a_namesake(const AsRun& row) const;
  /// Moves to the result what no router can still add to, and returns how far that is.
  Reach merge();
  void ask(MonoTime now, const Reach& merged_to);

  Node& node_;
  AsRunQuery query_;
  bool partial_;
  std::map<std::string, std::uint64_t> least_eras_;
  std::map<VolumeId, std::uint64_t> eras_;
  DeskKnowledge knowledge_;
  std::optional<ShowTime> began_;     ///< If the desk had show time.
  std::optional<ShowTime> answered_;  ///< The latest time at which a router answered.
  IndexByRouter indexes_;             ///< Of the routers that have answered, and not fallen silent since.
  std::map<Id, Reader> readers_;      ///< By router, until it has no more.
  std::vector<std::pair<VolumeId, WindBack>> wind_backs_;
  std::map<AsRunPlace, AsRun> unmerged_;
  AsRunResult result_;
  MonoTime due_ = MonoTime::min();
};

/// Those that are under way at a desk.
class AsRunFetches {
 public:
  using Done = std::function<void(AsRunResult)>;

  explicit AsRunFetches(Node& node) : node_(node), witness_(node) {}

  /// `answered` is how far each generation had come at this desk's last answer in it.
  void fetch(MonoTime now, const AsRunRequest& request, std::span<const schedule::Milestone> answered,
             Done done);
  LogWitness& witness() { return witness_; }
  /// Takes Topic::kAsRun. False if it makes no sense.
  bool on_message(MonoTime now, const Message& message);
  MonoTime poll(MonoTime now);

 private:
  struct UnderWay {
    AsRunFetch fetch;
    Done done;
  };

  Node& node_;
  LogWitness witness_;
  std::list<UnderWay> fetches_;
};

}  // namespace framelock
