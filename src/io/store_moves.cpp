#include "io/store_moves.h"

#include <spdlog/spdlog.h>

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

std::string digest_of(const fs::path& path) {
  const std::string text = full_path(path);
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

/// Notes the stores that the show no longer names as left. Returns whether any of them has a schedule.
bool leave_stores(const fs::path& notes, const Show& show) {
  std::set<std::string> named;
  for (const auto& [id, node] : show.nodes) {
    if (node.role == Role::kRouter) named.insert(digest_of(node.store));
  }
  bool has_schedule = false;
  std::error_code raced;  // The machine's other routers do the same.
  for (const fs::path& note : std::set<fs::path>(fs::directory_iterator(notes), {})) {
    if (named.contains(note.stem().string()) || (note.extension() != kInUse && note.extension() != kLeft))
      continue;
    const fs::path left = fs::path(note).replace_extension(kLeft);
    fs::rename(note, left, raced);
    has_schedule |= fs::exists(fs::path(read_text_file(left)) / "schedule.db");
  }
  return has_schedule;
}

}  // namespace

void note_store_moves(const fs::path& show_file, const Show& show, const NodeConfig& router,
                      schedule::Store& store) try {
  const fs::path notes = RunningShow::notes_folder(show_file) / digest_of(show_file);
  fs::create_directories(notes);
  const fs::path in_use = notes / digest_of(router.store).append(kInUse);
  const fs::path left = fs::path(in_use).replace_extension(kLeft);
  if (leave_stores(notes, show) && !fs::exists(in_use)) {
    for (const auto& [id, production] : show.productions) {
      // A store that has been copied to a new place is as good as it was.
      if (fs::exists(left) || store.load(id).snapshot.empty())
        store.set_custody(id, schedule::Custody::kElsewhere);
    }
  }
  if (fs::exists(in_use)) return;
  // Only once the marks are on disk.
  store.save(kReservedId, {}, [in_use, left, path = full_path(router.store)] {
    try {
      write_private_file(in_use, path);
      fs::remove(left);
    } catch (const std::exception& error) {
      spdlog::warn("this router may not notice if its store is moved: {}", error.what());
    }
  });
} catch (const std::exception& error) {
  spdlog::warn("this router cannot tell whether its store has moved: {}", error.what());
}

}  // namespace framelock
