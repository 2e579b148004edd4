#pragma once

#include <samplerate.h>

#include <memory>
#include <vector>

#include "show/sound_format.h"
#include "wire/bytes.h"

namespace framelock::rtp {

/// libsamplerate, begun afresh for each frame. So a frame's bytes follow from its arguments alone, and are
/// the same at twin gateways, whenever each started and whatever it has lost.
class Resampler {
 public:
  /// The samples that it needs before the first that it stands on, and after the last. Its filter reaches 46.
  static constexpr int kMargin = 56;

  explicit Resampler(SoundFormat format);

  /// Makes `count` samples, `step` apart. The first lies `kMargin + fraction` samples into `window`. They
  /// last until the next call.
  Bytes resample(Bytes window, double fraction, double step, std::size_t count);

 private:
  void run(SRC_DATA& data, double step, std::size_t count);

  SoundFormat format_;
  std::unique_ptr<SRC_STATE, decltype(&src_delete)> state_;
  std::vector<float> in_;
  std::vector<float> out_;
  Buffer samples_;
};

}  // namespace framelock::rtp
