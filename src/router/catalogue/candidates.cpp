#include "router/catalogue/candidates.h"

#include <fmt/core.h>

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

}  // namespace

Candidates::Candidates(Node& node, Records& records, MonoTime now) : node_(node), records_(records) {
  for (const std::string& name : records.names(kRecords)) {
    auto file = decode<ShowFile>(records.get(name).value());
    if (!file) continue;
    Parts held;
    const FileListing listing = node.versions().parts().shelf().put(*file, held);
    // The earlier process may have vouched for it in a tick that is still to be committed.
    candidates_[listing.key()] = {.listing = listing,
                                  .follows = file->approval.follows,
                                  .asked_at = now - kAskedFor,
                                  .asked = file->approval.asked,
                                  .held = held};
  }
}

bool Candidates::take(MonoTime now, Id from, const ApplyRequest& request) {
  const FileKey key = request.file.key();
  if (!candidates_.contains(key) && candidates_.size() >= 2 * catalogue::kMostCandidates) return true;
  Candidate& candidate = candidates_.try_emplace(key, Candidate{request.file, request.follows}).first->second;
  candidate.asked_at = now;
  if (candidate.asked) return true;

  PartExchange& parts = node_.versions().parts();
  if (!candidate.fetch || (candidate.fetch->source != from && candidate.fetch->has_stalled(now)))
    candidate.fetch = parts.fetch(now, from, request.file.parts());
  if (!candidate.fetch->is_done()) return true;
  const auto file = parts.shelf().assemble(request.file);
  const VersionPtr in_force = node_.versions().published();
  if (!file || file->approval.follows != request.follows || begins_catalogue(*file) ||
      !is_approved(*file, in_force->show, node_.show_key())) {
    candidates_.erase(key);
    return false;
  }
  candidate.asked = file->approval.asked;
  candidate.held = std::exchange(candidate.fetch, nullptr)->held;
  candidate.save.emplace(records_, record_of(key), encode(*file), node_.host().port(kControlThread));
  return true;
}

std::vector<catalogue::Entry> Candidates::vouches(MonoTime now, const catalogue::State& state) const {
  std::vector<catalogue::Entry> entries;
  const Id self = node_.self().id;
  for (const auto& [key, candidate] : candidates_) {
    const Id* first = lookup(state.candidates, key);
    const bool is_on_disk = candidate.asked && (!candidate.save || candidate.save->is_done());
    if (is_on_disk && candidate.follows == state.version && candidate.asked_at > now - kAskedFor &&
        (first == nullptr || *first != self))
      entries.emplace_back(catalogue::Vouch{candidate.follows, self, {key, *candidate.asked}});
  }
  return entries;
}

const FileListing* Candidates::find(FileKey key) const {
  const Candidate* candidate = lookup(candidates_, key);
  return candidate != nullptr && candidate->asked ? &candidate->listing : nullptr;
}

void Candidates::tidy(MonoTime now, const catalogue::State& state) {
  std::erase_if(candidates_, [&](const auto& entry) {
    const auto& [key, candidate] = entry;
    // The newer version was saved first, and has the file if it is wanted.
    const bool is_passed = node_.versions().newest().number > candidate.follows;
    const bool is_abandoned = state.version == candidate.follows && !state.candidates.contains(key) &&
                              candidate.asked_at < now - kKeptFor;
    if ((is_passed || is_abandoned) && candidate.asked) records_.put(record_of(key), std::nullopt, {});
    return is_passed || is_abandoned;
  });
}

}  // namespace framelock
