#include "srt_in/sound_store.h"

#include <algorithm>

#include "rtp/formats/media_clock.h"
#include "srt_in/sound_lag.h"

namespace framelock::srt_in {
namespace {

/// A smaller gap or overlap is the wobble of an encoder's timestamps.
constexpr Duration kLeastBreak = 10ms;
/// Two tracks that jump together do so within this of each other, in their content.
constexpr Duration kJumpSpread = 1s;

}  // namespace

void SoundStore::add(std::int64_t first, int lap, Bytes samples) {
  const std::int64_t count = std::ssize(samples) / sample_bytes_;
  if (count == 0) return;
  if (std::abs(first - end_) < rtp::samples_of(kLeastBreak)) first = end_;
  end_ = first + count;
  pieces_.push_back({first, end_, lap, {samples.begin(), samples.end()}});
  for (held_ += count; held_ > rtp::samples_of(SoundLag::kMost + 2s);) drop_oldest();
}

Buffer SoundStore::take(std::int64_t first, std::int64_t end, int lap) {
  const auto overlaps = [&](const Piece& piece) { return piece.first < end && piece.end > first; };
  const auto best = std::ranges::min_element(pieces_, {}, [&](const Piece& piece) {
    return std::pair(!overlaps(piece), std::abs(piece.lap - lap - laps_ahead_));
  });
  if (best == pieces_.end() || !overlaps(*best)) return {};
  Buffer sound((end - first) * sample_bytes_);
  std::ptrdiff_t spent = best - pieces_.begin();
  for (auto piece = best; piece != pieces_.end() && piece->lap == best->lap; ++piece) {
    if (!overlaps(*piece)) continue;
    const std::int64_t from = std::max(first, piece->first);
    std::copy_n(piece->bytes.begin() + (from - piece->first) * sample_bytes_,
                (std::min(end, piece->end) - from) * sample_bytes_,
                sound.begin() + (from - first) * sample_bytes_);
    if (piece->end <= end) spent = piece - pieces_.begin() + 1;
  }
  other_lap_ = best->lap == lap + laps_ahead_ ? 0 : other_lap_ + end - first;
  if (other_lap_ > rtp::samples_of(kJumpSpread)) laps_ahead_ = best->lap - lap;
  // The pictures of another lap may yet need what came before.
  for (; other_lap_ == 0 && spent > 0; --spent) drop_oldest();
  return sound;
}

void SoundStore::drop_oldest() {
  held_ -= pieces_.front().end - pieces_.front().first;
  pieces_.pop_front();
}

}  // namespace framelock::srt_in
