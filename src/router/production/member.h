#pragma once

#include "as_run/log.h"
#include "router/production/adopter.h"
#include "router/production/commands.h"
#include "router/production/era_asker.h"
#include "router/production/fallbacks.h"
#include "router/production/leasing.h"
#include "router/production/saver.h"
#include "router/production/tally_watchers.h"
#include "router/production/watchers.h"
#include "router/production/witnesses.h"

namespace framelock {

/// Joins one production's Member to the router's links, disk, clock and media.
class ProductionMember {
 public:
  ProductionMember(Node& node, CameraOutlook& outlook, schedule::Store& store,
                   schedule::LedgerCarrier& carrier, AsRunLog& log, MonoTime now, Id production);

  /// As in Production.
  std::uint64_t added() const { return added_; }

  void on_show(MonoTime now);
  Usher& usher() { return usher_; }
  AnswerLease& lease() { return lease_; }
  /// It has a seat, and others may have been ordered to take its place.
  bool lacks_lease(MonoTime now) const;
  void on_in_hand(Id from, InHandMessage message);
  void on_submission(MonoTime now, Id from, const Submission& submission);
  void on_view_request(MonoTime now, Id desk, const ViewRequest& inquiry);
  void on_tally_request(MonoTime now, Id gateway, const TallyRequest& request) {
    tally_watchers_.on_request(now, gateway, request);
  }
  void on_era(MonoTime now, Id from, const EraReply& reply) { era_asker_.hear(now, from, reply); }
  void on_testimony(MonoTime now, Id desk, const schedule::Testimony& testimony) {
    witnesses_.hear(now, desk, testimony);
  }
  void on_holder(Id receiver, const HolderMessage& message) { leasing_.lessor().hear(receiver, message); }
  bool on_sightings(MonoTime now, Id from, const SightingsMessage& message) {
    return fallbacks_.on_sightings(now, *production_, from, message);
  }
  void on_outcomes(MonoTime now, std::span<const SendOutcome> outcomes) {
    if (usher_.is_seated()) fallbacks_.review(now, *production_, outcomes, commands_);
    if (has_commands()) note_news();
  }
  /// It has been told something, and must be polled in this turn.
  void note_news() { poll_at_ = MonoTime::min(); }
  bool is_due(MonoTime now) const { return !is_calm_ || now >= poll_at_ || saver_.has_finished(); }
  MonoTime poll_at() const { return poll_at_; }
  /// A slot that it closes gets no further command once it holds `slot_bytes`.
  void poll(MonoTime now, std::size_t slot_bytes);
  std::optional<Adopted> adopted() const { return adopter_.adopted(); }
  bool is_held_up_by_version(MonoTime now) const { return adopter_.is_held_up(now); }
  void add_status(MonoTime now, Status& status) const;

  bool has_commands() const { return !commands_.empty(); }
  bool is_saving() const { return saver_.busy(); }
  /// It stays for one more turn, so that its last words leave.
  bool replaced() const { return turns_replaced_ > 1; }
  const CutList& cut_list() const { return cut_list_; }

 private:
  void keep_other_history(MonoTime now, Buffer ledger);
  void hear_desks(MonoTime now);
  std::string what_it_lacks() const;
  void tell_log_of_lease(MonoTime now);
  /// Why an answer might not be kept, or kNone.
  Reason doubt_of_answers(MonoTime now) const;
  /// Whether to raise `start_needs_order`.
  bool asks_for_order(MonoTime now) const;
  std::string explain_order(MonoTime now) const;
  /// One alarm, if anything keeps this router from airing or voting.
  void add_worst_obstacle(MonoTime now, Status& status) const;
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
  MonoTime began_;
  std::uint64_t added_;
  schedule::Member member_;
  schedule::Store& store_;
  Saver saver_;
  MonoTime poll_at_ = MonoTime::min();
  /// It is on time and has no command, so it waits for nothing but messages, its disk and its own time.
  bool is_calm_ = false;
  Usher usher_{node_, member_, node_.show().rate, Attention::kActive, began_};
  AnswerLease lease_{node_, id_, began_};
  EraAsker era_asker_{node_, store_, member_, usher_, lease_, id_, began_};
  Witnesses witnesses_{node_, member_, usher_, id_};
  Adopter adopter_{node_, member_, id_};
  Leasing leasing_{node_, member_};
  ColdTakes cold_takes_;
  PendingCommands commands_;
  Fallbacks fallbacks_;
  Watchers watchers_;
  TallyWatchers tally_watchers_{node_, id_};
  AsRunLog& log_;

  // From the show file.
  const Production* production_ = nullptr;
  schedule::Hops usual_hops_{};

  Routers seats_{};
  MonoTime now_;  ///< Of the poll that is under way.
  int turns_replaced_ = 0;
  std::size_t slot_bytes_ = 0;                        ///< Likewise.
  FrameNumber settings_offered_ = schedule::kNoTick;  ///< The last tick in which it put a lead or holders.
  Duration lead_peak_{};                              ///< The longest lead wanted since the last review.
  MonoTime next_lead_review_;
  std::uint64_t divergences_ = 0;
  MonoTime diverged_alarm_until_ = MonoTime::min();
  std::uint64_t memory_faults_ = 0;
  MonoTime memory_alarm_until_ = MonoTime::min();
  MonoTime forked_alarm_until_ = MonoTime::min();
  std::string forked_alarm_;

  CutList cut_list_{.outputs = std::make_shared<const std::map<Id, OutputCuts>>()};
  FrameNumber cut_list_changed_ = 0;
  FrameNumber cut_list_expires_ = 0;
  FrameNumber cut_list_ends_ = 0;  ///< The first cut that it leaves out.
};

}  // namespace framelock
