// The commands that make a machine a node of a show, or of another one: join and reset.
#include <fmt/core.h>

#include <fstream>

#include "cli/commands.h"
#include "cli/desk_client.h"
#include "cli/fetch_version.h"
#include "cli/inherited_connections.h"
#include "io/record_folder.h"
#include "io/store.h"
#include "setup/edited_addresses.h"
#include "setup/home.h"
#include "show/private_file.h"
#include "show/secrets.h"
#include "show/setting.h"
#include "show/show_file.h"
#include "time/calendar.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr Duration kJoinPatience = 5s;

struct JoinOptions {
  std::string address;
  fs::path bundle;
  std::string show_file;
};

void join(const JoinOptions& options) {
  Hosts hosts;
  const std::optional<Address> router = parse_address(options.address, &hosts);
  if (!router) throw InputError(options.address + ": must be an address and a port, such as 192.0.2.1:7000");
  const BundleFile bundle = read_bundle(options.bundle);
  if (bundle.show.id == ShowId{})
    throw InputError(options.bundle.string() + ": names no show; `framelock secrets SHOW` makes a new one");
  const fs::path file = options.show_file;
  check_up_to_date(options.bundle, bundle, bundle.bundle.key == kRootKey);
  const Version version = fetch_version(*router, bundle, kJoinPatience);
  const ShowPtr show = read_show(version, {file});
  const NodeConfig* const node = lookup(show->nodes, bundle.node);
  if (node == nullptr)
    throw InputError(fmt::format("version {} of the show has dropped this node", version.number));

  // A file that is there may have this machine's own settings.
  const bool has_file = fs::exists(file) && !fs::is_empty(file);
  const ShowPtr own = has_file ? load_show(file) : show;
  if (!has_file) {
    write_secret_file(file, version.file.text);
    fs::permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  }
  write_secret_file(bundle_file(*own, *node), read_private_file(options.bundle));
  const Home home(file, version.show, node->id);
  RecordFolder records(home.folder());
  if (saved_version(records).value_or(Version{}).number < version.number)
    records.put(std::string(kVersionRecord), encode(version), {});
  const auto has_answered = [&](const auto& each) {
    return std::ranges::count(each.second.paths, *router, &Endpoint::address) > 0;
  };
  if (std::ranges::any_of(show->nodes, has_answered))
    records.put(std::string(kJoinedInPlaceRecord), Buffer{1}, {});
  if (!home.exists()) {
    if (node->role == Role::kVenue) note_never_started(records);
    records.put(std::string(kIdentityRecord),
                encode(Identity{version.show, node->id, file.filename(), node->name}), {});
    records.wait(1min);
    home.set_stopped(true);
  }
  records.wait(1min);
  if (const std::string trouble = records.trouble(); !trouble.empty()) throw InputError(trouble);
  fmt::print("This machine is now {} of \"{}\", at version {}.\nStart it with: framelock {} {} '{}'\n",
             node->name, show->name, version.number, role_name(node->role), file.string(), node->name);
}

struct ResetOptions {
  fs::path show_file;
  std::vector<std::string> names;
};

/// A store may be a link or a mount point, so it stays, and what is in it moves. The schedules go last, so
/// that a store that is half reset is still seen to be another show's. Its copies of the tokens stay, for
/// their withdrawals.
fs::path set_aside(const fs::path& store) {
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  std::string when = date_text(now) + 'T' + time_of_day_text(now);
  std::erase_if(when, [](char letter) { return letter == '-' || letter == ':'; });
  fs::path aside = store / ("old-" + when);
  std::multimap<bool, fs::path> files;
  for (const fs::path& file : fs::directory_iterator(store)) {
    const std::string name = file.filename();
    if (!name.starts_with("old-") && !name.starts_with("tokens-"))
      files.emplace(file.filename() == kStoreFileName, file);
  }
  fs::create_directory(aside);
  for (const auto& [is_last, file] : files) fs::rename(file, aside / file.filename());
  sync_folder(aside);
  sync_folder(store);
  return aside;
}

void reset(const ResetOptions& options) {
  const ShowPtr show = show_in_use(options.show_file);
  std::vector<const NodeConfig*> routers;
  for (const std::string& name : options.names) routers.push_back(&find_node(*show, name, Role::kRouter));
  for (const auto& [id, node] : show->nodes) {
    // One that only the last show had has no bundle of this one.
    if (options.names.empty() && node.role == Role::kRouter && fs::exists(find_bundle(*show, node)))
      routers.push_back(&node);
  }
  int count = 0;
  for (const NodeConfig* router : routers) {
    if (!has_store(*router)) continue;
    if (is_locked(router->store)) {
      // One that runs as this show's router has found the store to be this show's.
      if (Home(options.show_file, load_identity(*show, *router).id, router->id).is_in_use()) continue;
      throw InputError(fmt::format("{} is in use by a router of another show; stop {} first",
                                   router->store.string(), router->name));
    }
    const auto version = saved_version(SqliteStore(router->store, real_platform(), *show));
    if (!version || version->show == load_identity(*show, *router).id) continue;
    fmt::print("{} had the store of show {}, which is now in {}\n", router->name, to_string(version->show),
               set_aside(router->store).string());
    ++count;
  }
  fmt::print("{}\n",
             count > 0 ? "Reload or start each of those routers." : "No store here is another show's.");
}

}  // namespace

void add_join(CLI::App& app) {
  const auto options = std::make_shared<JoinOptions>();
  auto* command =
      app.add_subcommand("join", "Make this machine a node of a show, which it fetches from a router");
  command->add_option("ADDRESS", options->address, "Any router's, as the show file has it")->required();
  command->add_option("BUNDLE", options->bundle, "The node's bundle")->required();
  add_show_option(*command, options->show_file);
  command->callback([options] { join(*options); });
}

void add_reset(CLI::App& app) {
  const auto options = std::make_shared<ResetOptions>();
  auto* command = app.add_subcommand("reset", "Set aside each router's store here that is another show's");
  command->add_option("SHOW", options->show_file, "The show file")->required();
  command->add_option("NAME", options->names, "Only these routers");
  command->callback([options] { reset(*options); });
}

}  // namespace framelock
