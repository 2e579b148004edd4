#pragma once

#include "desk/desk.h"
#include "desk/view_copy.h"
#include "schedule/testimony.h"

namespace framelock {

/// The desk's copies of productions' views. It follows only those that someone needs, so that its traffic
/// does not grow with the whole show.
class DeskViews {
 public:
  explicit DeskViews(Node& node) : node_(node) {}

  void on_show(MonoTime now);
  void watch(MonoTime now, Id production);
  /// From then on, the view of one that is being watched is live if the production runs.
  MonoTime known_at(Id production) const;
  /// It is kUnknown for a production that has not been watched for long enough.
  schedule::Sighting sighting(MonoTime now, Id production) const;
  void watch_all(MonoTime now, std::function<void(const Views&)> done);
  void on_pulse(MonoTime now, Id production, Heartbeat heartbeat);
  MonoTime poll(MonoTime now);

  const Latest<Views>& shared() const { return shared_; }

 private:
  struct Following {
    MonoTime since;
    MonoTime until;
    MonoTime next_watch;
    MonoTime live_until;
    ViewCopy copy;
    bool has_news = false;  ///< For other threads.
  };

  Node& node_;
  std::map<Id, Following> following_;
  Views views_;
  bool changed_ = false;
  Latest<Views> shared_;
  std::vector<std::function<void(const Views&)>> waiting_;
};

}  // namespace framelock
