#include "sim/show/change_storm.h"

#include <fmt/core.h>

#include "sim/show/storm_faults.h"

namespace framelock::sim {
namespace {

constexpr Duration kStormLasts = 16s;
/// After the founding, or the end of the last fault.
constexpr Duration kRecoversWithin = 15s;
/// An order for the catalogue and then one for the production each wait for their alarm.
constexpr Duration kOrdersTake = 10s;

constexpr std::array kLastingAlarms{"schedule_", "start_needs_order", "catalogue_down", "show_",
                                    "camera_removed"};

class ChangeStorm {
 public:
  explicit ChangeStorm(std::uint64_t seed) : stage_(seed), plot_(plot_of(seed)) {}

  ChangeStormOutcome play() {
    World& world = stage_.world;
    auto& complaints = stage_.outcome.complaints;
    stage_.every(20ms, 20ms, kForEver, [this] { engineer_.watch(); });
    if (!engineer_.found() || !recover_by(world.now() + kRecoversWithin)) {
      complaints.emplace_back("not founded");
      return stage_.outcome;
    }
    const ShowTime began = world.now();
    const ShowTime ends = began + kStormLasts;
    stage_.every(50ms, 500ms, ends, [this] { operators_.press(); });
    stage_.every(100ms, 2s, ends, [this] { engineer_.change(!is_calm_); });
    if (!is_calm_) begin_faults(ends - 6s);
    world.run_until(ends);
    if (plot_ == Plot::kForcedRemoval) engineer_.remove_in_use(500ms, true);
    world.run_for(1s);
    world.run_until(faults_.over_at());
    if (recover_by(world.now() + kRecoversWithin + (faults_.are_several_disks_bad() ? kOrdersTake : 0s))) {
      // Faults may have followed each other throughout, so that there is no answer to audit.
      if (!stage_.outcome.counts.contains("commands acknowledged")) {
        ++stage_.outcome.counts["late presses"];
        stage_.every(50ms, 200ms, world.now() + 2s, [this] { operators_.press(); });
        world.run_for(4s);
      }
      operators_.audit();
    }

    if (const Node* desk = stage_.node_at(stage_.desks.front())) engineer_.moves().count_spares(desk->show());
    if (is_calm_) check_no_repeats(began);
    std::ranges::copy(stage_.checker.judge(stage_.record, is_calm_), std::back_inserter(complaints));
    for (const std::string& exit : stage_.cluster.exits) complaints.push_back("exit: " + exit);
    stage_.outcome.counts["simulated seconds"] = (world.now() - World::kStart) / 1s;
    return stage_.outcome;
  }

 private:
  static constexpr ShowTime kForEver = ShowTime::max();

  void begin_faults(ShowTime until) {
    faults_.begin_long_death();
    faults_.open_with(plot_);
    stage_.every(500ms, 500ms, kForEver, [this] { faults_.watch(); });
    stage_.every(500ms, 4s, until, [this] { faults_.break_something(); });
    // An impatient engineer does not wait for the third router.
    stage_.every(500ms, 3s, kForEver, [this, is_impatient = stage_.chance.happens(0.3)] {
      if (is_impatient || faults_.are_several_disks_bad())
        engineer_.give_orders(faults_.has_disk_lost_saves());
    });
  }

  /// What keeps the show from being well.
  std::vector<std::string> troubles() const {
    std::vector<std::string> found;
    const Show& show = stage_.checker.newest();
    if (show.proposed) found.emplace_back("a proposal is still open");
    for (const Id id : stage_.nodes) {
      const Node* node = stage_.node_at(id);
      if (node == nullptr || node->show().version != show.version)
        found.push_back(show.name_of(id) + " lacks the newest version");
      if (node != nullptr)
        std::ranges::move(engineer_.moves().unfinished(node->show()), std::back_inserter(found));
      const Status status = stage_.status_of(id);
      for (const Alarm& alarm : status.alarms) {
        const auto is_of_kind = [&](std::string_view kind) { return alarm.kind.starts_with(kind); };
        if (std::ranges::any_of(kLastingAlarms, is_of_kind))
          found.push_back(fmt::format("{} has {} for {}", show.name_of(id), alarm.kind, alarm.subject));
      }
      const auto votes = std::ranges::find(status.metrics, "catalogue_votes", &Metric::name);
      if (votes != status.metrics.end() && votes->value == 0)
        found.push_back(show.name_of(id) + " is not in the catalogue");
    }
    for (const auto& [id, flow] : show.output_flows) {
      const drill::Stream* stream = lookup(stage_.record.streams, drill::StreamKey{id, id_of("a/receiver")});
      if (stream == nullptr || stream->rows.empty() || !stream->rows.back().picture ||
          stream->rows.back().at < stage_.world.now() - 2 * show.rate.period())
        found.push_back(show.name_of(id) + " is off air");
    }
    return found;
  }

  /// Runs until the show has been well for a second.
  bool recover_by(ShowTime limit) {
    for (int looks_well = 0; looks_well < 3;) {
      stage_.world.run_for(500ms);
      const std::vector<std::string> found = troubles();
      looks_well = found.empty() ? looks_well + 1 : 0;
      if (found.empty() || stage_.world.now() < limit) continue;
      for (const std::string& trouble : found) stage_.outcome.complaints.push_back("no recovery: " + trouble);
      return false;
    }
    return true;
  }

  void check_no_repeats(ShowTime from) {
    const Show& show = stage_.checker.newest();
    for (const Id flow : show.outputs.at(id_of("home/out1")).flows()) {
      const auto& rows = stage_.record.streams.at({flow, id_of("a/receiver")}).rows;
      const auto repeat =
          std::ranges::find_if(rows, [&](const drill::Row& row) { return row.at > from && !row.picture; });
      if (repeat != rows.end())
        stage_.outcome.complaints.push_back(
            fmt::format("lost frame: {} of {}", repeat->frame, show.name_of(flow)));
    }
  }

  StormStage stage_;
  Plot plot_;
  bool is_calm_ = plot_ == Plot::kCalm;
  StormOperators operators_{stage_};
  StormEngineer engineer_{stage_, operators_};
  StormFaults faults_{stage_, engineer_};
};

}  // namespace

ChangeStormOutcome play_change_storm(std::uint64_t seed) { return ChangeStorm(seed).play(); }

}  // namespace framelock::sim
