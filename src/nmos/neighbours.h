// Asks the other receivers of a hub what they send, so that no two keep one address.
#pragma once

#include "io/platform.h"
#include "show/sent_stream.h"

namespace framelock::nmos {

class Neighbours {
 public:
  /// One that has kept it waiting is not asked again for `pass_over`.
  Neighbours(const Platform& platform, Duration pass_over) : platform_(platform), pass_over_(pass_over) {}

  /// Waits for their answers. One that gives none counts as sending nothing, so that a control system can
  /// put another receiver in the place of a dead one.
  std::vector<SentStream> ask(const Show& show, Id self);

 private:
  const Platform& platform_;
  Duration pass_over_;
  std::map<Id, MonoTime> passed_over_until_;
};

}  // namespace framelock::nmos
