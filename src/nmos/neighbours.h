// Asks the other receivers of a hub what they send, so that a connection cannot take an address of theirs.
#pragma once

#include "io/platform.h"
#include "show/sent_stream.h"

namespace framelock::nmos {

class Neighbours {
 public:
  explicit Neighbours(const Platform& platform) : platform_(platform) {}

  /// Waits for their answers. One that gives none counts as sending nothing, so that a control system can
  /// put another receiver in the place of a dead one.
  std::vector<SentStream> ask(const Show& show, Id self);

 private:
  const Platform& platform_;
  std::map<Id, MonoTime> passed_over_until_;
};

}  // namespace framelock::nmos
