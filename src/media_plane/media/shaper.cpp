#include "media/shaper.h"

namespace framelock {
namespace {

Duration time_on_line(const Batch& batch, double bytes_per_second) {
  const auto bytes = static_cast<double>(batch.packet_bytes + header_bytes(batch.peer));
  return std::max(from_seconds(bytes / bytes_per_second), 1ns);
}

std::size_t packets_of(Bytes bytes, std::size_t packet_bytes) {
  return (bytes.size() + packet_bytes - 1) / packet_bytes;
}

Duration burst_of(Duration packet_time) { return std::max(Shaper::kBurst, 2 * packet_time); }

}  // namespace

std::size_t Shaper::send_some(const Batch& batch) {
  PathLimit& limit = limits_.at(batch.path);
  Batch leaving = batch;
  if (const double rate = limit.bytes_per_second; rate > 0) {
    const Duration each = time_on_line(batch, rate);
    const auto waiting = static_cast<Duration::rep>(packets_of(batch.bytes, batch.packet_bytes));
    MonoTime seen = limit.free_at;
    Duration::rep packets = 0;
    do {
      packets = std::min((now_ + burst_of(each) - std::max(seen, now_)) / each, waiting);
      if (packets <= 0) return 0;
    } while (!limit.free_at.compare_exchange_weak(seen, std::max(seen, now_) + packets * each));
    if (packets < waiting) leaving.bytes = batch.bytes.first(packets * batch.packet_bytes);
  }
  if (limit.sends_singly) {
    leaving.for_each_packet([&](Bytes packet) {
      port_.send({batch.path, batch.peer, packet, packet.size()});
    });
  } else {
    port_.send(leaving);
  }
  return leaving.bytes.size();
}

std::size_t Shaper::send(const Batch& batch) {
  std::deque<Held>& queue = queues_.at(batch.path);
  const Bytes rest = batch.bytes.subspan(queue.empty() ? send_some(batch) : 0);
  if (rest.empty()) return 0;
  PathLimit& limit = limits_.at(batch.path);
  std::size_t packets = packets_of(rest, batch.packet_bytes);
  if (const double rate = limit.bytes_per_second; rate > 0) {
    const double room = rate * to_seconds(kLongestQueue) - static_cast<double>(limit.held_bytes);
    packets = std::min(packets, room > 0 ? static_cast<std::size_t>(room) / batch.packet_bytes + 1 : 0);
  }
  const Bytes kept = rest.first(std::min(rest.size(), packets * batch.packet_bytes));
  if (!kept.empty()) {
    queue.push_back({batch.peer, {kept.begin(), kept.end()}, batch.packet_bytes});
    limit.held_bytes += kept.size();
    ++held_;
  }
  return packets_of(rest, batch.packet_bytes) - packets;
}

MonoTime Shaper::flush() {
  MonoTime next = kNever;
  for (Path path = 0; held_ > 0 && path <= kMaxPaths; ++path) {
    for (std::deque<Held>& queue = queues_.at(path); !queue.empty(); queue.pop_front(), --held_) {
      Held& held = queue.front();
      const Batch rest{path, held.peer, Bytes(held.bytes).subspan(held.sent_bytes), held.packet_bytes};
      PathLimit& limit = limits_.at(path);
      const std::size_t sent = send_some(rest);
      limit.held_bytes -= sent;
      held.sent_bytes += sent;
      if (held.sent_bytes == held.bytes.size()) continue;
      // With half a burst still in hand, a thread that wakes a little late loses none of the line's time.
      const double rate = limit.bytes_per_second;
      next = std::min(next, rate > 0 ? limit.free_at.load() - burst_of(time_on_line(rest, rate)) / 2 : now_);
      break;
    }
  }
  return next;
}

}  // namespace framelock
