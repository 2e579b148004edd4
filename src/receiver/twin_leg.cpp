#include "receiver/twin_leg.h"

#include "wire/packed.h"

namespace framelock {
namespace {

TwinAgreement::Copy copy_of(const GrainPtr& picture) {
  return picture ? TwinAgreement::Copy{content_of(*picture), may_vary(picture->version)}
                 : TwinAgreement::Copy{};
}

bool is_valid(const TwinNote& note) { return note.count.until >= 0 && note.count.until <= note.frame; }
bool is_valid(const ReplicaWord& word) { return word.last_picture <= word.frame; }

}  // namespace

void TwinLeg::on_show(const Output& output, const NodeConfig& twin) {
  output_ = &output;
  twin_ = &twin;
  agreement_.set_replicas(output.replicas);
  twins_worker_.reset();
}

template <class Body>
std::optional<Body> TwinLeg::open(const Packet& packet, bool is_from_its_sender, FrameWindow window) {
  Buffer bytes(packet.payload_bytes());
  if (!is_from_its_sender || !kit_->decryptor.decrypt(packet, bytes.data())) {
    kit_->counters.add(Count::kForged);
  } else if (const std::optional<Body> body = unpack<Body>(bytes); !body || !is_valid(*body)) {
    kit_->counters.add(Count::kMalformed);
  } else if (!window.contains(body->frame)) {
    kit_->counters.add(Count::kUntimely);
  } else {
    return body;
  }
  return std::nullopt;
}

std::optional<ReplicaWord> TwinLeg::hear(const Packet& packet, FrameWindow window) {
  const Id sender = packet.header.sender;
  if (packet.header.kind == PacketKind::kTwinNote) {
    if (const auto note = open<TwinNote>(packet, sender == twin_->id, window)) {
      agreement_.hear_twin(*note);
      frames_without_twin_ = 0;
      if (std::cmp_less(packet.header.index, twin_->workers)) twins_worker_ = packet.header.index;
    }
    return std::nullopt;
  }
  const auto& replicas = output_->replicas;
  const auto replica = std::ranges::find(replicas, sender);
  const auto word = open<ReplicaWord>(packet, replica != replicas.end(), window);
  if (word) {
    agreement_.hear_replica(static_cast<std::size_t>(replica - replicas.begin()), *word);
    hear_replica();
  }
  return word;
}

void TwinLeg::announce(ShowTime now, FrameNumber frame) {
  // Each twin places its own outputs. A note names its worker, and goes to all until one has come back.
  const Lane lane = Lane::to(*twin_, kLan, twin_->paths[kLan].address, twins_worker_);
  kit_->encryptor.begin(PacketHeader::of(PacketKind::kTwinNote, flow_, frame), now, lane.key);
  kit_->encryptor.add(kit_->index, pack(agreement_.note(frame)));
  for (int worker = 0; worker < lane.workers; ++worker)
    kit_->port.send(kit_->encryptor.batch(lane.path, lane.address.plus(worker)));
}

void TwinLeg::warn(ShowTime now, FrameNumber frame, const GrainPtr& picture,
                   TwinAgreement::Settings settings) {
  warned_ = frame;
  agreement_.promise(frame, copy_of(picture), settings);
  promised_ = picture;
  announce(now, frame);
}

GrainPtr TwinLeg::promised_or(FrameNumber frame, GrainPtr picture) {
  GrainPtr promised = std::exchange(promised_, nullptr);
  return promised && warned_ == frame ? std::move(promised) : std::move(picture);
}

TwinAgreement::Verdict TwinLeg::decide(FrameNumber frame, const GrainPtr& picture) {
  if (std::exchange(has_heard_replica_, false) && !misses_twin()) ++frames_without_twin_;
  return agreement_.decide(frame, copy_of(picture));
}

std::optional<PerLayer> TwinLeg::number(FrameNumber frame, const std::optional<VideoFormat>& format,
                                        const PerLayer& packets) {
  if (format && format->encoding == Encoding::kRaw) {
    // Every frame has as many packets, so there is no count to lose.
    PerLayer first = packets;
    for (std::uint32_t& layer : first) layer *= static_cast<std::uint32_t>(frame);
    return first;
  }
  const std::optional<PerLayer> first = agreement_.number(frame, packets);
  // An output of test signals has no packets to number.
  return !first && packets == PerLayer{} ? packets : first;
}

}  // namespace framelock
