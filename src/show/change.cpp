#include "show/change.h"

#include <fmt/core.h>

#include "show/address_kind.h"
#include "show/destination_numbers.h"
#include "show/edits.h"
#include "show/input_error.h"
#include "show/reload.h"
#include "show/secrets.h"
#include "show/setting.h"
#include "show/version_mark.h"
#include "show/worker_shortage.h"

namespace framelock {
namespace {

/// A new node's name may come only with its container. Any other new name that has no address is a slip.
void check_new_names(const ShowFile& before, const ShowFile& next, const Show& from, const Show& to) {
  const HostTable known = read_host_table(before.hosts);
  std::set<std::string> of_new_nodes;
  for (const auto& [id, node] : to.nodes) {
    if (from.nodes.contains(id)) continue;
    for (const Endpoint& end : node.paths) of_new_nodes.insert(end.address.ip_string());
  }
  for (const auto& [name, address] : read_host_table(next.hosts)) {
    if (is_stand_in(address) && !known.contains(name) && !of_new_nodes.contains(address.ip_string()))
      throw InputError(name + " is not a known host, or cannot be used; `framelock check` says why");
  }
}

ShowPtr with_hosts(const Version& version, const std::filesystem::path& file, const std::string& hosts,
                   const ShowPtr& plain) try {
  return hosts == version.file.hosts ? plain : read_show(version, {.origin = file, .hosts = hosts});
} catch (const InputError&) {
  return plain;  // A name has taken the address of something that is leaving.
}

Edit edit_of(const std::filesystem::path& file, const Approval& approval, const ChangeOptions& options) {
  // A file that productions are asked about is first proposed, in a version of its own.
  const std::uint64_t next = approval.follows + (approval.asked.empty() ? 1 : 2);
  std::error_code gone;
  const std::string origin = options.host + ":" + std::filesystem::canonical(file, gone).string();
  return {options.number.value_or(next), options.by, origin, options.is_reload};
}

SeenEdits seen_by(const std::filesystem::path& file, const Version& packed, const ChangeOptions& options) {
  if (options.edited_from) return {*options.edited_from, *options.edited_from};
  const std::string text = read_text_file(file);
  if (without_marks(text) != packed.file.text) throw InputError(file.string() + ": changed as it was read");
  return {.text = marked_version(text, packed.show)};
}

/// A `delay_change` names a frame, and at another rate that number is another time.
void check_delay_changes(const Show& from, const Show& to, ShowTime now) {
  for (const auto& [id, production] : to.productions) {
    const Production* was = lookup(from.productions, id);
    if (from.rate == to.rate || was == nullptr || !was->delay_change || !production.delay_change) continue;
    const FrameNumber frame = production.delay_change->frame;
    if (frame == was->delay_change->frame &&
        frame > std::min(from.rate.frame_at(now), to.rate.frame_at(now))) {
      throw InputError(fmt::format(
          "the delay_change of {} names a frame of the old rate; take it out, and write delay_ms = {}",
          production.name, to_ms(production.final_delay())));
    }
  }
}

}  // namespace

std::map<Id, int> workers_kept_by_restart(const ShowFile& in_force, const std::filesystem::path& file,
                                          const NameService& names) try {
  ShowFile afresh{.text = in_force.text, .hosts = in_force.hosts, .pins = in_force.pins};
  afresh.pins.workers.clear();
  const ShowPtr old = read_show({.file = afresh}, {file});
  std::map<Id, int> kept;
  for (const auto& [id, count] : pack_show_without_stills(file, &afresh, names).pins.workers) {
    const NodeConfig* was = lookup(old->nodes, id);
    const int* has = lookup(in_force.pins.workers, id);
    if (was != nullptr && has != nullptr && was->workers == count && *has >= count) kept[id] = *has;
  }
  return kept;
} catch (const InputError&) {
  return {};
}

Change prepare_change(const Version& in_force, const std::filesystem::path& file, const ShowKey& key,
                      const ChangeOptions& options, const NameService& names) {
  if (key.id != in_force.show) {
    throw InputError(fmt::format("the key here is that of show {}, and this is show {}", to_string(key.id),
                                 to_string(in_force.show)));
  }
  ShowFile before = in_force.file;
  before.show_key = key.key.public_key();
  if (options.is_off_air) before.pins.workers = workers_kept_by_restart(in_force.file, file, names);
  before.pins.catalogue = options.catalogue.value_or(before.pins.catalogue);
  // Earlier releases did not pin which are 5.1.
  if (!why_unreadable(in_force, file))
    before.pins.destinations = destination_numbers(*read_show(in_force, {file}));
  Version next{.show = in_force.show, .number = in_force.number + 1, .file = pack_show(file, &before, names)};
  const ShowPtr to = read_show(next, {file});
  // A forced file may replace one that nobody can read, and so cannot be compared with.
  const bool is_blind = options.force && why_unreadable(in_force, file);
  const ShowPtr from = is_blind ? to : read_show(in_force, {file});

  if (to->name.empty() && !from->name.empty()) throw InputError("the show's name must not be empty");
  check_new_names(in_force.file, next.file, *from, *to);
  check_delay_changes(*from, *to, options.now.value_or(ShowTime()));
  const ShowPtr running = with_hosts(in_force, file, next.file.hosts, from);
  if (!options.is_off_air) {
    check_reload(*running, *to, nullptr, options.now);
    if (!options.force) check_workers(*from, *to);  // An overload is better than a dead hub.
  }
  for (const auto& [id, node] : to->nodes) {
    const NodeConfig* const was = lookup(from->nodes, id);
    // Panels and lamps keep their set-up while a node is stopped, so a restart may not move numbers either.
    if (was != nullptr) check_numbering(*to, *was, node);
    // Bundles are made beside the key, so one that is not here is nowhere.
    if (was == nullptr || was->key() != node.key()) load_bundle(*to, node);
  }

  // Only a node that starts can know that the show was stopped. Under `apply --restart` it is on air.
  next.file.approval = {
      .follows = in_force.number, .is_off_air = options.is_off_air && options.is_reload, .by = options.by};
  next.file.approval.orders_catalogue = options.orders_catalogue;
  next.file.approval.is_forced = options.force;
  if (!options.force) next.file.approval.asked = productions_to_ask(*from, *to);
  for (const Id production : options.unasked) next.file.approval.asked.erase(production);
  const Edit edit = edit_of(file, next.file.approval, options);
  next.file.edits = edits_after(in_force.file, next.file, edit);
  sign(next.file, key.id, key.key);
  auto undone = undone_edits(in_force.file, next.file, edit, seen_by(file, next, options));
  return {std::move(next.file), from, to, std::move(undone), running};
}

ShowFile prepare_order(const Version& in_force, const ShowKey& key, const std::string& by) {
  ShowFile file = in_force.file;
  file.approval = {.follows = in_force.number, .by = by, .orders_catalogue = true};
  sign(file, key.id, key.key);
  return file;
}

std::optional<std::string> why_restart(const Show& from, const NodeConfig& node, const Show& to) {
  const auto fabric = [](const Show& show) {
    return std::tie(show.name, show.rate, show.paths, show.mtu, show.protection);
  };
  const NodeConfig* const next = lookup(to.nodes, node.id);
  if (next != nullptr && fabric(from) != fabric(to))
    return fmt::format("{} must be restarted to change the show's name, rate or network", node.name);
  if (next != nullptr && (next->role != node.role || next->workers != node.workers))
    return fmt::format("{} must be restarted to change its role or workers", node.name);
  return restart_cause(node, to);
}

}  // namespace framelock
