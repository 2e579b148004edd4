#include "media/pieces.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxh_x86dispatch.h>

#include <algorithm>

namespace framelock {

void Pieces::add(const Pieces& more) {
  parts_.insert(parts_.end(), more.parts_.begin(), more.parts_.end());
  owners_.insert(owners_.end(), more.owners_.begin(), more.owners_.end());
  size_ += more.size_;
}

void Pieces::add_copy(Bytes piece) {
  auto copy = std::make_shared<const Buffer>(piece.begin(), piece.end());
  add(*copy);
  hold(std::move(copy));
}

void Pieces::clear() {
  parts_.clear();
  size_ = 0;
  owners_.clear();
  start_.reset();
}

Bytes Pieces::first(std::size_t count) const {
  count = std::min(count, size_);
  if (count == 0) return {};
  if (parts_.front().size() >= count) return parts_.front().first(count);
  if (!start_ || start_->size() < count) start_ = std::make_shared<const Buffer>(copy(count));
  return Bytes(*start_).first(count);
}

Buffer Pieces::copy(std::size_t most) const {
  const std::size_t count = std::min(most, size_);
  Buffer bytes;
  bytes.reserve(count);
  for (auto part = parts_.begin(); bytes.size() < count; ++part) {
    const Bytes wanted = part->first(std::min(part->size(), count - bytes.size()));
    bytes.insert(bytes.end(), wanted.begin(), wanted.end());
  }
  return bytes;
}

std::uint32_t Pieces::checksum() const {
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  for (const Bytes part : parts_) XXH3_64bits_update(&state, part.data(), part.size());
  return static_cast<std::uint32_t>(XXH3_64bits_digest(&state));
}

}  // namespace framelock
