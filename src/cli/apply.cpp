// The commands that change a show's file and print it: apply and show.
#include <fmt/format.h>
#include <pwd.h>

#include <random>
#include <thread>

#include "catalogue/era.h"
#include "catalogue/parts.h"
#include "cli/commands.h"
#include "cli/desk_client.h"
#include "cli/spread.h"
#include "cli/stranding.h"
#include "io/host_name.h"
#include "io/platform.h"
#include "rtp/stills.h"
#include "setup/founding.h"
#include "setup/last_version.h"
#include "setup/own_note.h"
#include "show/change.h"
#include "show/difference.h"
#include "show/show_file.h"
#include "show/succession.h"
#include "show/version_mark.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using nlohmann::json;

struct ApplyOptions {
  std::filesystem::path file;
  bool is_new = false;
  bool force = false;
  bool restart = false;
  bool is_order = false;
  bool is_dry_run = false;
  bool is_sure = false;
  std::optional<std::uint64_t> edited_from;
  std::vector<std::string> unasked;
};

std::string this_login() {
  const passwd* const user = getpwuid(getuid());  // NOLINT(concurrency-mt-unsafe): one thread.
  return fmt::format("{}@{}", user != nullptr ? user->pw_name : std::to_string(getuid()), host_name());
}

/// Several engineers may share a login, so this names the token's operator too.
std::string this_user(const DeskClient& desk) {
  const json name = json::parse(desk.get("/v1/clock").headers["framelock-operator"], nullptr, false);
  return name.is_string() ? fmt::format("{} as {}", this_login(), name.get<std::string>()) : this_login();
}

[[noreturn]] void refuse(const std::vector<std::string>& causes, std::string_view remedy) {
  fmt::print("Refused, and nothing has changed:\n  {}\n{}", fmt::join(causes, "\n  "), remedy);
  throw CLI::RuntimeError(1);
}

Version fetch_version(const DeskClient& desk) {
  const std::string body = desk.get("/v1/version").body;
  std::optional<Version> version = decode<Version>(Buffer(body.begin(), body.end()));
  if (!version) throw InputError("the desk's version of the show makes no sense");
  return *std::move(version);
}

/// A desk that is cut off has only the last version that it heard of. Gives that, and whether a router that
/// votes in the catalogue runs the same.
std::pair<Version, bool> fetch_and_confirm_version(const DeskClient& desk) {
  const MonoTime deadline = real_platform().now() + kSpreadPatience;
  while (true) {
    Version version = fetch_version(desk);
    const json status = json::parse(desk.get("/v1/status?metric=catalogue_votes").body);
    const bool is_confirmed = std::ranges::any_of(status["nodes"], [&](const json& node) {
      return !node["metrics"].empty() && node["metrics"][0]["value"] == 1 &&
             node["version"] == version.number;
    });
    if (is_confirmed || real_platform().now() > deadline) return {std::move(version), is_confirmed};
    std::this_thread::sleep_for(300ms);
  }
}

[[noreturn]] void fail_unconfirmed() {
  fmt::print(stderr, "This desk does not reach a running catalogue, so a later version may be in force.\n");
  throw CLI::RuntimeError(1);
}

/// A router would only raise an alarm for such a still.
void check_stills(const Show& show, const Show* before) {
  Show changed = show;
  std::erase_if(changed.stills, [&](const auto& still) {
    const Still* const was = before != nullptr ? lookup(before->stills, still.first) : nullptr;
    return was != nullptr && was->bytes == still.second.bytes;
  });
  for (const auto& [still, fault] : rtp::make_stills(changed).faults) throw InputError(fault);
}

/// The desk may restart for the file before it has answered. Its version then says what became of that, but
/// not whether a catalogue has begun on it. So a founding or an order is sent again.
json post_file(const DeskClient& desk, const ShowFile& file) try {
  std::fflush(stdout);
  return desk.post_bytes("/v1/versions", encode(file));
} catch (const InputError&) {
  throw;
} catch (const std::exception&) {
  for (const MonoTime deadline = real_platform().now() + kSpreadPatience; real_platform().now() < deadline;) {
    std::this_thread::sleep_for(100ms);
    try {
      if (begins_catalogue(file.approval)) return desk.post_bytes("/v1/versions", encode(file));
      if (const Version version = fetch_version(desk); version.file == file)
        return {{"result", "applied"}, {"version", version.number}, {"productions", json::array()}};
    } catch (const std::exception&) {  // It has yet to come back.
    }
  }
  return {{"result", "unknown"}};
}

