// The show's key, which signs each of its files. It is in the engineers' secrets folder, and in no bundle.
#pragma once

#include <filesystem>
#include <optional>

#include "show/show.h"
#include "wire/signature.h"

namespace framelock {

/// What every bundle says of its show.
struct ShowIdentity {
  ShowId id{};
  PublicKey key{};
  /// When the key replaced another, in seconds of Unix time, and always later than that one's. Zero for a
  /// show's first key, and for any that a release before 7.0.0 drew.
  std::int64_t key_date = 0;

  bool operator==(const ShowIdentity&) const = default;
};

struct ShowKey {
  ShowId id{};
  SigningKey key;
  std::int64_t date = 0;  ///< As ShowIdentity::key_date.

  ShowIdentity identity() const { return {id, key.public_key(), date}; }
};

/// 16 hexadecimal digits.
std::string to_string(ShowId id);

std::filesystem::path show_key_file(const std::filesystem::path& secrets);
bool has_show_key(const std::filesystem::path& secrets);
/// Empty if the folder has none. Throws an InputError if it is damaged, or open to other users.
std::optional<ShowKey> read_show_key(const std::filesystem::path& secrets);
/// Draws a key that follows `replaced`, or a new show's key and id, and writes them in place of any that the
/// folder has.
ShowKey draw_show_key(const std::filesystem::path& secrets, const ShowIdentity& replaced = {});

}  // namespace framelock
