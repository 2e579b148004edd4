#include <fmt/core.h>

#include <fstream>

#include "access/token_file.h"
#include "cli/commands.h"
#include "setup/founding.h"
#include "show/keys/private_file.h"
#include "show/keys/secrets.h"
#include "show/show_file.h"
#include "show/starter.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

struct InitOptions {
  fs::path folder = ".";
  Starter starter;
  std::string address = starter.address.to_string();
};

void init(InitOptions options) {
  const auto address = Address::parse(options.address);
  if (!address)
    throw InputError(fmt::format("--address: \"{}\" is not an IP address and port", options.address));
  options.starter.address = *address;
  const fs::path file = (options.folder / "show.toml").lexically_normal();
  const std::string text = starter_text(options.starter);
  const ShowPtr show = parse_show(text, file);
  for (const fs::path& path : {file, show->secrets}) {
    if (fs::exists(path))
      throw InputError(fmt::format("{}: is already there; name another folder", path.string()));
  }

  fs::create_directories(options.folder);
  const auto bundles = write_missing_bundles(*show);
  issue_local_token(*show);
  if (!(std::ofstream(file) << text << std::flush)) {
    throw std::system_error(errno, std::generic_category(), file.string());
  }
  fmt::print(
      "Wrote {0}, and in {1} the show's key, an engineer's token for {3} days and the secret bundles of {2} "
      "nodes.\n"
      "Put it on air with: framelock up {0}\n",
      file.string(), show->secrets.string(), bundles.size(), kLocalTokenLife.count());
}

void finish_upgrade(const Show& show) try {
  fmt::print(
      "Hand these out. A desk's old bundle can run a router until you replace the secrets, with "
      "--replace.\n");
  if (!limit_local_token(show)) return;
  fmt::print(
      "The token in {} now expires in {} days. If no desk or router runs from this folder, withdraw `{}` at "
      "a desk.\n",
      local_token_file(show.secrets).string(), kLocalTokenLife.count(), kLocalOperator);
} catch (const InputError& error) {
  fmt::print(stderr, "The token of {} may never expire, since {}\n", kLocalOperator, error.what());
}

void write_secrets(const fs::path& file, bool is_key_new) {
  const ShowPtr show = load_show(file);
  const fs::path key = show_key_file(show->secrets);
  const bool had_key = fs::exists(key) && !is_key_new && !give_up_undone_upgrade(*show);
  if (is_key_new) replace_show_key(*show);
  const bool is_upgrade = has_bundle_from_before_shares(*show);
  const auto written = write_missing_bundles(*show);
  // One that was there already may be from a write that failed.
  for (const auto& [id, node] : show->nodes) sync_folders_above(bundle_file(*show, node));
  if (!had_key && fs::exists(key))
    fmt::print("Wrote {}, which alone can change the show. Keep a copy, and give it to no node.\n",
               key.string());
  for (const fs::path& bundle : written) fmt::print("Wrote {}\n", bundle.string());
  if (written.empty()) fmt::print("Every node has its bundle.\n");
  if (is_upgrade) finish_upgrade(*show);
}

void take_step(const fs::path& file, int step) {
  const ShowPtr show = load_show(file);
  replace_secrets(*show, step);
  fmt::print("Wrote {} bundles in {}. Copy each to its node, and reload that node.\n", show->nodes.size(),
             show->secrets.string());
  if (step < 3)
    fmt::print("Take step {} only when `framelock status` says that every node has taken step {}.\n",
               step + 1, step);
}

}  // namespace

void add_init(CLI::App& app) {
  const auto options = std::make_shared<InitOptions>();
  Starter& starter = options->starter;
  auto* command = app.add_subcommand("init", "Write a commented show file and its secrets");
  command->option_defaults()->always_capture_default();
  command->add_option("FOLDER", options->folder, "Where to write show.toml and secrets/");
  command->add_option("--hubs", starter.hubs, "With three, the show survives a lost hub")
      ->check(CLI::Range(1, kMaxHubs));
  command->add_option("--venues", starter.venues)->check(CLI::Range(1, kMaxVenues));
  command->add_option("--gateways", starter.gateways, "At each venue. With two, either may be lost")
      ->check(CLI::Range(1, 2));
  command->add_option("--cameras", starter.cameras, "At each venue")->check(CLI::Range(1, kMaxVenueCameras));
  command->add_option("--outputs", starter.outputs)->check(CLI::Range(1, kMaxProductionOutputs));
  command->add_option("--mbps", starter.mbps, "Each camera's rate");
  command->add_option("--address", options->address, "The first node's; each next one is 100 ports higher");
  command->callback([options] { init(*options); });
}

void add_secrets(CLI::App& app) {
  const auto file = std::make_shared<fs::path>();
  auto* command =
      app.add_subcommand("secrets", "Write a secret bundle for each node of a show that needs one");
  command->add_option("SHOW", *file, "The show file")->required();
  const auto step = std::make_shared<int>();
  command->add_option("--replace", *step, "Take step 1, 2 or 3 of replacing every secret on air")
      ->check(CLI::Range(1, 3));
  const CLI::Option* new_key = command->add_flag("--new-key")
                                   ->description("Replace the show's key, which is lost or stolen")
                                   ->excludes("--replace");
  command->callback(
      [=] { *step == 0 ? write_secrets(*file, new_key->count() > 0) : take_step(*file, *step); });
}

}  // namespace framelock
