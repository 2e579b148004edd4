#pragma once

#include "router/as_run_log.h"
#include "router/production/camera_use.h"
#include "router/production/commands.h"
#include "router/production/fallbacks.h"
#include "router/production/leasing.h"
#include "router/production/leaving_sources.h"
#include "router/production/losses.h"
#include "router/production/saver.h"
#include "router/production/tally_watchers.h"
#include "router/production/watchers.h"

namespace framelock {

/// Joins one production's Member to the router's links, disk, clock and media.
class ProductionMember {
 public:
  ProductionMember(Node& node, CameraOutlook& outlook, schedule::Store& store, AsRunLog& log, MonoTime now,
                   Id production, int place);

  /// This router's index among the production's three.
  int place() const { return place_; }

  void on_show();
  /// False if the sender is not one of the production's other routers.
  bool on_report(MonoTime now, Id from, const schedule::Report& report);
  bool on_in_hand(Id from, InHandMessage message);
  void on_submission(MonoTime now, Id from, const Submission& submission);
  void on_view_request(MonoTime now, Id desk, const ViewRequest& inquiry);
  void on_tally_request(MonoTime now, Id gateway, const TallyRequest& request) {
    tally_watchers_.on_request(now, gateway, request);
  }
  void on_holder(Id receiver, const HolderMessage& message) { leasing_.lessor().hear(receiver, message); }
  bool on_sightings(MonoTime now, Id from, const SightingsMessage& message) {
    return fallbacks_.on_sightings(now, *production_, from, message);
  }
  void on_outcomes(MonoTime now, std::span<const SendOutcome> outcomes) {
    fallbacks_.review(now, *production_, outcomes, commands_);
  }
  /// A slot that it closes gets no further command once it holds `slot_bytes`.
  MonoTime poll(MonoTime now, std::size_t slot_bytes, bool may_cold_start);
  /// Adds this production, if its schedule is running or the query names a source.
  void add_camera_use(MonoTime now, const CameraUseQuery& query, CameraUses& uses) const;
  void let_go(Id asker, CameraUseQuery query, MonoTime until) {
    leaving_sources_.let_go(asker, std::move(query), until);
  }
  void add_status(MonoTime now, Status& status) const;

  bool has_commands() const { return !commands_.empty(); }
  bool replaced() const { return member_.replaced(); }
  const CutList& cut_list() const { return cut_list_; }

 private:
  schedule::Life life_of(const schedule::Store& store, MonoTime now);
  /// The first frame that has yet to air.
  FrameNumber to_come(const ScheduleState& state) const;
  void log_removed_outputs() const;
  void measure_delays(MonoTime now);
  Duration lead() const;
  FrameNumber leaving(MonoTime time) const;
  bool is_ahead(MonoTime now) const;
  bool on_time(MonoTime now) const;
  CommandBatch batch_for(FrameNumber tick);
  std::optional<Duration> better_lead();
  void update_cut_list(bool standby_changed);

  Node& node_;
  const CameraOutlook& outlook_;
  Id id_;
  int place_;
  MonoTime began_;
  schedule::Member member_;
  Saver saver_;
  Losses losses_;
  std::string loss_;                  ///< What they said of the last state that it could have joined with.
  bool has_accepted_losses_ = false;  ///< Of this file, in this stay.
  Leasing leasing_{node_, member_};
  ColdTakes cold_takes_;
  PendingCommands commands_;
  LeavingSources leaving_sources_;
  Fallbacks fallbacks_;
  Watchers watchers_;
  TallyWatchers tally_watchers_{node_, id_};
  AsRunLog& log_;

  // From the show file.
  const Production* production_ = nullptr;
  Changes outputs_;
  std::map<Id, std::string> output_names_;
  schedule::Hops usual_hops_{};

  schedule::PerMember<schedule::Hop> links_;
  MonoTime now_;                ///< Of the poll that is under way.
  std::size_t slot_bytes_ = 0;  ///< Likewise.
  FrameNumber settings_offered_ =
      schedule::kNoTick;  ///< The last tick in which it put a lead or a declaration.
  Duration lead_peak_{};  ///< The longest lead wanted since the last review.
  MonoTime next_lead_review_;
  std::uint64_t divergences_ = 0;
  MonoTime diverged_alarm_until_ = MonoTime::min();

  CutList cut_list_{.outputs = std::make_shared<const std::map<Id, OutputCuts>>()};
  FrameNumber cut_list_changed_ = 0;
  FrameNumber cut_list_expires_ = 0;
  FrameNumber cut_list_ends_ = 0;  ///< The first cut that it leaves out.
};

}  // namespace framelock
