// How much one path to one hub takes, by what it has delivered when it was sent too much.
#pragma once

#include "media/path_monitor.h"
#include "venue/ladder.h"

namespace framelock {

/// It has no limit until it is proved short: a queue stands, less arrives than is sent, and packets are being
/// dropped or are late. Loss alone is no proof, and nor is delay alone. From then on it is **tried** with
/// more now and then, until a queue shows. Only parity is added for that, so nothing rests on a try.
class PathRoom {
 public:
  struct Scene {
    PathLoad load;
    bool is_queueing = false;  ///< As the CongestionDetector has it.
    Duration in_hand{};        ///< A longer queue makes frames late.
    Duration round_trip{};
    double wished_mbps = 0;   ///< What it would carry with no limit on any path.
    double used_mbps = 0;     ///< What it has been given.
    bool is_covered = false;  ///< Another path has all that is wanted.
  };

  bool shows_proof(const Scene& scene) const;
  void update(MonoTime now, const Scene& scene, bool heeds_proof = true);

  /// kUnlimited, unless it has been proved short.
  double mbps() const { return mbps_; }
  /// 0 unless a try is under way.
  double tried_mbps() const { return tried_mbps_; }
  /// The share of it that should stay empty, for its queue to drain. One that is covered for need not hurry.
  double draining_share() const;

 private:
  static constexpr Duration kFirstPatience = 250ms;

  bool has_queue(const Scene& scene) const;
  void on_queue(MonoTime now, const Scene& scene);
  void on_calm(MonoTime now, const Scene& scene);

  double mbps_ = kUnlimited;
  double proved_mbps_ =
      kUnlimited;  ///< It has delivered this much. A try that passes may not have filled it.
  double tried_mbps_ = 0;
  Duration patience_ = kFirstPatience;  ///< The calm before a try.
  MonoTime next_step_;
  bool is_overfilled_ = false;  ///< When this try began, it was being given far more than its room already.
  Duration queue_{};
};

}  // namespace framelock
