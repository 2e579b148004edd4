#include "router/catalogue/keeper.h"

#include <fmt/core.h>

#include "node/versions.h"

namespace framelock {

CatalogueKeeper::CatalogueKeeper(Node& node, schedule::Store& store, schedule::LedgerCarrier& carrier,
                                 const AsRunLog& log, MonoTime now)
    : node_(node),
      member_(node, store, carrier, log, now, [this] { return entries(); }),
      candidates_(node, store, now) {}

bool CatalogueKeeper::is_current(MonoTime now) const {
  return member_.is_settled(now) && node_.versions().published_number() == member_.state().version;
}

void CatalogueKeeper::on_request(MonoTime now, Id from, const ApplyRequest& request) {
  const catalogue::State& state = member_.state();
  if (asking_ && state.proposal && state.proposal->file == key_of(request.file) &&
      !(decision_ && decision_->version == state.version))
    node_.call(now, from, Topic::kApplyAnswer, ApplyReply{.file = state.proposal->file, .is_pending = true});
  if (!is_current(now) || state.proposal || request.follows() > state.version) return;
  std::optional<ApplyAnswer> answer = answer_to(request);
  if (!answer && !candidates_.take(now, from, request))
    answer = {ApplyResult::kRefused, state.version, {std::string(kNotSigned)}};
  if (answer) node_.call(now, from, Topic::kApplyAnswer, ApplyReply{key_of(request.file), *answer});
}

std::optional<ApplyAnswer> CatalogueKeeper::answer_to(const ApplyRequest& request) const {
  const catalogue::State& state = member_.state();
  const auto outcome = std::ranges::find(state.outcomes, key_of(request.file), &catalogue::Outcome::file);
  if (outcome != state.outcomes.end()) {
    return ApplyAnswer{outcome->objections.empty() ? ApplyResult::kApplied : ApplyResult::kRefused,
                       outcome->version, outcome->objections};
  }
  if (request.file.digest() == node_.versions().published_digest())
    return ApplyAnswer{ApplyResult::kApplied, state.version};
  if (request.follows() == state.version) return std::nullopt;
  const bool is_remembered = !state.outcomes.empty() && state.outcomes.front().follows <= request.follows();
  return ApplyAnswer{is_remembered ? ApplyResult::kOvertaken : ApplyResult::kUnknown, state.version};
}

void CatalogueKeeper::on_adoptions(MonoTime now, Id router, const AdoptionReply& reply) {
  if (asking_) asking_->hear(now, router, reply);
}

void CatalogueKeeper::on_era_request(MonoTime now, Id router, const EraRequest& request) {
  if (!is_current(now) || node_.show().version != member_.state().version) return;
  if (const auto reply = eras_.hear(now, node_.show(), member_.state(), router, request))
    node_.call(now, router, Topic::kEra, *reply);
}

MonoTime CatalogueKeeper::poll(MonoTime now) {
  now_ = now;
  const MonoTime wake = member_.poll(now);
  if (!member_.is_settled(now)) {
    asking_.reset();  // A silence of its own must not count against a production.
    return wake;
  }
  take_version(now);
  candidates_.tidy(now, member_.state());
  return std::min(wake, ask_productions(now));
}

const FileListing* CatalogueKeeper::find_file(FileKey key) const {
  const VersionListing& newest = node_.versions().newest();
  if (key_of(newest.file) == key) return &newest.file;
  if (newest.proposed && key_of(*newest.proposed) == key) return &*newest.proposed;
  return candidates_.find(key);
}

/// A router that lacks a file gets the version from one that has it, as any node does.
void CatalogueKeeper::take_version(MonoTime now) {
  const catalogue::State& state = member_.state();
  if (state.version <= node_.versions().newest().number) return;
  const FileListing* file = find_file(state.file);
  const FileListing* proposed = state.proposal ? find_file(state.proposal->file) : nullptr;
  if (file == nullptr || (state.proposal && proposed == nullptr)) return;
  node_.versions().take(now, {node_.show().id, state.version, *file,
                              proposed != nullptr ? std::optional(*proposed) : std::nullopt,
                              CatalogueMember::time_of(state.made)});
}

MonoTime CatalogueKeeper::ask_productions(MonoTime now) {
  const catalogue::State& state = member_.state();
  if (!state.proposal || (decision_ && decision_->version == state.version)) return kNever;
  if (!asking_ || asking_->version() != state.version) asking_.emplace(node_, now, state.version);
  if (const auto wake = asking_->poll(now, state.proposal->asked)) return *wake;

  decision_ = {state.version};
  for (const Id production : state.proposal->asked) {
    const Adopted* answer = lookup(asking_->answers(), production);
    if (answer != nullptr && answer->version == state.version) {
      std::ranges::copy(answer->objections, std::back_inserter(decision_->objections));
    } else {
      decision_->objections.push_back(
          fmt::format("the routers of {} do not say whether it uses what the file takes away",
                      node_.show().name_of(production)));
    }
  }
  catalogue::shorten(decision_->objections);
  return kNever;
}

std::vector<catalogue::Entry> CatalogueKeeper::entries() {
  const catalogue::State& state = member_.state();
  if (const VersionListing& newest = node_.versions().newest(); newest.number > state.version) {
    const VersionPtr version = node_.versions().published();
    if (version->number != newest.number) return {};
    catalogue::Resume resume{
        .version = newest.number, .file = key_of(newest.file), .additions = version->file.pins.additions};
    if (newest.proposed) resume.proposal = {key_of(*newest.proposed), version->proposed->approval.asked};
    return {resume};
  }
  std::vector<catalogue::Entry> entries;
  if (node_.show().version == state.version) entries = eras_.entries(now_, node_.show(), state);
  if (!state.proposal) std::ranges::move(candidates_.vouches(now_, state), std::back_inserter(entries));
  if (decision_ && decision_->version == state.version) entries.emplace_back(*decision_);
  return entries;
}

}  // namespace framelock
