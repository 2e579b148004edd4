#include "rtp/out/level_output.h"

#include <algorithm>
#include <utility>

#include "media/essence.h"
#include "rtp/formats/ancillary.h"
#include "rtp/formats/media_clock.h"
#include "rtp/out/sound_stretch.h"
#include "show/timeline.h"

namespace framelock::rtp {
namespace {

/// The most that AES67 (clause 7.5) lets a sender's packets vary. It asks receivers to buffer 20 ms.
constexpr Duration kMostSoundJitter = 17ms;

/// Gives samples of AM824 that are all zeros the bits by which an AES3 device keeps its lock (ST 2110-31).
void frame_silence(MutableBytes samples, std::size_t sample_bytes, std::int64_t first) {
  constexpr std::size_t kWordBytes = 4;
  constexpr std::uint8_t kBlockStart = 0x20;
  constexpr std::uint8_t kFrameStart = 0x10;
  constexpr std::uint8_t kStatusAndParity = 0x0c;
  // A block's channel status, a bit in each sample: "professional", nothing more, and the CRC of that.
  constexpr auto kStatus = [] {
    std::array<std::uint8_t, 24> status{0x01};
    status.back() = 0x32;
    return status;
  }();
  for (std::size_t at = 0; at < samples.size(); at += kWordBytes) {
    const std::size_t bit = (static_cast<std::size_t>(first) + at / sample_bytes) % (8 * kStatus.size());
    if ((kStatus.at(bit / 8) >> bit % 8 & 1) != 0) samples[at] = kStatusAndParity;
    if (at / kWordBytes % 2 == 0) samples[at] |= bit == 0 ? kBlockStart | kFrameStart : kFrameStart;
  }
}

}  // namespace

LevelOutput::LevelOutput(std::string name, const Address& destination, Rate rate, Output::Send send)
    : rate_(rate),
      name_(std::move(name)),
      destination_(destination),
      ssrc_(ssrc_of(name_, 0)),
      send_(std::move(send)) {}

void LevelOutput::play(MonoTime start, FrameNumber frame, Bytes content, StampLead stamp_lead) {
  counts_.skipped += std::max<FrameNumber>(0, frame - frame_.value_or(frame) - 1);
  ++counts_.frames;
  frame_ = frame;
  stamp_lead_ = stamp_lead;
  pack(start, frame, content);
}

Buffer& LevelOutput::add_packet(MonoTime due, MonoTime deadline, Header header) {
  header.ssrc = ssrc_;
  Buffer& datagram = waiting_.emplace_back(Waiting{due, deadline, frame_.value()}).datagram;
  append_header(datagram, header, false);
  return datagram;
}

MonoTime LevelOutput::poll(MonoTime now) {
  for (; !waiting_.empty() && waiting_.front().due <= now; waiting_.pop_front()) {
    const auto& [due, deadline, frame, datagram] = waiting_.front();
    if (now <= deadline) {
      counts_.note_sent(now, 1,
                        send_({.peer = destination_, .bytes = datagram, .packet_bytes = datagram.size()}));
    } else if (std::exchange(late_frame_, frame) != frame) {
      counts_.note_late(now);
    }
  }
  return waiting_.empty() ? kNever : waiting_.front().due;
}

void SoundOutput::pack(MonoTime start, FrameNumber frame, Bytes samples) {
  const std::int64_t first = first_sample(rate_, frame) + samples_of(stamp_lead_.own);
  const std::int64_t end = first_sample(rate_, frame + 1) + samples_of(stamp_lead_.next);
  Buffer stretched;
  if (stamp_lead_.next != stamp_lead_.own)
    samples = stretched = stretch_sound(format_, samples, static_cast<std::size_t>(end - first));
  if (std::exchange(next_sample_, end) != first) held_.clear();
  const std::int64_t held_from = first - std::ssize(held_) / sample_bytes_;
  append(held_, samples);
  held_.resize(static_cast<std::size_t>((end - held_from) * sample_bytes_));
  if (!format_.is_pcm() && std::ranges::all_of(samples, [](std::uint8_t byte) { return byte == 0; }))
    frame_silence(MutableBytes(held_).subspan((first - held_from) * sample_bytes_), sample_bytes_, first);

  const Duration tolerance = FrameTimeline::playout_tolerance(rate_);
  const MonoTime frame_deadline = start + span_of(end - first, kSampleRate) + tolerance;
  // A packet that began in a frame that was skipped is left out, since a twin may have the whole of it.
  std::int64_t sample = (held_from + packet_samples_ - 1) / packet_samples_ * packet_samples_;
  for (; sample + packet_samples_ <= end; sample += packet_samples_) {
    // It leaves at the time of its last sample, as from a converter, so none waits for a later frame.
    const MonoTime due = start + span_of(sample + packet_samples_ - first, kSampleRate);
    append(add_packet(due, std::min(due + std::max(tolerance, kMostSoundJitter), frame_deadline),
                      {.payload_type = kSoundPayloadType,
                       .sequence = static_cast<std::uint16_t>(sample / packet_samples_),
                       .timestamp = static_cast<std::uint32_t>(sample)}),
           Bytes(held_).subspan((sample - held_from) * sample_bytes_, packet_samples_ * sample_bytes_));
  }
  held_.erase(held_.begin(), held_.begin() + (std::min(sample, end) - held_from) * sample_bytes_);
}

void DataOutput::become_twin() {
  is_twin_ = true;
  extra_packets_ = 0;
}

void DataOutput::number_as(const DataOutput& other) {
  if (is_twin_) return;
  is_twin_ = other.is_twin_;
  extra_packets_ = other.extra_packets_;
}

void DataOutput::pack(MonoTime start, FrameNumber frame, Bytes grain) {
  const std::size_t least = is_twin_ ? ancillary::kMaxPayloads : 1;
  auto sequence = static_cast<std::uint32_t>(frame * fields_ * least + extra_packets_);
  for (int field = 0; field < fields_; ++field) {
    std::vector<Bytes> payloads = ancillary::split(grain);
    std::erase_if(payloads,
                  [&](Bytes payload) { return ancillary::field_of(payload).value_or(0) % fields_ != field; });
    payloads.resize(std::clamp(payloads.size(), least, ancillary::kMaxPayloads), kEmptyData);
    extra_packets_ += payloads.size() - least;
    const MonoTime due = start + field * rate_.period() / 2;
    for (const Bytes& payload : payloads) {
      Buffer& datagram =
          add_packet(due, due + FrameTimeline::playout_tolerance(rate_),
                     {.marker = &payload == &payloads.back(),
                      .payload_type = kDataPayloadType,
                      .sequence = static_cast<std::uint16_t>(sequence),
                      .timestamp = timestamp_of(rate_, frame, stamp_lead_.own) + field * field_ticks(rate_)});
      append_number<2>(datagram, sequence++ >> 16);
      append(datagram, payload.subspan(2));
      if (fields_ > 1) ancillary::mark_field(MutableBytes(datagram).last(payload.size()), field);
    }
  }
}

}  // namespace framelock::rtp
