#include "drill/judge/needed_bytes.h"

#include <algorithm>
#include <utility>

#include "drill/judge/stints.h"
#include "media/synthetic.h"

namespace framelock::drill {
namespace {

/// An output's cameras from each frame at which they change.
using Timeline = std::map<FrameNumber, std::vector<Id>>;
/// By camera and hub: first frames, and those just past the ends.
using Needs = std::map<std::pair<Id, Id>, std::vector<std::pair<FrameNumber, FrameNumber>>>;

void add_needs(const Show& show, const std::map<Id, std::vector<Span>>& hubs, const Timeline& timeline,
               Needs& needs) {
  for (auto step = timeline.begin(); step != timeline.end(); ++step) {
    const FrameNumber end = std::next(step) == timeline.end() ? kForever : std::next(step)->first;
    for (const auto& [hub, times] : hubs) {
      for (const Span time : times) {
        const std::pair frames(std::max(step->first, show.rate.frame_from(time.begin)),
                               std::min(end, show.rate.frame_at(time.end)));
        for (const Id camera : step->second) needs[{camera, hub}].push_back(frames);
      }
    }
  }
}

Needs list_needs(const Show& show, const Terms& terms, const Record& record) {
  std::map<Id, Timeline> programs;
  std::map<Id, Timeline> previews;
  for (const auto& [id, output] : show.outputs) programs[id][0] = output.initial;
  for (const Switch& take : record.switches) {
    if (take.result != Result::kAck) continue;
    for (const auto& [output, cameras] : take.changes) programs[output][take.frame] = cameras;
  }
  for (const Switch& preview : record.previews) {
    if (preview.result != Result::kAck) continue;
    for (const auto& [output, cameras] : preview.changes)
      previews[output][show.rate.frame_from(preview.pressed)] = cameras;
  }

  Needs needs;
  for (const auto& [id, output] : show.outputs) {
    if (const Span* life = lookup(terms.lifetimes, id)) {
      programs[id][show.rate.frame_from(life->begin)] = std::exchange(programs[id][0], {});
      programs[id][show.rate.frame_from(life->end)] = {};
    }
    const auto hubs = times_by_hub(stints_of(show, terms, output));
    add_needs(show, hubs, programs[id], needs);
    add_needs(show, hubs, previews[id], needs);
    const Span* life = lookup(terms.lifetimes, id);
    Timeline carried{{life != nullptr ? show.rate.frame_from(life->begin) : 0,
                      show.productions.at(output.production).carried}};
    if (life != nullptr) carried[show.rate.frame_from(life->end)] = {};
    add_needs(show, hubs, carried, needs);
  }
  return needs;
}

}  // namespace

std::uint64_t total_of(const VenueBytes& bytes) {
  std::uint64_t total = 0;
  for (const auto& [venue, own] : bytes) total += own;
  return total;
}

VenueBytes needed_bytes(const Show& show, const Terms& terms, const Record& record, Span span) {
  VenueBytes bytes;
  for (auto& [camera_and_hub, ranges] : list_needs(show, terms, record)) {
    const Camera& camera = show.cameras.at(camera_and_hub.first);
    const auto* source = std::get_if<SyntheticSource>(&camera.source);
    if (source == nullptr) continue;
    const Span* life = lookup(terms.lifetimes, camera.id);
    FrameNumber frame =
        show.rate.frame_from(life != nullptr ? std::max(span.begin, life->begin) : span.begin);
    const FrameNumber stop = show.rate.frame_from(life != nullptr ? std::min(span.end, life->end) : span.end);
    std::ranges::sort(ranges);
    for (const auto& [first, end] : ranges) {
      for (frame = std::max(frame, first); frame < std::min(end, stop); ++frame) {
        bytes[camera.venue] += synthetic_bytes(camera, *source, show.rate, frame);
      }
    }
  }
  return bytes;
}

}  // namespace framelock::drill
