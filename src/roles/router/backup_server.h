#pragma once

#include "backup/messages.h"
#include "link/message.h"

namespace framelock {

class PageKeeper;
class Router;

/// Answers what backups ask of a router, and takes in what a restore sends. That only ever adds to what the
/// router has. Construct it before the node's threads start, and destroy it after they stop.
class BackupServer {
 public:
  BackupServer(Router& router, schedule::Store& store, PageKeeper& pages);

 private:
  /// Any thread may call it.
  using Reply = std::function<void(const backup::Answer&)>;

  void on_message(MonoTime now, const Message& message);
  backup::Answer survey() const;
  void restore(MonoTime now, const backup::SignedParcel& sent, const Reply& reply);

  Router& router_;
  schedule::Store& store_;
  PageKeeper& pages_;
};

}  // namespace framelock
