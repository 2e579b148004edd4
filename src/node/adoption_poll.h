#pragma once

#include "catalogue/messages.h"
#include "link/message.h"

namespace framelock {

class Node;

/// Asks productions' routers, again and again, until each production has adopted a version.
class AdoptionPoll {
 public:
  /// A production is taken to be silent if for so long it neither answers nor says what holds it up.
  static constexpr Duration kPatience = 5s;

  AdoptionPoll(Node& node, MonoTime now, std::uint64_t version)
      : node_(node), version_(version), ends_(now + kPatience), ask_at_(now) {}

  std::uint64_t version() const { return version_; }
  void hear(MonoTime now, Id router, const AdoptionReply& reply);
  /// Returns when to be polled next, or nothing once all these have answered or the time is up. One that the
  /// node's show lacks cannot be asked.
  std::optional<MonoTime> poll(MonoTime now, const std::set<Id>& productions);
  /// By production. Each has that version or a later one.
  const std::map<Id, Adopted>& answers() const { return answers_; }

 private:
  Node& node_;
  std::uint64_t version_;
  MonoTime ends_;
  MonoTime ask_at_;
  std::map<Id, MonoTime> held_up_at_;  ///< By production.
  std::map<Id, Adopted> answers_;
};

}  // namespace framelock
