#include "setup/find_home.h"

#include <fmt/core.h>

#include "show/keys/secrets.h"
#include "show/show_file.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

Home home_by_file(const fs::path& file, std::string_view name, Role role, const std::optional<Home>& last,
                  const NameService& names) {
  const std::optional<Version> version = last ? last->version() : std::nullopt;
  const ShowPtr show =
      read_show({.file = pack_show_without_stills(file, version ? &version->file : nullptr, names)}, {file});
  const NodeConfig* const named = lookup_named(show->nodes, name);
  // A service keeps the name that it was started under, though that may have passed to another node.
  const NodeConfig* renamed = last ? lookup(show->nodes, last->node()) : nullptr;
  if (renamed != nullptr && named != nullptr &&
      (last->is_in_use() || Home(file, last->show(), named->id).exists()))
    renamed = nullptr;
  if (renamed == nullptr && named == nullptr) renamed = lookup(show->nodes, id_of(name));
  const NodeConfig& node = find_node(*show, renamed != nullptr ? renamed->name : name, role);
  return {file, load_identity(*show, node).id, node.id};
}

Home home_by_file_or_name(const fs::path& file, std::string_view name, Role role, const NameService& names) {
  const std::vector<Home> homes = Home::all_for(file, name);
  const std::optional<Home> last = homes.empty() ? std::nullopt : std::optional(homes.front());
  try {
    return home_by_file(file, name, role, last, names);
  } catch (const InputError&) {
    if (last && last->version()) return *last;
    // It has been renamed since it was last started.
    for (const Home& home : Home::all_for(file)) {
      const std::optional<Version> version = home.version();
      if (version && !why_unreadable(*version, file) &&
          read_show(*version, {file})->name_of(home.node()) == name)
        return home;
    }
    throw;
  }
}

/// Whether `first` has routers' stores here, and `second` uses none of them.
bool are_apart(const fs::path& first, const fs::path& second, const NameService& names) try {
  const auto stores_of = [&](const fs::path& file) {
    const ShowPtr show = read_show({.file = pack_show_without_stills(file, nullptr, names)}, {file});
    std::set<fs::path> stores;
    for (const auto& [id, node] : show->nodes) {
      if (has_store(node)) stores.insert(resolved(node.store));
    }
    return stores;
  };
  const std::set<fs::path> stores = stores_of(first);
  return !stores.empty() && std::ranges::none_of(stores_of(second), [&](const fs::path& store) {
    return stores.contains(store);
  });
} catch (const InputError&) {
  return false;  // A file that has gone or is broken runs no show.
}

}  // namespace

Home find_home(const fs::path& file, std::string_view name, Role role, const std::optional<Version>& offered,
               const NameService& names) {
  Home home = offered ? Home(file, offered->show, find_node(*read_show(*offered, {file}), name, role).id)
                      : home_by_file_or_name(file, name, role, names);
  const std::string last = home.last_file();
  if (!last.empty() && last != file.filename() && are_apart(file.parent_path() / last, file, names)) {
    throw InputError(
        fmt::format("{0} has the secrets of {1} but none of its stores. For a show of its own, give it other "
                    "`secrets`, and "
                    "run `framelock secrets {0}`. If it takes the place of {1}, remove that",
                    file.string(), last));
  }
  return home;
}

}  // namespace framelock
