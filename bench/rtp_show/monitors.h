#pragma once

#include <list>
#include <thread>

#include "drill/faults/fault_layer.h"
#include "io/priority.h"
#include "io/udp.h"
#include "rtp/formats/black.h"
#include "rtp/formats/jpeg_xs_picture.h"
#include "rtp_show/pictures.h"

namespace framelock::bench {

/// Checks every byte of one layer of an output. It shares no code with a gateway but the RTP header's.
class Monitor {
 public:
  struct Seen {
    Label label;
    bool is_repeat = false;
    bool is_right = true;  ///< Its bytes are those that its label calls for.
    bool is_black = true;  ///< They are those that a receiver sends until it has had a picture.
    ShowTime last_packet;
  };

  Monitor(Id of_output, std::size_t of_layer, const Address& address, Rate rate)
      : output(of_output), layer(of_layer), socket_(address, {.buffer_bytes = 16 << 20}) {
    const Buffer black = rtp::black_picture(rtp::kXs);
    rtp::jpeg_xs::write_standard_boxes(rtp::kXs, rate, black, black.size(), black_);
    rtp::append(black_, Bytes(black).subspan(rtp::jpeg_xs::box_bytes(black)));
  }

  void read(ReceiveSpace& space) {
    const auto take = [&](const Batch& batch, Duration age) {
      const ShowTime arrival = true_time() - age;
      batch.for_each_packet([&](Bytes datagram) { add(arrival, rtp::Packet::parse(datagram).value()); });
    };
    while (socket_.receive(space, take) >= ReceiveSpace::kBatches) {
    }
  }

  Id output;
  std::size_t layer;
  std::map<std::uint32_t, Seen> whole;  ///< The frames that lack no packet, by timestamp.

 private:
  void add(ShowTime arrival, const rtp::Packet& packet) {
    constexpr std::uint32_t kPacketCounters = (1U << 22) - 1;
    Bytes data = packet.payload.subspan(4);
    if ((rtp::load<4>(packet.payload, 0) & kPacketCounters) == 0) {
      open_ = Seen{pictures_.label_in(data), !packet.extension(rtp::kRepeatExtension).empty()};
      offset_ = 0;
      rest_of_black_ = black_;
    } else if (packet.sequence != static_cast<std::uint16_t>(last_.sequence + 1) ||
               packet.timestamp != last_.timestamp) {
      open_.reset();
    }
    last_ = packet;
    if (!open_) return;
    open_->is_black = open_->is_black && data.size() <= rest_of_black_.size() &&
                      std::ranges::equal(data, rest_of_black_.first(data.size())) &&
                      packet.marker == (data.size() == rest_of_black_.size());
    if (open_->is_black) rest_of_black_ = rest_of_black_.subspan(data.size());
    while (!data.empty() && offset_ < open_->label.bytes) {
      const Bytes right = pictures_.from(open_->label, offset_);
      const std::size_t count = std::min(right.size(), data.size());
      open_->is_right &= std::memcmp(right.data(), data.data(), count) == 0;
      data = data.subspan(count);
      offset_ += count;
    }
    open_->is_right &= data.empty() && packet.marker == (offset_ == open_->label.bytes);
    open_->last_packet = arrival;
    if (packet.marker) whole[packet.timestamp] = *open_;
  }

  UdpSocket socket_;
  Pictures pictures_;
  Buffer black_;
  Bytes rest_of_black_;
  std::optional<Seen> open_;
  std::size_t offset_ = 0;
  rtp::Header last_;
};

/// Reads them until it is stopped. The kernel notes when each packet came, so it need not be prompt.
inline std::jthread watch(std::vector<Monitor*> monitors) {
  return std::jthread([monitors = std::move(monitors)](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "monitors");
    set_urgency(Urgency::kPlayout);
    ReceiveSpace space;
    for (; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
      for (Monitor* const monitor : monitors) monitor->read(space);
    }
  });
}

}  // namespace framelock::bench
