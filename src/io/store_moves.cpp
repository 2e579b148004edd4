#include "io/store_moves.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "io/store_file.h"
#include "io/store_keys.h"
#include "schedule/ledger.h"
#include "show/private_file.h"
#include "show/running_show.h"
#include "show/setting.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

// A note holds a store's path, and its ending says whether the show file still names that store.
constexpr std::string_view kInUse = ".store";
constexpr std::string_view kLeft = ".left";

std::string full_path(const fs::path& path) { return fs::weakly_canonical(fs::absolute(path)).string(); }

std::string digest_of_text(const std::string& text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

std::string digest_of(const fs::path& path) { return digest_of_text(full_path(path)); }

fs::path note_of(const fs::path& notes, const fs::path& store, std::string_view ending) {
  return notes / digest_of(store).append(ending);
}

/// Notes that are reached through a link to a folder are lost when that is pointed elsewhere, so there is a
/// place for more beside the link. Nothing if there is no such link, or that place cannot be written.
std::optional<fs::path> notes_beside_link(const fs::path& show_file) {
  const fs::path root = fs::absolute(RunningShow::notes_folder(show_file)).lexically_normal();
  const fs::path given = fs::absolute(show_file).lexically_normal();
  std::error_code unknown;
  for (fs::path folder = given.parent_path(); folder.has_relative_path(); folder = folder.parent_path()) {
    if (!fs::is_symlink(folder, unknown) || !root.string().starts_with(folder.string() + '/')) continue;
    const fs::path notes = folder.parent_path() / ('.' + folder.filename().string() + ".last-good");
    const fs::path nearest = fs::exists(notes, unknown) ? notes : notes.parent_path();
    if (::access(nearest.c_str(), R_OK | W_OK | X_OK) == 0) return notes;
  }
  return std::nullopt;
}

/// The folders of notes that speak of this show: its file's, those of a link that leads there, and last
/// those of every file with the show's name.
std::vector<fs::path> folders_of_notes(const fs::path& show_file, const Show& show) {
  const fs::path root = RunningShow::notes_folder(show_file);
  std::vector<fs::path> folders{root / digest_of(show_file)};
  if (const std::string given = fs::absolute(show_file).lexically_normal(); given != full_path(show_file)) {
    const std::string by_link = digest_of_text(given + '\n' + show.name);
    folders.push_back(root / by_link);
    if (const auto beside = notes_beside_link(show_file)) folders.push_back(*beside / by_link);
  }
  folders.push_back(root / digest_of_text('\n' + show.name));
  return folders;
}

enum class Standing : std::uint8_t {
  kNew,
  kCurrent,
  kBypassed,  ///< It is still this file's, but another file of the show's name has since had other stores.
  kAbandoned,
};

Standing standing_in(std::span<const fs::path> folders, const fs::path& store) {
  const auto uses = [&](const fs::path& notes) { return fs::exists(note_of(notes, store, kInUse)); };
  const auto has_left = [&](const fs::path& notes) {
    return fs::exists(note_of(notes, store, kLeft)) && !uses(notes);
  };
  if (std::ranges::any_of(folders, has_left)) return Standing::kAbandoned;
  return std::ranges::any_of(folders, uses) ? Standing::kCurrent : Standing::kNew;
}

/// The name alone decides only for a store that is new to the file. So a rehearsal from another file of that
/// name does not make the show's own stores count as abandoned.
Standing standing_of(const fs::path& store, std::span<const fs::path> folders) {
  const Standing by_file = standing_in(folders.first(folders.size() - 1), store);
  const Standing by_name = standing_in(folders.last(1), store);
  if (by_file == Standing::kCurrent && by_name == Standing::kAbandoned) return Standing::kBypassed;
  return by_file != Standing::kNew ? by_file : by_name;
}

std::set<std::string> digests_of_stores(const Show& show) {
  std::set<std::string> named;
  for (const auto& [id, node] : show.nodes) {
    if (node.role == Role::kRouter) named.insert(digest_of(node.store));
  }
  return named;
}

/// Notes the stores that the show no longer names as left. Returns those that have a file of schedules.
std::set<fs::path> leave_stores(const fs::path& notes, const Show& show) {
  const std::set<std::string> named = digests_of_stores(show);
  std::set<fs::path> stores;
  std::error_code raced;  // The machine's other routers do the same.
  for (const fs::path& note : std::set<fs::path>(fs::directory_iterator(notes), {})) {
    if (named.contains(note.stem().string()) || (note.extension() != kInUse && note.extension() != kLeft))
      continue;
    const fs::path left = fs::path(note).replace_extension(kLeft);
    fs::rename(note, left, raced);
    if (fs::path store = read_text_file(left); fs::exists(store / "schedule.db"))
      stores.insert(std::move(store));
  }
  return stores;
}

/// It reads a copy in `scratch`, since opening a store locks it and may change it. Nothing if that fails.
std::optional<std::map<Id, schedule::Stored>> contents_of(const fs::path& store, const fs::path& scratch) {
  std::optional<std::map<Id, schedule::Stored>> contents;
  std::error_code ignored;
  try {
    fs::remove_all(scratch);
    fs::create_directory(scratch);
    for (const char* file : {"schedule.db", "schedule.db-wal"}) {
      if (fs::exists(store / file)) fs::copy_file(store / file, scratch / file);
    }
    const bool has_notes = Database(scratch / "schedule.db").number("PRAGMA user_version") >= 4;
    StoreFile copy(scratch / "schedule.db");
    copy.migrate(Show(), scratch / "as-run");
    contents = copy.read();
    if (!has_notes) contents->erase(last_productions_key());
  } catch (const std::exception& error) {
    spdlog::warn("{} cannot be read, so it may hold any production: {}", store.string(), error.what());
  }
  fs::remove_all(scratch, ignored);
  return contents;
}

/// The releases of format 3 and older made no notes. Their stores are looked for where the last good show
/// files have them, and where a hub of any name would: under the router's `stores`, and under the default.
std::set<fs::path> places_of_stores(const fs::path& show_file, const NodeConfig& router) {
  std::set<fs::path> places;
  for (const ShowPtr& copy : RunningShow::copies_of(show_file)) {
    for (const auto& [id, node] : copy->nodes) {
      if (node.role == Role::kRouter) places.insert(node.store);
    }
  }
  std::set<fs::path> roots{full_path(RunningShow::notes_folder(show_file).parent_path())};
  if (router.store.string().ends_with('/' + router.name))
    roots.insert(full_path(router.store.parent_path().parent_path()));
  const auto entries_of = [](const fs::path& folder) {
    std::error_code unreadable;
    return std::set<fs::path>(fs::directory_iterator(folder, unreadable), {});
  };
  for (const fs::path& root : roots) {
    for (const fs::path& hub : entries_of(root)) places.merge(entries_of(hub));
  }
  return places;
}

std::set<fs::path> unnoted_stores(const fs::path& show_file, const Show& show, const NodeConfig& router,
                                  const fs::path& scratch) {
  const std::set<std::string> named = digests_of_stores(show);
  std::set<fs::path> stores;
  for (const fs::path& store : places_of_stores(show_file, router)) {
    std::error_code unreadable;
    if (!fs::exists(store / "schedule.db", unreadable) || named.contains(digest_of(store))) continue;
    const auto contents = contents_of(store, scratch);
    if (contents && !contents->contains(last_productions_key())) stores.insert(store);
  }
  return stores;
}

/// How far a schedule has come. Routers save at different ticks, so only starts and commands count.
using Progress = std::pair<schedule::Generation, std::uint64_t>;

Progress progress_of(const schedule::Stored& stored) {
  const auto ledger = schedule::Ledger::restore(stored);
  return ledger ? Progress{ledger->generation, ledger->state.commands} : Progress{};
}

/// The show's productions that may have run while one of these stores was in use, and how far they came.
std::map<Id, Progress> productions_known(const std::set<fs::path>& stores, const Show& show,
                                         const fs::path& scratch) {
  // It may be any of them, under an old name or the key of an older format.
  const auto is_stray = [&](const auto& entry) {
    return !show.productions.contains(entry.first) && entry.second.custody == schedule::Custody::kKept &&
           entry.second.roster != schedule::Roster{};
  };
  std::map<Id, Progress> known;
  for (const fs::path& store : stores) {
    const auto contents = contents_of(store, scratch);
    for (const auto& [id, production] : show.productions) {
      if (!contents || std::ranges::any_of(*contents, is_stray)) known.try_emplace(id);
      if (contents && contents->contains(id)) known[id] = std::max(known[id], progress_of(contents->at(id)));
    }
  }
  return known;
}

/// The show's productions whose schedule in `store` has run on in one of the others, which began as its copy.
/// A rehearsal that began on empty stores has another origin.
std::set<Id> productions_run_on(const std::set<fs::path>& others, const Show& show, schedule::Store& store,
                                const fs::path& scratch) {
  const auto origin_of = [](const schedule::Stored& stored) {
    const auto ledger = schedule::Ledger::restore(stored);
    return ledger ? ledger->origin : schedule::kNoOrigin;
  };
  std::set<Id> productions;
  for (const fs::path& other : others) {
    const auto contents = contents_of(other, scratch);
    if (!contents) continue;
    for (const auto& [id, theirs] : *contents) {
      if (!show.productions.contains(id)) continue;
      const schedule::Stored own = store.load(id);
      const schedule::Origin origin = origin_of(own);
      if (origin != schedule::kNoOrigin && origin == origin_of(theirs) &&
          progress_of(own) < progress_of(theirs))
        productions.insert(id);
    }
  }
  return productions;
}

void note_in_use(const std::vector<fs::path>& folders, const fs::path& store) try {
  for (const fs::path& notes : folders) {
    if (!fs::exists(note_of(notes, store, kInUse)))
      write_private_file(note_of(notes, store, kInUse), full_path(store));
    if (fs::remove(note_of(notes, store, kLeft))) sync_folder(notes);
  }
} catch (const std::exception& error) {
  spdlog::warn("this router may not notice if its store is moved: {}", error.what());
}

}  // namespace

