// Check 3.
#include <algorithm>
#include <set>

#include "drill/judge/hearing.h"

namespace framelock::drill {
namespace {

/// What each output that has been followed should have shown, by its switches. A cascade must show the same.
class Programs {
 public:
  explicit Programs(const Hearing& hearing) : hearing_(hearing) {}

  void note(Id output, FrameNumber frame, std::span<const Id> sources) {
    if (hearing_.show.cameras.contains(output)) sources_[output][frame] = sources.front();
  }

  /// The source itself, unless it is a cascade.
  Id camera_behind(Id source, FrameNumber frame) const {
    if (!hearing_.show.outputs.contains(source)) return source;
    // Only where the output was seen can an unanswered switch be known to have landed.
    const AsAcked::InForce acked = hearing_.acked.at(source, frame);
    if (const auto* noted = lookup(sources_, source)) {
      const auto after = noted->upper_bound(frame);
      if (after != noted->begin() && std::prev(after)->first >= acked.since)
        return camera_behind(std::prev(after)->second, frame);
    }
    return camera_behind(acked.cameras.front(), frame);
  }

 private:
  const Hearing& hearing_;
  std::map<Id, std::map<FrameNumber, Id>> sources_;
};

struct Sighting {
  FrameNumber frame = 0;
  const StreamKey* key = nullptr;
  std::span<const Layer> layers;

  bool shows(std::span<const Id> sources, const Programs& programs) const {
    return std::ranges::equal(layers, sources, {}, &Layer::camera,
                              [&](Id source) { return programs.camera_behind(source, frame); });
  }
  std::vector<Id> cameras() const {
    std::vector<Id> ids;
    for (const Layer& layer : layers) ids.push_back(layer.camera);
    return ids;
  }
};

/// Every picture of an output, wherever it was seen, by frame.
std::vector<Sighting> sightings_of(const Record& record, Id output) {
  std::vector<Sighting> sightings;
  for (auto it = record.streams.lower_bound({output});
       it != record.streams.end() && it->first.output == output; ++it) {
    if (it->first.sent()) continue;
    for (const Row& row : it->second.rows) {
      if (row.picture && !row.withdrawn)
        sightings.push_back({row.frame, &it->first, it->second.layers_of(row)});
    }
  }
  std::ranges::stable_sort(sightings, {}, &Sighting::frame);
  return sightings;
}

/// Where an unanswered switch was seen to land, when no other could explain the picture.
struct Landing {
  const Switch* take = nullptr;
  FrameNumber frame = 0;
};

/// Follows one output. Its pictures may leave the acknowledged schedule only for an unanswered switch that
/// could have landed just then, each of those only once, and go back only across a cold start.
class Follower {
 public:
  Follower(Hearing& hearing, Id output, Programs& programs, std::vector<Landing>& landings)
      : hearing_(hearing),
        finding_(hearing.verdict.checks[kCameras]),
        output_(output),
        programs_(programs),
        landings_(landings) {}

  void follow(const std::vector<Sighting>& sightings) {
    const Sighting* first = nullptr;
    for (const Sighting& sighting : sightings) {
      ++finding_.checked;
      if (first == nullptr || first->frame != sighting.frame) {
        first = &sighting;
        step(sighting);
      } else if (!std::ranges::equal(first->layers, sighting.layers, {}, &Layer::camera, &Layer::camera)) {
        finding_.fail("{} shows {}, but {} shows {}", place(sighting), hearing_.name_list(sighting.cameras()),
                      place(*first), hearing_.name_list(first->cameras()));
      }
    }
  }

 private:
  std::string place(const Sighting& sighting) const { return hearing_.place(*sighting.key, sighting.frame); }

  void step(const Sighting& sighting) {
    const auto in_force = hearing_.acked.at(output_, sighting.frame);
    if (shown_.empty() || in_force.since > last_seen_) {
      shown_ = {in_force.cameras};
      unseen_.clear();
    }
    const bool explained =
        sighting.shows(shown_.back(), programs_) || went_back(sighting) || landed(sighting, in_force.since);
    if (!explained) {
      finding_.fail("{} shows {}, not {} ({}){}", place(sighting), hearing_.name_list(sighting.cameras()),
                    expected(sighting.frame), cause(in_force), refusal_of(sighting));
    }
    note_unseen(sighting, in_force.since);
    programs_.note(output_, sighting.frame, shown_.back());
    last_seen_ = sighting.frame;
  }

  std::string expected(FrameNumber frame) const {
    std::vector<Id> cameras;
    for (const Id source : shown_.back()) cameras.push_back(programs_.camera_behind(source, frame));
    std::string names = hearing_.name_list(cameras);
    if (std::ranges::equal(cameras, shown_.back())) return names;
    return fmt::format("{} by way of {}", names, hearing_.name_list(shown_.back()));
  }