/// Returns the version's number.
std::uint64_t print_outcome(const ShowFile& file, const json& answer) {
  if (answer["result"] == "refused")
    refuse(answer["objections"],
           file.approval.asked.empty()
               ? ""
               : "--force takes these away all the same. --force-on PRODUCTION overrules only that one.\n");
  if (answer["result"] == "overtaken") {
    refuse({fmt::format("the show is now at version {}", answer["version"].dump())},
           "`framelock show` prints its file. Make the change to that, and apply it again.\n");
  }
  if (answer["result"] != "applied") {
    fmt::print(
        "Unknown: the desk or the catalogue's routers did not answer in time. `framelock status` shows the "
        "version.\n");
    if (file.approval.orders_catalogue)
      fmt::print("An order needs two of the catalogue's routers. Start them, and give it again.\n");
    throw CLI::RuntimeError(1);
  }
  fmt::print("Applied as version {}.\n", answer["version"].dump());
  for (const json& start : answer["productions"]) {
    fmt::print("  {} takes it at frame {}, {}\n", start["production"].get<std::string>(),
               start["frame"].dump(), describe_time(start));
  }
  std::fflush(stdout);
  return answer["version"];
}

ShowKey require_key(const Show& show) {
  if (const std::optional<ShowKey> key = read_show_key(show.secrets)) return *key;
  throw InputError(show_key_file(show.secrets).string() +
                   ": is missing; only a machine that has the show's key can change the show. "
                   "If every copy is lost, `framelock secrets SHOW --new-key` draws another");
}

void found_another(const ApplyOptions& options, const Show& show, const ShowKey& key) {
  fmt::print(
      "Show {} has been founded already. --new makes this folder that of another show, which begins with no "
      "cuts, "
      "bookings, locks or log. Every node then needs a new bundle, and every token that names a production "
      "ends.\n",
      to_string(key.id));
  if (options.is_dry_run) return;
  if (!options.is_sure) {
    fmt::print("Type the show's name, {}, to go on: ", show.name);
    std::fflush(stdout);
    if (std::string typed; !std::getline(std::cin, typed) || typed != show.name)
      refuse({"that is not its name"}, "");
  }
  fmt::print(
      "This is now show {}. Stop every node, hand out the bundles in {}, run `framelock reset` at each "
      "router, and "
      "start every node. Then run `framelock apply --new` again, which a show in one folder does not need.\n",
      to_string(become_another_show(show).id), show.secrets.string());
}

/// A folder that was copied before the founding has no note of it.
bool was_founded_elsewhere(const DeskClient& desk, const Show& show, const ShowKey& key) try {
  if (is_being_founded(show.secrets)) return false;
  const Version version = fetch_version(desk);
  return version.show == key.id && version.number > 0;
} catch (const std::exception&) {
  return false;  // The desk has no version, or the founding will say what is wrong with it.
}

void found(const ApplyOptions& options, const DeskClient& desk, const Show& show, const ShowKey& key) {
  if (is_founded(show.secrets) || was_founded_elsewhere(desk, show, key))
    return found_another(options, show, key);
  check_stills(show, nullptr);
  for (const auto& [id, still] : show.stills) {
    if (const auto mistake = still.mistake_in_name()) throw InputError(*mistake);
  }
  fmt::print("Founding \"{}\" as show {}, with {} nodes.\n", show.name, to_string(key.id), show.nodes.size());
  if (options.is_dry_run) return;
  desk.get("/v1/clock");  // The file is not noted until it can be sent, so that it can still be mended.
  const ShowFile first = begin_founding(options.file, show.secrets, key, this_user(desk));
  if (first.text != pack_show(options.file, &first).text)
    fmt::print("An earlier try is resumed, with the file of that time. Apply this one afterwards.\n");
  const json answer = post_file(desk, first);
  if (answer["result"] == "refused") abandon_founding(show.secrets);
  const std::uint64_t number = print_outcome(first, answer);
  finish_founding(show.secrets);
  note_version(show.secrets, {key.id, number, first});
  print_spread(desk, number, show, nullptr);
}

