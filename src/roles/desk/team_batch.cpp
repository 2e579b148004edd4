#include "desk/team_batch.h"

#include <fmt/format.h>

#include "show/changes/amendment.h"
#include "show/changes/reload.h"

namespace framelock {
namespace {

using Said = TeamAnswer::Result;

class Conflict : public InputError {
 public:
  using InputError::InputError;
};

/// What the request alone makes of its production.
TeamAnswer edit(const Roster& roster, std::uint64_t version, const TeamRequest& request) {
  const auto refuse = [&](Said result, std::string_view cause) {
    return TeamAnswer{result, fmt::format("{}: {}", request.production, cause)};
  };
  const auto team = std::ranges::find(roster.teams, request.key.public_key(),
                                      [](const auto& each) { return each.second.key; });
  if (team == roster.teams.end()) return {Said::kForbidden, "token: it is the key of no team"};
  const ListedProduction* was = lookup(roster.productions, request.production);
  if (was != nullptr ? was->team != team->first : !request.production.starts_with(team->second.prefix))
    return refuse(Said::kForbidden,
                  fmt::format(R"(the names of {} begin with "{}")", team->first, team->second.prefix));
  const bool is_open = was != nullptr && was->state != ProductionState::kEnded;
  if (was == nullptr && (request.revision || !request.may_create))
    return refuse(Said::kMissing, "there is no such production");
  if (request.revision && *request.revision != was->revision)
    return refuse(Said::kStale, fmt::format("it is now at revision {}", was->revision));
  if (!is_open && !request.may_create) return refuse(Said::kConflict, "it has ended");
  if (is_open && !request.revision && (request.state || request.settings))
    return refuse(Said::kNeedsRevision, "it exists, so a change needs If-Match with its revision");

  ListedProduction next = is_open ? *was : ListedProduction{ProductionState::kBooked, team->first};
  next.revision = version + 1;
  next.state = request.state.value_or(next.state);
  next.settings = request.settings.value_or(next.settings);
  for (const auto& [name, token] : request.tokens) {
    if (token ? !next.tokens.emplace(name, *token).second : next.tokens.erase(name) == 0)
      return token ? refuse(Said::kConflict, "that operator has a token already: withdraw it first")
                   : refuse(Said::kMissing, "that operator has no token");
  }
  if (next.state == ProductionState::kEnded) {
    if (!is_open) return refuse(Said::kInvalid, "it cannot begin as ended");
    next = {next.state, next.team, next.revision};
  }
  return {.production = std::move(next)};
}

class Maker {
 public:
  Maker(const Version& in_force, const std::vector<TeamRequest>& requests, ShowTime now)
      : in_force_(in_force), from_(read_show(in_force)), requests_(requests), now_(now) {}

  TeamBatch make() {
    std::vector<std::size_t> all;
    for (const TeamRequest& request : requests_) {
      batch_.answers.push_back(edit(roster_of(*from_), in_force_.number, request));
      if (batch_.answers.back().result == Said::kDone) all.push_back(batch_.answers.size() - 1);
    }
    if (!all.empty() && try_together(all)) take_in_turn(all);
    for (const std::size_t place : all) {
      const TeamAnswer& answer = batch_.answers[place];
      if (answer.result == Said::kDone)
        sign_as_team(*batch_.file, in_force_.show, answer.production.team, requests_[place].key);
    }
    return std::move(batch_);
  }

 private:
  /// Each is first tried alone, so that no team hears of a mistake in another's terms.
  void take_in_turn(const std::vector<std::size_t>& places) {
    std::vector<std::size_t> good;
    for (const std::size_t place : places) {
      if (auto refusal = try_together({place})) {
        batch_.answers[place] = *std::move(refusal);
      } else {
        good.push_back(place);
      }
    }
    batch_.file.reset();
    // If they clash with each other, the first goes alone, and the rest are judged by the next version.
    if (good.empty() || !try_together(good)) return;
    try_together({good.front()});
    for (const std::size_t place : std::span(good).subspan(1)) batch_.answers[place] = {Said::kUnavailable};
  }

  /// Sets the file, or else gives the refusal.
  std::optional<TeamAnswer> try_together(const std::vector<std::size_t>& places) try {
    ListedProductions changed;
    std::set<std::string> forced;
    for (const std::size_t place : places) {
      changed[requests_[place].production] = batch_.answers[place].production;
      if (requests_[place].force) forced.insert(requests_[place].production);
    }
    Amendment amendment = amend(in_force_, *from_, changed);
    check_reload(*from_, *amendment.to, nullptr, now_);
    check_live(amendment, forced, places.size() == 1 && !forced.empty());
    batch_.file = std::move(amendment.file);
    return std::nullopt;
  } catch (const OverQuota& error) {
    return TeamAnswer{Said::kConflict, error.what()};
  } catch (const Conflict& error) {
    return TeamAnswer{Said::kConflict, error.what()};
  } catch (const std::exception& error) {  // Whatever one request does, the others go on.
    return TeamAnswer{Said::kInvalid, error.what()};
  }

  /// No production is asked whether it uses what goes, since a dead one would hold up every team.
  void check_live(const Amendment& amendment, const std::set<std::string>& forced, bool is_all_forced) const {
    for (const auto& [id, production] : from_->productions) {
      const auto state_in = [&name = production.name](const Show& show) {
        return roster_of(show).productions.at(name).state;
      };
      if (state_in(*from_) != ProductionState::kLive || is_all_forced || forced.contains(production.name))
        continue;
      if (amendment.losers.contains(id) || state_in(*amendment.to) == ProductionState::kBooked) {
        throw Conflict(production.name +
                       ": it is live, and this takes away an output, a source or a sound level, which may be "
                       "on air; `force` does it all the same");
      }
    }
  }

  const Version& in_force_;
  ShowPtr from_;
  const std::vector<TeamRequest>& requests_;
  ShowTime now_;
  TeamBatch batch_;
};

}  // namespace

TeamBatch make_team_batch(const Version& in_force, const std::vector<TeamRequest>& requests, ShowTime now) {
  return Maker(in_force, requests, now).make();
}

}  // namespace framelock
