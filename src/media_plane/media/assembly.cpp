#include "media/assembly.h"

namespace framelock {

Assembly::Assembly(std::shared_ptr<Symbols> store, std::size_t bytes, std::uint32_t version)
    : store_(std::move(store)),
      bytes_(bytes),
      version_(version),
      shape_(bytes, store_->symbol_bytes()),
      symbols_(shape_.index(2 * shape_.data_rows, 0)),
      held_(shape_.blocks),
      data_missing_(shape_.symbols) {
  for (auto index = shape_.symbols; shape_.is_padding(index); ++index)
    held_[shape_.block_of(index)] |= shape_.row_of(index);
}

void Assembly::put(std::uint32_t index, const std::uint8_t* symbol) {
  if (index >= symbols_.size()) symbols_.resize(shape_.index(kMaxRows, 0));
  symbols_[index] = symbol;
  ++count_;
  held_[shape_.block_of(index)] |= shape_.row_of(index);
  if (index < shape_.symbols && --data_missing_ == 0) grain_ = grain_of(shape_.symbols);
}

void Assembly::put_from(const Assembly& other, std::uint32_t index) {
  if (owners_.back() != other.store_) share(other.store_);
  put(index, other.symbols_[index]);
}

bool Assembly::has_enough() const {
  if (grain_ || count_ < shape_.symbols) return grain_ != nullptr;
  return std::ranges::all_of(held_, [&](Rows rows) { return count_rows(rows) >= shape_.data_rows; });
}

void Assembly::rebuild() {
  if (grain_ || !has_enough()) return;
  if (!restore_data(shape_, held_, symbols_, *store_)) return;
  for (Rows& rows : held_) rows |= first_rows(shape_.data_rows);
  grain_ = grain_of(shape_.symbols);
}

GrainPtr Assembly::snapshot() const { return grain_of(symbols_.size()); }

GrainPtr Assembly::grain_of(std::size_t symbols) const {
  const auto own = std::span(symbols_).first(symbols);
  return std::make_shared<const Grain>(
      Grain{bytes_, store_->symbol_bytes(), version_, {own.begin(), own.end()}, owners_});
}

}  // namespace framelock
