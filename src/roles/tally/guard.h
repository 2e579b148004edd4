// A lamp that hears nothing keeps its colour. So a second process puts a gateway's lamps out if it crashes.
#pragma once

#include "io/child.h"
#include "io/descriptor.h"
#include "io/service_thread.h"
#include "tally/outlet.h"

namespace framelock {

/// Passes datagrams on, and keeps that process told of those that would put the lamps out. The process starts
/// with the first of them.
class LampGuard final : public TallyOutlet {
 public:
  explicit LampGuard(TallyOutlet& outlet) : outlet_(outlet) { thread_.start(); }
  ~LampGuard() override { thread_.stop(); }

  void send(const Address& to, const std::vector<Buffer>& datagrams) override { outlet_.send(to, datagrams); }
  void forget_all_but(const std::vector<TallyConfig>& listeners) override {
    outlet_.forget_all_but(listeners);
  }
  void send_after_a_crash(const TallyWill& will) override;

 private:
  TallyOutlet& outlet_;
  ServiceThread thread_;
  Descriptor lifeline_;  ///< The guard reads from its other end, until this process has gone.
  std::optional<Child> guard_;
};

/// The guard's own process. It returns once the gateway has gone, and it has sent the will.
void guard_lamps(TallyOutlet& outlet);

}  // namespace framelock
