#include "router/catalogue/candidates.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "show/changes/amendment.h"

namespace framelock {
namespace {

constexpr std::string_view kRecords = "catalogue/candidate/";
/// Whoever has given up on a file must not find it applied long afterwards.
constexpr Duration kAskedFor = 1s;
/// By then any word that this router gave for the file is in the catalogue's state, or never will be.
constexpr Duration kKeptFor = 30s;

std::string record_of(FileKey key) {
  return fmt::format("{}{:016x}", kRecords, static_cast<std::uint64_t>(key));
}

bool has_teams_signatures(const Show& show, const FileListing& file) {
  const auto has_signed = [&](const auto& each) {
    const ProductionTeam* team = lookup(roster_of(show).teams, each.first);
    return team != nullptr && is_signed_by_team(file, show.id, team->name, team->key);
  };
  return !file.approval.teams.empty() && std::ranges::all_of(file.approval.teams, has_signed);
}

}  // namespace

Candidates::Candidates(Node& node, Records& records, MonoTime now) : node_(node), records_(records) {
  for (const std::string& name : records.names(kRecords)) {
    auto file = decode<ShowFile>(records.get(name).value());
    if (!file) continue;
    Parts held;
    const FileListing listing = take_apart(*std::move(file), held);
    node.versions().parts().shelf().put(held);
    // The earlier process may have vouched for it in a tick that is still to be committed.
    candidates_[key_of(listing)] = {.listing = listing, .asked_at = now - kAskedFor, .held = held};
  }
}

bool Candidates::take(MonoTime now, Id from, const ApplyRequest& request) {
  Versions& versions = node_.versions();
  const FileKey key = key_of(request.file);
  if (!candidates_.contains(key)) {
    if (begins_catalogue(request.file.approval) || !versions.is_signed(request.file)) return false;
    if (request.file.plant) {
      if (node_.show().version != request.follows()) return true;
      if (!has_teams_signatures(node_.show(), request.file)) return false;
    }
    if (candidates_.size() >= 2 * catalogue::kMostCandidates) return true;
  }
  Candidate& candidate = candidates_.try_emplace(key, Candidate{request.file}).first->second;
  candidate.asked_at = now;
  if (const auto cause = candidate.refusal->get(); !cause->empty()) {
    const std::string objection = fmt::format("{} cannot read it: {}", node_.self().name, *cause);
    node_.call(now, from, Topic::kApplyAnswer,
               ApplyReply{key, {ApplyResult::kRefused, request.follows(), {objection}}});
  }
  if (!candidate.held.empty()) return true;

  if (!candidate.fetch || (candidate.fetch->source != from && candidate.fetch->has_stalled(now)))
    candidate.fetch = versions.parts().fetch(now, from, request.file.parts());
  if (!candidate.fetch->is_done()) return true;
  candidate.held = std::exchange(candidate.fetch, nullptr)->held;
  const auto make = [listing = candidate.listing, parts = candidate.held, refusal = candidate.refusal,
                     judge = versions.why_unreadable, in_force = versions.published()] {
    const auto file = assemble(listing, parts);
    auto cause = file ? judge(*file) : std::nullopt;
    if (file && !cause) cause = why_not_teams_will(*in_force, *file);
    if (cause && listing.plant) spdlog::warn("A team's change is refused: {}", *cause);
    if (cause) refusal->publish(*cause);
    return file && !cause ? std::optional(encode(*file)) : std::nullopt;
  };
  candidate.save.emplace(versions.run_aside, records_, record_of(key), make,
                         node_.host().port(kControlThread));
  return true;
}

std::vector<catalogue::Entry> Candidates::vouches(MonoTime now, const catalogue::State& state) const {
  std::vector<catalogue::Entry> entries;
  const Id self = node_.self().id;
  for (const auto& [key, candidate] : candidates_) {
    const Approval& approval = candidate.listing.approval;
    const Id* first = lookup(state.candidates, key);
    const bool is_on_disk = !candidate.held.empty() && (!candidate.save || candidate.save->is_done());
    if (is_on_disk && approval.follows == state.version && candidate.asked_at > now - kAskedFor &&
        (first == nullptr || *first != self))
      entries.emplace_back(catalogue::Vouch{approval.follows, self, {key, approval.asked}});
  }
  return entries;
}

const FileListing* Candidates::find(FileKey key) const {
  const Candidate* candidate = lookup(candidates_, key);
  return candidate != nullptr && !candidate->held.empty() ? &candidate->listing : nullptr;
}

void Candidates::tidy(MonoTime now, const catalogue::State& state) {
  std::erase_if(candidates_, [&](const auto& entry) {
    const auto& [key, candidate] = entry;
    const std::uint64_t follows = candidate.listing.approval.follows;
    // The newer version was saved first, and has the file if it is wanted.
    const bool is_passed = node_.versions().newest().number > follows;
    const bool is_abandoned =
        state.version == follows && !state.candidates.contains(key) && candidate.asked_at < now - kKeptFor;
    if ((is_passed || is_abandoned) && !candidate.held.empty()) {
      node_.versions().run_aside(
          [&records = records_, name = record_of(key)] { records.put(name, std::nullopt, {}); });
    }
    return is_passed || is_abandoned;
  });
}

}  // namespace framelock
