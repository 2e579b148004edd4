#pragma once

#include "media/picture.h"
#include "media/shape.h"

namespace framelock {

/// One version of one frame, as its symbols arrive in any order.
class Assembly {
 public:
  Assembly(std::shared_ptr<Symbols> store, std::size_t bytes, std::uint32_t version);

  const Shape& shape() const { return shape_; }
  std::size_t bytes() const { return bytes_; }
  std::uint32_t version() const { return version_; }
  Symbols& store() { return *store_; }
  /// The rows held, for each block.
  const std::vector<Rows>& held() const { return held_; }

  bool needs(std::uint32_t index) const;
  /// `symbol` is in `store()`, and `needs(index)` holds.
  void put(std::uint32_t index, const std::uint8_t* symbol);

  /// Null until the frame is whole.
  const PicturePtr& picture() const { return picture_; }

 private:
  void finish();

  std::shared_ptr<Symbols> store_;
  std::size_t bytes_;
  std::uint32_t version_;
  Shape shape_;
  std::vector<const std::uint8_t*> symbols_;  ///< By index.
  std::vector<Rows> held_;
  std::uint32_t data_missing_;
  PicturePtr picture_;
};

}  // namespace framelock
