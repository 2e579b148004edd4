#include "media/send_job.h"

namespace framelock {
namespace {

PacketHeader header_of(const Transmission& transmission) {
  PacketHeader header = PacketHeader::of(transmission.kind, transmission.flow, transmission.frame);
  header.scan = transmission.scan;
  header.frame_bytes = transmission.slice_at ? 0 : static_cast<std::uint32_t>(transmission.grain->bytes);
  header.version = transmission.grain->version;
  return header;
}

/// Adds those symbols of a group to the encryptor's batch.
void encrypt(Encryptor& encryptor, const SendJob& job, std::size_t group, BatchSpan::Range range) {
  const auto indexes = std::span(job.transmission.groups[group].indexes).subspan(range.first);
  const std::size_t bytes = job.transmission.payload_bytes();
  encryptor.go_on_with(header_of(job.transmission));
  for (std::size_t at = 0; at < range.count; ++at) {
    if (at + 2 < indexes.size()) prefetch({job.symbols[indexes[at + 2]], bytes});
    encryptor.add(job.transmission.slice_at.value_or(0) + indexes[at], {job.symbols[indexes[at]], bytes});
  }
}

BatchSpan::Range take_front(BatchSpan::Range& range, std::size_t most) {
  const BatchSpan::Range front{range.first, std::min(range.count, most)};
  range = {range.first + front.count, range.count - front.count};
  return front;
}

}  // namespace

BatchSpan BatchSpan::split_off(std::size_t packets) {
  const Range rows = take_front(riding, packets);
  return {group, rows, take_front(own, packets - rows.count)};
}

void SendJob::seal(WorkerKit& kit, const BatchSpan& span, ShowTime stamp, KeyId recipient) const {
  PacketHeader header = header_of(transmission);
  if (header.kind == PacketKind::kSource)
    header.dealt_to = dealt_to(*kit.show, transmission.groups[span.group].lanes);
  kit.encryptor.begin(header, stamp, recipient);
  // A queue that overflows drops the end of a batch.
  if (span.riding.count > 0) encrypt(kit.encryptor, *rider, span.group, span.riding);
  encrypt(kit.encryptor, *this, span.group, span.own);
}

bool SendJob::give_up(Counters& counters) {
  if (std::exchange(is_late, true)) return false;
  counters.add(Count::kFramesTooLate);
  return true;
}

}  // namespace framelock
