#include "show/version.h"

#include "show/destination_numbers.h"
#include "show/draft.h"
#include "show/file_parts.h"
#include "show/kept_defaults.h"
#include "show/read_failure.h"
#include "show/reading_memo.h"
#include "show/reload.h"
#include "show/setting.h"
#include "show/show_file.h"
#include "show/version_mark.h"
#include "wire/codec.h"

namespace framelock {
namespace {

/// What a signature covers.
struct Signed {
  std::string purpose = "framelock show file";
  ShowId show{};
  Digest digest{};
  Approval approval;
};

FileListing listing_of(const ShowFile& file) {
  Parts parts;
  return take_apart(file, parts);
}

Buffer signed_bytes(const FileListing& file, ShowId show) {
  Signed what{.show = show, .digest = file.digest(), .approval = file.approval};
  what.approval.signature = {};
  return encode(what);
}

std::optional<std::vector<Address>> no_names(const std::string& /*name*/) { return std::vector<Address>(); }

Draft read_in_force(const ShowFile& file, const std::filesystem::path& origin) {
  Hosts hosts = Hosts::as_remembered(no_names, file.hosts);
  return read_draft(file.text, origin, &hosts, file.pins, Reading::kInForce);
}

/// Empty if it cannot be read, as a forced file may find.
Draft read_if_possible(const ShowFile& file, const std::filesystem::path& origin) try {
  return read_in_force(file, origin);
} catch (const InputError&) {
  return {};
}

void count_endings(const Show& show, const Pins& before, Pins& pins) {
  pins.endings = before.endings;
  pins.last_added = before.last_added;
  pins.token_series = before.token_series;
  for (const auto& [id, routers] : before.routers) {
    if (show.productions.contains(id)) continue;
    ++pins.endings[id];
    if (const std::uint64_t* added = lookup(before.added, id)) pins.last_added[id] = *added;
  }
  for (const auto& [id, production] : show.productions) {
    if (const std::uint32_t count = endings_before(before, id); count > 0) pins.endings[id] = count;
    pins.last_added.erase(id);
  }
}

Pins pins_of(const Draft& draft, const Pins& before) {
  const Show& show = draft.show;
  Pins pins{.catalogue = show.catalogue,
            .destinations = destination_numbers(show),
            .hubs = draft.default_hubs,
            .departed = before.departed,
            .removals = before.removals,
            .turnover = before.turnover};
  pins.defaults = draft.defaults;
  count_endings(show, before, pins);
  std::erase_if(pins.departed, [&](const auto& node) { return show.nodes.contains(node.first); });
  pins.additions = std::max<std::uint64_t>(before.additions, 1);
  for (const auto& [id, production] : show.productions) {
    pins.routers[id] = production.routers;
    const std::uint64_t* added = lookup(before.added, id);
    pins.added[id] = added != nullptr ? * added : pins.additions = before.additions + 1;
  }
  for (const auto& [id, node] : show.nodes) pins.workers[id] = node.workers;
  return pins;
}

/// Adds what only the two files together can tell. `old` is empty if there is none that can be read.
void count_changes(const Draft& earlier, const Show& show, Pins& pins) {
  const Show& old = earlier.show;
  if (old.nodes.empty()) return;
  if (KeptDefaults& now = pins.defaults; !now.cameras.empty()) {
    now.camera_history = history_after(now.camera_history, old, earlier.defaults.cameras, now.cameras);
    now.output_history = history_after(now.output_history, old, earlier.defaults.outputs, now.outputs);
  }
  for (const auto& [id, output] : old.outputs) {
    if (show.productions.contains(output.production) && successor_of(output, show) == nullptr)
      ++pins.removals[id];
  }
  pins.turnover = turnover_after(pins.turnover, old, show);
}

/// Returns the draft too, so that the caller can find its stills.
std::pair<ShowFile, Draft> pack(const std::string& text, const std::filesystem::path& origin,
                                const ShowFile* in_force, const NameService& names,
                                Reading reading = Reading::kNewFile) {
  static const ShowFile kNone;
  const ShowFile& before = in_force != nullptr ? *in_force : kNone;
  Hosts hosts(names, before.hosts, IfUnknown::kStandIn);
  Pins pins = before.pins;
  // The defaults that an earlier release did not keep follow from its text.
  const bool lacks_defaults =
      predates_kept_defaults(pins) || pins.defaults.cameras.empty() || pins.defaults.outputs.empty();
  if (lacks_defaults && !before.text.empty()) {
    if (Draft old = read_if_possible(before, origin); !old.show.nodes.empty())
      pins.defaults = std::move(old.defaults);
  }
  Draft draft = read_draft(text, origin, &hosts, pins, reading);
  ShowFile file{.text = without_marks(text),
                .hosts = hosts.to_text(),
                .pins = pins_of(draft, before.pins),
                .show_key = before.show_key};
  // An earlier release's version is still the same file, until its text changes.
  if (lacks_defaults && file.text == before.text) file.pins.defaults = before.pins.defaults;
  return {std::move(file), std::move(draft)};
}

/// All that the next file is made from.
ShowFile without_stills(const ShowFile& file) {
  return {.text = file.text, .hosts = file.hosts, .pins = file.pins, .show_key = file.show_key};
}

Show read_text_of(const ShowFile& file, const LocalSettings& local) {
  const std::string known = file.hosts + local.hosts;
  const auto read = [&](bool& /*is_repeatable*/) {
    Hosts hosts = Hosts::as_remembered(no_names, known);
    return read_draft(file.text, local.origin, &hosts, file.pins, Reading::kInForce).show;
  };
  return ReadingMemo::recall<Show>(read, file.text, local.origin.string(), known, file.pins);
}

Show read_file(const ShowFile& file, ShowId id, std::uint64_t number, const LocalSettings& local) {
  Show show = read_text_of(file, local);
  lay_over(show, local);
  for (auto& [production_id, production] : show.productions) {
    if (const std::uint64_t* added = lookup(file.pins.added, production_id)) production.added = *added;
  }
  for (const auto& [output_id, removals] : file.pins.removals) {
    if (Output* output = lookup(show.outputs, output_id)) output->removals = removals;
  }
  show.endings = file.pins.endings;
  show.token_series = file.pins.token_series;
  show.last_added = file.pins.last_added;
  show.turnover = file.pins.turnover;
  show.id = id;
  show.version = number;
  show.digest = 0;
  const Digest digest = digest_of(file);
  for (const std::uint8_t byte : std::span(digest).first<8>()) show.digest = show.digest << 8 | byte;
  for (auto& [still_id, still] : show.stills) {
    if (const Buffer* bytes = lookup(file.stills, still.name)) still.bytes = *bytes;
  }
  return show;
}

}  // namespace

Digest digest_of(const ShowFile& file) { return listing_of(file).digest(); }

void sign(ShowFile& file, ShowId show, const SigningKey& key) {
  file.approval.signers_version = kWireVersion;
  file.approval.signature = key.sign(signed_bytes(listing_of(file), show));
}

bool is_approved(const ShowFile& file, ShowId show, const PublicKey& key) {
  return is_approved(listing_of(file), show, key);
}

bool is_approved(const FileListing& listing, ShowId show, const PublicKey& key) {
  return is_signed_by(key, signed_bytes(listing, show), listing.approval.signature);
}

ShowFile pack_show(const std::filesystem::path& file, const ShowFile* in_force, const NameService& names) {
  const Draft old = in_force != nullptr ? read_if_possible(*in_force, file) : Draft{};
  ShowFile before;
  if (in_force != nullptr)
    before = {.text = in_force->text,
              .hosts = in_force->hosts,
              .pins = in_force->pins,
              .show_key = in_force->show_key};
  before.pins.hubs.insert(old.default_hubs.begin(), old.default_hubs.end());            // 4.0.0 pinned none.
  for (const auto& [id, node] : old.show.nodes) before.pins.departed[id] = node.key();  // Unless it stays.
  auto [packed, draft] = pack(read_text_file(file), file, &before, names);
  count_changes(old, draft.show, packed.pins);
  for (const auto& [id, still] : draft.show.stills) {
    if (still.file.empty()) continue;
    // A founding may be the upgrade of a show that has had the name.
    if (const auto mistake = still.mistake_in_name();
        mistake && !old.show.nodes.empty() && !old.show.stills.contains(id))
      throw InputError(*mistake);
    try {
      const std::string bytes = read_text_file(still.file);
      packed.stills[still.name].assign(bytes.begin(), bytes.end());
    } catch (const ReadFailure&) {
      throw;
    } catch (const InputError&) {
      // A still is no reason to keep a show off the air. Routers raise an alarm for one that they lack.
      const Buffer* kept = in_force != nullptr ? lookup(in_force->stills, still.name) : nullptr;
      if (kept == nullptr) continue;
      // Another engineer's folder may lack the picture. A new path or a bad file was meant to replace it.
      const std::filesystem::path* const path = lookup(old.stills_as_written, id);
      std::error_code unknown;
      if ((path != nullptr && *path != draft.stills_as_written.at(id)) ||
          symlink_status(still.file, unknown).type() != std::filesystem::file_type::not_found)
        throw;
      packed.stills[still.name] = *kept;
    }
  }
  return packed;
}

ShowFile pack_show_without_stills(const std::filesystem::path& file, const ShowFile* in_force,
                                  const NameService& names) {
  const HostTable known = read_host_table(in_force != nullptr ? in_force->hosts : "");
  const std::string text = read_text_file(file);
  const auto read = [&](bool& is_repeatable) {
    const auto ask_if_new = [&](const std::string& name) {
      is_repeatable &= known.contains(name);
      return known.contains(name) ? std::nullopt : names(name);
    };
    return pack(text, file, in_force, ask_if_new, Reading::kInForce).first;
  };
  const ShowFile before = in_force != nullptr ? without_stills(*in_force) : ShowFile{};
  return ReadingMemo::recall<ShowFile>(read, text, file.string(), before);
}

ShowFile pack_show_text(const std::string& text, const ShowFile* in_force) {
  const std::filesystem::path origin = LocalSettings{}.origin;
  auto [packed, draft] = pack(text, origin, in_force, no_names);
  if (in_force != nullptr) count_changes(read_if_possible(*in_force, origin), draft.show, packed.pins);
  return packed;
}

ShowPtr read_show(const Version& version, const LocalSettings& local) {
  Show show = read_file(version.file, version.show, version.number, local);
  show.applied_by = version.file.approval.by;
  show.applied_at = version.applied_at;
  if (version.proposed) {
    show.proposed =
        std::make_shared<const Show>(read_file(*version.proposed, version.show, version.number + 1, local));
    show.is_proposed_off_air = version.proposed->approval.is_off_air;
  }
  return std::make_shared<const Show>(std::move(show));
}

std::set<Path> paths_in_block(const ShowFile& file, const std::filesystem::path& origin, Id node) {
  const Draft draft = read_in_force(file, origin);
  std::set<Path> paths;
  for (Path path = kLan; path <= draft.show.paths; ++path) {
    if (!draft.node_tables.at(node)[path == kLan ? "lan" : "path"]) paths.insert(path);
  }
  return paths;
}

std::optional<std::string> why_unreadable(const ShowFile& file, const std::filesystem::path& origin) try {
  read_text_of(file, {origin});
  return std::nullopt;
} catch (const std::exception& error) {
  return error.what();
}

std::optional<std::string> why_unreadable(const Version& version, const std::filesystem::path& origin) {
  const std::optional<std::string> cause = why_unreadable(version.file, origin);
  return cause || !version.proposed ? cause : why_unreadable(*version.proposed, origin);
}

}  // namespace framelock
