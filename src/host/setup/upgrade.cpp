#include "setup/upgrade.h"

#include <fmt/core.h>

#include "io/store_file.h"
#include "io/store_keys.h"
#include "migration/notes.h"
#include "setup/home.h"
#include "show/changes/reload.h"
#include "show/keys/private_file.h"
#include "show/keys/secrets.h"
#include "show/read_failure.h"
#include "show/setting.h"
#include "show/show_file.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

using Loss = std::optional<std::string>;

/// A store that is migrated under such a file leaves that production's schedule behind for good.
Loss production_lost(const Show& last, const Show& next) {
  for (const auto& [id, production] : last.productions) {
    if (!next.productions.contains(id)) return fmt::format("lacks the production {}", production.name);
  }
  return std::nullopt;
}

Loss loss_between(const Show& last, const Show& next) {
  if (Loss loss = production_lost(last, next)) return loss;
  const std::set<Id> asked = productions_to_ask(last, next);
  for (const auto& [id, production] : last.productions) {
    if (next.productions.at(id).routers != production.routers)
      return fmt::format("gives {} other routers", production.name);
    if (asked.contains(id))
      return fmt::format("takes an output, a source or a sound level from {}", production.name);
  }
  return std::nullopt;
}

Loss store_left_between(const Show& last, const Show& next) {
  for (const auto& [id, node] : last.nodes) {
    const NodeConfig* const kept = lookup(next.nodes, id);
    if (kept != nullptr && has_store(node) && !has_store(*kept))
      return fmt::format("leaves the store {} behind", node.store.string());
  }
  return std::nullopt;
}

std::set<Id> old_schedules_in(const fs::path& store) try {
  if (!fs::exists(store / kStoreFileName)) return {};
  return read_patiently([&] { return StoreFile(store / kStoreFileName).old_keys(); });
} catch (const ReadFailure&) {
  throw;
} catch (const std::runtime_error&) {
  return {};  // The router says what is wrong with a store when it opens it.
}

Loss work_lost(const Show& show, Id production, const schedule::Ledger& ledger) {
  const std::string name = show.name_of(production);
  const auto is_gone = [&](Id camera) { return !show.cameras.contains(camera); };
  for (const auto& [id, output] : ledger.state.outputs) {
    const bool stays = show.outputs.contains(id);
    if (!stays && !output.locked_by.empty())
      return fmt::format("lacks an output of {} that {} has locked", name, output.locked_by);
    for (auto at = output.cuts.lower_bound(ledger.next); at != output.cuts.end(); ++at) {
      const Switch& cut = at->second;
      if (cut.is_booking() && (!stays || std::ranges::any_of(cut.cameras, is_gone)))
        return fmt::format("lacks {} of {} that {} has booked", stays ? "a camera" : "an output", name,
                           cut.operator_name);
    }
  }
  return std::nullopt;
}

Loss work_lost(const Show& show, const fs::path& store) try {
  const auto read = [&] { return StoreFile(store / kStoreFileName).first_releases_ledgers(show); };
  for (const auto& [id, ledger] : read_patiently(read)) {
    if (Loss loss = work_lost(show, id, ledger)) return loss;
  }
  return std::nullopt;
} catch (const ReadFailure&) {
  throw;
} catch (const std::runtime_error&) {
  return std::nullopt;  // A damaged store counts as lost.
}

