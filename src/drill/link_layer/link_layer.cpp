#include "drill/link_layer/link_layer.h"

#include <fcntl.h>
#include <poll.h>

#include "drill/link_layer/arrivals.h"
#include "drill/link_layer/departures.h"

namespace framelock::drill {

std::string why_no_layer(const EmulatorPlan& plan) {
  if (!plan.gso) return "gso = false needs each packet to pass the kernel alone";
  if (!plan.meddlings.empty()) return "it neither replays nor forges packets";
  Address address = any_port_at(plan.nodes.front());
  const UdpSocket socket(address, {.buffer_bytes = kWaitingBufferBytes});
  if (socket.buffer_bytes() < kWaitingBufferBytes)
    return "it needs root, or a net.core.rmem_max of " + std::to_string(kWaitingBufferBytes);
  address.port = ntohs(local_address(socket).sin_port);
  Buffer parcel(kMaxParcelBytes);
  socket.send({.peer = address, .bytes = parcel, .packet_bytes = kParcelSegmentBytes});
  pollfd arrival{socket.fd(), POLLIN};
  poll(&arrival, 1, 1000);
  if (recv(socket.fd(), parcel.data(), parcel.size(), 0) != std::ssize(parcel))
    return "this machine's loopback splits batches";
  return {};
}

struct LinkLayer::Lane {
  Lane(const Board& board, std::uint32_t thread)
      : departures(board, thread),
        arrivals(board, thread),
        spent_ns(board.number(Board::Kind::kSpentNs, thread)) {}

  Departures departures;
  Arrivals arrivals;
  std::atomic<std::int64_t>& spent_ns;
};

class LinkLayer::PathLayer final : public SocketLayer, public Borrower {
 public:
  // An epoll takes a descriptor only once, so each socket has its own for the lane's doorbell.
  PathLayer(std::shared_ptr<Lane> lane, Path path)
      : lane_(std::move(lane)),
        path_(path),
        ready_(checked(fcntl(lane_->arrivals.ready_fd(), F_DUPFD_CLOEXEC, 0), "dup")) {}

  ssize_t send(int fd, const msghdr& message) override {
    Stopwatch watch(lane_->spent_ns);
    return lane_->departures.send(path_, fd, message, watch);
  }
  int receive(int fd, std::span<mmsghdr> messages) override {
    Stopwatch watch(lane_->spent_ns);
    return lane_->arrivals.receive(path_, fd, messages, watch);
  }
  int ready_fd() const override { return ready_.get(); }
  std::uint32_t drops() const override { return lane_->arrivals.drops(path_); }

  Borrower& borrower() override { return *this; }
  ssize_t send(int fd, const msghdr& message, SendRing& ring) override {
    Stopwatch watch(lane_->spent_ns);
    Departures& departures = lane_->departures;
    return departures.send(path_, fd, message, watch, departures.loans().are_possible() ? &ring : nullptr);
  }
  bool holds(std::size_t chunk) override { return lane_->departures.loans().are_out(chunk); }
  void forget(std::size_t chunk) override { lane_->departures.loans().write_off(chunk); }
  std::size_t expected_bytes() const override { return lane_->departures.loans().expected_bytes(path_); }

 private:
  std::shared_ptr<Lane> lane_;
  Path path_;
  Descriptor ready_;
};

LinkLayer::LinkLayer(int board_handle) : board_(board_handle) {
  // Lines are opened on air, and a thread that makes the table of descriptors grow waits for milliseconds.
  constexpr int kRoomForLines = 2048;
  const Descriptor highest(fcntl(board_handle, F_DUPFD_CLOEXEC, board_handle + kRoomForLines));
}

std::shared_ptr<SocketLayer> LinkLayer::under(const Address& bind) {
  const std::scoped_lock lock(mutex_);
  for (std::uint32_t thread = 0; thread < board_.threads().size(); ++thread) {
    const NodeThread& place = board_.threads()[thread];
    for (std::size_t path = 0; path < place.node->paths.size(); ++path) {
      const auto& [front, real] = place.node->paths[path];
      if (front == real || real.plus(place.lane) != bind) continue;
      auto lane = lanes_[thread].lock();
      if (!lane) lanes_[thread] = lane = std::make_shared<Lane>(board_, thread);
      return std::make_shared<PathLayer>(std::move(lane), static_cast<Path>(path));
    }
  }
  return nullptr;
}

}  // namespace framelock::drill
