#include "venue/twins/twin_tally.h"

#include "show/show.h"

namespace framelock {
namespace {

constexpr FrameNumber kFramesInReceipts = 64;
/// The newest frames of a sound are still being filled.
constexpr FrameNumber kFramesUnderWay = 4;
constexpr Duration kSampleEvery = 100ms;
constexpr std::size_t kSamplesKept = 20;
constexpr std::size_t kSamplesShown = 3;
/// Two sounds that differ may both be silent for a moment.
constexpr Duration kDifferenceStands = 2s;
constexpr Duration kDeficitStands = 10s;

bool had(const Receipts& receipts, FrameNumber frame) {
  return (receipts.had >> (receipts.newest - frame) & 1) != 0;
}

void keep_last(std::map<FrameNumber, std::uint32_t>& checksums, std::size_t count) {
  while (checksums.size() > count) checksums.erase(checksums.begin());
}

}  // namespace

void TwinTally::move_to(FrameNumber newest) {
  const FrameNumber ahead = newest - receipts_.newest;
  if (std::abs(ahead) >= kFramesInReceipts) {
    receipts_ = {newest};
    checksums_.clear();
    compared_to_ = 0;
  } else if (ahead > 0) {
    receipts_.newest = newest;
    receipts_.had <<= ahead;
  }
}

void TwinTally::count(FrameNumber frame) {
  move_to(frame);
  receipts_.had |= std::uint64_t{1} << (receipts_.newest - frame);
}

void TwinTally::reach(FrameNumber frame) { move_to(frame - kFramesUnderWay); }

void TwinTally::sample(FrameNumber frame, const Pieces& bytes) {
  // An odd step, so that it also meets a source that fills every second frame.
  if (frame % (rate_.frames_in(kSampleEvery) | 1) != 0) return;
  const std::uint32_t checksum = bytes.checksum();
  checksums_.try_emplace(frame, checksum);
  receipts_.checksums.try_emplace(frame, checksum);
  keep_last(checksums_, kSamplesKept);
  keep_last(receipts_.checksums, kSamplesShown);
}

void TwinTally::compare(ShowTime now, const Receipts& twins) {
  for (const auto& [frame, checksum] : twins.checksums) {
    const std::uint32_t* own = lookup(checksums_, frame);
    if (own == nullptr) continue;
    if (*own != checksum) differed_at_ = now;
    are_alike_ = now - differed_at_ > kDifferenceStands;
  }

  if (twins.newest == 0 || receipts_.newest == 0) return;
  const auto [older, newer] = std::minmax(twins.newest, receipts_.newest);
  if (compared_to_ == 0) compared_to_ = older;
  for (FrameNumber frame = std::max(compared_to_, newer - kFramesInReceipts) + 1; frame <= older; ++frame) {
    const int lacks = static_cast<int>(had(receipts_, frame)) - static_cast<int>(had(twins, frame));
    twins_deficit_ = std::clamp(twins_deficit_ + lacks, 0, 2 * kTellingDeficit);
    if (lacks > 0) twin_lacked_at_ = now;
  }
  compared_to_ = std::max(compared_to_, older);
  if (now - twin_lacked_at_ > kDeficitStands) twins_deficit_ = 0;
}

}  // namespace framelock
