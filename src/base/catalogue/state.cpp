#include "catalogue/state.h"

#include <fmt/core.h>

namespace framelock::catalogue {
namespace {

struct Step {
  State& state;
  FrameNumber tick;

  void operator()(const Vouch& vouch) const {
    if (vouch.follows != state.version || state.proposal) return;
    const auto first = state.candidates.find(vouch.proposal.file);
    if (first == state.candidates.end()) {
      if (state.candidates.size() >= kMostCandidates) state.candidates.clear();
      state.candidates[vouch.proposal.file] = vouch.router;
      return;
    }
    if (first->second == vouch.router) return;
    begin(state.version + 1);
    if (vouch.proposal.asked.empty()) {
      settle({vouch.follows, vouch.proposal.file, state.version});
    } else {
      state.proposal = vouch.proposal;
    }
  }

  void operator()(const Decide& decide) const {
    if (decide.version != state.version || !state.proposal) return;
    const FileKey proposed = state.proposal->file;
    begin(state.version + 1);
    settle({decide.version - 1, proposed, state.version, decide.objections});
  }

  void operator()(const Resume& resume) const {
    if (resume.version <= state.version) return;
    begin(resume.version);
    state.file = resume.file;
    state.proposal = resume.proposal;
    state.outcomes.clear();
    state.resumed_additions = resume.version == 1 ? 0 : resume.additions;
  }

  void operator()(const RecordEra& record) const {
    const auto latest = state.eras.find(record.production);
    if (record.follows != (latest != state.eras.end() ? latest->second.number : 0)) return;
    if (record.era) {
      state.eras[record.production] = *record.era;
    } else {
      state.eras.erase(record.production);
    }
    state.changed = tick;
  }

  void begin(std::uint64_t version) const {
    state.version = version;
    state.made = state.changed = tick;
    state.proposal.reset();
    state.candidates.clear();
  }

  void settle(Outcome outcome) const {
    if (outcome.objections.empty()) state.file = outcome.file;
    if (state.outcomes.size() >= kMostOutcomes) state.outcomes.erase(state.outcomes.begin());
    state.outcomes.push_back(std::move(outcome));
  }
};

}  // namespace

void apply(State& state, FrameNumber tick, const Entry& entry) { std::visit(Step{state, tick}, entry); }

void shorten(std::vector<std::string>& objections) {
  const std::size_t all = objections.size();
  if (all <= kMostObjections) return;
  objections.resize(kMostObjections - 1);
  objections.push_back(fmt::format("there are {} more objections", all - objections.size()));
}

}  // namespace framelock::catalogue
