#include "link/reassembly.h"

namespace framelock {
namespace {

/// By then its sender has dropped the message, and any packet of it that is still on its way is stale.
constexpr Duration kDeliveredIsKnownFor = 30s;

}  // namespace

bool Reassembly::Partial::fill(ByteRange range) {
  const auto gap = std::ranges::upper_bound(gaps, range.begin, {}, &ByteRange::end);
  if (gap == gaps.end() || range.begin < gap->begin || range.end > gap->end || range.begin == range.end)
    return false;
  const ByteRange before{gap->begin, range.begin};
  gap->begin = range.end;
  const auto after = gap->begin == gap->end ? gaps.erase(gap) : gap;
  if (before.begin < before.end) gaps.insert(after, before);
  return true;
}

std::size_t Reassembly::held_bytes() const {
  std::size_t bytes = 0;
  for (const Partial& partial : partials_) bytes += partial.body.size();
  return bytes;
}

std::optional<Buffer> Reassembly::add(MonoTime now, Fragment fragment, bool is_kept, LinkCounters& counters) {
  counters.incomplete +=
      std::erase_if(partials_, [&](const Partial& partial) { return now - partial.started > kGiveUpAfter; });
  while (!delivered_.empty() && now - delivered_.begin()->second > kDeliveredIsKnownFor)
    delivered_.erase(delivered_.begin());
  if (fragment.bytes.size() == fragment.message_bytes) return std::move(fragment.bytes);
  if (delivered_.contains(fragment.message)) return std::nullopt;

  auto partial = std::ranges::find(partials_, fragment.message, &Partial::message);
  if (partial == partials_.end()) {
    while (partials_.size() >= kMaxMessages || held_bytes() + fragment.message_bytes > kMaxBytes) {
      partials_.erase(partials_.begin());
      ++counters.incomplete;
    }
    partial = partials_.insert(
        partials_.end(),
        {fragment.message, now, Buffer(fragment.message_bytes), {{0, fragment.message_bytes}}});
  }
  if (partial->body.size() != fragment.message_bytes) {
    ++counters.malformed;
    return std::nullopt;
  }
  if (!partial->fill({fragment.offset, fragment.offset + static_cast<std::uint32_t>(fragment.bytes.size())}))
    return std::nullopt;
  std::ranges::copy(fragment.bytes, partial->body.begin() + fragment.offset);
  if (is_kept) partial->ask_at = now + kAskAfter;
  if (!partial->gaps.empty()) return std::nullopt;
  if (is_kept) delivered_[fragment.message] = now;
  Buffer body = std::move(partial->body);
  partials_.erase(partial);
  return body;
}

std::vector<Gaps> Reassembly::take_gaps(MonoTime now, Duration round_trip, std::size_t most_ranges) {
  std::vector<Gaps> wanted;
  for (Partial& partial : partials_) {
    if (now - partial.started > kGiveUpAfter) partial.ask_at = kNever;
    if (now < partial.ask_at) continue;
    partial.ask_at = now + round_trip + kAskAfter;
    const auto ranges = std::span(partial.gaps).first(std::min(most_ranges, partial.gaps.size()));
    wanted.push_back({partial.message, {ranges.begin(), ranges.end()}});
  }
  return wanted;
}

MonoTime Reassembly::next_asking() const {
  return partials_.empty() ? kNever : std::ranges::min_element(partials_, {}, &Partial::ask_at)->ask_at;
}

}  // namespace framelock
