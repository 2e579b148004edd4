#pragma once

#include <set>

#include "venue/twins/twin_stream.h"

namespace framelock {

/// Joins a gateway's inputs, on their threads, to the news of its twin. Any thread may call it.
class TwinStreams {
 public:
  explicit TwinStreams(Rate rate) : rate_(rate) {}

  /// It is kept up to date for as long as the input holds it.
  std::shared_ptr<TwinStream> open(Id flow, Essence essence);
  /// A gateway that gains a twin on air goes on by itself until the routers know of that too.
  void set_place(bool has_twin, bool is_first);
  /// The place in `standing` is ignored.
  void hear(TwinStanding standing, const std::map<Id, TwinReport>& twins);

  std::map<Id, TwinReport> reports(ShowTime now);
  /// As TwinStream::twin_falls_short and TwinStream::stands_by.
  std::set<Id> where_twin_falls_short();
  std::set<Id> left_to_twin(ShowTime now);

 private:
  template <class Visit>
  void for_each(Visit visit);

  const Rate rate_;
  const std::shared_ptr<GatewayTables> tables_ = std::make_shared<GatewayTables>(rate_);
  std::mutex mutex_;
  std::optional<TwinStanding> standing_;
  std::map<Id, std::weak_ptr<TwinStream>> streams_;
};

}  // namespace framelock
