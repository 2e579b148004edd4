// Decides, at one of the catalogue's routers, when a production is to begin a new era, and with whom.
#pragma once

#include "catalogue/messages.h"
#include "catalogue/state.h"

namespace framelock {

class EraCaller {
 public:
  /// Two routers wait this long for the third.
  static constexpr Duration kWaitForThird = 2s;

  /// `show` must be that of the state's version. Empty if the request is not from one of the production's
  /// routers on that show.
  std::optional<EraReply> hear(MonoTime now, const Show& show, const catalogue::State& state, Id router,
                               const EraRequest& request);
  /// The eras whose tickets are in, and the ends of those whose productions have left the show.
  std::vector<catalogue::Entry> entries(MonoTime now, const Show& show, const catalogue::State& state);

 private:
  struct Heard {
    EraRequest request;
    MonoTime at;
  };
  struct Gathering {
    std::map<Id, Heard> routers;
    MonoTime due_since = kNever;
    bool is_first_start = false;
  };

  /// The number of the era that is due, or zero.
  std::uint64_t call(MonoTime now, const Production& production, const catalogue::State& state);
  /// The era of that number, if its tickets are in.
  std::optional<Era> gathered(MonoTime now, const Production& production, std::uint64_t number) const;

  std::map<Id, Gathering> gatherings_;  ///< By production.
};

}  // namespace framelock
