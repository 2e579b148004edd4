// Secrets, the keys derived from them, and AES-128-GCM.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "wire/bytes.h"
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

inline constexpr std::size_t kTagBytes = 16;

/// One key. It may be used from any thread.
class Cipher {
 public:
  explicit Cipher(const std::array<std::uint8_t, 16>& key);

  /// Writes `plain.size() + kTagBytes` bytes to `encrypted`. `header` is authenticated but not hidden.
  /// A counter must not be used twice.
  void encrypt(std::uint64_t counter, Bytes header, Bytes plain, std::uint8_t* encrypted) const;
  /// Writes `encrypted.size() - kTagBytes` bytes to `plain`. They are junk unless it returns true.
  [[nodiscard]] bool decrypt(std::uint64_t counter, Bytes header, Bytes encrypted, std::uint8_t* plain) const;

 private:
  struct Expanded;
  std::shared_ptr<const Expanded> expanded_;
};

/// The key that one node holds.
struct Bundle {
  KeyId key = kRootKey;
  Secret secret{};
  /// While the secret is being replaced, packets under this one are taken too.
  std::optional<Secret> spare;
  bool spare_is_next = false;  ///< Or else it is the previous one.

  /// Empty unless this is that key, or the root.
  std::optional<Bundle> derive(KeyId other) const;
  /// What `sender` encrypts with under that key. `recipient` is Id{} for media, which is encrypted once for
  /// all who hold the key.
  std::optional<Cipher> cipher(KeyId under, Id sender, Id recipient, Session session) const;
};

/// Throws if this processor cannot encrypt packets.
void require_cipher();

}  // namespace framelock
