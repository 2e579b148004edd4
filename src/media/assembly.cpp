#include "media/assembly.h"

namespace framelock {

Assembly::Assembly(std::shared_ptr<Symbols> store, std::size_t bytes, std::uint32_t version)
    : store_(std::move(store)),
      bytes_(bytes),
      version_(version),
      shape_(bytes, store_->symbol_bytes()),
      symbols_(shape_.symbols),
      held_(shape_.blocks),
      data_missing_(shape_.symbols) {
  for (auto index = shape_.symbols; shape_.is_padding(index); ++index) {
    held_[index % shape_.blocks] |= Rows{1} << index / shape_.blocks;
  }
}

bool Assembly::needs(std::uint32_t index) const {
  return (held_[index % shape_.blocks] >> index / shape_.blocks & 1) == 0;
}

void Assembly::put(std::uint32_t index, const std::uint8_t* symbol) {
  symbols_[index] = symbol;
  held_[index % shape_.blocks] |= Rows{1} << index / shape_.blocks;
  if (--data_missing_ == 0) finish();
}

void Assembly::finish() {
  picture_ =
      std::make_shared<const Picture>(Picture{bytes_, store_->symbol_bytes(), version_, symbols_, {store_}});
}

}  // namespace framelock
