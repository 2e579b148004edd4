#include "show/show_key.h"

#include <fmt/format.h>

#include <cstring>
#include <ctime>

#include "show/bundle_file.h"
#include "show/private_file.h"
#include "show/setting.h"

namespace framelock {
namespace {

constexpr int kKeyFileVersion = 1;

}  // namespace

std::string to_string(ShowId id) { return fmt::format("{:016x}", static_cast<std::uint64_t>(id)); }

std::filesystem::path show_key_file(const std::filesystem::path& secrets) { return secrets / "show.key"; }

bool has_show_key(const std::filesystem::path& secrets) {
  std::error_code unknown;
  return std::filesystem::exists(show_key_file(secrets), unknown);
}

std::optional<ShowKey> read_show_key(const std::filesystem::path& secrets) {
  const std::filesystem::path file = show_key_file(secrets);
  if (!has_show_key(secrets)) return std::nullopt;
  const Setting text = Setting::parse(read_private_file(file), file);
  text["version"].count(kKeyFileVersion, kKeyFileVersion);
  const ShowKey key{read_show_id(text["show"]), {read_secret(text["secret"])}, read_key_date(text)};
  text.reject_unknown_keys();
  return key;
}

ShowKey draw_show_key(const std::filesystem::path& secrets, const ShowIdentity& replaced) {
  ShowKey key{replaced.id, {draw_secret()}};
  if (replaced.id != ShowId{}) key.date = std::max<std::int64_t>(std::time(nullptr), replaced.key_date + 1);
  while (key.id == ShowId{}) std::memcpy(&key.id, draw_secret().data(), sizeof key.id);
  write_secret_file(
      show_key_file(secrets),
      fmt::format("# Whoever has this key can change the show. Keep a copy, and give it to no node.\n"
                  "version = {}\nshow = \"{}\"\nsecret = \"{:02x}\"\n{}",
                  kKeyFileVersion, to_string(key.id), fmt::join(key.key.seed, ""), key_date_line(key.date)));
  return key;
}

}  // namespace framelock
