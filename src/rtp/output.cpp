#include "rtp/output.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "rtp/black.h"
#include "rtp/fields.h"
#include "rtp/jpeg_xs_picture.h"
#include "rtp/media_clock.h"
#include "wire/id.h"

namespace framelock::rtp {

std::uint32_t ssrc_of(std::string_view output, std::size_t layer) {
  return static_cast<std::uint32_t>(id_of(fmt::format("{}/{}", output, layer)));
}

std::uint32_t count_packets(const VideoFormat& format, Rate rate, std::size_t packet_bytes,
                            const Grain* picture) {
  const PayloadFormat& payload = payload_format(format.encoding);
  const VideoFormat field = format.field();
  Buffer head;
  std::array<std::size_t, 2> field_bytes{};
  if (format.encoding != Encoding::kRaw) {
    if (picture == nullptr) head = black_picture(field);
    field_bytes = picture != nullptr ? field_lengths(format, *picture) : std::array{head.size(), head.size()};
    // Doubling finds the end of the headers in a few steps, however long they are.
    for (std::size_t symbol = 0; !payload.fits(field, head);) {
      if (picture == nullptr || head.size() >= field_bytes[0]) return 0;
      for (const std::size_t end = std::min(2 * symbol + 1, picture->symbols.size()); symbol < end;
           ++symbol) {
        append(head, Bytes(picture->symbols[symbol],
                           std::min(picture->symbol_bytes, picture->bytes - head.size())));
      }
    }
  }
  Buffer scratch;
  const std::size_t sent_head_bytes = format.encoding == Encoding::kJpegXs
                                          ? jpeg_xs::with_standard_boxes(format, rate, head, scratch).size()
                                          : head.size();
  const std::size_t payload_bytes = Packets(std::min(packet_bytes, kMaxPacketBytes)).payload_bytes();
  std::size_t packets = 0;
  for (const std::size_t bytes : std::span(field_bytes).first(format.fields()))
    packets += payload.count(field, head, bytes + sent_head_bytes - head.size(), payload_bytes);
  return static_cast<std::uint32_t>(packets);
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
  for (const Address& destination : layers) {
    layers_.push_back({destination, ssrc_of(name_, layers_.size()),
                       Packets(std::min(packet_bytes, kMaxPacketBytes)),
                       Pacer(rate.period() / format.fields())});
  }
}

void Output::play(MonoTime start, FrameNumber frame, bool repeat, std::span<const Bytes> pictures,
                  const std::optional<PerLayer>& sequences, Duration stamp_lead) {
  if (is_sending()) drop_frame(start);
  if (!waiting_since_) waiting_since_ = start;
  const bool fits = fit(pictures);
  if (!fits && !pictures.empty()) {
    misfit_at_ = start;
    ++misfits_;
    if (sequences) return;  // The last picture that fitted may not be the twin's.
  }
  if (fits) {
    pack(pictures, Showing::kPictures);
  } else if (showing_ == Showing::kNothing || (sequences && showing_ == Showing::kPictures)) {
    // For a twin, no pictures always means black, whatever it showed before.
    if (start < *waiting_since_ + kWaitForPicture) return;
    const Buffer black = black_picture(format_);
    pack(std::vector<Bytes>(layers_.size(), black), Showing::kBlack);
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
    layer.pacer.start_frame(start, layer.first_field_packets);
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

bool Output::fit(std::span<const Bytes> pictures) const {
  return pictures.size() == layers_.size() &&
         std::ranges::all_of(pictures, [&](Bytes picture) { return !fields_of(format_, picture).empty(); });
}

void Output::pack(std::span<const Bytes> pictures, Showing showing) {
  const bool is_jpeg_xs = format_.encoding == Encoding::kJpegXs;
  // Black JPEG XS has fewer packets than a camera's, so counting on from it would never meet another's count.
  // JPEG's count never does, and some of its decoders take a jump back for old packets.
  const bool numbers_afresh = std::exchange(showing_, showing) != showing && is_jpeg_xs;
  if (numbers_afresh) numbered_until_ = 0;
  for (std::size_t index = 0; index < layers_.size(); ++index) {
    Layer& layer = layers_[index];
    if (numbers_afresh) layer.next_sequence = 0;
    layer.packets.clear();
    layer.first_field_packets = 0;
    for (const Bytes field : fields_of(format_, pictures[index])) {
      payload_format(format_.encoding)
          .pack(format_.field(),
                is_jpeg_xs ? jpeg_xs::with_standard_boxes(format_, rate_, field, scratch_) : field,
                layer.packets);
      if (layer.first_field_packets == 0) layer.first_field_packets = layer.packets.count();
    }
  }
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
    if (layer.unsent > 0 && layer.pacer.due(layer.next_in_field()) <= now) send_burst(now, layer);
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
  const int field = layer.is_in_second_field() ? 1 : 0;
  const std::size_t field_end = field == 0 ? layer.first_field_packets : layer.packets.count();
  const std::size_t limit = std::min(field_end, first + Pacer::kBurstPackets);
  const std::size_t size = layer.packets[first].size();
  // A batch's packets have one size, except that the last may be shorter.
  std::size_t end = first + 1;
  while (end < limit && layer.packets[end - 1].size() == size && layer.packets[end].size() <= size) ++end;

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
    payload.restamp(layer.packets[index], frame_.value(), sequence);
    if (format_.interlaced) payload.mark_field(layer.packets[index], field);
    append_header(scratch_, header, repeat_ && marks_repeats_);
    append(scratch_, layer.packets[index]);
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
