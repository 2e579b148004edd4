#include "io/send_ring.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "time/invariant.h"
#include "wire/port.h"
#include "wire/streaming_copy.h"

namespace framelock {
namespace {

/// A send takes 17 pieces, and each page is one. So a batch starts a page.
constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kWarmChunks = 3;

constexpr std::size_t whole_pages(std::size_t bytes) {
  return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
}

}  // namespace

SendRing::~SendRing() {
  if (mapping_ != nullptr) munmap(mapping_, (most_chunks_ + 1) * kChunkBytes);
}

/// A chunk is one huge page.
void SendRing::map() {
  std::size_t bytes = (most_chunks_ + 1) * kChunkBytes;
  void* start =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  mapping_ = start;
  madvise(start, bytes, MADV_HUGEPAGE);
  madvise(start, bytes, MADV_DONTFORK);
  memory_ = static_cast<std::uint8_t*>(std::align(kChunkBytes, most_chunks_ * kChunkBytes, start, bytes));
}

void SendRing::add(Borrower& borrower) {
  borrowers_.push_back(&borrower);
  const std::size_t bytes = std::min(borrower.expected_bytes(), most_chunks_ * kChunkBytes);
  if (bytes > 0 && mapping_ == nullptr) map();
  touched_bytes_ = std::max(touched_bytes_, chunks() * kChunkBytes);
  for (; touched_bytes_ < bytes; touched_bytes_ += kPageBytes) memory_[touched_bytes_] = 0;
}

void SendRing::remove(Borrower& borrower) {
  for (std::size_t chunk = 0; chunk < chunks(); ++chunk) {
    if (borrower.holds(chunk)) renew(chunk);
  }
  std::erase(borrowers_, &borrower);
}

bool SendRing::has_room() const { return used_ + whole_pages(kMaxBatchBytes) <= kChunkBytes; }

MutableBytes SendRing::room() {
  if (lent_bytes_ > 0) {
    used_ += whole_pages(std::exchange(lent_bytes_, 0));
    if (!has_room()) open_chunk();
  }
  porch_.resize(kMaxBatchBytes);
  room_ = is_warm_ ? start_of(chunk_) + used_ : porch_.data();
  return {room_, kMaxBatchBytes};
}

SendRing::Loan SendRing::lend(Bytes batch) {
  invariant(batch.data() == room_, "only the batch in the room is lent");
  if (!has_room()) open_chunk();
  std::uint8_t* const place = start_of(chunk_) + used_;
  // A path with a limit may have taken only the first of its packets.
  if (batch.size() > lent_bytes_ && place != room_) {
    const std::size_t done = lent_bytes_ / kPageBytes * kPageBytes;
    streaming_copy(batch.subspan(done), place + done);
    finish_streaming();
  }
  lent_bytes_ = std::max(lent_bytes_, batch.size());
  return {place, chunk_};
}

/// The first that is free, so that a ring that has once grown shrinks back into the cache.
void SendRing::open_chunk() {
  if (mapping_ == nullptr) map();
  const auto is_held = [&](Borrower* borrower) { return borrower->holds(chunk_); };
  for (chunk_ = 0; chunk_ < chunks() && std::ranges::any_of(borrowers_, is_held);) ++chunk_;
  is_warm_ = chunk_ < chunks() && openings_ - opened_[chunk_] < kWarmChunks;
  if (chunk_ == most_chunks_) {
    chunk_ = std::ranges::min_element(opened_) - opened_.begin();
    renew(chunk_);
  } else if (chunk_ == chunks()) {
    opened_.push_back(0);
    for (Borrower* borrower : borrowers_) borrower->forget(chunk_);
  }
  opened_[chunk_] = ++openings_;
  used_ = 0;
}

/// The kernel keeps each old page for as long as a packet lies in it.
void SendRing::renew(std::size_t chunk) {
  const int result = madvise(start_of(chunk), kChunkBytes, MADV_DONTNEED);
  invariant(result == 0, "a chunk can be given new pages");
  for (Borrower* borrower : borrowers_) borrower->forget(chunk);
}

}  // namespace framelock
