#include "setup/founding.h"

#include <fmt/core.h>
#include <unistd.h>

#include <fstream>

#include "migration/notes.h"
#include "setup/home.h"
#include "show/bundle_file.h"
#include "show/private_file.h"
#include "show/secrets.h"
#include "show/show_file.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kOtherShowsNote = "other-shows.txt";

/// Each note is named for its show, so that a new key needs no other change.
fs::path note_of(const fs::path& secrets, std::string_view state) {
  return secrets / fmt::format("show.{}.{}", to_string(read_show_key(secrets).value().id), state);
}

bool has_note(const fs::path& secrets, std::string_view state) try {
  return read_show_key(secrets) && fs::exists(note_of(secrets, state));
} catch (const InputError&) {
  return false;  // A damaged key must keep no node from starting.
}

/// What version 1 keeps of the time before it.
ShowFile before_first(const fs::path& file, const ShowIdentity& show, const NameService& names) {
  const ShowPtr plain = read_show({.file = pack_show_without_stills(file, nullptr, names)}, {file});
  return {.pins = migration::read_old_pins(state_folder(file), *plain), .show_key = show.key};
}

/// Does nothing if it is there already.
void write_once(const fs::path& note, const Buffer& bytes) {
  const fs::path draft = fmt::format("{}.{}", note.string(), getpid());
  write_secret_file(draft, std::string(bytes.begin(), bytes.end()));
  std::error_code error;
  fs::create_hard_link(draft, note, error);
  fs::remove(draft);
  if (error && error != std::errc::file_exists)
    throw InputError(fmt::format("{}: cannot be written: {}", note.string(), error.message()));
}

ShowKey draw_another_shows_key(const fs::path& secrets) {
  if (read_show_key(secrets))
    write_secret_file(note_of(secrets, "key"), read_private_file(show_key_file(secrets)));
  return draw_show_key(secrets);
}

std::optional<ShowFile> read_note(const fs::path& note) {
  std::ifstream stream(note, std::ios::binary);
  return stream ? decode<ShowFile>(Buffer(std::istreambuf_iterator<char>(stream), {})) : std::nullopt;
}

}  // namespace

Version provisional_version(const fs::path& file, const ShowIdentity& show, const NameService& names) {
  const ShowFile before = before_first(file, show, names);
  return {.show = show.id, .file = pack_show_without_stills(file, &before, names)};
}

bool is_founded(const fs::path& secrets) { return has_note(secrets, "founded"); }

bool is_being_founded(const fs::path& secrets) {
  return has_note(secrets, "founding") && !is_founded(secrets);
}

ShowFile begin_founding(const fs::path& file, const fs::path& secrets, const ShowKey& key,
                        const std::string& by, const NameService& names) {
  const fs::path note = note_of(secrets, "founding");
  if (!fs::exists(note)) {
    ShowFile before = before_first(file, key.identity(), names);
    before.pins.token_series = first_token_series(secrets, key.id);
    ShowFile first = pack_show(file, &before, names);
    first.approval = {.by = by};
    sign(first, key.id, key.key);
    write_once(note, encode(first));
  }
  sync_folder(secrets);  // A note that was there may be from a write that failed.
  const std::optional<ShowFile> first = read_note(note);
  if (!first || !is_approved(*first, key.id, key.key.public_key()))
    throw InputError(note.string() + ": cannot be read, or is damaged");
  return *first;
}

void abandon_founding(const fs::path& secrets) {
  std::error_code ignored;  // The same file is then refused again.
  if (has_note(secrets, "founding")) fs::remove(note_of(secrets, "founding"), ignored);
}

void finish_founding(const fs::path& secrets) {
  if (!is_founded(secrets)) {
    write_secret_file(
        note_of(secrets, "founded"),
        "This show has been founded. Keep this file with its key, so that it is not founded again.\n");
  }
  sync_folder(secrets);  // A note that was there may be from a write that failed.
}

bool give_up_undone_upgrade(const Show& show) {
  if (!is_founded(show.secrets) && !is_being_founded(show.secrets)) return false;
  bool has_old_bundle = false;
  for (const auto& [id, node] : show.nodes) {
    const fs::path file = bundle_file(show, node);
    if (!fs::exists(file)) continue;
    if (read_bundle(file).show.id != ShowId{}) return false;
    has_old_bundle |= node.role == Role::kRouter;
  }
  if (has_old_bundle) draw_another_shows_key(show.secrets);
  return has_old_bundle;
}

std::uint64_t first_token_series(const fs::path& secrets, ShowId show) {
  return fs::exists(secrets / kOtherShowsNote) ? static_cast<std::uint64_t>(show) : 0;
}

ShowKey become_another_show(const Show& show) {
  write_secret_file(show.secrets / kOtherShowsNote,
                    "This folder has had other shows. Their productions' tokens do not work in the next.\n");
  const ShowKey key = draw_another_shows_key(show.secrets);
  write_missing_bundles(show);
  return key;
}

void replace_show_key(const Show& show) {
  const auto has_bundle = [&](Id id) {
    const NodeConfig& node = show.nodes.at(id);
    return node.role == Role::kRouter && fs::exists(bundle_file(show, node));
  };
  const auto node = std::ranges::find_if(show.node_order, has_bundle);
  if (node == show.node_order.end())
    throw InputError(show.secrets.string() + ": has no bundle that others derive from; copy a router's here");
  const bool was_lost = !has_show_key(show.secrets);
  draw_show_key(show.secrets, load_identity(show, show.nodes.at(*node)));
  if (was_lost) finish_founding(show.secrets);  // Its note may have been lost with it.
}

}  // namespace framelock
