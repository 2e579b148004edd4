#include "desk/team_changes.h"

#include <fmt/format.h>

#include "node/versions.h"

namespace framelock {
namespace {

using Said = TeamAnswer::Result;

/// While there is something to do.
constexpr Duration kPollPeriod = 10ms;

}  // namespace

void TeamChanges::submit(MonoTime now, TeamRequest request, Done done) {
  const auto is_of_its_team = [&](const Pending& each) { return each.request.key.seed == request.key.seed; };
  if (std::cmp_greater_equal(std::ranges::count_if(waiting_, is_of_its_team), kMostWaitingOfATeam))
    return done({Said::kUnavailable, "too many of this team's changes are waiting"});
  waiting_.push_back({std::move(request), std::move(done), now + kPatience});
  catch_up_.wait(now, kPatience, [flag = waiting_.back().has_caught_up](bool is_sure) { *flag = is_sure; });
}

MonoTime TeamChanges::poll(MonoTime now) {
  const MonoTime wake = catch_up_.poll(now);
  if (waiting_.empty() && !round_) return wake;
  const VersionPtr version = node_.version();
  if (round_ && round_->answers) take_answers();
  if (round_) settle(now, *version);
  waiting_.remove_if([&](const Pending& pending) {
    if (now < pending.deadline) return false;
    pending.done({Said::kUnavailable, "the catalogue did not take it in time, and nothing has changed"});
    return true;
  });
  // Whoever is refused may read the production at once, and must find what the refusal went by.
  if (!round_ && version && !version->proposed && node_.show().version >= version->number)
    begin_round(now, version);
  return std::min(wake, now + kPollPeriod);
}

void TeamChanges::begin_round(MonoTime now, const VersionPtr& version) {
  Round round{.follows = version->number, .deadline = now + 2 * kPatience};
  std::vector<TeamRequest> requests;
  for (auto next = waiting_.begin(); next != waiting_.end() && requests.size() < kMostInAVersion;) {
    const auto pending = next++;
    const TeamRequest& request = pending->request;
    if (!*pending->has_caught_up ||
        std::ranges::count(requests, request.production, &TeamRequest::production) > 0)
      continue;
    requests.push_back(request);
    round.requests.splice(round.requests.end(), waiting_, pending);
  }
  if (requests.empty()) return;
  round.answers = std::make_shared<Latest<std::optional<std::vector<TeamAnswer>>>>();
  round_ = std::move(round);
  const ShowTime time = node_.timebase().locked ? node_.timebase().show(now) : node_.host().wall(now);
  node_.versions().run_aside(
      [&node = node_, version, requests, time, answers = round_->answers, outcome = round_->outcome] {
        TeamBatch batch = make_team_batch(*version, requests, time);
        answers->publish(std::move(batch.answers));
        if (batch.file)
          node.apply(*std::move(batch.file), [outcome](const auto& given) { *outcome = given; });
      });
}

void TeamChanges::take_answers() {
  const auto answers = round_->answers->get();
  if (!*answers) return;
  round_->answers.reset();
  const auto behind = waiting_.begin();
  auto next = round_->requests.begin();
  for (const TeamAnswer& answer : **answers) {
    const auto pending = next++;
    pending->answer = answer;
    if (answer.result != Said::kDone) finish(pending, answer, behind);
  }
}

void TeamChanges::settle(MonoTime now, const Version& version) {
  const auto behind = waiting_.begin();
  for (auto next = round_->requests.begin(); next != round_->requests.end();) {
    const auto pending = next++;
    if (const auto fate = fate_of(now, version, *pending)) finish(pending, *fate, behind);
  }
  if (round_->requests.empty()) round_.reset();
}

std::optional<TeamAnswer> TeamChanges::fate_of(MonoTime now, const Version& version,
                                               const Pending& pending) const {
  const TeamAnswer again{Said::kUnavailable};
  const TeamAnswer unknown{Said::kUnknown,
                           "the catalogue did not answer in time, so it may or may not have been done"};
  const bool is_late = now >= round_->deadline;
  if (round_->answers) return is_late ? std::optional(unknown) : std::nullopt;
  const bool has_moved_on = version.number > round_->follows && node_.show().version > round_->follows;
  if (has_moved_on) {
    const ListedProduction* listed = lookup(version.file.pins.roster.of_teams, pending.request.production);
    if (listed != nullptr && *listed == pending.answer.production) return pending.answer;
    // Otherwise a later change has hidden what became of this one.
    if (listed == nullptr || listed->revision <= round_->follows + 1) return again;
  }
  const std::optional<ApplyAnswer>& outcome = *round_->outcome;
  if (!outcome || !(has_moved_on || is_late || outcome->version <= round_->follows))
    return is_late ? std::optional(unknown) : std::nullopt;
  switch (outcome->result) {
    case ApplyResult::kApplied:
      return pending.answer;
    case ApplyResult::kOvertaken:
      return again;
    case ApplyResult::kRefused:
      return TeamAnswer{Said::kConflict, "the catalogue's routers refuse it, and their logs say why"};
    case ApplyResult::kUnknown:
      break;
  }
  return unknown;
}

void TeamChanges::finish(std::list<Pending>::iterator pending, const TeamAnswer& answer,
                         std::list<Pending>::iterator behind) {
  if (answer.result == Said::kUnavailable) return waiting_.splice(behind, round_->requests, pending);
  pending->done(answer);
  round_->requests.erase(pending);
}

}  // namespace framelock
