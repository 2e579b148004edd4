#pragma once

#include <cstdint>
#include <map>

#include "io/send_ring.h"

namespace framelock {

/// Lends a ring's pages through one socket with MSG_ZEROCOPY. The kernel numbers such sends, and says on the
/// socket's error queue when the card is done with each.
///
/// Where the kernel refuses, or has to copy after all, as on loopback, lending only adds work. So it then
/// stops for a while.
class ZeroCopy final : public Borrower {
 public:
  explicit ZeroCopy(int fd);

  ssize_t send(int fd, const msghdr& message, SendRing& ring) override;
  bool holds(std::size_t chunk) override;
  void forget(std::size_t chunk) override { sends_by_.at(chunk) = 0; }
  /// Empties the error queue, which keeps the socket ready until then.
  void collect();

 private:
  void note_done(std::uint32_t first, std::uint32_t last);

  int fd_;
  bool is_supported_;
  std::uint32_t copies_left_ = 0;  ///< Before it tries again.
  /// A send that begins and fails may or may not have taken a number, so this can be ahead of the kernel's
  /// count. Chunks are then held a few sends longer than they need be.
  std::uint64_t sends_ = 0;
  std::uint64_t done_ = 0;                             ///< All before this one are.
  std::map<std::uint64_t, std::uint64_t> done_early_;  ///< Ranges, from the first up to the end.
  std::vector<std::uint64_t> sends_by_ =
      std::vector<std::uint64_t>(SendRing::kMostChunks);  ///< Each chunk's last.
};

}  // namespace framelock
