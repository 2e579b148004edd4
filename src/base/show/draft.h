// A show while its file is being read. Each step adds one part of the file, in the order below.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "show/placing/pins.h"
#include "show/roster.h"
#include "show/sent_stream.h"
#include "show/setting.h"
#include "show/show.h"

namespace framelock {

/// A camera or output, which a file may name in a list, describe in a table of its own, or both.
struct NamedEntry {
  std::string name;  ///< In full.
  Setting named_at;
  Setting table;  ///< Left out if it has none.

  /// The full name that its id is made from, which a rename does not change.
  std::string first_name(const std::string& owners_first_name) const;
};

/// `listed` is a count, which makes PREFIX1 to PREFIXn, or a list of names. One of the `tables` may describe
/// several like things.
std::vector<NamedEntry> read_entries(const std::string& owner, const Setting& listed, const Setting& tables,
                                     std::string_view prefix, int most);

/// A rule that an earlier release lacked may refuse only a new file. One that is in force must still be read.
/// An amended file has the text that is in force, and other productions of its teams.
enum class Reading : std::uint8_t { kNewFile, kInForce, kAmended };

struct Draft {
  Show show;
  Reading reading = Reading::kNewFile;
  std::map<Id, std::filesystem::path> stills_as_written;
  Pins pins;
  Roster roster;
  /// A booked production that is read as if it ran, alone but for those that it takes from.
  std::string trial;
  std::map<Id, Id> default_hubs;  ///< As Pins::hubs, for this file.
  KeptDefaults defaults;          ///< Likewise.
  Dealing dealing;                ///< Likewise.
  Redeal redeal = Redeal::kNothing;
  std::set<Id> placed_by_name;  ///< The productions that name their routers, and the outputs that do.
  std::map<Id, Setting> node_tables;
  int sound_channels = 0;      ///< Of synthetic cameras, and of outputs that say nothing of sound.
  ContentWatch watch;          ///< That of [video].
  std::set<Id> naming_on_air;  ///< The productions that give some output `on_air = true`.
  std::set<std::string> source_specific_groups;  ///< As they were claimed.
  std::vector<std::pair<SentStream, Setting>> sent_streams;
  std::vector<std::pair<Id, Setting>> hand_offs;  ///< Each table, with its output.
  /// Each table, with the output and the name of each of its sources.
  std::vector<std::pair<Setting, std::vector<std::pair<Id, std::string>>>> recorders;
  /// Sounds with neither `rtp` nor `test_tone`, by name, but for those of synthetic cameras.
  std::vector<std::pair<std::string, Setting>> unasked_tones;

  /// Gives the name its id, and fails at `place` if something else has that name or id.
  Id claim(const std::string& name, const Setting& place) { return claim(name, name, place); }
  /// Likewise for something that may have been renamed, and keeps the id of its first name.
  Id claim(const std::string& name, const std::string& first_name, const Setting& place);
  /// Reads the `label` of the thing with that full name.
  void add_label(const std::string& name, const Setting& table);
  /// Reads the keys that every node has, but for its addresses and workers.
  NodeConfig& add_node(Id id, const std::string& name, Role role, Id site, const Setting& table);

  /// The hub or venue that the setting names.
  const Site& hub(const Setting& name) const;
  const Site& venue(const Setting& name) const;

 private:
  std::map<Id, std::pair<std::string, Setting>> claims_;  ///< By id: the first name, and where it is.
  std::map<std::string, Setting> names_;
};

/// The thing in `things` that the setting names. `kind` is what to call it if there is none.
template <class T>
const T& named(const std::map<Id, T>& things, const Setting& name, const std::string& kind) {
  const std::string text = name.text();
  const T* thing = lookup_named(things, text);
  if (thing == nullptr) name.fail("the show has no " + kind + " \"" + text + "\"");
  return *thing;
}

/// All of the steps. The arguments are as for `parse_pinned_show`.
Draft read_draft(std::string_view text, const std::filesystem::path& origin, Hosts* hosts, const Pins& pins,
                 Reading reading, Redeal redeal = Redeal::kNothing);

/// Throws if that booked production could not run. Others may have its addresses meanwhile.
void check_booked(std::string_view text, const std::filesystem::path& origin, const Hosts* hosts,
                  const Pins& pins, const std::string& production);

void read_venues(Draft& draft, const Setting& file);
/// Reads each `receiver` of a hub's or a venue's table, and pairs the twins.
void read_receivers(Draft& draft, const Setting& table, const std::string& first_name, Site& site);
void read_hubs(Draft& draft, const Setting& file);
/// Moves the gateways of each venue that has a `hub` there.
void read_venue_hubs(Draft& draft, const Setting& file);
void read_network(Draft& draft, const Setting& file);
/// Gives a venue whose gateways stand in hubs the usual delays of those hubs: on each path, the longer.
void borrow_usual_delays(Show& show, const Site& venue);
/// Reads the teams, and lists every production with its state.
void read_roster(Draft& draft, const Setting& file);
/// Of those that run: the file's, and then the teams'.
std::vector<Setting> production_tables(const Draft& draft, const Setting& file);
/// Once it has its outputs. `stills_before` is how many the show had without it.
void check_team_production(const Draft& draft, const Setting& table, std::size_t stills_before);
/// Comes after the productions.
void finish_roster(Draft& draft);
void read_productions(Draft& draft, const Setting& file);
/// Comes after the productions, since it prefers their routers.
void read_catalogue(Draft& draft, const Setting& file);
/// Likewise, and after the catalogue.
void choose_timekeepers(Draft& draft, const Setting& hubs);
/// Part of reading an output. It has the production carry the cameras that it names.
void read_fallback(Draft& draft, const Setting& table, const Setting& shared, Production& production,
                   Output& output);
/// Those that no fallback need name.
void read_stills(Draft& draft, const Setting& names);
/// Part of reading a production, once it has its outputs.
void read_followers(Show& show, const Production& production, const std::vector<NamedEntry>& outputs);
/// Likewise.
std::vector<Salvo> read_salvos(const Show& show, const Production& production, const Setting& tables);
void read_apis(Draft& draft, const Setting& file);
void read_nmos(Draft& draft, const Setting& file);
/// Comes late, because a node's ports follow from its workers, and those from its load.
void read_endpoints(Draft& draft);
/// Gives the endpoints their marks.
void read_dscp(Show& show, const Setting& network);
/// Comes after the endpoints, since a twin sends its leg to the other's machine.
void read_hand_offs(Draft& draft);
/// Likewise.
void read_recorders(Draft& draft);
/// Fails if two streams go to one address. The endpoints say which receivers share a machine.
void check_sent_streams(const Draft& draft);

}  // namespace framelock