  /// Whether it could have landed since the last sighting, and would then show this.
  bool fits(const AsAcked::Maybe& maybe, const Sighting& sighting, FrameNumber last_cut) const {
    const bool is_in_time =
        maybe.frames.low <= sighting.frame && maybe.frames.high > std::max(last_seen_, last_cut);
    return (is_in_time || unseen_.contains(&maybe)) && last_cut != sighting.frame &&
           sighting.shows(maybe.take->changes.at(output_), programs_);
  }

  /// A switch between a camera and a cascade that shows it changes nothing, until the two part.
  void note_unseen(const Sighting& sighting, FrameNumber last_cut) {
    std::set<const AsAcked::Maybe*> unseen;
    for (const auto& maybe : hearing_.acked.maybes(output_)) {
      if (fits(maybe, sighting, last_cut) &&
          !std::ranges::equal(maybe.take->changes.at(output_), shown_.back()))
        unseen.insert(&maybe);
    }
    unseen_ = std::move(unseen);
  }

  bool landed(const Sighting& sighting, FrameNumber last_cut) {
    const AsAcked::Maybe* best = nullptr;
    int candidates = 0;
    for (const auto& maybe : hearing_.acked.maybes(output_)) {
      if (!fits(maybe, sighting, last_cut)) continue;
      ++candidates;  // Even one that was used, which may have been a wrong guess among several.
      if (used_.contains(maybe.take)) continue;
      if (best == nullptr || maybe.frames.high < best->frames.high) best = &maybe;
    }
    if (best == nullptr) return false;
    used_.insert(best->take);
    shown_.emplace_back(best->take->changes.at(output_));
    if (candidates == 1 && last_seen_ + 1 == sighting.frame && !unseen_.contains(best))
      landings_.push_back({best->take, sighting.frame});
    return true;
  }

  /// A cold start leaves frames with no picture anywhere, after two of the three routers have been killed.
  bool went_back(const Sighting& sighting) {
    const auto earlier =
        std::ranges::find_if(shown_, [&](auto cameras) { return sighting.shows(cameras, programs_); });
    if (earlier == shown_.end() || last_seen_ + 1 == sighting.frame) return false;
    const auto killed = std::ranges::count_if(hearing_.production_of(output_).routers, [&](Id router) {
      return std::ranges::any_of(hearing_.terms.incidents, [&](const Incident& incident) {
        return incident.befalls(EventKind::kKill, router) &&
               incident.span.begin < hearing_.due(output_, sighting.frame);
      });
    });
    if (killed >= 2) shown_.erase(earlier + 1, shown_.end());
    return killed >= 2;
  }

  std::string cause(const AsAcked::InForce& in_force) const {
    if (shown_.size() > 1) return "which an unanswered switch had put there";
    if (in_force.take == nullptr) return "its first cameras";
    return fmt::format("acknowledged to {} for frame {}", in_force.take->id(), in_force.since);
  }

  std::string refusal_of(const Sighting& sighting) const {
    if (finding_.examples.size() >= Finding::kMaxExamples) return "";
    for (const Switch& take : hearing_.record.switches) {
      const auto* cameras = lookup(take.changes, output_);
      if (take.result == Result::kRefused && cameras != nullptr && sighting.shows(*cameras, programs_) &&
          take.pressed < hearing_.due(output_, sighting.frame)) {
        return fmt::format("; {} asked for that, and was refused", take.id());
      }
    }
    return "";
  }

  const Hearing& hearing_;
  Finding& finding_;
  Id output_;
  Programs& programs_;
  std::vector<Landing>& landings_;
  FrameNumber last_seen_ = 0;
  /// The acknowledged cameras, then those of each unanswered switch that has shown since.
  std::vector<std::span<const Id>> shown_;
  std::set<const Switch*> used_;
  std::set<const AsAcked::Maybe*> unseen_;  ///< They may have landed, and changed no picture yet.
};

/// An unanswered salvo, too, happens on all its outputs at one frame or on none.
void check_salvo(Hearing& hearing, const Programs& programs, const Landing& landing) {
  for (const auto& [output, cameras] : landing.take->changes) {
    const auto sightings = sightings_of(hearing.record, output);
    const auto seen = std::ranges::lower_bound(sightings, landing.frame, {}, &Sighting::frame);
    if (seen != sightings.end() && seen->frame == landing.frame && !seen->shows(cameras, programs)) {
      hearing.verdict.checks[kCameras].fail(
          "{} lacks its part of salvo {}, which landed there on another output",
          hearing.place(*seen->key, landing.frame), landing.take->id());
    }
  }
}

}  // namespace

void check_cameras(Hearing& hearing) {
  std::vector<Landing> landings;
  Programs programs(hearing);
  // A cascade's delay is shorter than that of any production that takes it.
  std::multimap<Duration, Id> upstream_first;
  for (const auto& [id, output] : hearing.show.outputs)
    upstream_first.emplace(hearing.production_of(id).delay, id);
  for (const auto& [delay, id] : upstream_first)
    Follower(hearing, id, programs, landings).follow(sightings_of(hearing.record, id));
  for (const Landing& landing : landings) {
    if (landing.take->changes.size() > 1) check_salvo(hearing, programs, landing);
  }
}

}  // namespace framelock::drill
