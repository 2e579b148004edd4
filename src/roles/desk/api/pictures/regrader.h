// Makes tiles smaller, for viewers on narrow lines. It has a thread of its own, so that no take waits for it.
#pragma once

#include <map>

#include "io/loop.h"
#include "media/proxy_client.h"

namespace framelock {

/// Empty if the JPEG cannot be decoded. `grade` is from 1, and below kTileGrades.
Buffer regraded(Bytes jpeg, int grade);

class Regrader {
 public:
  struct Job {
    std::uint64_t viewer = 0;
    int grade = 0;
    std::vector<Tile> tiles;  ///< Of one frame.
  };

  /// `on_done` is called on that thread.
  explicit Regrader(std::function<void()> on_done);

  void post(Job job);
  std::vector<Job> take_done() { return done_.take(); }

 private:
  void work();

  std::function<void()> on_done_;
  Mailbox<Job> waiting_, done_;
  std::map<std::tuple<FrameNumber, Id, int>, Buffer> made_;  ///< Lately, for other viewers of the same.
  Loop loop_;
};

}  // namespace framelock
