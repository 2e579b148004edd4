#pragma once

#include "desk/api/desk_handle.h"

namespace framelock {

/// Lets a part of the API server that looks many times a second pass over the productions where nothing has
/// happened.
class ViewEvents {
 public:
  /// False if the production is as it was at the last call, and no cut is between its capture and the air.
  bool has_news(const Snapshot& snapshot, const Production& production);

 private:
  struct Seen {
    std::shared_ptr<const View> view;
    bool live = false;
    FrameNumber next_cut = 0;
  };

  ShowPtr show_;
  std::map<Id, Seen> seen_;
};

}  // namespace framelock
