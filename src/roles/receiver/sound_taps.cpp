#include "receiver/sound_taps.h"

#include <cmath>
#include <utility>

#include "link/beat.h"

namespace framelock {
namespace {

constexpr Duration kMeterPeriod = 3 * kBeat;
constexpr SoundFormat kTapFormat{SoundEncoding::kL16, 2};

std::size_t words_in(const SoundFrame& sound) { return sound.samples.size() / sound.format.word_bytes(); }

std::int32_t size_of_word(const SoundFrame& sound, std::size_t word) {
  return std::abs(read_word(sound.format, sound.samples, word));
}

std::vector<std::uint8_t> peaks_of(const SoundFrame& sound) {
  std::vector<std::int32_t> largest(sound.format.channels);
  for (std::size_t word = 0, words = words_in(sound); word + largest.size() <= words;) {
    for (std::int32_t& peak : largest) peak = std::max(peak, size_of_word(sound, word++));
  }
  std::vector<std::uint8_t> peaks;
  for (const std::int32_t peak : largest) {
    const double below = std::round(-20 * std::log10(peak / sound.format.full_scale()));
    peaks.push_back(static_cast<std::uint8_t>(std::min<double>(below, kSilenceDb)));
  }
  return peaks;
}

Buffer pair_of(const SoundFrame& sound, std::size_t first) {
  const auto channels = static_cast<std::size_t>(sound.format.channels);
  const std::size_t lost_bits = 8 * (sound.format.word_bytes() - kTapFormat.word_bytes());
  Buffer pair(words_in(sound) / channels * kTapFormat.sample_bytes());
  for (std::size_t word = 0; word < pair.size() / kTapFormat.word_bytes(); ++word) {
    const std::size_t from = word / 2 * channels + std::min(first + word % 2, channels - 1);
    write_word(kTapFormat, pair, word, read_word(sound.format, sound.samples, from) >> lost_bits);
  }
  return pair;
}

}  // namespace

bool is_silence(const SoundFrame& sound) {
  static const double kShare = std::pow(10, -kSilenceDb / 20.0);
  const double loudest = kShare * sound.format.full_scale();
  // Most silence is all zeros, which are passed over many times quicker than words are read.
  const auto zeros = std::ranges::find_if(sound.samples, std::identity()) - sound.samples.begin();
  for (std::size_t word = zeros / sound.format.word_bytes(); word < words_in(sound); ++word) {
    if (size_of_word(sound, word) > loudest) return false;
  }
  return true;
}

void SoundTaps::on_request(MonoTime now, Id desk, SoundRequest request) {
  if (request.taps.size() > kMaxTaps) return;
  Asker& asker = desks_[desk];
  asker.request = std::move(request);
  asker.until = now + kSoundRequestLife;
}

void SoundTaps::note(Id flow, FrameNumber frame, const SoundFrame& sound) {
  std::vector<std::uint8_t> peaks;
  for (auto& [desk, asker] : desks_) {
    if (asker.request.metered.contains(flow)) {
      if (peaks.empty()) peaks = peaks_of(sound);
      std::vector<std::uint8_t>& held = asker.report.peaks[flow];
      held.resize(peaks.size(), kSilenceDb);
      std::ranges::transform(held, peaks, held.begin(), std::ranges::min);
    }
    for (const Tap& tap : asker.request.taps) {
      if (tap.flow == flow) asker.report.tapped.push_back({tap, frame, pair_of(sound, tap.channel)});
    }
  }
}

std::vector<std::pair<Id, SoundReport>> SoundTaps::poll(MonoTime now) {
  std::erase_if(desks_, [&](const auto& desk) { return now >= desk.second.until; });
  const bool are_meters_due = now >= next_meters_;
  if (are_meters_due) next_meters_ = beat_after(now, kMeterPeriod);
  std::vector<std::pair<Id, SoundReport>> reports;
  for (auto& [desk, asker] : desks_) {
    // Each frame goes alone, so that a lost packet costs no more than that.
    for (Tapped& tapped : std::exchange(asker.report.tapped, {}))
      reports.push_back({desk, {.tapped = {std::move(tapped)}}});
    if (are_meters_due && !asker.report.peaks.empty())
      reports.emplace_back(desk, std::exchange(asker.report, {}));
  }
  return reports;
}

}  // namespace framelock
