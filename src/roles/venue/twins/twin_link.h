// Twin gateways tell each other, over the venue's LAN, of each frame that has left (docs/twin-gateways.md).
#pragma once

#include "media/worker_kit.h"

namespace framelock {

/// The paths that a twin's rows take (media/route.h). Rows on all of them outlive a path only if the other
/// twin's take all of them too.
enum class Spread : std::uint8_t {
  kAllPaths,
  kApart,        ///< It sends slices, or does not hear the other.
  kApartInTurn,  ///< Only because the other does.
};

/// A gateway's word that its rows of one frame have left for one hub. A replayed one is still true.
struct Dispatch {
  FrameNumber frame = 0;
  Id flow{};
  Id hub{};
  std::uint32_t version = 0;
  Spread spread = Spread::kAllPaths;
  bool sees_joint_trouble = false;  ///< It has seen its paths to that hub fail together.

  auto operator<=>(const Dispatch&) const = default;
};

/// One worker's end of the link. A word leaves from the thread that sent the frame, or it would prove
/// nothing.
class TwinLink {
 public:
  explicit TwinLink(WorkerKit& kit) : kit_(kit) {}

  /// Call it whenever the kit has a new show.
  void find_twin();
  /// Whether there is a twin, and the show file says where.
  bool exists() const { return lane_.has_value(); }
  void tell(MonoTime now, std::span<const Dispatch> dispatches);
  /// Empty unless the twin has sent it.
  std::optional<std::vector<Dispatch>> open(const Packet& packet);

 private:
  WorkerKit& kit_;
  std::optional<Lane> lane_;
};

}  // namespace framelock
