#include "setup/founding.h"

#include <fmt/core.h>
#include <unistd.h>

#include <fstream>

#include "migration/notes.h"
#include "setup/home.h"
#include "show/private_file.h"
#include "show/reload.h"
#include "show/secrets.h"
#include "show/setting.h"
#include "show/show_file.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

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

/// To other routers, or away from a store that is still there.
bool moves_a_schedule(const Show& from, const Show& to) {
  return std::ranges::any_of(from.productions, [&](const auto& entry) {
    const Production* const next = lookup(to.productions, entry.first);
    const auto leaves_store = [&](Id router) {
      return fs::exists(from.nodes.at(router).store / "schedule.db") &&
             !fs::exists(to.nodes.at(router).store / "schedule.db");
    };
    return next == nullptr || next->routers != entry.second.routers ||
           std::ranges::any_of(next->routers, leaves_store);
  });
}

/// The schedules of an earlier release are taken as they are, with nobody asked what an edit would cost.
void check_last_good(const fs::path& file, const ShowFile& first) {
  const auto read = [&](const std::string& text) {
    Hosts hosts = Hosts::as_remembered(ask_system, first.hosts);
    return parse_show(text, file, &hosts);
  };
  const ShowPtr show = read(first.text);
  const std::vector<fs::path> copies = migration::last_good_files(state_folder(file), file, *show);
  const auto differs = [&](const fs::path& copy) {
    try {
      const ShowPtr last = read(read_text_file(copy));
      return !productions_to_ask(*last, *show).empty() || moves_a_schedule(*last, *show);
    } catch (const InputError&) {
      return false;  // This release needs that file to be edited.
    }
  };
  if (copies.empty() || !std::ranges::all_of(copies, differs)) return;
  throw InputError(
      fmt::format("{} takes away or moves what the routers last ran; start on a copy of {} in its place, and "
                  "then make the change",
                  file.string(), copies.front().string()));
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
  sync_folder(note.parent_path());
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
    const ShowFile before = before_first(file, key.identity(), names);
    ShowFile first = pack_show(file, &before, names);
    check_last_good(file, first);
    first.approval = {.by = by};
    sign(first, key.id, key.key);
    write_once(note, encode(first));
  }
  const std::optional<ShowFile> first = read_note(note);
  if (!first || !is_approved(*first, key.id, key.key.public_key()))
    throw InputError(note.string() + ": cannot be read, or is damaged");
  return *first;
}

void finish_founding(const fs::path& secrets) {
  if (!is_founded(secrets)) {
    write_secret_file(
        note_of(secrets, "founded"),
        "This show has been founded. Keep this file with its key, so that it is not founded again.\n");
  }
}

ShowKey become_another_show(const Show& show) {
  if (const std::optional<ShowKey> old = read_show_key(show.secrets))
    write_secret_file(note_of(show.secrets, "key"), read_private_file(show_key_file(show.secrets)));
  const ShowKey key = draw_show_key(show.secrets);
  write_missing_bundles(show);
  return key;
}

}  // namespace framelock
