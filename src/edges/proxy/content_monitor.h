// A gateway's watch for black, frozen and silent sources. docs/sources.md explains it.
#pragma once

#include "rtp/in/ingest.h"

namespace framelock::proxy {

/// Pictures are looked at on a thread of its own, at a lower priority than the program's. If that falls
/// behind, all of them pass.
class ContentMonitor final : public rtp::Service, public rtp::Inspector {
 public:
  ContentMonitor(const rtp::Setup& setup, const Intake& intake);

  void look_at(const Camera& camera, const rtp::Picture& picture) override;
  void listen_to(const Sound& sound, const rtp::Picture& samples) override;
  bool passes(Id source) const override;

 private:
  struct Watched;
  class Looker;
  using AllWatched = Latest<std::map<Id, std::shared_ptr<Watched>>>;

  /// Null unless it is to be judged now.
  std::shared_ptr<Watched> find_in_use(Id source) const;

  const Intake& intake_;
  const Platform& clock_;
  /// Shared, since the thread outlives this class's members.
  std::shared_ptr<AllWatched> watched_ = std::make_shared<AllWatched>();
};

/// For a gateway's whole status: takes out the alarms of each source that its metrics call idle.
void drop_alarms_of_idle_sources(Status& status);

}  // namespace framelock::proxy
