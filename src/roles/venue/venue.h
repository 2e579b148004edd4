// A venue's gateway: takes in cameras, and sends each frame to whoever asks for it.
#pragma once

#include "venue/publisher.h"
#include "venue/tally_follower.h"

namespace framelock {

class Venue final : public Node, public Publisher {
 public:
  explicit Venue(NodeSetup setup) : Node(std::move(setup)), Publisher(static_cast<Node&>(*this)) {}

  Actor& worker(int index) override { return sender(index); }
  Duration longest_holdoff() const override { return std::max(Node::longest_holdoff(), spare_for_reading()); }

  /// Call it before the node runs. Without an outlet, no tally is sent.
  void connect(TallyOutlet& outlet) { tally_.connect(outlet); }
  /// Call it once the node has stopped.
  void darken_tally() { tally_.darken(); }

 private:
  void on_show(MonoTime now) override {
    take_show(now);
    tally_.on_show(now);
  }
  void on_message(MonoTime now, const Message& message) override {
    message.topic == Topic::kTally ? tally_.on_report(now, message) : take_message(now, message);
  }
  MonoTime on_poll(MonoTime now) override { return std::min(follow_plan(now), tally_.poll(now)); }
  void on_status(MonoTime now, Status& status) override {
    report(now, status);
    tally_.report(now, status);
  }

  TallyFollower tally_{*this};
};

}  // namespace framelock
