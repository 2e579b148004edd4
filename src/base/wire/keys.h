// Secrets, and the keys derived from them.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "wire/cipher.h"
#include "wire/id.h"
#include "wire/pair_secrets.h"

namespace framelock {

using Secret = std::array<std::uint8_t, 32>;

/// Names a long-lived secret. Routers are trusted, and share the root key. Every other node is on the edge
/// and has a key of its own, derived from the root, which it shares with the routers. Each pair of edge nodes
/// has a key too.
enum class KeyId : std::uint64_t {};
inline constexpr KeyId kRootKey{0};
/// All receivers once shared this one. Its secret is still on their machines, so it must never be used again.
inline constexpr KeyId kRetiredKey{1};

constexpr KeyId edge_key(Id node) { return KeyId{static_cast<std::uint32_t>(node)}; }

/// The key that the holders of these two share, and no other edge node has. With the root, it is the other.
constexpr KeyId key_between(KeyId one, KeyId other) {
  return KeyId{static_cast<std::uint64_t>(std::min(one, other)) << 32 |
               static_cast<std::uint64_t>(std::max(one, other))};
}

/// Drawn at random by each sender at each start, so that no key is used by two of them.
using Session = std::uint64_t;

/// A session for media. Its lowest bit names the mode, so each sender uses the one that suits its processor.
constexpr Session media_session(std::uint64_t random, Cipher::Mode mode) {
  return random << 1 | static_cast<Session>(mode);
}

/// The key that one node holds.
struct Bundle {
  KeyId key = kRootKey;
  Secret secret{};
  /// While the secret is being replaced, packets under this one are taken too.
  std::optional<Secret> spare;
  bool spare_is_next = false;  ///< Or else it is the previous one.
  /// An edge node's, for its keys with other edge nodes: one for the secret, and then one for the spare.
  std::vector<PairShare> shares;

  bool operator==(const Bundle&) const = default;

  /// It has no shares. Empty unless this is that key, or the root.
  std::optional<Bundle> derive(KeyId other) const;
  /// All that a node with that key is given. This must be the root.
  Bundle issue(KeyId other) const;
  /// The spare as a bundle of its own. There must be one.
  Bundle of_spare() const;
  /// What `sender` encrypts with under that key. `recipient` is Id{} for media, which is encrypted once for
  /// all who hold the key.
  std::optional<Cipher> cipher(KeyId under, Id sender, Id recipient, Session session) const;
};

/// Whether a bundle for the key `own` gives the key `wanted`.
bool gives(KeyId own, KeyId wanted);

}  // namespace framelock
