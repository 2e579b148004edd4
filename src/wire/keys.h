// Secrets, and the keys derived from them.
#pragma once

#include <array>
#include <optional>

#include "wire/cipher.h"
#include "wire/id.h"

namespace framelock {

using Secret = std::array<std::uint8_t, 32>;

/// Names a long-lived secret. Routers and desks are trusted, and share the root key. Every other node is on
/// the edge and has a key of its own, derived from the root: it shares that with the routers and desks, and
/// nothing with another edge node, even one of its own site.
enum class KeyId : std::uint32_t {};
inline constexpr KeyId kRootKey{0};
/// All receivers once shared this one. Its secret is still on their machines, so it must never be used again.
inline constexpr KeyId kRetiredKey{1};

constexpr KeyId edge_key(Id node) { return KeyId{static_cast<std::uint32_t>(node)}; }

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

  bool operator==(const Bundle&) const = default;

  /// Empty unless this is that key, or the root.
  std::optional<Bundle> derive(KeyId other) const;
  /// What `sender` encrypts with under that key. `recipient` is Id{} for media, which is encrypted once for
  /// all who hold the key.
  std::optional<Cipher> cipher(KeyId under, Id sender, Id recipient, Session session) const;
};

}  // namespace framelock
