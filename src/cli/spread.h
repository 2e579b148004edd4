// Which versions of the show its nodes run, as a desk sees it.
#pragma once

#include "cli/desk_client.h"
#include "show/version.h"

namespace framelock {

/// For every node to fetch a version, and to restart if it must.
inline constexpr Duration kSpreadPatience = 5s;

/// Waits for the nodes to have that version, and says which do not. `before` is null for a founding.
void print_spread(const DeskClient& desk, std::uint64_t number, const Show& show, const Show* before);

/// Whether no desk that answers has one.
bool has_no_version(const DeskClient& desk);
/// The highest that any node runs, and at least `known`.
std::uint64_t highest_version(const DeskClient& desk, std::uint64_t known);
/// A later version than all that an order has to go by, such as a gateway holds after a restore.
struct LostVersion {
  std::string holder;
  std::uint64_t number = 0;
  bool has_other_endings = false;  ///< It may have ended tokens that the order would let work.
};
/// Empty if no node that answers holds a later one than `known`.
std::optional<LostVersion> find_lost_version(const DeskClient& desk, const Version& known);
/// Whether two of that version's routers for the catalogue answer the desk.
bool may_start_catalogue(const DeskClient& desk, const Version& version);
/// Routers know from their stores which file added each production. This
/// raises the pins to that.
void restore_additions(const DeskClient& desk, const Show& show, Pins& pins);
/// The number that an order must follow. After a restore, gateways and receivers may have a later one than
/// any router or desk, and would take no version below it.
std::uint64_t version_to_outrank(const DeskClient& desk, std::uint64_t in_force);

}  // namespace framelock
