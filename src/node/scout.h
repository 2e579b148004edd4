#pragma once

#include "node/node.h"

namespace framelock {

/// A node with links and no role. It asks the routers which show file to start on, and meanwhile airs, saves
/// and answers nothing.
class Scout : public Node {
 public:
  using Node::Node;

  Actor& worker(int /*index*/) override { throw std::logic_error("a scout has no media threads"); }

 private:
  void on_show(MonoTime /*now*/) override {}
  void on_message(MonoTime /*now*/, const Message& /*message*/) override {}
  MonoTime on_poll(MonoTime /*now*/) override { return kNever; }
  void on_status(MonoTime /*now*/, Status& /*status*/) override {}
};

}  // namespace framelock
