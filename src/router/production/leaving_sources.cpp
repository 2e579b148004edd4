#include "router/production/leaving_sources.h"

#include "show/levels.h"

namespace framelock {
namespace {

std::string use_in(const Changes& changes, const Show& show, Id production, const CameraUseQuery& query) {
  for (const auto& [output, sources] : changes) {
    if (query.outputs.contains(output) || !show.outputs.contains(output)) continue;
    for (const Id source : named_sources(sources)) {
      if (auto refusal = removal_refusal(show, query.sources, production, output, source, "being chosen"))
        return *refusal;
    }
  }
  return {};
}

}  // namespace

void LeavingSources::expire(MonoTime now) {
  std::erase_if(leaving_, [&](const auto& entry) {
    return now >= entry.second.until || entry.second.query.sources.empty();
  });
}

void LeavingSources::judge(const Show& show, Id production, FrameNumber tick, CommandBatch& batch) {
  for (JudgedCommand& judged : batch.commands) {
    const Changes& changes = changes_of(judged.command);
    for (const auto& [asker, leaving] : leaving_)
      judged.unknown_camera |= !use_in(changes, show, production, leaving.query).empty();
    if (!judged.unknown_camera) offered_.emplace(tick, changes);
  }
}

std::string LeavingSources::find_use(const Show& show, Id production, FrameNumber committed,
                                     const CameraUseQuery& query) const {
  for (auto offer = offered_.upper_bound(committed); offer != offered_.end(); ++offer) {
    if (std::string use = use_in(offer->second, show, production, query); !use.empty()) return use;
  }
  return {};
}

}  // namespace framelock
