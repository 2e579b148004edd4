#pragma once

#include "media/erasure.h"
#include "media/grain.h"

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

  /// Data is taken even where parity could stand in for it, since that is cheaper than decoding.
  bool needs(std::uint32_t index) const {
    const Rows rows = held_[shape_.block_of(index)];
    return (rows & shape_.row_of(index)) == 0 &&
           (index < shape_.symbols || count_rows(rows) < shape_.data_rows);
  }
  /// `symbol` is in `store()`, and `needs(index)` holds.
  void put(std::uint32_t index, const std::uint8_t* symbol);
  /// Lets `put` take symbols from another store too.
  void share(std::shared_ptr<const Symbols> store) { owners_.push_back(std::move(store)); }
  /// As `put`, with the symbol that `other` has decrypted into its own store.
  void put_from(const Assembly& other, std::uint32_t index);

  /// Decodes the missing data, if enough has arrived. Leave it as late as may be, when little is missing.
  void rebuild();
  /// Whether it is whole, or could be rebuilt.
  bool has_enough() const;
  /// Null until the frame is whole.
  const GrainPtr& grain() const { return grain_; }
  /// The symbols held so far, parity included, for passing on.
  GrainPtr snapshot() const;

 private:
  GrainPtr grain_of(std::size_t symbols) const;

  std::shared_ptr<Symbols> store_;
  Grain::Owners owners_{store_};
  std::size_t bytes_;
  std::uint32_t version_;
  Shape shape_;
  SymbolTable symbols_;
  std::vector<Rows> held_;
  std::uint32_t data_missing_;
  std::uint32_t count_ = 0;  ///< Of the symbols that have been put.
  GrainPtr grain_;
};

}  // namespace framelock
