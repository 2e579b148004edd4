// Decides which frames go thin, and which of those need a second copy (media/second_copy.h). Silence means
// send, so a receipt that is lost or late costs only bytes.
#pragma once

#include <map>

#include "media/route.h"

namespace framelock {

class SecondCopies {
 public:
  struct Sent {
    FrameNumber frame = 0;
    Id flow{};
    Id hub{};

    auto operator<=>(const Sent&) const = default;
  };

  /// Only if a frame that left after the last miss has had its receipts in time, and that was lately.
  bool may_be_thin(MonoTime now, Id flow, Id hub) const;
  /// Receipts are awaited from two of its holders until then, or from its only one. Those for a full copy
  /// only earn trust.
  void await(MonoTime now, const Sent& sent, const Peers& holders, MonoTime until, bool is_thin);
  void hear(MonoTime now, const Sent& sent, Id router);
  /// The thin copies that have not had theirs.
  std::vector<Sent> take_overdue(MonoTime now);
  MonoTime wake() const;

 private:
  struct Wait {
    MonoTime since;
    MonoTime until;
    Peers unheard;
    std::size_t lacking = 0;
    bool is_thin = false;
  };
  struct Trust {
    MonoTime missed;
    MonoTime until;
  };

  std::map<Sent, Wait> waits_;
  std::map<std::pair<Id, Id>, Trust> trust_;  ///< By flow and hub.
};

}  // namespace framelock
