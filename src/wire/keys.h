// Secrets, the keys derived from them, and AES-128-GCM.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "wire/bytes.h"
#include "wire/id.h"

namespace framelock {

using Secret = std::array<std::uint8_t, 32>;

/// Whoever shares one secret: each venue alone (by its id), all receivers, or all routers and desks.
using Circle = Id;
inline constexpr Circle kHubCircle{0};
inline constexpr Circle kReceiverCircle{1};

/// Drawn at random by each sender at each start, so that no key is used by two of them.
using Session = std::uint64_t;

inline constexpr std::size_t kTagBytes = 16;

/// One key. It may be used from any thread.
class Cipher {
 public:
  explicit Cipher(const std::array<std::uint8_t, 16>& key);

  /// Writes `plain.size() + kTagBytes` bytes to `sealed`. `header` is authenticated but not hidden.
  /// A counter must not be used twice.
  void seal(std::uint64_t counter, Bytes header, Bytes plain, std::uint8_t* sealed) const;
  /// Writes `sealed.size() - kTagBytes` bytes to `plain`. They are junk unless it returns true.
  [[nodiscard]] bool open(std::uint64_t counter, Bytes header, Bytes sealed, std::uint8_t* plain) const;

 private:
  struct Expanded;
  std::shared_ptr<const Expanded> expanded_;
};

/// The secret that one node holds. Every other circle's secret derives from the hubs'.
struct Bundle {
  Circle circle = kHubCircle;
  Secret secret{};

  /// Empty if this bundle does not give access to that circle.
  std::optional<Bundle> for_circle(Circle other) const;
  /// The key with which `sender` seals packets in that circle. `recipient` is Id{} for media, which is
  /// sealed once for all who get it.
  std::optional<Cipher> cipher(Circle other, Id sender, Id recipient, Session session) const;
};

}  // namespace framelock
