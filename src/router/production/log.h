#pragma once

#include <deque>

#include "node/channel.h"
#include "router/production/saver.h"

namespace framelock {

/// Who cut what on which frame. It is too long to be part of the schedule's state, which is sent whole to a
/// router that rejoins, so each router keeps its own. It lives on disk: memory has only what is on its way
/// there.
class AsRunLog {
 public:
  struct Reply {
    Id desk{};
    AsRunPage page;
  };

  AsRunLog(Id production, schedule::Store& store, Port& control);

  /// Adds the cuts that have been sealed since the last call, and saves them within two seconds.
  void follow(MonoTime now, const ScheduleState& state, FrameNumber sealed);
  /// Wakes the control thread when the page has been read.
  void ask(Id desk, const AsRunQuery& query);
  std::vector<Reply> take_replies() { return replies_->take(); }

 private:
  Id production_;
  schedule::Store& store_;
  Port& control_;
  Saver saver_;
  std::vector<AsRun> saving_;
  std::deque<AsRun> unsaved_;
  FrameNumber logged_ = 0;
  MonoTime next_save_;
  std::shared_ptr<Mailbox<Reply>> replies_ =
      std::make_shared<Mailbox<Reply>>();  ///< A read may outlive the log.
};

}  // namespace framelock
