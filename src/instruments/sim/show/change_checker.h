// Judges a show whose file keeps changing, from what operators and engineers were told and what aired.
// It knows nothing of the catalogue or of any schedule.
#pragma once

#include <deque>

#include "catalogue/apply_answer.h"
#include "drill/judge/record.h"
#include "schedule/command.h"
#include "show/changes/version.h"

namespace framelock::sim {

/// Each output has one layer, and at most one sound level.
class ChangeChecker {
 public:
  /// Approval::by of a file that is forced begins with this.
  static constexpr std::string_view kForcedBy = "force";

  /// A lock of one output, or a take or booking of one of its levels.
  struct Pressed {
    Id output{};
    Action action;
    ShowTime at;
    std::optional<Answer> answer;
    ShowTime answered = ShowTime::max();

    bool is_acknowledged() const { return answer && answer->result == Result::kAck; }
    bool is_refused() const { return answer && answer->result == Result::kRefused; }
  };
  struct Applied {
    ShowFile file;
    std::optional<ApplyAnswer> answer;
    ShowTime answered = ShowTime::max();
  };
  /// A start that was ordered on disks that had lost saves.
  struct LossyOrder {
    Id production{};
    ShowTime at;
  };
  struct Held {
    bool is_locked = false;
    FrameNumber from = 0;  ///< All the cuts from this frame on are listed.
    std::set<FrameNumber> cuts;
  };

  /// Call it for every version that any node has.
  void see(const Version& version, const ShowPtr& show);
  const Show& newest() const { return *versions_.rbegin()->second.show; }

  /// A line for each broken promise, which begins with its kind. After a fault, the frame that an apply was
  /// told may be later than the file's first.
  std::vector<std::string> judge(const drill::Record& record, bool had_no_fault);

  // Nothing moves in these two, so an answer can be filled in when it comes.
  std::deque<Pressed> presses;
  std::deque<Applied> applies;
  std::vector<LossyOrder> lossy_orders;
  std::map<Id, Held> held_at_end;  ///< By output.

 private:
  struct Seen {
    ShowPtr show;
    Approval approval;
    Digest digest{};
    ShowTime at;
  };
  /// A version has taken away a source or an output, or has made a sound level another.
  struct Removal {
    Id what{};
    std::uint64_t version = 0;
    ShowTime at;
    bool is_forced = false;
    ShowTime back_at = ShowTime::max();
  };
  using Complaints = std::vector<std::string>;

  void find_removals();
  /// By when an engineer had been told that the production had reached that version.
  ShowTime adopted_by(Id production, std::uint64_t version) const;
  bool may_undo(const Removal& removal, const Pressed& press) const;
  /// By anything that was done before that time.
  bool may_be_undone(const Pressed& press, ShowTime before) const;
  /// Whether the frame is of a production that has left the show since the press, and come back.
  bool is_forgotten(const Pressed& press, FrameNumber frame) const;
  /// What a level may hold at that frame, as things stood at that time.
  std::set<Id> sources_allowed(const Output& output, std::size_t level, FrameNumber frame,
                               ShowTime time) const;
  /// The versions by whose settings that frame may have been made.
  std::vector<const Show*> shows_allowed(Id production, const drill::Row& row) const;
  std::set<Id> sounds_allowed(const Output& output, const drill::Row& row) const;
  /// Whether an output must be locked, or unlocked, as things stood at `time`, by a command that was answered
  /// before `answered_by`.
  bool is_surely(bool locked, Id output, ShowTime time, ShowTime answered_by) const;

  void judge_frames(const drill::Record& record, Complaints& complaints) const;
  void judge_removal(const Removal& removal, Complaints& complaints) const;
  void judge_end(Complaints& complaints) const;
  void judge_applies(Complaints& complaints) const;

  std::map<std::uint64_t, Seen> versions_;
  std::map<Id, Output> outputs_;  ///< All that there have been.
  Complaints forks_;
  std::vector<Removal> removals_;
  bool had_no_fault_ = false;
};

}  // namespace framelock::sim
