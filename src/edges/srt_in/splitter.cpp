#include "srt_in/splitter.h"

#include <utility>

#include "rtp/formats/packet.h"

namespace framelock::srt_in {
namespace {

using namespace sidecar::mpeg_ts;

/// Of a PES header, before its timestamps.
constexpr std::size_t kFixedBytes = 9;
constexpr std::size_t kStampBytes = 5;
constexpr std::size_t kLongestHead = 8192;
/// Pictures that come out of order, or unevenly, stray from their pace by less.
constexpr std::int64_t kMostWobble = stamp_ticks(200ms);
/// No picture stands for longer, and no PES packet holds as much sound.
constexpr std::int64_t kLongestUnit = stamp_ticks(2s);
/// The player keeps no room for pictures that are late more rarely.
constexpr std::int64_t kPaceMemory = stamp_ticks(1200ms);

std::int64_t unwrapped(std::int64_t stamp, std::int64_t near) {
  return near + ((stamp - near + kStampWrap / 2) & (kStampWrap - 1)) - kStampWrap / 2;
}

/// Section 2.4.4.8, with no clock.
Buffer listing_of(const ListedTrack& track) {
  Buffer body;
  rtp::append_number<2>(body, kOverPid | kNullPid);
  rtp::append_number<2>(body, kOverLength | track.program_descriptors.size());
  rtp::append(body, track.program_descriptors);
  rtp::append_number<3>(body, track.type << 16 | kOverPid | kFirstTrackPid);
  rtp::append_number<2>(body, kOverLength | track.descriptors.size());
  rtp::append(body, track.descriptors);
  return body;
}

}  // namespace

Splitter::Splitter(const Target& target)
    : target_(target), demuxer_(std::bind_front(&Splitter::take, this)) {}

std::array<std::vector<Portion>, 2> Splitter::read(Bytes stream) {
  demuxer_.read(stream);
  return {std::exchange(tracks_[kPictureTrack].portions, {}),
          std::exchange(tracks_[kSoundTrack].portions, {})};
}

std::optional<Duration> Splitter::sound_lag() const {
  const std::optional<Duration> lag = lag_.value();
  return lag ? std::optional(*lag + rtp::span_of(picture_step_)) : std::nullopt;
}

void Splitter::Track::write(int pid, Bytes payload, bool is_start) {
  if (portions.empty()) portions.emplace_back();
  for (std::size_t at = 0; at < payload.size(); at += kPayloadBytes)
    writer.add(portions.back().bytes, pid, payload.subspan(at, std::min(kPayloadBytes, payload.size() - at)),
               is_start && at == 0);
}

void Splitter::take(TrackKind kind, const ListedTrack& listed, bool is_start, Bytes payload) {
  if (kind == kSoundTrack && !target_.sound) return;
  Track& track = tracks_.at(kind);
  if (is_start) {
    pass_head(kind, listed, true);
    track.head.clear();
    track.is_passing = false;
  }
  if (track.is_passing) {
    track.write(kFirstTrackPid, payload, false);
  } else if (is_start || !track.head.empty()) {
    rtp::append(track.head, payload);
    pass_head(kind, listed, track.head.size() >= kLongestHead);
  }
  if (const EvenTime& pictures = time_of(kPictureTrack);
      kind == kSoundTrack && pictures.has_begun() && track.time.has_begun() && track.is_passing)
    lag_.note(rtp::span_of(pictures.time()), rtp::span_of(pictures.stamp() - track.time.stamp()));
}

void Splitter::pass_head(TrackKind kind, const ListedTrack& listed, bool is_due) {
  Track& track = tracks_.at(kind);
  Buffer& head = track.head;
  if (head.size() < kFixedBytes || head.size() < kFixedBytes + head[8]) return;
  if (rtp::load<3>(head, 0) != 1) return head.clear();
  const std::size_t header_bytes = kFixedBytes + head[8];
  const auto picture = read_picture_header(listed.type, Bytes(head).subspan(header_bytes));
  if (!picture.has_slice && !is_due) return;

  // A picture's descriptors change with its size and rate, and its decoder needs none.
  const Buffer listing = listing_of(kind == kPictureTrack ? ListedTrack{.type = listed.type} : listed);
  const bool is_unlike = picture.sequence && follow(*picture.sequence);
  if (std::exchange(track.listing, listing) != listing || is_unlike)
    track.portions.push_back({kind == kPictureTrack ? picture_command(target_, unstated_.value_or(Unstated{}))
                                                    : sound_command(target_)});
  restamp(kind, MutableBytes(head).first(header_bytes), picture.is_top_field);
  // With the tables before each unit, an ffmpeg can begin at any.
  track.write(kProgramListPid, program_list(), true);
  track.write(kProgramMapPid, table(2, 0, listing), true);
  track.write(kFirstTrackPid, std::exchange(head, {}), true);
  track.is_passing = true;
}

bool Splitter::follow(const SequenceHeader& sequence) {
  // An encoder that lowers its size to suit its line does not change its colours.
  has_been_hd_ = has_been_hd_ || sequence.is_hd;
  const Unstated unstated{has_been_hd_ && !sequence.states_colour, sequence.is_fields};
  return std::exchange(unstated_, unstated) != unstated;
}

void Splitter::restamp(TrackKind kind, MutableBytes header, bool is_top_field) {
  const std::size_t count = header[7] >> 6 == 3 ? 2 : header[7] >> 7;
  if (count == 0 || header.size() < kFixedBytes + count * kStampBytes) return;
  const MutableBytes stamps = header.subspan(kFixedBytes, count * kStampBytes);
  const std::int64_t shown = last_stamp_ = unwrapped(read_stamp(stamps), last_stamp_);
  const std::int64_t decoded =
      std::clamp(unwrapped(read_stamp(stamps.last(kStampBytes)), shown), shown - 5 * kLongestUnit, shown);
  const std::int64_t offset = offset_for(kind, decoded, shown);
  const bool is_field = kind == kPictureTrack && unstated_ && unstated_->is_fields;
  write_stamp(stamps.last(kStampBytes), decoded + offset);
  write_stamp(stamps, shown + offset + (is_field && ((shown + offset) % 2 == 1) != is_top_field ? 1 : 0));
}

std::int64_t Splitter::offset_for(TrackKind kind, std::int64_t decoded, std::int64_t shown) {
  EvenTime& time = tracks_.at(kind).time;
  const std::int64_t step = time.step_to(decoded);
  bool jumps = step < 0 || step > kLongestUnit;
  if (kind == kPictureTrack) {
    // One long step is a gap, and is closed. Those that keep coming are the pace, and ffmpeg fills them.
    const bool is_long = step > picture_step_ + kMostWobble;
    jumps = step < -kMostWobble || step > kLongestUnit || (is_long && since_long_step_ > kPaceMemory);
    since_long_step_ = is_long ? 0 : since_long_step_ + std::max<std::int64_t>(step, 0);
    if (step > 0 && step <= kMostWobble) picture_step_ = step;
  }
  if (jumps) {
    time.jump(decoded, shown, kind == kPictureTrack ? picture_step_ : kLongestUnit);
    lag_.note_jump(rtp::span_of(time_of(kPictureTrack).time()), rtp::span_of(step));
  }
  return time.add(decoded, shown);
}

}  // namespace framelock::srt_in
