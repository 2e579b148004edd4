// Memory in which a thread's batches are sealed and then left alone, so that the kernel can send from its
// pages instead of copying them, however many paths a batch takes.
#pragma once

#include <sys/socket.h>

#include <vector>

#include "wire/batch_room.h"

namespace framelock {

class SendRing;

/// The kernel behind one socket, as far as it takes pages on loan.
class Borrower {
 public:
  virtual ~Borrower() = default;
  /// As sendmsg, of the batch in the ring's room. It borrows that if it can, and otherwise copies it.
  virtual ssize_t send(int fd, const msghdr& message, SendRing& ring) = 0;
  /// Whether a packet may still be waiting in that chunk.
  virtual bool holds(std::size_t chunk) = 0;
  /// The chunk has new pages, so whatever is still out of the old ones no longer matters.
  virtual void forget(std::size_t chunk) = 0;
  /// How much it expects to hold at once, if that is more than a chunk. A card gives its pages back sooner.
  virtual std::size_t expected_bytes() const { return 0; }
};

/// It is used a chunk at a time, and grows to what is on loan at once. A chunk is written again only when no
/// borrower holds it. At the limit, the oldest is left to those who do, and gets new pages.
/// So a packet never changes while it waits. Only ciphertext is ever put here.
class SendRing final : public BatchRoom {
 public:
  static constexpr std::size_t kChunkBytes = 2 << 20;
  static constexpr std::size_t kMostChunks = 128;
  /// To lend less costs more than to copy it (bench/lending.cpp).
  static constexpr std::size_t kLeastLoanBytes = 40 << 10;

  explicit SendRing(std::size_t most_chunks = kMostChunks) : most_chunks_(most_chunks) {}
  ~SendRing() override;
  SendRing(const SendRing&) = delete;
  SendRing& operator=(const SendRing&) = delete;

  /// Touches what it expects to hold, since the first use of a chunk can cost more than a frame can wait.
  void add(Borrower& borrower);
  /// Not between `room` and the sending of its batch.
  void remove(Borrower& borrower);

  MutableBytes room() override;
  /// Whether these bytes are the batch in the room, or its start, and worth lending.
  bool may_lend(Bytes batch) const { return batch.data() == room_ && batch.size() >= kLeastLoanBytes; }

  struct Loan {
    const std::uint8_t* bytes;  ///< They start a page.
    std::size_t chunk;
  };
  /// Where that batch lies for as long as a borrower holds the chunk.
  Loan lend(Bytes batch);

  std::size_t chunks() const { return opened_.size(); }

 private:
  std::uint8_t* start_of(std::size_t chunk) const { return memory_ + chunk * kChunkBytes; }
  bool has_room() const;
  void map();
  void open_chunk();
  void renew(std::size_t chunk);

  std::size_t most_chunks_;
  std::vector<Borrower*> borrowers_;
  void* mapping_ = nullptr;  ///< Null until it is needed.
  std::uint8_t* memory_ = nullptr;
  std::vector<std::uint64_t> opened_;  ///< For each chunk, the count of openings when it was last opened.
  std::uint64_t openings_ = 0;
  std::size_t touched_bytes_ = 0;
  std::size_t chunk_ = 0;
  std::size_t used_ = kChunkBytes;  ///< Of that chunk, before the batch in the room.
  /// A chunk that comes back soon is still in cache, and batches are sealed straight into it. Any other would
  /// have to be fetched first, so a batch is sealed in the porch, and streamed in when it is lent.
  bool is_warm_ = false;
  Buffer porch_;
  std::uint8_t* room_ = nullptr;
  std::size_t lent_bytes_ = 0;  ///< Of the batch in the room.
};

}  // namespace framelock