/// Release 1.0.0 kept no copy of its file, and a copy is not found once a hub or the file has been renamed.
Loss loss_by_stores(const fs::path& state, const Show& show, const NodeConfig& router) {
  if (std::ranges::none_of(show.nodes, [](const auto& node) { return has_store(node.second); })) {
    std::error_code no_folder;
    for (const fs::path& hub : fs::directory_iterator(state, no_folder)) {
      for (const fs::path& store : fs::directory_iterator(hub, no_folder)) {
        if (!old_schedules_in(store).empty())
          return fmt::format("leaves the store {} behind", store.string());
      }
    }
  }
  const std::set<Id> keys = old_schedules_in(router.store);
  if (keys.empty()) return std::nullopt;
  if (Loss loss = work_lost(show, router.store)) return loss;
  std::set<std::string> missing;
  for (const auto& [id, production] : show.productions) {
    if (!keys.contains(id) && std::ranges::count(production.routers, router.id) > 0)
      missing.insert(production.name);
  }
  if (missing.empty()) return std::nullopt;
  for (const auto& [key, production] : recognise_store_keys(show, keys)) missing.erase(production.name);
  if (missing.empty()) return std::nullopt;
  return fmt::format("has the production {}, of which the store {} has nothing", *missing.begin(),
                     router.store.string());
}

/// Empty unless each of the shows has one.
Loss loss_of_all(const std::map<fs::path, ShowPtr>& shows, const auto& loss_of) {
  Loss loss;
  for (const auto& [copy, show] : shows) {
    loss = loss_of(*show);
    if (!loss) break;
    *loss += fmt::format(", unlike {}", copy.string());
  }
  return loss;
}

constexpr std::string_view kRemedy =
    "upgrade on the file that the routers last ran, and then make the change";
constexpr std::string_view kRemedyIfOff =
    ". If only this router was off for that edit, delete that copy and empty its store";

}  // namespace

UpgradeGuard::UpgradeGuard(fs::path file, const ShowFile& own, Id router) : file_(std::move(file)) {
  const fs::path state = state_folder(file_);
  const ShowPtr show = read_show({.file = own}, {file_});
  const NodeConfig& self = show->nodes.at(router);
  for (const fs::path& copy : migration::last_good_files(state, file_, *show)) {
    try {
      Hosts hosts = Hosts::as_remembered(ask_briefly, own.hosts);
      ShowPtr last = parse_show(read_patiently([&] { return read_text_file(copy); }), file_, &hosts);
      last_ran_[copy] = std::move(last);
    } catch (const ReadFailure&) {
      throw;
    } catch (const InputError&) {  // This release needs that file to be edited.
    }
  }
  const bool is_alone =
      last_ran_.size() == 1 && last_ran_.contains(migration::last_good_file(state, file_, self.name));
  const Loss loss =
      last_ran_.empty() ? loss_by_stores(state, *show, self) : loss_of_all(last_ran_, [&](const Show& last) {
        const Loss taken = is_alone ? production_lost(last, *show) : loss_between(last, *show);
        return taken ? taken : store_left_between(last, *show);
      });
  if (loss)
    throw InputError(
        fmt::format("{} {}; {}{}", file_.string(), *loss, kRemedy, is_alone ? kRemedyIfOff : ""));

  // Once the store has been opened it no longer tells that it is an earlier release's.
  if (last_ran_.empty() && !old_schedules_in(self.store).empty()) {
    const fs::path copy = migration::last_good_file(state, file_, self.name);
    save_at_once([&] { write_private_file(copy, own.text); });
    last_ran_[copy] = show;
  }
  // That release wrote nothing that names its stores. Only its bundle shows that there was one.
  if (last_ran_.empty() && load_bundle_file(*show, self).is_from_first_release) {
    missing_store_ = fmt::format(
        "{0} has a bundle from release 1.0.0, but {1} has no schedule of that release; put `stores` back as "
        "it "
        "was. If its disk is new, delete its bundle, run `framelock secrets`, and restart {0} on the new one",
        self.name, self.store.string());
  }
}

std::optional<std::string> UpgradeGuard::objection_to(const ShowFile& first) const try {
  if (missing_store_) return missing_store_;
  const Loss loss = loss_of_all(
      last_ran_, [&](const Show& last) { return loss_between(last, *read_show({.file = first}, {file_})); });
  return loss ? Loss(fmt::format("the file {} at a router; {}", *loss, kRemedy)) : std::nullopt;
} catch (const InputError& error) {
  return error.what();
}

}  // namespace framelock
