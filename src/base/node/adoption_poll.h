#pragma once

#include "catalogue/messages.h"
#include "link/message.h"

namespace framelock {

class Node;
struct Production;

/// Asks productions' routers, again and again, until each production has adopted a version.
class AdoptionPoll {
 public:
  /// A production that has not answered in this time is taken to be silent.
  static constexpr Duration kPatience = 5s;

  AdoptionPoll(Node& node, MonoTime now, std::uint64_t version)
      : node_(node), version_(version), ends_(now + kPatience), ask_at_(now) {}

  std::uint64_t version() const { return version_; }
  void hear(Id router, const AdoptionReply& reply);
  /// Returns when to be polled next, or nothing once all these have answered or the time is up. One that the
  /// node's show lacks cannot be asked.
  std::optional<MonoTime> poll(MonoTime now, const std::set<Id>& productions);
  /// Whether two of its routers have said nothing at all, though they have had a second.
  bool is_out_of_reach(MonoTime now, const Production& production) const;
  /// By production. Each has that version or a later one.
  const std::map<Id, Adopted>& answers() const { return answers_; }

 private:
  Node& node_;
  std::uint64_t version_;
  MonoTime ends_;
  MonoTime ask_at_;
  std::map<Id, Adopted> answers_;
  std::set<Id> heard_;
  std::map<Id, MonoTime> first_asked_;  ///< By router.
};

}  // namespace framelock
