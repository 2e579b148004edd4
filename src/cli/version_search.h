#pragma once

#include <atomic>
#include <thread>

#include "node/node.h"
#include "setup/node_show.h"

namespace framelock {

/// Links open only between nodes of one version's file, at its addresses. So a node that has missed a version
/// may hear nobody. This asks without a link, as `join` does, at the routers that its version or its copy of
/// the file names. It waits for them on a thread of its own.
class VersionSearch {
 public:
  /// It asks at once whether the node was removed while it was down.
  VersionSearch(NodeShow& show, Node& node);

  /// Call it every second or sooner. A newer version goes to the node. Throws an InputError if the show has
  /// dropped the node.
  void poll(MonoTime now, const ShowIdentity& identity);

 private:
  /// As the node's control thread last saw them.
  struct Links {
    std::atomic<bool> hears_router = true;
    std::atomic<int> peers = 0;  ///< But for routers.
  };

  void ask(std::uint64_t known, const ShowIdentity& identity);

  NodeShow& show_;
  Node& node_;
  std::shared_ptr<Links> links_ = std::make_shared<Links>();
  int most_peers_ = 0;
  MonoTime heard_at_;
  std::optional<MonoTime> began_;
  MonoTime asked_at_;
  std::size_t turns_ = 0;
  std::atomic<bool> is_asking_ = false;
  Mailbox<Dismissal> dismissals_;
  std::jthread asker_;
};

/// Keeps a node that was removed from starting, until a version or its copy of the file adds it again.
class ReturnGate {
 public:
  /// It may ask the routers, and gives `show` the version that has the node again. False if none answers.
  /// Throws an InputError if the node is still removed.
  bool lets_start(NodeShow& show);

 private:
  bool has_warned_ = false;
};

}  // namespace framelock
