#include "rtp/in/resampler.h"

#include <algorithm>
#include <cmath>

#include "rtp/formats/packet.h"

namespace framelock::rtp {
namespace {

/// A float holds any word of 24 bits exactly, and the library's arithmetic is linear, so there is no scaling.
template <std::size_t Count>
void to_floats(Bytes words, std::vector<float>& values) {
  values.resize(words.size() / Count);
  for (std::size_t word = 0; word < values.size(); ++word) {
    values[word] = static_cast<float>(
        boost::endian::endian_load<std::int32_t, Count, boost::endian::order::big>(&words[word * Count]));
  }
}

/// A signal at full scale may go above it between its samples.
template <std::size_t Count>
void to_words(const std::vector<float>& values, MutableBytes words) {
  constexpr float kFullScale = 1 << (8 * Count - 1);
  for (std::size_t word = 0; word < values.size(); ++word)
    store<Count>(words, word * Count, std::lrint(std::clamp(values[word], -kFullScale, kFullScale - 1)));
}

}  // namespace

Resampler::Resampler(SoundFormat format)
    : format_(format), state_(src_new(SRC_SINC_MEDIUM_QUALITY, format.channels, nullptr), src_delete) {
  if (!state_) throw std::bad_alloc();
}

Bytes Resampler::resample(Bytes window, double fraction, double step, std::size_t count) {
  samples_.assign(count * format_.sample_bytes(), 0);
  // A source that is muted costs nothing.
  if (std::ranges::all_of(window, std::logical_not())) return samples_;

  const bool is_16 = format_.encoding == SoundEncoding::kL16;
  is_16 ? to_floats<2>(window, in_) : to_floats<3>(window, in_);
  SRC_DATA data{.data_in = in_.data(), .input_frames = std::ssize(in_) / format_.channels};
  src_reset(state_.get());
  // The library cannot be told where to start, so it is walked there through the margin.
  run(data, 1 + fraction / kMargin, kMargin);
  run(data, step, count);
  is_16 ? to_words<2>(out_, samples_) : to_words<3>(out_, samples_);
  return samples_;
}

void Resampler::run(SRC_DATA& data, double step, std::size_t count) {
  out_.assign(count * static_cast<std::size_t>(format_.channels), 0);
  data.data_out = out_.data();
  data.output_frames = std::ssize(out_) / format_.channels;
  data.src_ratio = 1 / step;
  src_set_ratio(state_.get(), data.src_ratio);  // Or it would glide from the last.
  src_process(state_.get(), &data);
  data.data_in += data.input_frames_used * format_.channels;
  data.input_frames -= data.input_frames_used;
}

}  // namespace framelock::rtp
