#pragma once

#include <thread>

#include "drill/faults/fault_layer.h"
#include "io/priority.h"
#include "io/udp.h"
#include "rtp/formats/media_clock.h"
#include "rtp_show/pictures.h"

namespace framelock::bench {

/// Some genlocked ST 2110 cameras on one thread. They are wide senders, and catch up if they are held up.
class Cameras {
 public:
  /// Without `gso` they send a packet a call, so that a gateway gains nothing from GRO.
  Cameras(Rate rate, std::vector<Camera> cameras, bool gso)
      : rate_(rate), cameras_(std::move(cameras)), gso_(gso) {}

 private:
  static constexpr std::size_t kBurst = 8;
  static constexpr double kSpread = 0.96;
  static constexpr std::size_t kHeaderBytes = 16;

  std::size_t bytes_of(const Camera& camera) const {
    return std::max(Pictures::kBlockBytes, static_cast<std::size_t>(bytes_in(camera.mbps, rate_.period())));
  }
  std::size_t packets_of(const Camera& camera) const {
    return rtp::divide_up(bytes_of(camera), Pictures::kBlockBytes);
  }

  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "cameras");
    set_urgency(Urgency::kPlayout);
    std::multimap<Duration, std::pair<const Camera*, std::size_t>> bursts;
    for (const Camera& camera : cameras_) {
      const std::size_t packets = packets_of(camera);
      for (std::size_t first = 0; first < packets; first += kBurst) {
        const double share = kSpread * static_cast<double>(first) / static_cast<double>(packets);
        bursts.emplace(scaled(rate_.period(), share), std::pair(&camera, first));
      }
    }
    for (FrameNumber frame = rate_.frame_from(true_time()); !stop.stop_requested(); ++frame) {
      for (const auto& [after, burst] : bursts) {
        std::this_thread::sleep_for(rate_.capture(frame) + after - true_time());
        send_burst(*burst.first, frame, burst.second);
      }
    }
  }

  void send_burst(const Camera& camera, FrameNumber frame, std::size_t first) {
    const Label label{frame, camera.id, static_cast<std::uint32_t>(bytes_of(camera))};
    const std::size_t packets = packets_of(camera);
    rtp::Header header{.payload_type = 96,
                       .timestamp = rtp::timestamp_of(rate_, frame),
                       .ssrc = static_cast<std::uint32_t>(camera.id)};
    burst_.clear();
    for (std::size_t index = first; index < std::min(first + kBurst, packets); ++index) {
      header.marker = index + 1 == packets;
      header.sequence = static_cast<std::uint16_t>(frame * packets + index);
      rtp::append_header(burst_, header, false);
      // RFC 9134, section 4.3, in codestream mode.
      rtp::append_number<4>(burst_, 1U << 31 | (header.marker ? 1U << 29 : 0) | frame % 32 << 22 | index);
      rtp::append(burst_, pictures_.from(label, index * Pictures::kBlockBytes));
    }
    const Batch batch{kLan, std::get<RtpSource>(camera.source).picture.listen, burst_,
                      kHeaderBytes + Pictures::kBlockBytes};
    if (gso_) {
      socket_.send(batch);
    } else {
      batch.for_each_packet([&](Bytes packet) { socket_.send({kLan, batch.peer, packet, packet.size()}); });
    }
  }

  Rate rate_;
  std::vector<Camera> cameras_;
  bool gso_;
  Pictures pictures_;
  Buffer burst_;
  UdpSocket socket_{Address{.ip = {127, 0, 0, 1}}};
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace framelock::bench
