#pragma once

#include <memory>

#include "wire/bytes.h"

namespace framelock {

/// A frame's bytes, left where they came, such as in a camera's packets. A copy shares those bytes, which
/// last as long as it does if their owners have been given to `hold`.
class Pieces {
 public:
  Pieces() = default;
  /// Only a view.
  explicit Pieces(Bytes whole) { add(whole); }

  void add(Bytes piece) {
    if (!piece.empty()) parts_.push_back(piece);
    size_ += piece.size();
  }
  void add(const Pieces& more);
  void add_copy(Bytes piece);
  void hold(std::shared_ptr<const void> owner) { owners_.push_back(std::move(owner)); }
  void clear();

  std::size_t size() const { return size_; }
  std::span<const Bytes> parts() const { return parts_; }
  /// The first `count` bytes in a row, or all if there are fewer. They are copied unless one piece has them,
  /// and are good until more are asked for.
  Bytes first(std::size_t count) const;
  Bytes joined() const { return first(size_); }
  Buffer copy(std::size_t most = SIZE_MAX) const;
  /// Of the bytes alone, however they are cut up.
  std::uint32_t checksum() const;

 private:
  std::vector<Bytes> parts_;
  std::size_t size_ = 0;
  std::vector<std::shared_ptr<const void>> owners_;
  mutable std::shared_ptr<const Buffer> start_;  ///< What `first` last copied.
};

}  // namespace framelock
