// Tells whether a source that keeps sending has been black, frozen or silent for too long.
#pragma once

#include <optional>

#include "proxy/tile.h"
#include "show/content_watch.h"
#include "show/sound_format.h"

namespace framelock::proxy {

enum class ContentFault : std::uint8_t { kNone, kBlack, kFrozen, kSilent };

/// For one source. It may be shown only some of the frames, and starts again after a break.
class ContentJudge {
 public:
  static constexpr Duration kBreak = 2s;

  ContentJudge(Rate rate, ContentWatch watch) : rate_(rate), watch_(watch) {}

  ContentFault see(FrameNumber frame, const Tile& tile);
  /// For a picture that cannot be decoded here. It is frozen only if its bytes stay the very same.
  ContentFault see_coded(FrameNumber frame, Bytes codestream);
  ContentFault hear(FrameNumber frame, SoundFormat format, Bytes samples);
  /// Whether the last picture is at fault, or will be if it stays so.
  bool suspects() const { return black_.first || frozen_.first; }

 private:
  /// A run of frames of which something is true.
  struct Spell {
    std::optional<FrameNumber> first;
    FrameNumber last = 0;
  };

  bool has_lasted(Duration limit, Spell& spell, FrameNumber frame, bool is_true) const;

  Rate rate_;
  ContentWatch watch_;
  Spell black_, frozen_, silent_;
  /// Of the last picture that moved. To compare each with the one before would miss a slow pan.
  Buffer luma_;
  std::uint64_t hash_ = 0;
};

}  // namespace framelock::proxy
