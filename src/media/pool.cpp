#include "media/pool.h"

#include <sys/mman.h>

#include <algorithm>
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

void SymbolPool::append(Chain& chain, const Chain& more) const {
  if (more.pages == 0) return;
  if (chain.pages > 0) link_of(chain.last).store(more.first, std::memory_order_relaxed);
  chain = {chain.pages > 0 ? chain.first : more.first, more.last, chain.pages + more.pages};
}

SymbolPool::Chain SymbolPool::take_pages(std::size_t wanted, std::size_t spare_bytes) {
  const std::size_t spare_pages = (spare_bytes + page_bytes() - 1) / page_bytes();
  std::size_t used = used_pages_;
  std::size_t count = 0;
  do {
    if (used + spare_pages >= pages_) {
      ++refusals_;
      return {};
    }
    // Each page that an account takes is also one more that it must leave.
    count = std::clamp<std::size_t>((pages_ - used - spare_pages) / 2, 1, wanted);
  } while (!used_pages_.compare_exchange_weak(used, used + count));

  // So many are now set aside for this thread, either on the stack or among those never used.
  Chain chain;
  while (chain.pages < count) {
    if (free_.load().page != kNoPage) {
      append(chain, pop(count - chain.pages));
    } else if (Page page = never_used_; page < pages_ && never_used_.compare_exchange_weak(page, page + 1)) {
      append(chain, {page, page, 1});
    }
  }
  return chain;
}

SymbolPool::Chain SymbolPool::pop(std::size_t most) {
  static_assert(std::atomic<Top>::is_always_lock_free);
  Top top = free_;
  Chain chain{top.page};
  Page next = top.page;
  for (; chain.pages < most && next != kNoPage; ++chain.pages) {
    chain.last = next;
    next = link_of(next);
  }
  return free_.compare_exchange_weak(top, {next, top.changes + 1}) ? chain : Chain{};
}

void SymbolPool::give_back(const Chain& chain) {
  Top top = free_;
  do {
    link_of(chain.last).store(top.page, std::memory_order_relaxed);
  } while (!free_.compare_exchange_weak(top, {chain.first, top.changes + 1}));
  used_pages_ -= chain.pages;
}

Symbols::~Symbols() {
  if (!pool_ || chain_.pages == 0) return;
  pool_->give_back(chain_);
  if (account_ == nullptr) return;
  const std::size_t bytes = chain_.pages * pool_->page_bytes() + table_bytes_;
  const std::size_t charged = account_->charged_bytes.fetch_sub(bytes);
  invariant(charged >= bytes, "an account gives back no more than it took");
}

bool Symbols::turn_page(std::size_t coming_pages) {
  if (page_ == chain_.last) {
    const std::size_t surcharge = chain_.pages == 0 ? table_bytes_ : 0;
    const SymbolPool::Chain more =
        pool_->take_pages(coming_pages, account_ == nullptr ? 0 : account_->charged_bytes + surcharge);
    if (more.pages == 0) return false;
    if (account_ != nullptr) account_->charged_bytes += more.pages * pool_->page_bytes() + surcharge;
    pool_->append(chain_, more);
    page_ = more.first;
  } else {
    page_ = pool_->link_of(page_);
  }
  place_ = 0;
  return true;
}

void Symbols::prefetch_ahead() const {
  const std::size_t place = place_ + 1;
  SymbolPool::Page page = page_;
  if (place >= SymbolPool::kPageSymbols)
    page = page_ == chain_.last ? pool_->free_.load().page : pool_->link_of(page_).load();
  if (page != SymbolPool::kNoPage)
    prefetch({pool_->symbol_at(page, place % SymbolPool::kPageSymbols), symbol_bytes()});
}

}  // namespace framelock
