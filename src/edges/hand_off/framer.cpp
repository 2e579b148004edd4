#include "hand_off/framer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "rtp/formats/media_clock.h"
#include "rtp/out/output.h"

namespace framelock::hand_off {
namespace {

/// It leaves room for a stream that began earlier than the one that is heard first.
constexpr Ticks kFirstTime = 2 * Framer::kLongestStep;

/// Copies what the packets have of the samples from `first` on, and returns how many bytes that was.
std::size_t fill(Buffer& sound, std::int64_t first, std::int64_t sample_bytes,
                 const std::map<std::int64_t, Buffer>& packets) {
  std::size_t filled = 0;
  for (const auto& [number, packet] : packets) {
    const std::int64_t start = (number - first) * sample_bytes;
    const std::int64_t end = start + std::ssize(packet);
    const std::int64_t from = std::max<std::int64_t>(start, 0);
    if (const std::int64_t length = std::min(end, std::ssize(sound)) - from; length > 0) {
      std::copy_n(packet.begin() + (from - start), length, sound.begin() + from);
      filled += length;
    }
    if (end > std::ssize(sound)) break;
  }
  return filled;
}

void drop_before(std::int64_t sample, std::int64_t sample_bytes, std::map<std::int64_t, Buffer>& packets) {
  while (!packets.empty() &&
         packets.begin()->first + std::ssize(packets.begin()->second) / sample_bytes <= sample)
    packets.erase(packets.begin());
}

}  // namespace

Framer::Framer(Streams streams, const std::string& output, std::function<void(Frame)> sink)
    : streams_(std::move(streams)), period_(period_of(streams_.rate)), sink_(std::move(sink)) {
  const Duration period = streams_.rate.period();
  for (std::size_t layer = 0; layer < streams_.layers.size(); ++layer) {
    const auto assemble = [this, layer](MonoTime arrival, const rtp::Packet& packet) {
      lanes_[layer].assembler.value().add(arrival, packet);
    };
    lanes_.push_back({{period, rtp::kTicksPerSecond, assemble},
                      rtp::Assembler(streams_.layers[layer].format.encoding, period, 0,
                                     std::bind_front(&Framer::take_field, this, layer))});
    if (!output.empty()) lanes_.back().ssrc = rtp::ssrc_of(output, layer);
  }
  for (std::size_t level = 0; level < streams_.sounds.size(); ++level) {
    lanes_.push_back({{period, kSampleRate, std::bind_front(&Framer::take_samples, this, level)}});
    if (!output.empty()) lanes_.back().ssrc = rtp::ssrc_of(fmt::format("{}/sound{}", output, level + 1), 0);
  }
}

void Framer::receive(MonoTime arrival, std::size_t stream, std::size_t leg, Bytes datagram) {
  const auto packet = rtp::Packet::parse(datagram);
  if (!packet || packet->is_rtcp()) return;
  Lane& lane = lanes_.at(stream);
  if (lane.ssrc && packet->ssrc != lane.ssrc) return;
  // A receiver never begins its timestamps again, so the header tells a copy however late it comes.
  const std::uint64_t header = std::uint64_t{packet->ssrc} << 32U | packet->timestamp;
  lane.aligner.add(arrival, leg, *packet, std::exchange(lane.headers.at(packet->sequence), header) != header);
}

void Framer::poll(MonoTime now) {
  for (Lane& lane : lanes_) lane.aligner.poll(now);
  hand_on_frames();
}

/// A receiver counts every timestamp from one epoch. So in Ticks, modulo 2^32, one offset suits all its
/// streams, and no clock is needed to line them up. A stream that fits no offset goes on from its arrival.
Ticks Framer::time_of(Lane& lane, MonoTime arrival, std::uint32_t stamp) {
  const auto [last_arrival, last_time] = last_arrival_.value_or(std::pair(arrival, kFirstTime));
  const Ticks expected = last_time + rtp::ticks_of(arrival - last_arrival, kTicksPerSecond);
  const auto exact = static_cast<std::uint32_t>(expected - stamp);
  const auto fits = [&](const Lane& other) {
    return other.offset && std::abs(Ticks{rtp::ticks_between(exact, *other.offset)}) < kLongestStep;
  };
  if (!fits(lane)) {
    const auto other = std::ranges::find_if(lanes_, fits);
    lane.offset = other != lanes_.end() ? other->offset : exact;
  }
  const Ticks time = expected + rtp::ticks_between(exact, lane.offset.value());
  last_arrival_ = {arrival, time};
  return time;
}

void Framer::take_field(std::size_t layer, const rtp::Frame& field) {
  Lane& lane = lanes_[layer];
  const VideoFormat& format = streams_.layers[layer].format;
  const rtp::PayloadFormat& payload = rtp::payload_format(format.encoding);
  Pieces pieces;
  if (field.state != rtp::Frame::State::kWhole || payload.unpack(format, field.payloads, pieces)) return;
  Picture picture(format.fields());
  picture.back() = pieces.copy();
  Ticks time = time_of(lane, field.arrival, static_cast<std::uint32_t>(field.timestamp * kTicksPerVideoTick));
  timestamp_of_zero_ = static_cast<std::uint32_t>(field.timestamp - time / kTicksPerVideoTick);
  if (format.interlaced) {
    if (!payload.is_second_field(field.payloads.front())) {
      lane.first_field = std::move(picture.back());
      lane.first_field_time = time;
      return;
    }
    picture.front() = std::exchange(lane.first_field, {});
    if (picture.front().empty() || std::abs(time - lane.first_field_time) >= period_) return;
    time = lane.first_field_time;
  }
  lane.pictures[time] = std::make_shared<const Picture>(std::move(picture));
  lane.start = lane.start.value_or(time);
  lane.end = time + period_ + kTicksPerVideoTick;  // Its timestamp was rounded down.
}

void Framer::take_samples(std::size_t level, MonoTime arrival, const rtp::Packet& packet) {
  Lane& lane = lanes_[streams_.layers.size() + level];
  const auto sample_bytes = static_cast<std::int64_t>(streams_.sounds[level].format.sample_bytes());
  if (packet.payload.empty() || std::ssize(packet.payload) % sample_bytes != 0) return;
  const Ticks time = time_of(lane, arrival, static_cast<std::uint32_t>(packet.timestamp * kTicksPerSample));
  sample_phase_ = time % kTicksPerSample;
  lane.samples[time / kTicksPerSample].assign(packet.payload.begin(), packet.payload.end());
  lane.start = lane.start.value_or(time);
  lane.end = time + std::ssize(packet.payload) / sample_bytes * kTicksPerSample;
}

void Framer::hand_on_frames() {
  const Lane& leader = *std::ranges::max_element(lanes_, {}, &Lane::end);
  const Ticks slowest = std::ranges::min_element(lanes_, {}, &Lane::end)->end;
  if (!leader.start) return;
  if (!next_) next_ = leader.start;
  for (;;) {
    skip_break();
    const Ticks time = time_of_next();
    if (time + period_ > slowest && time + period_ + kPatience > leader.end) return;
    hand_on(time);
  }
}

/// After a break in every stream, it goes on from the first thing that it has, however old that is.
void Framer::skip_break() {
  constexpr Ticks kNothing = std::numeric_limits<Ticks>::max();
  Ticks first = kNothing;
  for (const Lane& lane : lanes_) {
    if (!lane.pictures.empty()) first = std::min(first, lane.pictures.begin()->first);
    if (!lane.samples.empty()) first = std::min(first, lane.samples.begin()->first * kTicksPerSample);
  }
  if (first == kNothing || first - next_.value() <= kLongestStep) return;
  const Ticks frames = (first - next_.value() + period_ / 2) / period_;
  next_.value() += frames * period_;
  missed_frames_ += has_handed_on_ ? frames : 0;
}

/// Frames follow the pictures, which leave the grid while a delay glides. But a timestamp that was rounded
/// down, as at 59.94 frames a second, moves nothing.
Ticks Framer::time_of_next() const {
  const Ticks next = next_.value();
  const auto picture = lanes_.front().pictures.lower_bound(next - period_ / 2);
  if (picture == lanes_.front().pictures.end() || picture->first > next + period_ / 2) return next;
  return picture->first <= next && next - picture->first < kTicksPerVideoTick ? next : picture->first;
}

void Framer::hand_on(Ticks time) {
  next_ = time + period_;
  const auto sample_at = [&](Ticks at) { return (at - sample_phase_) / kTicksPerSample; };
  if (!has_handed_on_ || std::abs(next_sample_ * kTicksPerSample - time) >= period_)
    next_sample_ = sample_at(time);
  const std::int64_t first_sample = std::exchange(next_sample_, sample_at(time + period_));
  Frame frame{.time = time,
              .sound_time = first_sample * kTicksPerSample + sample_phase_,
              .timestamp = static_cast<std::uint32_t>(timestamp_of_zero_ + time / kTicksPerVideoTick)};
  bool is_whole = true;
  bool has_begun = true;
  for (Lane& lane : lanes_) {
    if (lane.assembler) {
      const auto later = lane.pictures.upper_bound(time + period_ / 2);
      is_whole = is_whole && later != lane.pictures.begin();
      if (later != lane.pictures.begin()) lane.last_picture = std::prev(later)->second;
      lane.pictures.erase(lane.pictures.begin(), later);
      has_begun = frame.layers.emplace_back(lane.last_picture) && has_begun;
    } else {
      const auto sample_bytes =
          static_cast<std::int64_t>(streams_.sounds[frame.sounds.size()].format.sample_bytes());
      Buffer& sound = frame.sounds.emplace_back((next_sample_ - first_sample) * sample_bytes);
      is_whole = fill(sound, first_sample, sample_bytes, lane.samples) >= sound.size() && is_whole;
      // The first picture may begin before this frame ends.
      drop_before(has_handed_on_ ? next_sample_ : first_sample, sample_bytes, lane.samples);
      has_begun = has_begun && (has_handed_on_ || lane.start < frame.sound_time + kTicksPerSample);
    }
  }
  if (!has_begun) return;
  has_handed_on_ = true;
  patched_frames_ += is_whole ? 0 : 1;
  sink_(std::move(frame));
}

}  // namespace framelock::hand_off