void note_store_moves(const fs::path& show_file, const Show& show, const NodeConfig& router,
                      schedule::Store& store) try {
  const std::vector<fs::path> folders = folders_of_notes(show_file, show);
  std::set<fs::path> others;
  for (const fs::path& notes : folders) {
    if (fs::exists(notes)) others.merge(leave_stores(notes, show));
  }
  const Standing standing = standing_of(router.store, folders);
  if (standing == Standing::kCurrent) return note_in_use(folders, router.store);
  const fs::path scratch = router.store / "left-store.tmp";
  // Only once the marks are on disk.
  const auto finish = [&] {
    store.save(kReservedId, {}, [folders, path = router.store] { note_in_use(folders, path); });
  };
  if (standing == Standing::kBypassed) {
    for (const Id id : productions_run_on(others, show, store, scratch))
      store.set_custody(id, schedule::Custody::kElsewhere);
    return finish();
  }
  // A store that has just been migrated is where the release left it.
  if (store.load(last_productions_key()).snapshot.empty())
    others.merge(unnoted_stores(show_file, show, router, scratch));
  for (const auto& [id, furthest] : productions_known(others, show, scratch)) {
    // A copy in a new place is as good as the store, unless that has run on since.
    const schedule::Stored stored = store.load(id);
    if (standing == Standing::kAbandoned || stored.snapshot.empty() || progress_of(stored) < furthest)
      store.set_custody(id, schedule::Custody::kElsewhere);
  }
  finish();
} catch (const std::exception& error) {
  spdlog::warn("this router cannot tell whether its store has moved: {}", error.what());
}

}  // namespace framelock
