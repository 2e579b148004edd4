#include "proxy/content_judge.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace framelock::proxy {
namespace {

/// A clock or a logo may stand on it.
bool is_black(const Buffer& luma) {
  constexpr int kTenthOfWhite = 25;
  const auto dark = std::ranges::count_if(luma, [](int sample) { return sample <= kTenthOfWhite; });
  return 100 * dark >= 98 * std::ssize(luma);
}

/// An encoder's noise is no movement, and a few players in a wide shot are.
bool has_moved(const Buffer& before, const Buffer& luma) {
  constexpr int kMostNoise = 12;
  constexpr std::size_t kSamplesForEachThatMoves = 2000;
  if (before.size() != luma.size()) return true;
  std::size_t moved = 0;
  for (std::size_t at = 0; at < luma.size(); ++at)
    moved += std::abs(before[at] - luma[at]) > kMostNoise ? 1 : 0;
  return moved * kSamplesForEachThatMoves >= luma.size();
}

bool is_silent(SoundFormat format, Bytes samples) {
  constexpr int kMinus60Db = 32;  // Of a word's top 16 bits.
  for (std::size_t at = 0; at + 1 < samples.size(); at += format.word_bytes()) {
    if (std::abs(static_cast<std::int16_t>(samples[at] << 8 | samples[at + 1])) > kMinus60Db) return false;
  }
  return true;
}

}  // namespace

ContentFault ContentJudge::see(FrameNumber frame, const Tile& tile) {
  const Buffer& luma = tile.planes[0];
  const bool moves = has_moved(luma_, luma);
  if (moves) luma_ = luma;
  const bool is_frozen = has_lasted(watch_.frozen, frozen_, frame, !moves);
  if (has_lasted(watch_.black, black_, frame, is_black(luma))) return ContentFault::kBlack;
  return is_frozen ? ContentFault::kFrozen : ContentFault::kNone;
}

ContentFault ContentJudge::see_coded(FrameNumber frame, Bytes codestream) {
  const std::uint64_t hash = XXH3_64bits(codestream.data(), codestream.size());
  const bool is_same = std::exchange(hash_, hash) == hash;
  return has_lasted(watch_.frozen, frozen_, frame, is_same) ? ContentFault::kFrozen : ContentFault::kNone;
}

ContentFault ContentJudge::hear(FrameNumber frame, SoundFormat format, Bytes samples) {
  const bool is_quiet = format.is_pcm() && is_silent(format, samples);
  return has_lasted(watch_.silent, silent_, frame, is_quiet) ? ContentFault::kSilent : ContentFault::kNone;
}

bool ContentJudge::has_lasted(Duration limit, Spell& spell, FrameNumber frame, bool is_true) const {
  if (std::abs(frame - std::exchange(spell.last, frame)) > rate_.frames_in(kBreak) || !is_true)
    spell.first.reset();
  if (is_true && limit > 0s && !spell.first) spell.first = frame;
  return spell.first && frame - *spell.first >= rate_.frames_in(limit);
}

}  // namespace framelock::proxy
