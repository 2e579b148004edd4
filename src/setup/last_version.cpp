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

/// Release 6.0.0 noted a version without its stills. The folder has the pictures that it applied.
void read_stills(const fs::path& file, Version& version) {
  const ShowPtr show = read_show(version, {file});
  for (const auto& [id, still] : show->stills) {
    if (still.file.empty()) continue;
    try {
      const std::string bytes = read_text_file(still.file);
      version.file.stills[still.name].assign(bytes.begin(), bytes.end());
    } catch (const std::runtime_error&) {  // Routers raise an alarm for one that they lack.
    }
  }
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
  if (!last || why_unreadable(*last, file)) return std::nullopt;
  if (last->file.stills.empty()) read_stills(file, *last);
  return last;
} catch (const std::runtime_error&) {
  return std::nullopt;  // The key is damaged.
}

}  // namespace framelock
