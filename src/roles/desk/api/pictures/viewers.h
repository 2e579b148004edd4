#pragma once

#include "desk/api/api_context.h"
#include "desk/api/pictures/line_pacer.h"
#include "desk/api/pictures/regrader.h"
#include "desk/api/pictures/wall.h"

namespace framelock {

inline constexpr std::size_t kMaxTilesPerViewer = 64;
/// Each watched camera costs its venue's uplink, and a view-only token must not be able to fill that.
inline constexpr std::size_t kMaxWatchedCameras = 512;

/// Sends each viewer the proxies of the cameras that they watch, one instant in each message.
class Viewers {
 public:
  Viewers(ApiContext& context, Desk& desk);

  /// Replaces what is watched on this socket. Throws an ApiError past the limits. `is_paced` counts when the
  /// watching begins.
  void watch(const std::shared_ptr<http::Socket>& socket, std::vector<Id> cameras, bool is_paced = false);
  /// The viewer says that this instant has reached it. False if that was not awaited.
  bool got(const std::shared_ptr<http::Socket>& socket, FrameNumber frame);

 private:
  struct Viewer {
    LinePacer line;
    std::vector<Id> cameras;
    FrameNumber shown = 0;
    /// It changes with the cameras, so that no instant is sent of those that it may no longer see.
    std::uint64_t number = 0;
    std::optional<MonoTime> regrading_since;
  };

  void ask_for_proxies(const Snapshot& snapshot);
  /// Asks for a pass, behind whatever else waits for the thread. Any thread may call it.
  void wake();
  void send_ready();
  void send_regraded(const Snapshot& snapshot, const Regrader::Job& job);
  /// The instants that the viewer is to be sent now.
  std::vector<FrameNumber> take_ready(const Snapshot& snapshot, Viewer& viewer) const;
  /// One that is missing has no bytes.
  std::vector<Tile> tiles_of(const Snapshot& snapshot, const std::vector<Id>& cameras,
                             FrameNumber frame) const;

  ApiContext& context_;
  Desk& desk_;
  Wall wall_;
  std::map<std::shared_ptr<http::Socket>, Viewer> viewers_;
  std::weak_ptr<http::Socket> next_viewer_;  ///< With which the last pass ran out of time.
  std::set<Id> watched_;                     ///< By any viewer.
  std::optional<std::set<Id>> asked_;        ///< The cameras whose proxies show those.
  Mailbox<Tile> arrived_;
  std::atomic<bool> is_woken_ = false;
  std::uint64_t watches_ = 0;
  Regrader regrader_{[this] { wake(); }};
};

}  // namespace framelock