/// The file is now that version's, so the next edit of it is made from that.
void mark_applied(const std::filesystem::path& path, const ShowFile& file, ShowId show,
                  std::uint64_t number) {
  if (mark_file(path, file.text, show, number)) return;
  fmt::print(
      "{} cannot be written, so it does not name this version. Apply an edit of it with --edited-from {}.\n",
      path.string(), number);
}

/// The desk's version has this file, but only the catalogue knows what is in force. It makes no version of
/// that.
void confirm_unchanged(const ApplyOptions& options, const DeskClient& desk, const ShowFile& file,
                       ShowId show) {
  if (options.is_dry_run) {
    if (!fetch_and_confirm_version(desk).second) fail_unconfirmed();
  } else if (const json answer = post_file(desk, file);
             answer["result"] != "applied" || answer["version"] != file.approval.follows) {
    return mark_applied(options.file, file, show, print_outcome(file, answer));
  } else {
    mark_applied(options.file, file, show, file.approval.follows);
  }
  fmt::print("Version {} has this file already.\n", file.approval.follows);
}

/// Whether the node need not restart if it keeps all that its machine has of its own.
bool changes_only_own_settings(const Change& change, const NodeConfig& node,
                               const std::filesystem::path& file) {
  Show kept = *change.to;
  lay_over(kept, {file, node.id, local_values(*change.from, file, node.id)});
  return !why_restart(*change.from, node, kept);
}

/// The nodes for which the file gives other settings of a machine's own than the one in force.
std::vector<std::string> nodes_with_new_own_settings(const Change& change,
                                                     const std::filesystem::path& file) {
  std::vector<std::string> names;
  for (const Id id : change.from->node_order) {
    LocalValues own = local_values(*change.from, file, id);
    std::erase_if(own, [](const auto& setting) { return is_of_a_feed(setting.first); });
    if (change.to->nodes.contains(id) && !values_that_differ(*change.to, {file, id, own}).empty())
      names.push_back(change.to->name_of(id));
  }
  return names;
}

/// Adds to `lines` what the change does to running nodes, and to `bars` why that needs --restart.
void describe_restarts(const Change& next, const std::filesystem::path& file, std::vector<std::string>& lines,
                       std::vector<std::string>& bars) {
  std::vector<std::string> restarts;
  for (const Id id : next.from->node_order) {
    const NodeConfig& node = next.from->nodes.at(id);
    const auto cause = next.to->nodes.contains(id) ? why_restart(*next.from, node, *next.to) : std::nullopt;
    if (cause && !changes_only_own_settings(next, node, file)) restarts.push_back(node.name);
    // The other two routers of each production carry on, so a router's restart costs no frame.
    if (cause && node.role != Role::kRouter && bars.empty()) bars.push_back(*cause);
  }
  if (!restarts.empty()) lines.push_back(fmt::format("restarts {}", fmt::join(restarts, ", ")));
  if (const auto keepers = nodes_with_new_own_settings(next, file); !keepers.empty()) {
    lines.push_back(fmt::format(
        "changes the own settings of {}, which a node takes only from its machine's copy: edit that "
        "too, and restart the node",
        fmt::join(keepers, ", ")));
  }
}

/// Empty if the desk and the routers have lost theirs.
std::optional<Version> version_at_desk(const DeskClient& desk) try {
  return fetch_version(desk);
} catch (const InputError&) {
  if (!has_no_version(desk)) throw;
  return std::nullopt;
}

/// For an order at a desk that has no version. With no note either, its number is zero.
Version version_in_folder(const std::filesystem::path& file, const DeskClient& desk, const Show& show,
                          const ShowKey& key) {
  const std::optional<Version> last = last_known_version(file, show);
  Version version = last ? *last : provisional_version(file, key.identity());
  restore_additions(desk, show, version.file.pins);
  check_stills(show, nullptr);
  fmt::print("The desk has no version of the show, so this goes by what the folder knows.\n");
  return version;
}

/// A catalogue that runs on disks which were rolled back would make the next version of an old one.
void refuse_if_rolled_back(const DeskClient& desk, std::uint64_t noted) {
  const MonoTime deadline = real_platform().now() + kSpreadPatience;
  do {
    const auto [version, is_confirmed] = fetch_and_confirm_version(desk);
    if (version.number >= noted || !is_confirmed) return;
    std::this_thread::sleep_for(300ms);
  } while (real_platform().now() < deadline);
  refuse({fmt::format("this folder knows version {}, which this desk and its routers lack", noted)},
         "If they have lost it, --force --start-catalogue carries on from it.\n");
}

