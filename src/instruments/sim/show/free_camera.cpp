#include "sim/show/free_camera.h"

#include <cstring>

#include "show/groups.h"
#include "venue/venue.h"

namespace framelock::sim {
namespace {

const VideoFormat kFormat{Encoding::kRaw, 16, 2};
/// Ten times a poor crystal's, so that short runs meet slips.
constexpr double kMostDrift = 1000e-6;
/// Of the camera's way to a gateway when all is well. The gateways take the mean for the camera's latency.
constexpr Duration kLongestWay = 2ms;
constexpr Duration kMostJitter = 300us;
constexpr std::uint8_t kSoundPayloadType = 97;
const Address kAddress{{10, 0, 0, 1}, 4000};

Duration part_of(Duration span, double share) { return from_seconds(to_seconds(span) * share); }

}  // namespace

FreeCamera::FreeCamera(World& world, const Show& show, Id camera, std::uint64_t seed, bool is_delayed)
    : world_(world),
      rate_(show.rate),
      camera_(show.cameras.at(camera)),
      is_delayed_(is_delayed),
      chance_(seed ^ static_cast<std::uint64_t>(camera)),
      first_captured_(world.now() + part_of(rate_.period(), chance_.share())),
      period_s_((1 + kMostDrift * (2 * chance_.share() - 1)) / rate_.per_second()),
      first_count_(static_cast<FrameNumber>(chance_.share() * 1e9)),
      encoder_(camera_.name, kFormat, {Address{}}, rate_, rtp::kMaxPacketBytes,
               [this](const Batch& batch) {
                 batch.for_each_packet([&](Bytes packet) { send(false, packet); });
                 return true;
               }),
      pool_(std::make_shared<SymbolPool>(symbol_bytes(show), 0, 2 * kMaxFrameBytes)) {
  for (const Id id : group_of(show, camera).gateways) {
    gateways_.push_back({world.machine(id), part_of(kLongestWay, chance_.share())});
    gateways_.back().machine.free_cameras.insert(camera);
  }
  world_.at(first_captured_, [this] { shoot(0); });
  if (const Sound* sound = lookup(show.sounds, camera_.sound)) {
    tone_.emplace(sound_.emplace(*sound));
    const FrameNumber frame = rate_.frame_at(world.now());
    world_.at(rate_.capture(frame + 1), [this, frame] { speak(frame); });
  }
}

void FreeCamera::shoot(FrameNumber count) {
  const ShowTime captured = world_.now();
  Buffer picture(kFormat.raw_bytes());
  std::memcpy(picture.data(), &captured, sizeof captured);
  MonoTime due(world_.now().time_since_epoch());
  encoder_.play(due, first_count_ + count, false, {{picture}});
  while (due != kNever) due = encoder_.poll(due);
  world_.at(first_captured_ + from_seconds(period_s_ * static_cast<double>(count + 1)),
            [this, count] { shoot(count + 1); });
}

/// One packet holds a frame's samples, and leaves when the last has been captured.
void FreeCamera::speak(FrameNumber frame) {
  Buffer datagram;
  rtp::append_header(
      datagram,
      {false, kSoundPayloadType, static_cast<std::uint16_t>(frame),
       static_cast<std::uint32_t>(first_sample(rate_, frame)), static_cast<std::uint32_t>(camera_.sound)},
      false);
  const Buffer grain = tone_.value().grain(rate_, frame);
  rtp::append(datagram, read_sound(grain).value().samples);
  send(true, datagram);
  world_.at(rate_.capture(frame + 2), [this, frame] { speak(frame + 1); });
}

void FreeCamera::send(bool is_sound, Bytes datagram) {
  for (Gateway& gateway : gateways_) {
    if (gateway.machine.cameras_off.contains(camera_.id)) continue;
    const Duration way = gateway.delay + part_of(kMostJitter, chance_.share());
    for (const Duration held : world_.pass_in(gateway.machine, datagram.size())) {
      world_.after(way + (is_delayed_ ? held : 0s),
                   [this, &gateway, is_sound, bytes = Buffer(datagram.begin(), datagram.end())] {
                     gateway.unread.push_back({gateway.machine.now(), is_sound, bytes});
                     read(gateway);
                   });
    }
  }
}

void FreeCamera::read(Gateway& gateway) {
  const Node* const node = gateway.machine.node();
  if (node == nullptr) return gateway.unread.clear();
  if (gateway.machine.paused()) return;
  if (std::exchange(gateway.run, gateway.machine.runs()) != gateway.machine.runs()) open(gateway);
  for (const auto& [arrived, is_sound, bytes] : std::exchange(gateway.unread, {})) {
    auto& input = is_sound ? gateway.inputs->sound : gateway.inputs->picture;
    input.value().receive(arrived, *node->shared_timebase().get(), kAddress, bytes);
  }
}

void FreeCamera::open(Gateway& gateway) {
  auto& venue = dynamic_cast<Venue&>(*gateway.machine.node());
  gateway.inputs = std::make_unique<Inputs>();
  gateway.inputs->picture.emplace(
      camera_.name, rtp::Input::Use::kPicture,
      RtpInput{.format = kFormat, .timing = Timing::kArrival, .offset = kLongestWay / 2}, rate_,
      [this, &gateway](const rtp::Picture& picture) { deliver(gateway, picture); },
      venue.pairing(camera_.id, Essence::kPicture));
  if (!sound_) return;
  gateway.inputs->sound.emplace(
      sound_->name, rtp::Input::Use::kSound, RtpInput{.format = sound_->format, .timing = Timing::kSt2110},
      rate_,
      [&venue, id = sound_->id, format = sound_->format](const rtp::Picture& sound) {
        venue.deliver(id, sound.frame, write_sound({id, format, sound.bytes()}));
      },
      venue.pairing(sound_->id, Essence::kSound));
}

void FreeCamera::deliver(Gateway& gateway, const rtp::Picture& picture) {
  ShowTime captured;
  std::memcpy(&captured, picture.bytes().data(), sizeof captured);
  const std::size_t bytes =
      synthetic_bytes(camera_, std::get<SyntheticSource>(camera_.source), rate_, picture.frame);
  const SyntheticLabel label{picture.frame, captured, camera_.id, static_cast<std::uint32_t>(bytes)};
  const SyntheticLabel last = std::exchange(gateway.inputs->last, label);
  if (label.frame == last.frame + 2 && captured - last.captured < rate_.period() * 3 / 2) {
    const ShowTime skipped = rate_.capture(last.frame + 1);
    slips.push_back({.kind = drill::EventKind::kCameraOff,
                     .span = {skipped, skipped + 1ms},
                     .excuses = {camera_.id},
                     .recover = 0s});
  }
  const GrainPtr frame = make_synthetic(pool_, 0, label);
  Pieces pieces;
  frame->for_each_piece([&](Bytes piece) { pieces.add_copy(piece); });
  dynamic_cast<Venue&>(*gateway.machine.node()).deliver_pieces(camera_.id, picture.frame, pieces);
}

}  // namespace framelock::sim
