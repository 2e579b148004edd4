#pragma once

#include "desk/api/desk_handle.h"

namespace framelock {

class Historian;

/// How operators reach a desk: the API, the console, panels and tally, on threads of its own.
/// Construct it before the desk's threads start, and destroy it after they stop. It follows the desk's
/// reloads by itself. Throws if it cannot listen, or cannot read its certificate.
class ApiServer {
 public:
  /// `former_shows` are from before the desk's start.
  ApiServer(Desk& desk, Historian& historian, const Platform& clock,
            std::deque<DeskHandle::FormerShow> former_shows = {});
  ~ApiServer();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace framelock