/// An order that must do without the newest version ends the tokens that this may have ended. Returns what to
/// say of that.
std::vector<std::string> do_without_lost_version(const DeskClient& desk, Version& known) {
  const std::optional<LostVersion> lost = find_lost_version(desk, known);
  if (!lost && known.number > 0) return {};
  const std::string newest =
      lost ? fmt::format("version {}, which {} has", lost->number, lost->holder) : "any version";
  std::vector<std::string> lines{
      fmt::format("does without {}, so check the panels' numbers afterwards", newest)};
  if (lost && !lost->has_other_endings) return lines;
  std::random_device random;
  known.file.pins.token_series = std::uniform_int_distribution<std::uint64_t>(1)(random);
  lines.emplace_back(
      "ends every token that names a production, since its name may have gone to another team");
  return lines;
}

/// What a file is to follow, and what that leaves without routers.
struct Footing {
  Version version;
  Stranding stranding;
  std::vector<std::string> losses;
};

/// It makes the change an order, if that is forced and needed.
Footing find_footing(ApplyOptions& options, const DeskClient& desk, const Show& show, const ShowKey& key) {
  const auto stand_on = [&](Version version) {
    const ShowFile next = pack_show_without_stills(options.file, &version.file);
    return Footing{std::move(version), find_stranding(desk, *read_show({.file = next}, {options.file}))};
  };
  const std::optional<Version> at_desk = options.is_order ? version_at_desk(desk) : fetch_version(desk);
  if (at_desk && !options.is_dry_run) note_version(show.secrets, *at_desk);
  Footing footing = stand_on(at_desk ? *at_desk : version_in_folder(options.file, desk, show, key));
  options.is_order |= options.force && footing.stranding.catalogue;
  if (const auto noted = last_known_version(options.file, show);
      at_desk && noted && noted->number > at_desk->number) {
    if (options.is_order) {
      footing = stand_on(may_start_catalogue(desk, *noted) ? newest_of(*at_desk, noted)
                                                           : taken_back(*at_desk, noted));
    } else if (!footing.stranding.catalogue) {
      refuse_if_rolled_back(desk, noted->number);
    }
  }
  if (options.is_order) footing.losses = do_without_lost_version(desk, footing.version);
  if (!at_desk)
    footing.version.number = highest_version(desk, std::max<std::uint64_t>(footing.version.number, 1));
  return footing;
}

