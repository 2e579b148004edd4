// Makes of a caller's transport stream one for its picture and one for its sound, each in even time and for
// an ffmpeg of its own. One ffmpeg for both would hold the picture back for the sound.
#pragma once

#include "sidecar/mpeg_ts.h"
#include "srt_in/conform.h"
#include "srt_in/demuxer.h"
#include "srt_in/even_time.h"
#include "srt_in/picture_header.h"
#include "srt_in/sound_lag.h"

namespace framelock::srt_in {

class Splitter {
 public:
  explicit Splitter(const Target& target);
  Splitter(const Splitter&) = delete;
  Splitter& operator=(const Splitter&) = delete;

  /// Returns each track's part, by its kind.
  std::array<std::vector<Portion>, 2> read(Bytes stream);

  bool lists_no_picture() const { return demuxer_.lists_no_picture(); }
  const EvenTime& time_of(TrackKind kind) const { return tracks_.at(kind).time; }
  /// From the coming of a picture until all its sound has come. Empty until there has been sound.
  std::optional<Duration> sound_lag() const;

 private:
  struct Track {
    Buffer listing;           ///< The body of its own program map.
    Buffer head;              ///< The start of a PES packet, until its headers are whole.
    bool is_passing = false;  ///< The rest of that packet goes on as it comes.
    EvenTime time;
    sidecar::mpeg_ts::PacketWriter writer;
    std::vector<Portion> portions;

    void write(int pid, Bytes payload, bool is_start);
  };

  void take(TrackKind kind, const ListedTrack& listed, bool is_start, Bytes payload);
  /// Unless it `is_due`, a picture's waits for its first slice.
  void pass_head(TrackKind kind, const ListedTrack& listed, bool is_due);
  /// True if that needs another command.
  bool follow(const SequenceHeader& sequence);
  void restamp(TrackKind kind, MutableBytes header, bool is_top_field);
  std::int64_t offset_for(TrackKind kind, std::int64_t decoded, std::int64_t shown);

  Target target_;
  Demuxer demuxer_;
  std::array<Track, 2> tracks_;
  std::optional<Unstated> unstated_;
  bool has_been_hd_ = false;
  std::int64_t last_stamp_ = 0;                    ///< Of either track, unwrapped.
  std::int64_t picture_step_ = stamp_ticks(40ms);  ///< The last that was no jump.
  std::int64_t since_long_step_ = stamp_ticks(1h);
  SoundLag lag_;
};

}  // namespace framelock::srt_in
