#include "receiver/receipt_writer.h"

#include <xxhash.h>

namespace framelock {

void ReceiptWriter::on_packet(FrameNumber frame, bool is_from_standby) {
  const auto [entry, is_new] = frames_.try_emplace(frame);
  Frame& known = entry->second;
  if (is_new) known.is_withheld = withholds(frame);
  known.is_from_first |= !is_from_standby;
  known.has_news = known.is_from_first && !known.is_withheld;
  has_news_ |= known.has_news;
}

ReceiptWriter::Receipts ReceiptWriter::write(Id flow,
                                             const std::function<OutputMerger::Whole(FrameNumber)>& whole,
                                             const std::function<bool(const Grain&)>& is_worth_it) {
  Receipts receipts;
  has_news_ = false;
  for (auto& [frame, known] : frames_) {
    if (!known.has_news) continue;
    const auto [copy, salt, is_early] = whole(frame);
    // A copy may overtake the lease by which it is played, so it is looked at until it counts.
    known.has_news = !copy;
    has_news_ |= known.has_news;
    if (!copy || known.version == copy->version || !is_worth_it(*copy)) continue;
    known.version = copy->version;
    receipts.push_back({flow, frame, salt, is_early ? copy->version : 0});
  }
  return receipts;
}

bool ReceiptWriter::withholds(FrameNumber frame) const {
  const ShowTime second = std::chrono::floor<std::chrono::seconds>(rate_.capture(frame));
  const FrameNumber first = rate_.frame_from(second);
  const auto frames = static_cast<std::uint64_t>(rate_.frame_from(second + 1s) - first);
  return XXH3_64bits_withSeed(&first, sizeof first, secret_) % frames ==
         static_cast<std::uint64_t>(frame - first);
}

}  // namespace framelock