void change(ApplyOptions options, const DeskClient& desk, const Show& show, const ShowKey& key) {
  Footing footing = find_footing(options, desk, show, key);
  Version& in_force = footing.version;
  Stranding& stranding = footing.stranding;
  const std::uint64_t from = in_force.number;
  const bool leaves_dead_hub = stranding.catalogue && !stranding.productions.empty();
  if (in_force.proposed && !options.is_order)
    refuse({"another file is being applied"}, "Try again in a few seconds.\n");
  if (options.is_order) in_force.number = version_to_outrank(desk, from);
  const auto prepare = [&](bool is_off_air) {
    ChangeOptions terms{.is_off_air = is_off_air,
                        .force = options.force,
                        .by = this_user(desk),
                        .now = real_platform().wall(),
                        .orders_catalogue = options.is_order,
                        .catalogue = stranding.catalogue,
                        .host = host_name(),
                        .edited_from = options.edited_from};
    for (const std::string& name : options.unasked) {
      if (!in_force.file.pins.routers.contains(id_of(name)))
        throw InputError(fmt::format("--force-on: version {} has no production \"{}\"", from, name));
      terms.unasked.insert(id_of(name));
    }
    if (options.is_order) terms.number = version_after_order(in_force.number);
    return prepare_change(in_force, options.file, key, terms);
  };
  Change next;
  std::vector<std::string> bars;
  try {
    next = prepare(false);
  } catch (const InputError& error) {
    bars.emplace_back(error.what());
    next = prepare(true);  // What is a mistake even off air is thrown again.
  }
  check_stills(*next.to, next.from.get());

  if (digest_of(next.file) == digest_of(in_force.file) && !options.is_order && stranding.productions.empty())
    return confirm_unchanged(options, desk, next.file, key.id);
  std::vector<std::string> lines = describe_difference(in_force.file, *next.from, next.file, *next.to);
  std::ranges::copy(stranding.losses, std::back_inserter(lines));
  if (options.is_order && !stranding.catalogue)
    lines.emplace_back(
        "starts the catalogue again, and drops any version that this desk and this folder lack");
  std::ranges::copy(footing.losses, std::back_inserter(lines));
  if (lines.empty()) lines.emplace_back("changes only comments or layout");
  describe_restarts(next, options.file, lines, bars);
  fmt::print("From version {} (by {}), this file:\n  {}\n", from, in_force.file.approval.by,
             fmt::join(lines, "\n  "));
  if (!next.undone.empty()) {
    fmt::print("It was edited from an earlier version, and so undoes these:\n  {}\n",
               fmt::join(next.undone, "\n  "));
  }
  if (!next.undone.empty() && !options.force) {
    refuse({"the file would undo later edits"},
           fmt::format("`framelock show` prints the file in force: make the change to that. To undo those "
                       "edits, add --edited-from {}.\n",
                       from));
  }
  if (!bars.empty() && !options.restart)
    refuse(bars, "--restart makes the change all the same, and may cost frames.\n");
  if (leaves_dead_hub && !options.force)
    refuse({"the catalogue needs an order"}, "--force gives the orders, and loses what they may.\n");
  if (stranding.removes_survivor && !options.force)
    refuse({"the file removes a router whose partner does not answer"},
           "Bring that one back first. --force gives the orders, and loses what they may.\n");
  if (options.is_dry_run) return;
  const json answer = post_file(desk, next.file);
  if (answer["result"] == "unknown" && stranding.catalogue && !options.is_order)
    fmt::print("--force gives the catalogue its order.\n");
  // A refusal by a production takes two numbers: one proposes the file, and the next has the old one again.
  if (answer["result"] == "refused" && answer["version"] == from + 2 && !options.is_order)
    note_version(show.secrets, {key.id, from + 2, in_force.file});
  const std::uint64_t number = print_outcome(next.file, answer);
  for (const auto& [id, flow] : next.from->output_flows) {
    if (!next.to->output_flows.contains(id) && next.to->outputs.contains(flow.output))
      fmt::print("  {} stops at once, about one delay before that frame\n", next.from->name_of(id));
  }
  mark_applied(options.file, next.file, key.id, number);
  note_version(show.secrets, {key.id, number, next.file});
  for (const std::string& production : stranding.productions) {
    if (options.force) {
      order_start(desk, production, stranding.survivors[production], false);
    } else {
      fmt::print("{0} waits for its routers. `framelock start {0}` gives the order.\n", production);
    }
  }
  print_spread(desk, number, *next.to, next.from.get());
}

void apply(const ApplyOptions& options, DeskClient desk) {
  const ShowPtr show = load_show(options.file);
  const ShowKey key = require_key(*show);
  desk.use_show_file(options.file);
  options.is_new ? found(options, desk, *show, key) : change(options, desk, *show, key);
}

/// The production is being taken back from a hub that was given the catalogue too, whose versions its venues
/// run.
bool is_taking_back(const DeskClient& desk, const std::string& production) try {
  const auto waits = [&](const json& alarm) {
    return alarm["subject"] == production && alarm["kind"] == "schedule_superseded";
  };
  const json status = json::parse(desk.get("/v1/status?metric=none").body);
  if (std::ranges::none_of(status["alarms"], waits) || !has_show_key(load_show(desk.show_file())->secrets))
    return false;
  const std::uint64_t number = fetch_version(desk).number;
  return version_to_outrank(desk, number) != number;
} catch (const InputError&) {
  return false;  // This is not the engineers' folder, or not their token.
}

/// Empty unless this is the engineers' folder.
std::optional<Version> noted_version(const DeskClient& desk) try {
  const ShowPtr show = load_show(desk.show_file());
  return has_show_key(show->secrets) ? last_known_version(desk.show_file(), *show) : std::nullopt;
} catch (const InputError&) {
  return std::nullopt;
}

