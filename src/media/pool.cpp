#include "media/pool.h"

#include <sys/mman.h>

#include <new>
#include <utility>

#include "media/huge_pages.h"
#include "time/invariant.h"

namespace framelock {

SymbolPool::SymbolPool(std::size_t symbol_bytes, std::size_t expected_bytes, std::size_t limit_bytes)
    : symbol_bytes_(symbol_bytes),
      stride_(whole_lines(symbol_bytes)),
      limit_bytes_(limit_bytes),
      memory_(static_cast<std::uint8_t*>(mmap(nullptr, limit_bytes, PROT_READ | PROT_WRITE,
                                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  if (memory_ == MAP_FAILED) throw std::bad_alloc();
  touch_expected({memory_, limit_bytes}, expected_bytes < kHugePageBytes ? 0 : expected_bytes);
}

SymbolPool::~SymbolPool() { munmap(memory_, limit_bytes_); }

std::size_t SymbolPool::used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return carved_bytes_ - free_.size() * kPageSymbols * stride_;
}

std::uint64_t SymbolPool::refusals() const {
  const std::scoped_lock lock(mutex_);
  return refusals_;
}

std::uint8_t* SymbolPool::take_page(Id account, std::size_t surcharge_bytes) {
  const std::scoped_lock lock(mutex_);
  const std::size_t page_bytes = kPageSymbols * stride_;
  const std::size_t free_bytes = limit_bytes_ - carved_bytes_ + free_.size() * page_bytes;
  std::size_t& charged = charged_bytes_[account];
  if ((account == Id{} ? 0 : charged + surcharge_bytes) + page_bytes > free_bytes) {
    ++refusals_;
    return nullptr;
  }
  charged += page_bytes + surcharge_bytes;
  if (free_.empty()) return memory_ + std::exchange(carved_bytes_, carved_bytes_ + page_bytes);
  std::uint8_t* page = free_.back();
  free_.pop_back();
  return page;
}

void SymbolPool::give_back(Id account, std::size_t surcharge_bytes, const std::vector<std::uint8_t*>& pages) {
  const std::scoped_lock lock(mutex_);
  std::size_t& charged = charged_bytes_[account];
  const std::size_t bytes = pages.size() * kPageSymbols * stride_ + surcharge_bytes;
  invariant(charged >= bytes, "an account gives back no more than it took");
  charged -= bytes;
  free_.insert(free_.end(), pages.rbegin(), pages.rend());
}

std::uint8_t* Symbols::add() {
  if (count_ == pages_.size() * SymbolPool::kPageSymbols) {
    std::uint8_t* page = pool_->take_page(account_, pages_.empty() ? table_bytes_ : 0);
    if (page == nullptr) return nullptr;
    pages_.push_back(page);
  }
  return pages_.back() + count_++ % SymbolPool::kPageSymbols * pool_->stride_;
}

void Symbols::prefetch_next() const {
  const std::size_t place = count_ % SymbolPool::kPageSymbols;
  if (place != 0) prefetch({pages_.back() + place * pool_->stride_, pool_->symbol_bytes_});
}

}  // namespace framelock
