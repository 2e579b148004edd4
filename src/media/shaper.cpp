#include "media/shaper.h"

namespace framelock {
namespace {

Duration burst_of(Duration packet_time) { return std::max(Shaper::kBurst, 2 * packet_time); }

/// As Shaper::take, of one line.
Duration::rep take_from(LineLimit::FreeAt& free_at, MonoTime now, Duration each, Duration::rep most) {
  MonoTime seen = free_at;
  Duration::rep packets = 0;
  do {
    packets = std::min((now + burst_of(each) - std::max(seen, now)) / each, most);
    if (packets <= 0) return 0;
  } while (!free_at.compare_exchange_weak(seen, std::max(seen, now) + packets * each));
  return packets;
}

void move_free_at(LineLimit::FreeAt& free_at, MonoTime earliest, Duration by) {
  MonoTime seen = free_at;
  while (!free_at.compare_exchange_weak(seen, std::max(seen, earliest) + by)) {
  }
}

}  // namespace

Id Shaper::site_of(Id peer) const {
  const NodeConfig* node = limits_->show ? lookup(limits_->show->nodes, peer) : nullptr;
  return node != nullptr ? node->site : Id{};
}

Duration Shaper::time_on_line(const LineLimit& line, const Request& request) const {
  double rate = line.bytes_per_second;
  // A frame leaves in three quarters of a period, so no more than that is ever held back.
  if (line.gives_way)
    rate = std::max(rate, static_cast<double>(waiting_bytes(request.path)) / to_seconds(period_ * 3 / 4));
  return std::max(from_seconds(static_cast<double>(request.line_bytes) / rate), 1ns);
}

MonoTime Shaper::ready_at(const WayLimit& limit, const Request& request) const {
  MonoTime ready{};
  for (const LineLimit& line : limit.lines) {
    const Duration each = time_on_line(line, request);
    const Duration burst = burst_of(each);
    const Duration enough = request.is_urgent ? std::max(burst / 3, each) : std::max(burst / 2, each * 5 / 4);
    ready = std::max(ready, line.free_at->load() - burst + enough);
  }
  return ready;
}

Duration Shaper::backlog(const WayLimit& limit, Path path) const {
  Duration longest{};
  for (const LineLimit& line : limit.lines)
    longest = std::max(longest, time_on_line(line, {path, waiting_bytes(path)}));
  return longest;
}

std::size_t Shaper::take(MonoTime now, const WayLimit& limit, const Request& request, std::size_t least,
                         std::size_t most) const {
  struct Taken {
    LineLimit::FreeAt* free_at;
    Duration each;
    Duration::rep packets;
  };
  boost::container::static_vector<Taken, decltype(limit.lines)::static_capacity> taken;
  auto packets = static_cast<Duration::rep>(most);
  for (const LineLimit& line : limit.lines) {
    const Duration each = time_on_line(line, request);
    packets = take_from(*line.free_at, now, each, packets);
    taken.push_back({line.free_at.get(), each, packets});
    if (std::cmp_less(packets, least)) packets = 0;
  }
  // The line with the least credit decides, and the others get the rest back.
  for (const Taken& from : taken) {
    if (from.packets > packets)
      move_free_at(*from.free_at, MonoTime::min(), (packets - from.packets) * from.each);
  }
  return static_cast<std::size_t>(packets);
}

void Shaper::charge(MonoTime now, const Lane& lane, std::size_t packet_bytes) const {
  const WayLimit* limit = has_limits_on(lane.path) ? limit_to(site_of(lane.peer), lane.path) : nullptr;
  if (limit == nullptr) return;
  for (const LineLimit& line : limit->lines)
    move_free_at(*line.free_at, now, time_on_line(line, {lane.path, line_bytes(lane, packet_bytes)}));
}

}  // namespace framelock
