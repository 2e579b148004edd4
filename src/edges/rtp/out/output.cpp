#include "rtp/out/output.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "rtp/formats/black.h"
#include "rtp/formats/media_clock.h"
#include "wire/id.h"

namespace framelock::rtp {

std::uint32_t ssrc_of(std::string_view output, std::size_t layer) {
  return static_cast<std::uint32_t>(id_of(fmt::format("{}/{}", output, layer)));
}

std::uint32_t count_packets(const VideoFormat& format, Rate rate, std::size_t packet_bytes,
                            const Grain* picture) {
  PackedPicture packed(format, rate, std::min(packet_bytes, kMaxPacketBytes));
  packed.pack(picture != nullptr ? GrainPtr(GrainPtr(), picture) : grain_of(black_picture(format)));
  return static_cast<std::uint32_t>(packed.count());
}

PerLayer count_packets(const Show& show, const framelock::Output& output, std::span<const GrainPtr> layers) {
  PerLayer packets{};
  for (std::size_t layer = 0; output.format && layer < output.initial.size(); ++layer) {
    packets.at(layer) = count_packets(*output.format, show.rate, show.packet_bytes(),
                                      layer < layers.size() ? layers[layer].get() : nullptr);
  }
  return packets;
}

Output::Output(std::string name, VideoFormat format, const std::vector<Address>& layers, Rate rate,
               std::size_t packet_bytes, Send send, bool marks_repeats)
    : name_(std::move(name)),
      format_(format),
      marks_repeats_(marks_repeats),
      rate_(rate),
      send_(std::move(send)) {
  const PackedPicture none(format, rate, std::min(packet_bytes, kMaxPacketBytes));
  for (const Address& destination : layers) {
    layers_.push_back(
        {destination, ssrc_of(name_, layers_.size()), none, none, Pacer(rate.period() / format.fields())});
  }
}

void Output::play(MonoTime start, FrameNumber frame, bool repeat, std::span<const Bytes> pictures,
                  const std::optional<PerLayer>& sequences, Duration stamp_lead) {
  std::vector<GrainPtr> copies(pictures.size());
  std::ranges::transform(pictures, copies.begin(), grain_of);
  play_grains(start, frame, repeat, copies, sequences, stamp_lead);
}

void Output::play_grains(MonoTime start, FrameNumber frame, bool repeat, std::span<const GrainPtr> pictures,
                         const std::optional<PerLayer>& sequences, Duration stamp_lead) {
  if (is_sending()) drop_frame(start);
  if (!waiting_since_) waiting_since_ = start;
  const bool fits = pack(pictures, Showing::kPictures);
  if (!fits && !pictures.empty()) {
    misfit_at_ = start;
    ++misfits_;
    if (sequences) return;  // The last picture that fitted may not be the twin's.
  }
  if (!fits && (showing_ == Showing::kNothing || (sequences && showing_ == Showing::kPictures))) {
    // For a twin, no pictures always means black, whatever it showed before.
    if (start < *waiting_since_ + kWaitForPicture) return;
    pack(std::vector(layers_.size(), grain_of(black_picture(format_))), Showing::kBlack);
  }
  repeat_ = repeat || !fits;  // All the layers repeat, or they would show different instants.

  for (std::size_t index = 0; index < layers_.size(); ++index) {
    Layer& layer = layers_[index];
    // Frames that were not sent, back to the epoch for the first, count as if they had been this one's size.
    layer.unsent = layer.packets.count();
    layer.sequence = sequences ? sequences->at(index)
                               : layer.next_sequence +
                                     static_cast<std::uint32_t>((frame - numbered_until_) * layer.unsent);
    layer.next_sequence = layer.sequence + static_cast<std::uint32_t>(layer.unsent);
    layer.pacer.start_frame(start, layer.packets.first_field_count());
  }
  counts_.skipped += std::max<FrameNumber>(0, frame - frame_.value_or(frame) - 1);
  frame_ = frame;
  start_ = start;
  timestamp_ = timestamp_of(rate_, frame, stamp_lead);
  numbered_until_ = frame + 1;
}

void Output::number_as(const Output& other) {
  numbered_until_ = other.numbered_until_;
  for (std::size_t index = 0; index < layers_.size(); ++index)
    layers_[index].next_sequence = other.layers_.at(index).next_sequence;
}

bool Output::pack(std::span<const GrainPtr> pictures, Showing showing) {
  bool fits = pictures.size() == layers_.size();
  for (std::size_t index = 0; fits && index < layers_.size(); ++index)
    fits = layers_[index].offered.pack(pictures[index]);
  for (Layer& layer : layers_) {
    if (fits) std::swap(layer.packets, layer.offered);
    layer.offered.clear();
  }
  if (!fits) return false;
  const bool is_jpeg_xs = format_.encoding == Encoding::kJpegXs;
  // Black JPEG XS has fewer packets than a camera's, so counting on from it would never meet another's count.
  // JPEG's count never does, and some of its decoders take a jump back for old packets.
  if (std::exchange(showing_, showing) != showing && is_jpeg_xs) {
    numbered_until_ = 0;
    for (Layer& layer : layers_) layer.next_sequence = 0;
  }
  return true;
}

bool Output::is_sending() const { return std::ranges::any_of(layers_, &Layer::unsent); }

MonoTime Output::poll(MonoTime now) {
  if (!is_sending()) return kNever;
  const auto is_late = [&](const Layer& layer) {
    return layer.unsent > 0 && now > layer.pacer.deadline(layer.next_in_field());
  };
  if (std::ranges::any_of(layers_, is_late)) {
    drop_frame(now);
    return kNever;
  }
  MonoTime next = kNever;
  for (Layer& layer : layers_) {
    if (layer.unsent > 0) send_burst(now, layer);
    if (layer.unsent > 0) next = std::min(next, std::max(now, layer.pacer.due(layer.next_in_field())));
  }
  if (!is_sending()) {
    ++counts_.frames;
    repeats_ += repeat_ ? 1 : 0;
  }
  return next;
}

void Output::drop_frame(MonoTime now) {
  for (Layer& layer : layers_) layer.unsent = 0;
  counts_.note_late(now);
}

void Output::send_burst(MonoTime now, Layer& layer) {
  const std::size_t first = layer.next_packet();
  const std::size_t limit = first + layer.pacer.burst(now, layer.next_in_field());
  if (limit == first) return;
  const int field = layer.is_in_second_field() ? 1 : 0;
  const std::size_t field_end = field == 0 ? layer.packets.first_field_count() : layer.packets.count();
  const std::size_t size = layer.packets.payload_bytes(first);
  // A batch's packets have one size, except that the last may be shorter.
  std::size_t end = first + 1;
  while (end < limit && layer.packets.payload_bytes(end - 1) == size &&
         layer.packets.payload_bytes(end) <= size)
    ++end;

  Header header{.payload_type = payload_type_of(format_.encoding),
                .timestamp = timestamp_ + field * field_ticks(rate_),
                .ssrc = layer.ssrc};
  const PayloadFormat& payload = payload_format(format_.encoding);
  std::size_t packet_bytes = 0;
  scratch_.clear();
  for (std::size_t index = first; index < end; ++index) {
    const auto sequence = static_cast<std::uint32_t>(layer.sequence + index);
    header.marker = index + 1 == field_end;
    header.sequence = static_cast<std::uint16_t>(sequence);
    append_header(scratch_, header, repeat_ && marks_repeats_);
    const MutableBytes bytes = layer.packets.append_payload(index, scratch_);
    payload.restamp(bytes, frame_.value(), sequence);
    if (format_.interlaced) payload.mark_field(bytes, field);
    if (index == first) packet_bytes = scratch_.size();
  }

  const std::size_t count = end - first;
  layer.unsent -= count;
  if (!layer.pacer.note_sent(now, count)) hurried_ += count;
  if (end == field_end && layer.unsent > 0)
    layer.pacer.start_frame(start_ + rate_.period() / 2, layer.unsent);
  counts_.note_sent(now, count,
                    send_({.peer = layer.destination, .bytes = scratch_, .packet_bytes = packet_bytes}));
}

void Output::report(MonoTime now, Status& status) const {
  counts_.report(now, name_, layers_.front().destination, status);
  for (const auto& [metric, count] : {std::pair{"rtp_out_repeats_total", repeats_},
                                      {"rtp_out_misfit_frames_total", misfits_},
                                      {"rtp_out_hurried_packets_total", hurried_}}) {
    status.add(metric, {{"output", name_}}, static_cast<double>(count));
  }
  if (now < misfit_at_ + OutputCounts::kAlarmHold) {
    status.alarm("rtp_out_format", name_,
                 fmt::format("{} is {}, but its camera's pictures are not, so it repeats its last", name_,
                             format_.to_string()));
  }
}

}  // namespace framelock::rtp
