// Finds the copies that were sent ahead on a lease and then taken back, which are no fault under check 3.
#include <algorithm>

#include "drill/judge/hearing.h"

namespace framelock::drill {
namespace {

/// The cut that withdraws a copy lands on one of this many frames, of which the copy's is the last.
constexpr FrameNumber kFramesUpToCopy = 10;

bool may_have_been_cut(const AsAcked& acked, Id output, FrameNumber frame) {
  const FrameNumber first = frame - kFramesUpToCopy + 1;
  return acked.at(output, frame).since >= first ||
         std::ranges::any_of(acked.maybes(output), [&](const AsAcked::Maybe& maybe) {
           return maybe.frames.low <= frame && maybe.frames.high >= first;
         });
}

}  // namespace

void mark_withdrawals(const AsAcked& acked, Record& record) {
  // Where a switch went unanswered, only what was handed on tells which cameras stood.
  std::map<std::pair<Id, FrameNumber>, std::span<const Layer>> handed_on;
  for (const auto& [key, stream] : record.streams) {
    if (!key.handed_on()) continue;
    for (const Row& row : stream.rows) {
      if (row.picture && may_have_been_cut(acked, key.output, row.frame))
        handed_on.emplace(std::pair(key.output, row.frame), stream.layers_of(row));
    }
  }
  for (auto& [key, stream] : record.streams) {
    if (key.handed_on()) continue;
    for (Row& row : stream.rows) {
      if (!row.leased || !may_have_been_cut(acked, key.output, row.frame)) continue;
      const auto layers = stream.layers_of(row);
      const auto* stood = lookup(handed_on, std::pair(key.output, row.frame));
      const bool is_sure = acked.maybes(key.output).empty();
      row.withdrawn = stood != nullptr
                          ? !std::ranges::equal(layers, *stood, {}, &Layer::camera, &Layer::camera)
                          : !is_sure || !std::ranges::equal(layers, acked.at(key.output, row.frame).cameras,
                                                            {}, &Layer::camera, [&](Id source) {
                                                              return acked.camera_behind(source, row.frame);
                                                            });
    }
  }
}

}  // namespace framelock::drill
