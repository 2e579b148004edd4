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

  bool operator==(const ShowIdentity&) const = default;
};

struct ShowKey {
  ShowId id{};
  SigningKey key;

  ShowIdentity identity() const { return {id, key.public_key()}; }
};

/// 16 hexadecimal digits.
std::string to_string(ShowId id);

std::filesystem::path show_key_file(const std::filesystem::path& secrets);
bool has_show_key(const std::filesystem::path& secrets);
/// Empty if the folder has none. Throws an InputError if it is damaged, or open to other users.
std::optional<ShowKey> read_show_key(const std::filesystem::path& secrets);
/// Draws a key, and an id if none is given, and writes them in place of any that the folder has.
ShowKey draw_show_key(const std::filesystem::path& secrets, ShowId id = {});

}  // namespace framelock
