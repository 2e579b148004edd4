// Finds the first picture and the first sound of a transport stream (ITU-T H.222.0).
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "wire/bytes.h"

namespace framelock::srt_in {

enum TrackKind : std::uint8_t { kPictureTrack, kSoundTrack };

/// As the program map has it.
struct ListedTrack {
  int pid = 0;
  std::uint8_t type = 0;
  Buffer descriptors;
  Buffer program_descriptors;
};

class Demuxer {
 public:
  /// Is given each packet's part of a PES packet.
  using Sink = std::function<void(TrackKind, const ListedTrack&, bool is_start, Bytes payload)>;

  explicit Demuxer(Sink sink) : sink_(std::move(sink)) {}

  /// The bytes may begin and end anywhere.
  void read(Bytes stream);
  bool lists_no_picture() const { return has_read_a_map_ && !tracks_[kPictureTrack]; }

 private:
  void read_packet(Bytes packet);
  void add_to_section(int pid, Bytes part);
  void read_program_list(Bytes body);
  void read_program_map(std::uint32_t program, Bytes body);

  Sink sink_;
  Buffer unread_;
  std::map<int, Buffer> sections_{{0, {}}};  ///< Unfinished, for each PID that has tables.
  std::optional<std::uint32_t> program_;
  std::array<std::optional<ListedTrack>, 2> tracks_;
  bool has_read_a_map_ = false;
};

}  // namespace framelock::srt_in
