// Brings other routers to a schedule's seats, a production's or the catalogue's (docs/moves.md). A claim is
// safe whenever it is made. This decides when one costs no frame and leaves no log behind.
#pragma once

#include "router/seat_calls.h"
#include "schedule/member.h"
#include "show/placing/seats.h"

namespace framelock {

/// The latest era that all the production's receivers know of, or 0. One that lies can darken only itself.
std::uint64_t era_played_by_all(Node& node, const Production& production);

/// One member's dealings with the seats: it tells the member who may come, and the node who has come.
class Usher {
 public:
  /// `attention` is for the links between the routers that have the seats.
  Usher(Node& node, schedule::Member& member, Rate rate, Attention attention, MonoTime now)
      : node_(node),
        member_(member),
        rate_(rate),
        attention_(attention),
        began_(now),
        quorum_at_(now),
        unsettled_at_(now) {}

  /// `production` must last until the next call.
  void on_show(MonoTime now, const Production& production);
  /// Passes it on to the member.
  void on_report(MonoTime now, Id from, const schedule::Report& report);
  void on_answer(MonoTime now, Id from, SeatAnswer answer);
  /// For the member's next poll, but for the lead. `what_it_lacks` says what this router must have before
  /// another may leave, or nothing.
  schedule::Conditions conditions(MonoTime now, const std::function<std::string()>& what_it_lacks);
  /// Call it after that poll, and before its save is begun, so that no disk has newer seats than its node
  /// knows.
  void announce(MonoTime now);
  void offer(CommandBatch& batch) const;
  void add_status(MonoTime now, Status& status) const;

  /// As far as the node knows.
  bool is_seated() const { return is_among(production_->routers, node_.self().id); }
  /// Whether ticks are being committed, here or at a router that it hears.
  bool is_running(MonoTime now) const { return ran_at_ > now - 1s - 2 * rate_.period(); }
  /// It may be so though the node knows of other seats, until the two generations have met.
  bool has_joined() const { return member_.joined(); }
  bool holds_backup() const { return member_.holds_backup(); }
  MonoTime ran_at() const { return ran_at_; }
  /// Two of the seats' routers have long been out of reach, and the file wants others that are here.
  bool is_stranded(MonoTime now) const;
  /// Those of the seats' routers.
  std::vector<Id> out_of_reach(MonoTime now) const;
  /// The receivers have played a later era than its disk has, and no router runs that. Only an order can
  /// help.
  bool is_outdated(MonoTime now) const;
  /// All its receivers, or all the gateways that it reaches, know of a later era on other routers. What it
  /// acknowledged now would be lost.
  bool is_superseded(MonoTime now) const;
  /// All its receivers, or all the gateways that it reaches, hold a later version than this router runs.
  bool is_behind_media_peers(MonoTime now) const;
  /// The latest of this production's eras that a gateway or a receiver knows of. An order must outrank it.
  std::uint64_t era_at_media_peers() const;

 private:
  /// A router that may be given a seat.
  struct Candidate {
    MonoTime well_since = kNever;
    MonoTime answered = MonoTime::min();
    SeatAnswer answer;
  };
  struct Heard {
    MonoTime at;
    std::optional<FrameNumber> next;  ///< If it was in a generation.
    bool is_disk_stuck = false;
  };

  bool do_media_peers_agree(MonoTime now, const std::function<bool(Id)>& says_so) const;
  bool lacks_two_seats(MonoTime now) const;
  bool is_here(MonoTime now, Id router) const;
  bool may_start(MonoTime now) const;
  void tell_node(MonoTime now, Seating seating);
  std::vector<Id> routers_to_come() const;
  void review(MonoTime now, const std::function<std::string()>& what_it_lacks);
  void look_for_starters(MonoTime now);
  void call_wanted(MonoTime now, std::span<const Id> wanted, const std::string& wait);
  void call_spares(MonoTime now, Id dead, Duration silence);
  Duration silence_of(MonoTime now, Id router) const;
  // These are empty if there is nothing to wait for.
  std::string what_a_move_awaits(MonoTime now) const;
  std::string why_unwell(MonoTime now, Id router) const;
  std::string why_unready(MonoTime now, Id router);

  Node& node_;
  schedule::Member& member_;
  Rate rate_;
  Attention attention_;
  const Production* production_ = nullptr;
  std::set<Id> media_peers_;  ///< Its gateways and receivers.
  std::vector<Id> carriers_;  ///< Other routers that make its outputs by the voters' lists.
  Routers wanted_{};
  MonoTime windows_ready_at_;  ///< Receivers have had the time to lengthen theirs for the wanted routers.
  schedule::Hops usual_hops_{};
  schedule::PerMember<schedule::Hop> links_;

  std::map<Id, Heard> heard_;
  FrameNumber committed_ = schedule::kNoTick;
  MonoTime ran_at_ = MonoTime::min();
  MonoTime began_;
  MonoTime quorum_at_;  ///< When two of the seats' routers were last in reach.
  Seating announced_;
  std::uint64_t announced_joins_ = 0;
  MonoTime disputed_since_ = kNever;  ///< Since when the node has known of other seats than the member's.
  MonoTime unsettled_at_;  ///< When a seat last changed hands, or this router was out of the schedule.

  MonoTime review_at_ = MonoTime::min();
  std::map<Id, Candidate> candidates_;
  std::vector<Id> ready_;
  std::string wait_;  ///< Why the next move is not being made.
  MonoTime waits_since_ = kNever;
};

}  // namespace framelock
