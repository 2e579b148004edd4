// Memory for frames: bounded, touched at start, and handed out a symbol at a time.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

#include "wire/bytes.h"
#include "wire/id.h"

namespace framelock {

inline constexpr std::size_t kCacheLine = 64;

/// Each symbol has its cache lines to itself.
constexpr std::size_t whole_lines(std::size_t bytes) {
  return (bytes + kCacheLine - 1) / kCacheLine * kCacheLine;
}

/// Symbols lie apart and are seldom in cache, and the processor cannot guess which comes next. They go only
/// as far as the second level, which can wait for more lines at once than the first.
inline void prefetch(Bytes bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += kCacheLine) __builtin_prefetch(&bytes[at], 0, 2);
}

/// A symbol is one packet's worth of a frame. Any thread may use the pool, and none waits for another.
///
/// An account, such as a venue's at a router, may hold no more than is left free. That is the dynamic
/// threshold of shared-memory switches (Choudhury and Hahne): whatever one account does, the others have half
/// the pool.
class SymbolPool {
 public:
  static constexpr std::size_t kPageSymbols = 16;

  /// Touches `expected_bytes` now, since first use of a page costs more than a frame can wait.
  SymbolPool(std::size_t symbol_bytes, std::size_t expected_bytes, std::size_t limit_bytes);
  ~SymbolPool();

  std::size_t symbol_bytes() const { return symbol_bytes_; }
  std::size_t used_bytes() const { return used_pages_ * page_bytes(); }
  /// How often the limit has been met.
  std::uint64_t refusals() const { return refusals_; }

 private:
  friend class Symbols;
  using Page = std::uint32_t;
  static constexpr Page kNoPage = ~Page{0};
  /// The count of changes tells a top that has been taken and given back from one that has stayed.
  struct alignas(8) Top {
    Page page;
    std::uint32_t changes;
  };
  struct Account {
    std::atomic<Id> id{};
    std::atomic<std::size_t> charged_bytes = 0;
  };

  std::size_t page_bytes() const { return kPageSymbols * stride_; }
  std::uint8_t* symbol_at(Page page, std::size_t place) const {
    return memory_ + (page * kPageSymbols + place) * stride_;
  }
  /// The next among the free pages, or among its frame's.
  std::atomic_ref<Page> link_of(Page page) const;
  Account& account_of(Id id);
  /// Pages that are linked one to the next.
  struct Chain {
    Page first = kNoPage;
    Page last = kNoPage;
    std::size_t pages = 0;
  };
  void append(Chain& chain, const Chain& more) const;
  /// Fewer than `wanted`, or none, at the limit or if less than `spare_bytes` would be left.
  Chain take_pages(std::size_t wanted, std::size_t spare_bytes);
  /// At most so many of the free ones. None if another thread came between.
  Chain pop(std::size_t most);
  void give_back(const Chain& chain);

  std::size_t symbol_bytes_;
  std::size_t stride_;
  Page pages_;
  std::size_t mapped_bytes_;
  std::uint8_t* memory_;  ///< The pages, and then their links.
  /// A stack (Treiber's), so that the page that is next used is the likeliest in cache.
  alignas(kCacheLine) std::atomic<Top> free_{Top{kNoPage, 0}};
  std::atomic<Page> never_used_ = 0;  ///< The first such page.
  std::atomic<std::size_t> used_pages_ = 0;
  std::atomic<std::uint64_t> refusals_ = 0;
  /// A hash table. Any more accounts than it has room for share with others.
  std::array<Account, 1024> accounts_;
};

/// The symbols of one frame, which go back to the pool together.
class Symbols {
 public:
  /// A frame's tables grow with the size that it claims, however little of it comes, so they are charged too.
  explicit Symbols(std::shared_ptr<SymbolPool> pool, Id account = {}, std::size_t claimed_bytes = 0)
      : pool_(std::move(pool)),
        account_(account == Id{} ? nullptr : &pool_->account_of(account)),
        table_bytes_(claimed_bytes / 32) {}
  Symbols(Symbols&&) = default;
  ~Symbols();

  std::size_t symbol_bytes() const { return pool_->symbol_bytes(); }
  /// Room for one more symbol, or null at the pool's limit. All threads meet at the pool, so if it has to go
  /// there it takes room for all that are `coming`, this one included.
  std::uint8_t* add(std::size_t coming = 1) {
    constexpr std::size_t kInPage = SymbolPool::kPageSymbols;
    const bool has_room = place_ < kInPage || turn_page((coming + kInPage - 1) / kInPage);
    return has_room ? pool_->symbol_at(page_, place_++) : nullptr;
  }
  /// The room of a whole page of them, for bytes that are not symbols yet. Empty at the pool's limit.
  MutableBytes add_whole_page(std::size_t coming_bytes = 1) {
    if (!turn_page((coming_bytes + pool_->page_bytes() - 1) / pool_->page_bytes())) return {};
    place_ = SymbolPool::kPageSymbols;
    return {pool_->symbol_at(page_, 0), pool_->page_bytes()};
  }
  /// Fetches the room that the `add` after next is likely to give.
  void prefetch_ahead() const;
  /// Takes back the last `add`.
  void undo() { --place_; }

 private:
  bool turn_page(std::size_t coming_pages);

  std::shared_ptr<SymbolPool> pool_;
  SymbolPool::Account* account_;
  std::size_t table_bytes_;
  SymbolPool::Chain chain_;
  SymbolPool::Page page_ = SymbolPool::kNoPage;   ///< The one that is being filled.
  std::size_t place_ = SymbolPool::kPageSymbols;  ///< Of the next symbol, in that page.
};

}  // namespace framelock
