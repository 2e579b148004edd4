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
      pages_(static_cast<Page>(limit_bytes / page_bytes())),
      mapped_bytes_(limit_bytes + pages_ * sizeof(Page)),
      memory_(static_cast<std::uint8_t*>(mmap(nullptr, mapped_bytes_, PROT_READ | PROT_WRITE,
                                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  if (memory_ == MAP_FAILED) throw std::bad_alloc();
  touch_expected({memory_, mapped_bytes_}, expected_bytes < kHugePageBytes ? 0 : expected_bytes);
  for (Page page = 0; page < pages_ && page * page_bytes() < expected_bytes; ++page) link_of(page) = kNoPage;
}

SymbolPool::~SymbolPool() { munmap(memory_, mapped_bytes_); }

std::atomic_ref<SymbolPool::Page> SymbolPool::link_of(Page page) const {
  return std::atomic_ref<Page>(reinterpret_cast<Page*>(symbol_at(pages_, 0))[page]);
}

SymbolPool::Account& SymbolPool::account_of(Id id) {
  for (std::size_t step = 0;; ++step) {
    Account& account = accounts_[(static_cast<std::size_t>(id) + step) % accounts_.size()];
    Id holder = account.id;
    const bool is_claimed = holder == Id{} && account.id.compare_exchange_strong(holder, id);
    if (is_claimed || holder == id || step == accounts_.size()) return account;
  }
}

SymbolPool::Page SymbolPool::take_page(std::size_t spare_bytes) {
  static_assert(std::atomic<Top>::is_always_lock_free);
  std::size_t used = used_pages_;
  do {
    if (page_bytes() + spare_bytes > (pages_ - used) * page_bytes()) {
      ++refusals_;
      return kNoPage;
    }
  } while (!used_pages_.compare_exchange_weak(used, used + 1));

  // A page is now set aside for this thread, either on the stack or among those never used.
  for (;;) {
    if (Top top = free_; top.page != kNoPage) {
      if (free_.compare_exchange_weak(top, {link_of(top.page), top.changes + 1})) return top.page;
    } else if (Page page = never_used_; page < pages_ && never_used_.compare_exchange_weak(page, page + 1)) {
      return page;
    }
  }
}

void SymbolPool::give_back(Page first, Page last, std::size_t count) {
  Top top = free_;
  do {
    link_of(last).store(top.page, std::memory_order_relaxed);
  } while (!free_.compare_exchange_weak(top, {first, top.changes + 1}));
  used_pages_ -= count;
}

Symbols::~Symbols() {
  if (!pool_ || pages_ == 0) return;
  pool_->give_back(first_, last_, pages_);
  if (account_ == nullptr) return;
  const std::size_t bytes = pages_ * pool_->page_bytes() + table_bytes_;
  const std::size_t charged = account_->charged_bytes.fetch_sub(bytes);
  invariant(charged >= bytes, "an account gives back no more than it took");
}

bool Symbols::add_page() {
  const std::size_t surcharge = pages_ == 0 ? table_bytes_ : 0;
  const SymbolPool::Page page =
      pool_->take_page(account_ == nullptr ? 0 : account_->charged_bytes + surcharge);
  if (page == SymbolPool::kNoPage) return false;
  if (account_ != nullptr) account_->charged_bytes += pool_->page_bytes() + surcharge;
  if (pages_++ == 0) {
    first_ = page;
  } else {
    pool_->link_of(last_).store(page, std::memory_order_relaxed);
  }
  last_ = page;
  place_ = 0;
  return true;
}

void Symbols::prefetch_ahead() const {
  const std::size_t place = place_ + 1;
  const SymbolPool::Page page = place < SymbolPool::kPageSymbols ? last_ : pool_->free_.load().page;
  if (page != SymbolPool::kNoPage)
    prefetch({pool_->symbol_at(page, place % SymbolPool::kPageSymbols), symbol_bytes()});
}

}  // namespace framelock
