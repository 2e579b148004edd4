#include "drill/operators/script.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "drill/file/dice.h"
#include "drill/plan/lineup.h"

namespace framelock::drill {
namespace {

constexpr Duration kPreviewBefore = 1s;
/// The preview is cleared soon after its take, so that a camera is never fetched for nobody.
constexpr Duration kPreviewAfter = 200ms;

/// Things to choose among, each as likely as its rank makes it.
class Ranking {
 public:
  template <class Things>
  Ranking(const Things& things, double zipf, Dice& dice) {
    for (const auto& [id, thing] : things) ids_.push_back(id);
    dice.shuffle(ids_);
    for (std::size_t rank = 1; rank <= ids_.size(); ++rank) weights_.push_back(std::pow(rank, -zipf));
  }

  std::optional<Id> draw(Dice& dice, const std::function<bool(Id)>& allowed) const {
    std::optional<Id> chosen;
    double total = 0;
    const double mark = dice.share();
    for (std::size_t rank = 0; rank < ids_.size(); ++rank) total += allowed(ids_[rank]) ? weights_[rank] : 0;
    double left = mark * total;
    for (std::size_t rank = 0; rank < ids_.size() && left >= 0; ++rank) {
      if (!allowed(ids_[rank])) continue;
      chosen = ids_[rank];
      left -= weights_[rank];
    }
    return chosen;
  }

 private:
  std::vector<Id> ids_;
  std::vector<double> weights_;
};

class Writer {
 public:
  Writer(const Drill& drill, const Show& show)
      : drill_(drill),
        show_(show),
        tenures_(tenures(drill, show)),
        dice_(drill.seed, "operators"),
        outputs_(show.outputs, drill.operators.zipf, dice_),
        cameras_(show.cameras, drill.operators.zipf, dice_) {}

  Script write() {
    std::vector<Id> desks = drill_.operators.desks;
    if (desks.empty()) {
      std::ranges::copy_if(show_.node_order, std::back_inserter(desks), [&](Id id) {
        const NodeConfig& node = show_.nodes.at(id);
        return node.role == Role::kDesk &&
               std::ranges::count(drill_.events, owner_of(node.name), &Event::site) == 0;
      });
    }
    for (int index = 0; index < drill_.operators.count && !desks.empty(); ++index) {
      script_.operators.push_back({"op" + std::to_string(index + 1), desks[index % desks.size()]});
    }
    if (script_.operators.empty()) return {};
    for (const auto& [at, in_burst] : draw_times()) add_switch(at, in_burst);
    std::ranges::stable_sort(script_.cues, {}, &Cue::at);
    std::vector<std::uint64_t> pressed(script_.operators.size());
    for (Cue& cue : script_.cues) cue.sequence = ++pressed[cue.by];
    return std::move(script_);
  }

 private:
  std::vector<std::pair<Duration, bool>> draw_times() {
    std::vector<std::pair<Duration, bool>> times;
    const auto steady = std::llround(drill_.operators.per_minute * to_seconds(drill_.duration) / 60);
    for (auto left = steady; left > 0; --left) times.emplace_back(dice_.within({0s, drill_.duration}), false);
    for (const Event& event : drill_.events) {
      for (int left = event.switches; left > 0; --left) {
        times.emplace_back(event.at + dice_.within({0s, event.lasts.value_or(0s)}), true);
      }
    }
    std::ranges::sort(times);
    return times;
  }

  void add_switch(Duration at, bool in_burst) {
    const OperatorsSpec& spec = drill_.operators;
    Cue cue{.at = at, .by = dice_.below(script_.operators.size())};
    const bool remote = dice_.happens(spec.remote_share);
    bool previewed = dice_.happens(spec.preview_share) && !in_burst && at >= kPreviewBefore;
    const std::size_t outputs = dice_.happens(spec.salvo_share) ? 2 + dice_.below(3) : 1;
    if (dice_.happens(spec.exact_share)) cue.exact_ahead = dice_.within(spec.exact_ahead);

    auto first = first_output(cue, remote, previewed);
    if (!first && previewed) first = first_output(cue, remote, previewed = false);
    if (!first) return;
    const Production& production = show_.productions.at(show_.outputs.at(*first).production);
    cue.production = production.id;
    for (auto output = first; output && cue.changes.size() < outputs;) {
      cue.changes[*output] = draw_cameras(production, show_.outputs.at(*output), at);
      output = outputs_.draw(dice_, [&](Id id) {
        return show_.outputs.at(id).production == production.id && !cue.changes.contains(id) &&
               is_free(id, at, previewed);
      });
    }
    cue.warm = previewed || !production.carried.empty();
    if (previewed) add_preview(cue);
    script_.cues.push_back(std::move(cue));
  }