/// Until then the desk may not know the production. It may restart for the version.
void await_version_at_desk(const DeskClient& desk, std::uint64_t number) {
  for (const MonoTime deadline = real_platform().now() + kSpreadPatience; real_platform().now() < deadline;) {
    try {
      if (json::parse(desk.get("/v1/status?metric=none").body).at("version").at("number") >= number) return;
    } catch (const std::exception&) {  // It has yet to come back.
    }
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace

void order_catalogue_if_it_waits(const DeskClient& desk, const std::string& production) {
  const bool is_superseded = is_taking_back(desk, production);
  const bool is_blank = has_no_version(desk) && noted_version(desk);
  if (!is_superseded && !is_blank && !does_catalogue_wait(desk)) return;
  const ShowPtr show = load_show(desk.show_file());
  const ShowKey key = require_key(*show);
  const std::optional<Version> noted = noted_version(desk);
  const std::optional<Version> at_desk = is_blank ? std::nullopt : std::optional(fetch_version(desk));
  const bool takes_back = at_desk && is_superseded && !(noted && may_start_catalogue(desk, *noted));
  Version version = !at_desk     ? noted.value()
                    : takes_back ? taken_back(*at_desk, noted)
                                 : newest_of(*at_desk, noted);
  if (const std::optional<LostVersion> lost = find_lost_version(desk, version)) {
    refuse({fmt::format("the catalogue needs an order too, and {} has version {}, which this desk and this "
                        "folder lack",
                        lost->holder, lost->number)},
           "Give the order in the folder that last applied a file. If that is lost, `framelock apply FILE "
           "--force --start-catalogue` does without it.\n");
  }
  if (!at_desk) restore_additions(desk, *show, version.file.pins);
  fmt::print(stderr, "The catalogue waits for an order too, so it is started first, on version {}.\n",
             takes_back ? at_desk->number : version.number);
  version.number = version_to_outrank(desk, version.number);
  const ShowFile order = prepare_order(version, key, this_user(desk));
  const json answer = post_file(desk, order);
  // If its routers do not answer, the production does not start either, and that names them.
  if (answer["result"] == "refused") refuse(answer["objections"], "");
  if (answer["result"] == "unknown") {
    fmt::print(
        stderr,
        "Two of that version's routers for the catalogue must answer. If they are lost, apply a file that "
        "names others, with --force --start-catalogue.\n");
  }
  if (answer["result"] != "applied") return;
  note_version(show->secrets, {key.id, answer["version"], order});
  await_version_at_desk(desk, answer["version"]);
}

void add_apply(CLI::App& app) {
  const auto options = std::make_shared<ApplyOptions>();
  auto* command = app.add_subcommand("apply", "Put a show file in force at every node");
  command->add_option("FILE", options->file, "The new show file")->required();
  auto* is_new =
      command->add_flag("--new", options->is_new, "Found the show, with this as its first version");
  auto* force = command->add_flag(
      "--force", options->force,
      "Take away even what is on air, booked or locked, or is held by dead routers, and undo later edits");
  force->excludes(is_new);
  command
      ->add_option("--force-on", options->unasked,
                   "Do not ask this production, such as a dead one. The others keep what they use")
      ->allow_extra_args(false)
      ->excludes(is_new, force);
  command
      ->add_flag("--start-catalogue", options->is_order,
                 "Start the catalogue again, when two of its routers are lost")
      ->needs(force);
  command->add_flag("--restart", options->restart, "Make a change that costs frames, such as a new rate")
      ->excludes(is_new);
  command
      ->add_option("--edited-from", options->edited_from,
                   "The version that the file was edited from, if its last line does not say")
      ->check(CLI::PositiveNumber)
      ->excludes(is_new);
  command->add_flag("--dry-run", options->is_dry_run, "Only print what it would do");
  command->add_flag("--yes", options->is_sure, "Do not ask before leaving a show that has been founded")
      ->needs(is_new);
  const auto desk = std::make_shared<DeskClient>(*command);
  command->remove_option(command->get_option("--show"));
  command->callback([=] { apply(*options, *desk); });
}

void add_show(CLI::App& app) {
  auto* command = app.add_subcommand("show", "Print the show file that is in force");
  const auto desk = std::make_shared<DeskClient>(*command);
  desk->allow_broken_file();  // `framelock show > show.toml` has emptied it.
  command->callback([desk] {
    const auto [version, is_confirmed] = fetch_and_confirm_version(*desk);
    fmt::print("{}", with_mark(version.file.text, version.show, version.number));
    fmt::print(stderr, "Version {} of show {}, by {}.\n", version.number, to_string(version.show),
               version.file.approval.by);
    if (!is_confirmed) fail_unconfirmed();
    try {
      note_version(load_show(desk->show_file())->secrets, version);
    } catch (const InputError&) {  // This is not the engineers' folder.
    }
  });
}

}  // namespace framelock
