#pragma once

#include <mutex>
#include <set>

#include "io/home_core.h"
#include "io/loop.h"
#include "io/priority.h"
#include "io/recent_peak.h"
#include "io/refusals.h"
#include "io/send_ring.h"
#include "io/source_chooser.h"
#include "io/udp.h"
#include "io/zero_copy.h"
#include "node/node.h"
#include "wire/moderation.h"

namespace framelock {

/// A busy worker's socket fills this in about 60 ms, which is the longest that a shared machine stops a core.
inline constexpr int kMediaBufferBytes = 32 << 20;
inline constexpr int kControlBufferBytes = 4 << 20;
/// With less, a thread cannot leave its sockets for long.
inline constexpr int kLeastBufferBytes = 4 << 20;

/// One of a node's threads in a real process, with its socket on each path.
class SocketPort final : public Port, public BatchRoom {
 public:
  /// Throws if a port is taken. An interface that is missing is waited for.
  SocketPort(const NodeConfig& config, int thread, const Platform& clock);

  void send(const Batch& batch) override;
  void wake() override;
  MutableBytes room() override { return ring_.room(); }

  /// If the actor throws, `on_failure` is called on this port's thread, which then does nothing more.
  void start(Node& node, std::function<void(std::exception_ptr)> on_failure);
  void stop() { loop_.stop(); }

  /// The least that the kernel has granted any of this port's sockets, either way. Any thread may ask.
  int buffer_bytes() const;
  Duration cpu_time() const { return loop_.cpu_time(); }
  Duration busy_time() const { return loop_.busy_time(); }
  std::uint64_t overflows() const;
  void report(Status& status) const;

 private:
  struct PathSocket {
    Address bind;  ///< Not set on a path that the node lacks.
    UdpOptions options;
    std::optional<UdpSocket> socket;
    std::optional<UdpSocket> quiet;  ///< Only a control thread has one.
    std::unique_ptr<ZeroCopy> zero_copy;
    Borrower* borrower = nullptr;  ///< That, or a drill's layer. Only a gateway's workers lend.

    int error = ENODEV;                    ///< Why it has none.
    std::optional<SourceChooser> sources;  ///< For a wildcard that peers call.

    std::uint64_t kernel_drops() const {
      return (socket ? socket->kernel_drops() : 0UL) + (quiet ? quiet->kernel_drops() : 0UL);
    }
  };

  void open(PathSocket& path);
  void watch(Path path);
  std::size_t read(Path path, const UdpSocket& socket);
  void drain(Path path, const UdpSocket& socket);
  void read_quiet_packets();
  MonoTime poll(MonoTime now);
  void follow_interfaces(MonoTime now);
  bool send_on(PathSocket& path, const UdpSocket& socket, const Batch& batch);
  void count_work(const Batch& batch) const;
  void note_failed_send(const Batch& batch, int error);
  template <class Work>
  void guarded(const Work& work);

  int thread_index_;
  bool lends_pages_;
  Urgency urgency_;
  const Platform& clock_;
  Node* node_ = nullptr;
  Actor* actor_ = nullptr;
  std::function<void(std::exception_ptr)> on_failure_;

  std::vector<PathSocket> paths_;     ///< By Path.
  mutable std::mutex sockets_mutex_;  ///< Held to replace a socket, or to read one from another thread.
  std::uint64_t drops_of_closed_sockets_ = 0;
  MonoTime interfaces_due_ = kNever;
  ReceiveSpace space_;
  std::size_t bytes_read_ = 0;
  SendRing ring_;

  std::optional<HomeCore> home_;  ///< Only a worker has one.
  InterruptModerator moderator_;
  std::atomic<bool> is_woken_ = false;
  bool has_read_quiet_packets_ = false;  ///< Since the last poll.
  MonoTime flooded_until_ = MonoTime::min();
  MonoTime due_ = kNever;
  RecentPeak lag_;

  std::atomic<std::uint64_t> send_failures_ = 0;
  Refusals refusals_;
  /// Those that the node has been told of since `told_since_`.
  std::set<std::pair<Path, Address>> failures_told_;
  MonoTime told_since_;

  Loop loop_;
};

}  // namespace framelock
