// Test sound that says what it is, so that a judge need not trust the fabric's own labels.
#pragma once

#include "media/essence.h"
#include "media/grain.h"
#include "show/sound.h"

namespace framelock {

/// The lowest bit of each of a frame's last words holds this, where no fade reaches it.
struct ToneLabel {
  Id source{};
  std::int64_t first_sample = 0;
};

/// A sine at -18 dBFS on each channel, whose pitch depends on the source and the channel.
class TestTone {
 public:
  /// No two samples in a row differ by more than this share of full scale, in a tone or in a fade between
  /// two.
  static constexpr double kSteepestStep = 0.02;

  explicit TestTone(const Sound& sound);

  Id source() const { return source_; }
  /// That frame's grain, the same wherever it is made.
  Buffer grain(Rate rate, FrameNumber frame) const;
  /// The same in symbols, most of which lie in the tone's own memory, as a test picture's do. Null if the
  /// pool is full.
  GrainPtr make(const std::shared_ptr<SymbolPool>& pool, Rate rate, FrameNumber frame) const;

 private:
  /// The header, runs of the cycle, and then the samples with the label, which lie in `tail`.
  std::vector<Bytes> pieces(Rate rate, FrameNumber frame, Buffer& tail) const;

  Id source_;
  SoundFormat format_;
  Buffer header_;
  std::shared_ptr<Buffer> cycle_;  ///< A whole number of periods on every channel.
};

/// Empty if there are too few samples to hold one.
std::optional<ToneLabel> read_tone_label(const SoundFrame& sound);

}  // namespace framelock
