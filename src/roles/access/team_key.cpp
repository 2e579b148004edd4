#include "access/team_key.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>

namespace framelock {
namespace {

constexpr std::string_view kTeamTokenStart = "flteam_";

}  // namespace

std::string team_token_of(const SigningKey& key) {
  return fmt::format("{}{:02x}", kTeamTokenStart, fmt::join(key.seed, ""));
}

std::optional<SigningKey> team_key_in(std::string_view token) try {
  SigningKey key;
  if (!token.starts_with(kTeamTokenStart) || token.size() != kTeamTokenStart.size() + 2 * key.seed.size())
    return std::nullopt;
  boost::algorithm::unhex(token.begin() + kTeamTokenStart.size(), token.end(), key.seed.begin());
  return key;
} catch (const boost::algorithm::hex_decode_error&) {
  return std::nullopt;
}

std::string hash_of_team(const PublicKey& key) { return fmt::format("team {:02x}", fmt::join(key, "")); }

Grants team_grants(const Show& show) {
  const Roster& roster = roster_of(show);
  Grants grants;
  for (const auto& [name, team] : roster.teams)
    grants[hash_of_team(team.key)] = {.name = "team " + name, .supervisor = true};
  for (const auto& [name, listed] : roster.productions) {
    if (listed.team.empty()) continue;
    grants.at(hash_of_team(roster.teams.at(listed.team).key)).productions.push_back(name);
    for (const auto& [crew, token] : listed.tokens) {
      // Locks and pages go by an operator's name, so no team may choose that of another's.
      Grant grant{.name = listed.team + ":" + crew, .supervisor = token.supervisor};
      (token.may_cut ? grant.productions : grant.watches).push_back(name);
      grants.emplace(token.hash, std::move(grant));
    }
  }
  return grants;
}

}  // namespace framelock
