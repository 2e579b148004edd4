#include "show/sound_format.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <regex>
#include <stdexcept>

namespace framelock {
namespace {

constexpr std::array<std::string_view, 3> kEncodings{"L16", "L24", "AM824"};

}  // namespace

SoundFormat SoundFormat::parse(std::string_view text) {
  static const std::regex kGrammar(R"((L16|L24|AM824)/(\d{1,6})/(\d{1,3}))");
  std::match_results<std::string_view::const_iterator> parts;
  if (!std::regex_match(text.begin(), text.end(), parts, kGrammar))
    throw std::invalid_argument(
        R"(must be L16, L24 or AM824, the rate and the channels, as in "L24/48000/2")");
  if (std::stoi(parts[2]) != kSampleRate) throw std::invalid_argument("the sample rate must be 48000");
  const SoundFormat format{
      static_cast<SoundEncoding>(std::ranges::find(kEncodings, parts.str(1)) - kEncodings.begin()),
      std::stoi(parts[3])};
  if (format.channels < 1 || format.channels > kMaxChannels)
    throw std::invalid_argument(fmt::format("must have from 1 to {} channels", kMaxChannels));
  if (!format.is_pcm() && format.channels % 2 != 0)
    throw std::invalid_argument("AM824 carries AES3 pairs, so its channels must be an even number");
  return format;
}

std::string SoundFormat::to_string() const {
  return fmt::format("{}/{}/{}", kEncodings.at(static_cast<std::size_t>(encoding)), kSampleRate, channels);
}

std::int64_t first_sample(Rate rate, FrameNumber frame) {
  return static_cast<std::int64_t>(__int128_t{frame} * kSampleRate * rate.seconds / rate.frames);
}

std::size_t samples_in(Rate rate, FrameNumber frame) {
  return static_cast<std::size_t>(first_sample(rate, frame + 1) - first_sample(rate, frame));
}

}  // namespace framelock
