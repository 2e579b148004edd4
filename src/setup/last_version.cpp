#include "setup/last_version.h"

#include "setup/home.h"
#include "show/private_file.h"
#include "show/setting.h"
#include "show/show_key.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

fs::path note_of(const fs::path& secrets, ShowId show) {
  return secrets / ("show." + to_string(show) + ".version");
}

std::optional<Version> read_note(const fs::path& note) try {
  const std::string bytes = read_text_file(note);
  return decode<Version>(Buffer(bytes.begin(), bytes.end()));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

void note_version(const fs::path& secrets, Version version) try {
  if (!has_show_key(secrets)) return;
  version.proposed.reset();
  if (const auto noted = read_note(note_of(secrets, version.show));
      noted && (noted->number > version.number || *noted == version))
    return;
  const Buffer bytes = encode(version);
  write_secret_file(note_of(secrets, version.show), std::string(bytes.begin(), bytes.end()));
} catch (const std::runtime_error&) {  // Whoever reads an older note says which version that is.
}

std::optional<Version> last_known_version(const fs::path& file, const Show& show) try {
  std::optional<Version> last = newest_version_here(file);
  if (const std::optional<ShowKey> key = read_show_key(show.secrets)) {
    if (last && last->show != key->id) last.reset();
    if (auto noted = read_note(note_of(show.secrets, key->id));
        noted && (!last || noted->number > last->number))
      last = std::move(noted);
  }
  return last && !why_unreadable(*last, file) ? last : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;  // The key is damaged.
}

}  // namespace framelock
