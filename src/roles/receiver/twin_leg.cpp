#include "receiver/twin_leg.h"

#include "show/placing/carriers.h"
#include "wire/packed.h"

namespace framelock {
namespace {

bool is_valid(const TwinNote& note) { return note.count.until >= 0 && note.count.until <= note.frame; }
bool is_valid(const ReplicaWord& word) { return word.last_picture <= word.frame; }

}  // namespace

TwinAgreement::Copy TwinLeg::copy_of(FrameNumber frame, const GrainPtr& picture) const {
  if (!picture) return {};
  const bool* is_from_replica = lookup(is_from_replica_, frame);
  return {content_of(*picture), may_vary(picture->version), is_from_replica != nullptr && !*is_from_replica};
}

void TwinLeg::hear_picture(const PacketRun& run, bool is_from_replica) {
  const auto [known, is_new] = is_from_replica_.try_emplace(run.header.frame(), is_from_replica);
  // Spare copies are not otherwise checked.
  if (!is_new && is_from_replica && !known->second) known->second = kit_->decryptor.is_authentic(run);
}

void TwinLeg::on_show(const Output& output, const NodeConfig& twin) {
  output_ = &output;
  twin_ = &twin;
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
  const auto word = open<ReplicaWord>(packet, may_make(*output_, sender), window);
  if (word && replica != replicas.end()) {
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
  agreement_.promise(frame, copy_of(frame, picture), settings);
  promised_ = picture;
  announce(now, frame);
}

GrainPtr TwinLeg::promised_or(FrameNumber frame, GrainPtr picture) {
  GrainPtr promised = std::exchange(promised_, nullptr);
  return promised && warned_ == frame ? std::move(promised) : std::move(picture);
}

TwinAgreement::Verdict TwinLeg::decide(FrameNumber frame, const GrainPtr& picture) {
  if (std::exchange(has_heard_replica_, false) && !misses_twin()) ++frames_without_twin_;
  const TwinAgreement::Copy copy = copy_of(frame, picture);
  is_from_replica_.erase(is_from_replica_.begin(), is_from_replica_.upper_bound(frame));
  return agreement_.decide(frame, copy);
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
