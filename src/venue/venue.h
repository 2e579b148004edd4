// A venue's gateway: takes in cameras, and sends each frame to whoever asks for it.
#pragma once

#include "venue/publisher.h"

namespace framelock {

class Venue final : public Node, public Publisher {
 public:
  explicit Venue(NodeSetup setup) : Node(std::move(setup)), Publisher(static_cast<Node&>(*this)) {}

  Actor& worker(int index) override { return sender(index); }
  Duration longest_holdoff() const override { return std::max(Node::longest_holdoff(), spare_for_reading()); }

 private:
  void on_show(MonoTime now) override { take_show(now); }
  void on_message(MonoTime now, const Message& message) override { take_message(now, message); }
  MonoTime on_poll(MonoTime now) override { return follow_plan(now); }
  void on_status(MonoTime now, Status& status) override { report(now, status); }
};

}  // namespace framelock
