#include "rtp/output.h"

#include <fmt/core.h>

#include "rtp/media_clock.h"
#include "wire/id.h"

namespace framelock::rtp {
namespace {

constexpr Duration kAlarmHold = 1s;

}  // namespace

std::uint32_t ssrc_of(std::string_view output, std::size_t layer) {
  return static_cast<std::uint32_t>(id_of(fmt::format("{}/{}", output, layer)));
}

Output::Output(std::string name, VideoFormat format, const std::vector<Address>& layers, Rate rate,
               std::size_t packet_bytes, Send send)
    : name_(std::move(name)), format_(format), rate_(rate), send_(std::move(send)) {
  for (const Address& destination : layers) {
    layers_.push_back(
        {destination, ssrc_of(name_, layers_.size()), Packets(std::min(packet_bytes, kMaxPacketBytes))});
  }
}

void Output::play(MonoTime now, FrameNumber frame, bool repeat, std::span<const Bytes> pictures) {
  for (Layer& layer : layers_) {
    while (layer.sent < layer.packets.count()) send_burst(now, layer);
  }
  if (!pictures.empty() && !pack(pictures)) {
    // All the layers repeat, or they would show different instants.
    repeat = true;
    misfit_at_ = now;
    ++misfits_;
  }
  if (layers_.front().packets.count() == 0) return;

  for (Layer& layer : layers_) stamp(layer, frame, repeat);
  ++frames_;
  repeats_ += repeat ? 1 : 0;
  skipped_ += std::max<FrameNumber>(0, frame - frame_.value_or(frame) - 1);
  frame_ = frame;
  began_ = now;
}

bool Output::pack(std::span<const Bytes> pictures) {
  const PayloadFormat& payload = payload_format(format_.encoding);
  const auto fits = [&](Bytes picture) { return payload.fits(format_, picture); };
  if (pictures.size() != layers_.size() || !std::ranges::all_of(pictures, fits)) return false;
  for (std::size_t index = 0; index < layers_.size(); ++index) {
    layers_[index].packets.clear();
    payload.pack(format_, pictures[index], layers_[index].packets);
  }
  return true;
}

void Output::stamp(Layer& layer, FrameNumber frame, bool repeat) {
  // Frames that were not sent, back to the epoch for the first, count as if they had been this one's size.
  const std::size_t count = layer.packets.count();
  layer.next_sequence += static_cast<std::uint32_t>((frame - frame_.value_or(-1) - 1) * count);
  layer.sent = 0;

  Header header{.payload_type = payload_type_of(format_.encoding),
                .timestamp = timestamp_of(rate_, frame),
                .ssrc = layer.ssrc};
  for (std::size_t index = 0; index < count; ++index, ++layer.next_sequence) {
    const MutableBytes packet = layer.packets[index];
    header.marker = index + 1 == count;
    header.sequence = static_cast<std::uint16_t>(layer.next_sequence);
    write_marked_header(packet, header, repeat);
    payload_format(format_.encoding).restamp(packet.subspan(kMarkedHeaderBytes), frame, layer.next_sequence);
  }
}

MonoTime Output::poll(MonoTime now) {
  const Duration spread = from_ms(to_ms(rate_.period()) * kSpread);
  MonoTime next = kNever;
  for (Layer& layer : layers_) {
    const auto count = static_cast<std::int64_t>(layer.packets.count());
    while (layer.sent < layer.packets.count()) {
      const MonoTime due = began_ + spread * static_cast<std::int64_t>(layer.sent) / count;
      if (due > now) {
        next = std::min(next, due);
        break;
      }
      send_burst(now, layer);
    }
  }
  return next;
}

void Output::send_burst(MonoTime now, Layer& layer) {
  const std::size_t first = layer.sent;
  const std::size_t limit = std::min(layer.packets.count(), first + kBurstPackets);
  const std::size_t size = layer.packets[first].size();
  // A batch's packets have one size, except that the last may be shorter.
  std::size_t end = first + 1;
  while (end < limit && layer.packets[end - 1].size() == size && layer.packets[end].size() <= size) ++end;
  layer.sent = end;
  if (send_({.peer = layer.destination, .bytes = layer.packets.range(first, end), .packet_bytes = size})) {
    packets_ += end - first;
  } else {
    refused_ += end - first;
    refused_at_ = now;
  }
}

void Output::report(MonoTime now, Status& status) const {
  for (const auto& [metric, count] : {std::pair{"rtp_out_frames_total", frames_},
                                      {"rtp_out_repeats_total", repeats_},
                                      {"rtp_out_skipped_frames_total", skipped_},
                                      {"rtp_out_misfit_frames_total", misfits_},
                                      {"rtp_out_packets_total", packets_},
                                      {"rtp_out_refused_packets_total", refused_}}) {
    status.add(metric, {{"output", name_}}, static_cast<double>(count));
  }
  if (now < misfit_at_ + kAlarmHold) {
    status.alarm("rtp_out_format", name_,
                 fmt::format("{} is {}, but its camera's pictures are not, so it repeats its last", name_,
                             format_.to_string()));
  }
  if (now < refused_at_ + kAlarmHold) {
    status.alarm("rtp_out_refused", name_,
                 fmt::format("the kernel refuses {}'s packets: check the route to {}, its MTU and its load",
                             name_, layers_.front().destination.to_string()));
  }
}

}  // namespace framelock::rtp
