#include "srt_in/demuxer.h"

#include <algorithm>
#include <string>
#include <utility>

#include "rtp/formats/packet.h"
#include "sidecar/mpeg_ts.h"

namespace framelock::srt_in {
namespace {

using namespace sidecar::mpeg_ts;

template <class T>
bool is_one_of(const T& value, std::initializer_list<T> values) {
  return std::ranges::count(values, value) > 0;
}

/// Takes off as many of the first `count` as there are.
Bytes take(Bytes& bytes, std::size_t count) {
  count = std::min(count, bytes.size());
  return std::exchange(bytes, bytes.subspan(count)).first(count);
}

std::size_t length_at(Bytes bytes, std::size_t at) { return rtp::load<2>(bytes, at) & 0xfff; }

/// Table 2-34: MPEG-1, -2 and -4, H.264, JPEG 2000, HEVC, JPEG XS and VVC. Then AVS, Dirac and VC-1.
bool is_picture(const ListedTrack& track) {
  return is_one_of<int>(track.type, {0x01, 0x02, 0x10, 0x1b, 0x21, 0x24, 0x32, 0x33, 0x42, 0xd1, 0xea});
}

/// MPEG's own kinds, and ATSC's AC-3, have types. Any other is known by a registered name or DVB's
/// descriptor.
bool is_sound(const ListedTrack& track) {
  constexpr int kRegistration = 5;
  for (Bytes rest = track.descriptors; rest.size() >= 2;) {
    const Bytes head = take(rest, 2);
    Bytes content = take(rest, head[1]);
    const Bytes name = take(content, 4);
    if (is_one_of<int>(head[0], {0x6a, 0x7a, 0x7b}) ||
        (head[0] == kRegistration &&
         is_one_of<std::string>({name.begin(), name.end()},
                                {"BSSD", "Opus", "AC-3", "EAC3", "DTS1", "DTS2", "DTS3"})))
      return true;
  }
  return is_one_of<int>(track.type, {0x03, 0x04, 0x0f, 0x11, 0x1c, 0x81, 0x82, 0x83, 0x87});
}

}  // namespace

void Demuxer::read(Bytes stream) {
  rtp::append(unread_, stream);
  Bytes rest = unread_;
  while (rest.size() >= kPacketBytes) {
    if (rest[0] == kSync) {
      read_packet(take(rest, kPacketBytes));
    } else {
      take(rest, 1);
    }
  }
  unread_.erase(unread_.begin(), unread_.end() - std::ssize(rest));
}

void Demuxer::read_packet(Bytes packet) {
  const Bytes head = take(packet, 4);
  const int pid = pid_at(head, 1);
  const bool is_start = (head[1] & 0x40) != 0;
  if ((head[3] & kHasAdaptation) != 0) take(packet, 1 + packet[0]);
  if ((head[3] & kHasPayload) == 0 || packet.empty()) return;
  for (const TrackKind kind : {kPictureTrack, kSoundTrack}) {
    if (const auto& track = tracks_.at(kind); track && track->pid == pid)
      return sink_(kind, *track, is_start, packet);
  }
  if (!sections_.contains(pid)) return;
  // A first byte says where the next section begins.
  const std::size_t pointer = is_start ? take(packet, 1)[0] : packet.size();
  if (const Bytes end = take(packet, pointer); !sections_[pid].empty()) add_to_section(pid, end);
  if (!is_start) return;
  sections_[pid].clear();
  add_to_section(pid, packet);
}

void Demuxer::add_to_section(int pid, Bytes part) {
  constexpr std::size_t kHeadBytes = 8;
  constexpr std::size_t kChecksumBytes = 4;
  Buffer& held = sections_[pid];
  rtp::append(held, part);
  Bytes rest = held;
  while (rest.size() >= 3 && rest.size() >= 3 + length_at(rest, 1)) {
    const Bytes section = take(rest, 3 + length_at(rest, 1));
    if (section.size() < kHeadBytes + kChecksumBytes || checksum_of(section) != 0 || (section[5] & 1) == 0)
      continue;
    const Bytes body = section.subspan(kHeadBytes, section.size() - kHeadBytes - kChecksumBytes);
    if (section[0] == 0 && pid == kProgramListPid) read_program_list(body);
    if (section[0] == 2 && body.size() >= 4) read_program_map(rtp::load<2>(section, 3), body);
  }
  held.erase(held.begin(), held.end() - std::ssize(rest));
}

void Demuxer::read_program_list(Bytes body) {
  bool has_ours = false;
  for (; body.size() >= 4; take(body, 4)) {
    has_ours = has_ours || rtp::load<2>(body, 0) == program_;
    sections_.try_emplace(pid_at(body, 2));
  }
  if (!has_ours) program_.reset();
}

/// It keeps to the first program that has a picture, for as long as that has one.
void Demuxer::read_program_map(std::uint32_t program, Bytes body) {
  if (program_ && program != program_) return;
  has_read_a_map_ = true;
  tracks_ = {};
  const std::size_t shared_bytes = length_at(take(body, 4), 2);
  const Bytes shared = take(body, shared_bytes);
  while (body.size() >= 5) {
    const Bytes head = take(body, 5);
    const Bytes own = take(body, length_at(head, 3));
    const ListedTrack track{
        pid_at(head, 1), head[0], {own.begin(), own.end()}, {shared.begin(), shared.end()}};
    if (!tracks_[kPictureTrack] && is_picture(track)) tracks_[kPictureTrack] = track;
    if (!tracks_[kSoundTrack] && is_sound(track)) tracks_[kSoundTrack] = track;
  }
  program_ = tracks_[kPictureTrack] ? std::optional(program) : std::nullopt;
}

}  // namespace framelock::srt_in
