// Sends a voter's cut list to the carriers that ask for it.
#pragma once

#include "node/node.h"
#include "router/carrier/messages.h"
#include "schedule/member.h"

namespace framelock {

class CutFeed {
 public:
  CutFeed(Node& node, const schedule::Member& member, Id production)
      : node_(node), member_(member), id_(production) {}

  void on_request(MonoTime now, Id carrier, const Edition& held);
  bool has_listeners() const { return !listeners_.empty(); }
  /// Sends whatever is new.
  void poll(MonoTime now, const CutList& cut_list, std::map<CommandKey, AwaitedFrames> awaited);

 private:
  struct Listener {
    MonoTime until;
    std::uint64_t held = 0;  ///< The edition that it last said it had.
    bool is_told = false;    ///< Of the list as it stands.
  };
  struct Entry {
    ListedOutput output;
    std::uint64_t edition = 0;  ///< In which it last changed.
  };

  void list_outputs(const std::map<Id, OutputCuts>& outputs);
  void tell(MonoTime now, Id carrier, const Listener& listener);

  Node& node_;
  const schedule::Member& member_;
  Id id_;
  std::map<Id, Listener> listeners_;
  Edition edition_;
  std::shared_ptr<const std::map<Id, OutputCuts>> listed_;  ///< From which the entries were made.
  std::map<Id, Entry> entries_;
  std::uint64_t removed_in_ = 0;  ///< The last edition that lost an output.
  ListHead head_;
  std::uint64_t sequence_ = 0;
};

}  // namespace framelock
