// The platform of a node in a drill: the real one, with its clocks, threads, links and disk broken as the
// drill says.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>

#include "io/platform.h"
#include "wire/id.h"

namespace framelock {

namespace drill {
class LinkLayer;
}  // namespace drill

/// Shared between a drill and one node through a mapped file. All zeros means no fault.
struct Faults {
  /// Both clocks run this much fast, the wall clock since `drift_origin_ns` (true time). Set before the
  /// start.
  std::atomic<std::int64_t> drift_ppb;
  std::atomic<std::int64_t> drift_origin_ns;
  std::atomic<std::int64_t> wall_offset_ns;
  std::atomic<std::int64_t> sync_extra_ns;
  std::atomic<std::int64_t> packet_extra_ns;
  std::atomic<bool> disk_full;
  std::array<std::atomic<Id>, 256> cameras_off;
  /// The handle of the link emulator's Board, if that is a layer in the nodes. Set before the start.
  std::atomic<int> link_board;
};

/// The machine's own clock as TAI, which no fault touches.
inline ShowTime true_time() { return real_platform().wall(); }

class FaultLayer final : public Platform {
 public:
  /// With no faults.
  FaultLayer();
  /// Maps the file, and makes it if it is not there.
  explicit FaultLayer(const std::filesystem::path& file);

  Faults& faults() const { return *faults_; }
  /// For the node's own process, before it opens a socket.
  void join_links();

  MonoTime now() const override;
  ShowTime wall() const override;
  void before_sync() const override;
  void after_packets(std::size_t packets) const override;
  std::shared_ptr<SocketLayer> layer_under(const Address& bind) const override;
  bool camera_off(Id camera) const;

 private:
  std::shared_ptr<Faults> faults_;
  std::shared_ptr<drill::LinkLayer> links_;
};

}  // namespace framelock