  /// An operator whose hub has no output of the kind that was drawn takes one of the other kind.
  std::optional<Id> first_output(const Cue& cue, bool remote, bool previewed) {
    const Id hub = show_.nodes.at(script_.operators[cue.by].desk).site;
    const auto is_kind = [&](Id id) {
      return (show_.productions.at(show_.outputs.at(id).production).hub != hub) == remote;
    };
    const bool any =
        std::ranges::any_of(show_.outputs, [&](const auto& each) { return is_kind(each.first); });
    return outputs_.draw(dice_, [&](Id id) { return is_kind(id) == any && is_free(id, cue.at, previewed); });
  }

  std::vector<Id> draw_cameras(const Production& production, const Output& output, Duration at) {
    std::vector<Id> cameras;
    // What is on air cannot be removed, so they leave alone a camera that goes before their production does.
    const auto stays = [&, end = life_of_production(drill_.events, production.name).high](Id id) {
      return !tenures_.contains(id) || tenures_.at(id).high >= end;
    };
    while (cameras.size() < output.initial.size()) {
      const auto camera = cameras_.draw(dice_, [&](Id id) {
        return std::ranges::count(production.venues, show_.cameras.at(id).venue) > 0 && exists(id, at) &&
               stays(id) && std::ranges::count(cameras, id) == 0;
      });
      cameras.push_back(camera.value_or(output.initial[cameras.size()]));
    }
    return cameras;
  }

  void add_preview(const Cue& take) {
    Cue preview{.at = take.at - kPreviewBefore,
                .by = take.by,
                .preview = true,
                .production = take.production,
                .changes = take.changes};
    script_.cues.push_back(preview);
    preview.at = take.at + kPreviewAfter;
    for (auto& [output, cameras] : preview.changes) {
      cameras.clear();
      preview_free_at_[output] = preview.at + kPreviewAfter;
    }
    script_.cues.push_back(std::move(preview));
  }

  bool exists(Id id, Duration at) const {
    const auto* tenure = lookup(tenures_, id);
    return tenure == nullptr || (tenure->low <= at && at < tenure->high);
  }

  /// An output has one preview, so a second operator's would leave the first one's camera cold.
  bool is_free(Id output, Duration at, bool previewed) const {
    if (!previewed) return exists(output, at);
    const auto* free_at = lookup(preview_free_at_, output);
    return exists(output, at) && exists(output, at - kPreviewBefore) &&
           (free_at == nullptr || *free_at <= at - kPreviewBefore);
  }

  const Drill& drill_;
  const Show& show_;
  std::map<Id, Range<Duration>> tenures_;
  Dice dice_;
  Ranking outputs_;
  Ranking cameras_;
  std::map<Id, Duration> preview_free_at_;
  Script script_;
};

}  // namespace

Switch Script::entry(const Show& show, const Cue& cue, ShowTime now) const {
  Switch entry{.sender = operators[cue.by].name,
               .sequence = cue.sequence,
               .desk = operators[cue.by].desk,
               .pressed = now,
               .changes = cue.changes,
               .warm = cue.warm};
  // Operators lock nothing and name every layer, so the judge may expect each follower to go along.
  for (const auto& [output, cameras] : cue.changes) {
    for (const Id follower : show.outputs.at(output).followers) {
      if (!cue.preview) entry.changes.emplace(follower, cameras);
    }
  }
  if (cue.exact_ahead) {
    entry.exact = show.productions.at(cue.production).first_due_from(show.rate, now + *cue.exact_ahead);
  }
  return entry;
}

Script write_script(const Drill& drill, const Show& show) { return Writer(drill, show).write(); }

FrameNumber last_acceptable(Rate rate, const Production& production, ShowTime pressed, Duration patience) {
  return production.first_due_from(rate, pressed + patience + 1ns) - 1;
}

}  // namespace framelock::drill
