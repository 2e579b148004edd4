// Judges a show whose file keeps changing, from what operators and engineers were told and what aired.
// It knows nothing of the catalogue or of any schedule.
#pragma once

#include <deque>

#include "catalogue/apply_answer.h"
#include "drill/judge/record.h"
#include "schedule/command.h"
#include "show/version.h"

namespace framelock::sim {

class ChangeChecker {
 public:
  /// Approval::by of a file that is forced.
  static constexpr std::string_view kForcedBy = "force";

  /// A take, a booking or a lock of one output.
  struct Pressed {
    Id output{};
    Action action;
    ShowTime at;
    /// The oldest that any of its production's routers may have had. Only later versions can undo it.
    std::uint64_t version = 0;
    std::optional<Answer> answer;
    ShowTime answered = ShowTime::max();

    bool is_acknowledged() const { return answer && answer->result == Result::kAck; }
    bool is_refused() const { return answer && answer->result == Result::kRefused; }
  };
  struct Applied {
    ShowFile file;
    std::optional<ApplyAnswer> answer;
  };

  /// Call it for every version that any node has.
  void see(const Version& version, const ShowPtr& show);
  const Show& newest() const { return *versions_.rbegin()->second.show; }

  /// A line for each broken promise, which begins with its kind.
  std::vector<std::string> judge(const drill::Record& record) const;

  // Nothing moves in these, so an answer can be filled in when it comes.
  std::deque<Pressed> presses;
  std::deque<Applied> applies;

 private:
  struct Seen {
    ShowPtr show;
    Approval approval;
    ShowTime at;
  };
  /// A version has taken a camera or an output away.
  struct Removal {
    Id what{};
    std::uint64_t version = 0;
    ShowTime at;
    bool is_forced = false;
    ShowTime back_at = ShowTime::max();
  };
  using Complaints = std::vector<std::string>;

  std::vector<Removal> removals() const;
  /// Those that the output may show as that frame, after these removals.
  std::set<Id> cameras_allowed(const Output& output, FrameNumber frame,
                               const std::vector<Removal>& removals) const;
  void judge_frames(const drill::Record& record, const std::vector<Removal>& removals,
                    Complaints& complaints) const;
  void judge_removal(const Removal& removal, const std::vector<Removal>& all, Complaints& complaints) const;
  bool is_surely_locked(const Removal& removal, const std::vector<Removal>& others) const;
  void judge_applies(Complaints& complaints) const;

  std::map<std::uint64_t, Seen> versions_;
  std::map<Id, Output> outputs_;  ///< All that there have been.
  Complaints forks_;
};

}  // namespace framelock::sim
