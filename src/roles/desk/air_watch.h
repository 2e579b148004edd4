#pragma once

#include "desk/reach_watch.h"
#include "node/air.h"
#include "node/node.h"

namespace framelock {

/// Asks receivers what they are handing on, for as long as someone is looking.
class AirWatch {
 public:
  explicit AirWatch(Node& node);

  /// Follows a production's receivers for the next minute.
  void watch(MonoTime now, Id production);
  /// Calls back once each receiver that is followed has answered, or has had its chance to.
  void when_settled(std::function<void()> done) { waiting_.push_back(std::move(done)); }
  /// False if it makes no sense.
  bool on_report(MonoTime now, const Message& message);
  bool on_reach(MonoTime now, const Message& message) { return reach_.on_answer(now, message); }
  MonoTime poll(MonoTime now);

  /// A receiver that hands the output on, if any does, and if possible one in this hub.
  Id best_receiver(MonoTime now, const Output& output) const;

  /// For any thread. It lacks an output whose receivers are not followed, or have only just been asked.
  const Latest<Airs>& shared() const { return shared_; }

 private:
  struct Following {
    MonoTime since;
    MonoTime heard;  ///< Or else `since`.
    MonoTime until;
    std::optional<AirReport> report;
  };

  Air air_without_report(MonoTime now, Id receiver, const Output& output) const;
  /// Nothing, if it is too soon to say.
  std::optional<Air> air_at(MonoTime now, Id receiver, const Output& output) const;
  std::optional<std::pair<Id, Air>> air_of_twins(MonoTime now, Id receiver, const Output& output) const;
  std::optional<Air> air_of(MonoTime now, const Output& output) const;
  void ask_about_overdue(MonoTime now);

  Node& node_;
  ReachWatch reach_;
  std::map<Id, Following> receivers_;
  MonoTime next_ask_ = MonoTime::min();
  MonoTime next_look_ = MonoTime::min();
  Latest<Airs> shared_;
  std::vector<std::function<void()>> waiting_;
};

}  // namespace framelock
