// Which versions of the show its nodes run, as a desk sees it.
#pragma once

#include "cli/desk_client.h"
#include "show/placing/pins.h"

namespace framelock {

/// For every node to fetch a version, and to restart if it must.
inline constexpr Duration kSpreadPatience = 5s;

/// Waits for the nodes to have that version, and says which do not. `before` is null for a founding.
/// It does not wait for those that were `silent` already.
void print_spread(const DeskClient& desk, std::uint64_t number, const Show& show, const Show* before,
                  const std::set<std::string>& silent = {});

/// Whether no desk that answers has one.
bool has_no_version(const DeskClient& desk);
/// Whether routers answer, and none of them has one.
bool have_routers_no_version(const DeskClient& desk);
/// The highest that any node runs, and at least `known`.
std::uint64_t highest_version(const DeskClient& desk, std::uint64_t known);
/// Routers know from their stores which file added each production. This
/// raises the pins to that.
void restore_additions(const DeskClient& desk, const Show& show, Pins& pins);
/// The number that an order must follow. After a restore, gateways and receivers may have a later one than
/// any router or desk, and would take no version below it.
std::uint64_t version_to_outrank(const DeskClient& desk, std::uint64_t in_force);

}  // namespace framelock
