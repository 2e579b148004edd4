// Asks the show's other receivers what they send, so that each address has one owner.
#pragma once

#include "io/platform.h"
#include "show/sent_stream.h"

namespace framelock::nmos {

/// After kSentPath, with its id: the receiver that asks has been away, and sends nothing until it has the
/// answer.
inline constexpr const char* kBackQuery = "?back=";

/// What each receiver that answered has said, by its id.
using NeighboursAnswers = std::map<Id, std::vector<SentStream>>;

/// All of them together. A twin that has just woken may have old news, so a stream keeps its `order`, and can
/// take an address from another, only if the other twin says the same or nothing.
std::vector<SentStream> pooled(const Show& show, const NeighboursAnswers& answers);

class Neighbours {
 public:
  static constexpr Duration kLongestWait = 500ms;

  /// One that has kept it waiting is not asked again for `pass_over`.
  Neighbours(const Platform& platform, Duration pass_over) : platform_(platform), pass_over_(pass_over) {}

  /// Waits for their answers. One that gives none counts as sending nothing, so that a control system can
  /// put another receiver in the place of a dead one. If it comes back, it gives way (PatchBay::hear).
  std::vector<SentStream> ask(const Show& show, Id self, bool is_back = false);
  /// That receiver is back, so it is no longer passed over.
  void welcome(Id receiver) { passed_over_until_.erase(receiver); }
  MonoTime passes_over_until() const;
  /// Those that answered the last time.
  const std::vector<Id>& heard() const { return heard_; }

 private:
  const Platform& platform_;
  Duration pass_over_;
  std::vector<Id> heard_;
  std::map<Id, MonoTime> passed_over_until_;
};

}  // namespace framelock::nmos
