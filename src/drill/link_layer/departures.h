// The sending half of one thread's layer. It decides each packet's fate, and sends those that get through.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "drill/link_layer/doorbell.h"
#include "drill/link_layer/sockets.h"
#include "drill/link_layer/splicer.h"
#include "drill/link_layer/stopwatch.h"
#include "drill/link_layer/waybill.h"
#include "impairment/network_model.h"

namespace framelock::drill {

class Departures {
 public:
  Departures(const Board& board, std::uint32_t thread);

  /// With a `ring`, the message is the batch in its room.
  ssize_t send(Path path, int fd, const msghdr& message, Stopwatch& watch, SendRing* ring = nullptr);
  Loans& loans() { return loans_; }

 private:
  /// The way to one front.
  struct Route {
    std::uint32_t thread = 0;
    Id node{};
    Path path = kLan;
    in_addr ip{};
    LinkModel* link = nullptr;  ///< Null inside a site.
    std::size_t link_number = 0;
  };
  /// A copy of a packet that gets through, or several in a row that share their fate.
  struct Survivor {
    MonoTime due;
    std::size_t offset = 0;  ///< In its batch.
    std::size_t bytes = 0;
    std::uint32_t corrupt_at = 0;
    std::uint8_t corrupt_mask = 0;
  };
  /// One call of `send`.
  struct Sending {
    int fd = -1;
    const Route& route;
    std::span<const iovec> batch;
    Stopwatch& watch;
    SendRing* ring = nullptr;
    Waybill waybill;
    bool keeps_order = false;
  };

  const Route* route_to(const sockaddr_in& front, Path path);
  void decide(Sending& sending, std::size_t batch_bytes);
  void count(std::size_t link, const TrafficCounters& counters) const;
  void dispatch(Sending& sending, std::span<const Survivor> parcel);
  void add_pieces(std::span<const iovec> batch, std::span<const Survivor> parcel);
  bool transmit(Sending& sending, std::uint16_t port);
  /// Sends the parcel in `pieces_` from the ring's own pages. False if it has to be copied.
  bool lend(Sending& sending, const msghdr& message);

  const Board& board_;
  std::uint32_t thread_;
  const EmulatedNode& node_;
  NetworkModel network_;
  boost::unordered_flat_map<std::uint64_t, Route> routes_;
  UdpSocket sink_;  ///< Never read. A batch that is lost whole goes here, so that sending it is not free.
  sockaddr_in sink_address_;
  Loans loans_{board_, thread_};
  Splicer splicer_;

  std::vector<Survivor> survivors_;
  std::vector<iovec> pieces_;
  std::vector<iovec> lent_pieces_;
  std::vector<Hold> holds_;
  std::deque<std::uint8_t> changed_bytes_;
};

}  // namespace framelock::drill
