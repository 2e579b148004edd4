// Check 1, and the count of repeats.
#include <algorithm>

#include "drill/judge/hearing.h"
#include "drill/judge/stints.h"

namespace framelock::drill {
namespace {

constexpr Duration kMaxLocalWindow = 15ms;
constexpr Duration kMaxWindowBeyondPath = 60ms;

Duration window_limit(const Show& show, const std::vector<Stint>& stints, Id receiver) {
  const Id site = show.nodes.at(receiver).site;
  Duration limit = kMaxLocalWindow;
  for (const auto& [from, times] : times_by_hub(stints)) {
    if (from != site) limit = std::max(limit, show.usual_delay(from, site) + kMaxWindowBeyondPath);
  }
  return limit;
}

/// Walks through what one receiver, or a pair of twins, handed on of one output.
class Viewer {
 public:
  Viewer(Hearing& hearing, const Output& output, const Delivery& delivery)
      : hearing_(hearing),
        verdict_(hearing.verdict),
        finding_(verdict_.checks[kPlayout]),
        key_{output.id, delivery.receiver},
        receivers_(hearing.show.nodes.at(delivery.receiver).with_twin()),
        window_(delivery.window),
        frames_(judged_frames(hearing.show, hearing.terms, output, window_)),
        allowance_(hearing, delivery.receiver) {}

  void watch() {
    std::map<FrameNumber, Seen> merged;
    for (const Id receiver : receivers_) watch_leg({key_.output, receiver}, merged);
    FrameNumber next = frames_.low;
    for (const auto& [frame, seen] : merged) {
      skip(next, frame);
      next = frame + 1;
      verdict_.pictures += seen.row->picture ? 1 : 0;
      if (seen.row->picture) {
        last_picture_ = frame;
        continue;
      }
      check_repeat(*seen.row);
      if (!seen.stalled) count_repeat(frame, seen.row->at);
    }
    skip(next, frames_.high + 1);
    end_run();
  }

 private:
  struct Seen {
    const Row* row = nullptr;
    bool stalled = false;
  };

  void watch_leg(const StreamKey& leg, std::map<FrameNumber, Seen>& merged) {
    FrameNumber next = frames_.low;
    std::vector<Duration> playouts;
    // A twin's lateness must not use up what excuses the pair's gaps.
    Allowance own(hearing_, leg.receiver);
    for (const Row& row : hearing_.stream(leg).rows) {
      ++finding_.checked;
      if (row.frame < next || row.frame > frames_.high) {
        finding_.fail("{} was handed on twice or out of order: frame {} was next",
                      hearing_.place(leg, row.frame), next);
        continue;
      }
      next = row.frame + 1;
      playouts.push_back(row.at - hearing_.show.rate.capture(row.frame));
      const Seen seen{&row, check_time(leg, row, receivers_.size() > 1 ? own : allowance_)};
      Seen& first = merged.try_emplace(row.frame, seen).first->second;
      compare_legs(*first.row, row);
      if (row.picture && !first.row->picture) first = seen;
    }
    verdict_.playout[leg] = Spread::of(std::move(playouts)).p50;
  }

  void compare_legs(const Row& one, const Row& other) {
    if (one.picture != other.picture) {
      finding_.fail("{} was a picture at one twin and a repeat at the other", place(one.frame));
    } else if (one.print.age != other.print.age) {
      finding_.fail("{} repeats {} at one twin and {} at the other", place(one.frame), repeated(one),
                    repeated(other));
    } else if (one.print.bytes != other.print.bytes) {
      finding_.fail("{} has other bytes at one twin than at the other", place(one.frame));
    } else if (one.print.numbering != other.print.numbering) {
      finding_.fail("{} has other sequence numbers at one twin than at the other", place(one.frame));
    }
  }

  /// A twin that missed the last picture must not take the viewer back to an earlier one.
  void check_repeat(const Row& row) {
    if (row.print.age == 0 || row.frame - row.print.age >= last_picture_) return;
    finding_.fail("{} goes back to {}, after the picture of frame {}", place(row.frame), repeated(row),
                  last_picture_);
  }

  static std::string repeated(const Row& row) {
    return row.print.age == 0 ? "black" : fmt::format("frame {}", row.frame - row.print.age);
  }

  /// An event is one fault, except that each twin that it names is a fault of its own. A dark camera is
  /// none here, since one twin owes its repeats whatever ails the other.
  std::int64_t faults_in_force(Span on_its_way) const {
    std::int64_t faults = 0;
    for (const Incident& incident : hearing_.terms.incidents) {
      if (!incident.is_fault() || !incident.span.overlaps(on_its_way)) continue;
      if (incident.kind == EventKind::kCameraOff) continue;
      const auto twins = std::ranges::count_if(
          receivers_, [&](Id twin) { return std::ranges::count(incident.subjects, twin) > 0; });
      faults += twins + (twins == 0 || twins < std::ssize(incident.subjects) ? 1 : 0);
    }
    return faults;
  }

  std::string place(FrameNumber frame) const { return hearing_.place(key_, frame); }
  ShowTime playout(FrameNumber frame) const { return hearing_.due(key_.output, frame) + window_; }
  Span way(FrameNumber frame, ShowTime handed_on) const {
    return {hearing_.show.rate.capture(frame), handed_on};
  }

  void skip(FrameNumber first, FrameNumber end) {
    std::optional<FrameNumber> first_missing;
    std::int64_t missing = 0;
    for (FrameNumber frame = first; frame < end; ++frame) {
      const Span on_its_way = way(frame, playout(frame));
      if (receiver_excused(on_its_way)) continue;
      if (receivers_.size() > 1 && faults_in_force(on_its_way) >= 2) {
        count_repeat(frame, playout(frame));
        continue;
      }
      if (allowance_.stalled(on_its_way)) {
        ++verdict_.stalled_frames;
        continue;
      }
      first_missing = first_missing.value_or(frame);
      ++missing;
    }
    if (first_missing)
      finding_.fail("{} was never handed on ({} missing there){}", place(*first_missing), missing,
                    spent_stall(*first_missing));
  }

  /// Returns whether the frame was late, and excused for it.
  bool check_time(const StreamKey& leg, const Row& row, Allowance& allowance) {
    const Duration off = row.at - playout(row.frame);
    if (std::chrono::abs(off) <=
        FrameTimeline::playout_tolerance(hearing_.show.rate) + hearing_.terms.clock_tolerance)
      return false;
    if (off > 0ms && allowance.caught(way(row.frame, row.at))) {
      ++verdict_.stalled_frames;
      return true;
    }
    finding_.fail("{} was handed on {:+.2f} ms from its time", hearing_.place(leg, row.frame), to_ms(off));
    return false;
  }

  void count_repeat(FrameNumber frame, ShowTime at) {
    const Span on_its_way = way(frame, at);
    if (receiver_excused(on_its_way) || schedule_excused(frame, on_its_way)) {
      ++verdict_.excused_repeats;
    } else if (allowance_.stalled(on_its_way)) {
      ++verdict_.stalled_frames;
    } else {
      ++verdict_.repeats;
      if (run_ && run_->high + 1 != frame) end_run();
      run_ = {run_ ? run_->low : frame, frame};
    }
  }

  void end_run() {
    if (run_ && verdict_.repeat_runs.size() < Finding::kMaxExamples) {
      verdict_.repeat_runs.push_back(fmt::format(
          "{}: {} repeated, on {}{}", place(run_->low), run_->high - run_->low + 1,
          hearing_.name_list(hearing_.acked.at(key_.output, run_->low).cameras), spent_stall(run_->low)));
    }
    run_.reset();
  }

  /// It excuses nothing more, but it tells where to look.
  std::string spent_stall(FrameNumber frame) const {
    Duration longest{};
    for (const Span& stall : hearing_.record.stalls) {
      if (stall.overlaps(way(frame, playout(frame)))) longest = std::max(longest, stall.end - stall.begin);
    }
    return longest == 0ms ? "" : fmt::format(", beyond what a stall of {:.0f} ms excuses", to_ms(longest));
  }

  bool receiver_excused(Span on_its_way) const {
    return std::ranges::any_of(hearing_.terms.incidents, [&](const Incident& incident) {
      return std::ranges::find_first_of(incident.excuses, receivers_) != incident.excuses.end() &&
             incident.with_recovery().overlaps(on_its_way);
    });
  }

  bool schedule_excused(FrameNumber frame, Span on_its_way) const {
    return std::ranges::any_of(hearing_.terms.incidents, [&](const Incident& incident) {
      return !incident.excuses.empty() && incident.with_recovery().overlaps(on_its_way) &&
             hearing_.names_schedule(incident, key_.output, frame);
    });
  }

  const Hearing& hearing_;
  Verdict& verdict_;
  Finding& finding_;
  StreamKey key_;
  std::vector<Id> receivers_;
  Duration window_;
  Range<FrameNumber> frames_;
  Allowance allowance_;
  FrameNumber last_picture_ = 0;
  std::optional<Range<FrameNumber>> run_;
};

}  // namespace

void check_playout(Hearing& hearing) {
  const Show& show = hearing.show;
  for (const auto& [id, output] : show.outputs) {
    const std::vector<Stint> stints = stints_of(show, hearing.terms, output);
    for (const Delivery& delivery : output.deliveries) {
      if (const Duration limit = window_limit(show, stints, delivery.receiver); delivery.window > limit) {
        hearing.verdict.checks[kPlayout].fail("{} at {} has a window of {:.1f} ms, and may have {:.1f}",
                                              output.name, show.name_of(delivery.receiver),
                                              to_ms(delivery.window), to_ms(limit));
      }
      if (!show.nodes.at(delivery.receiver).is_second_twin) Viewer(hearing, output, delivery).watch();
    }
  }
}

}  // namespace framelock::drill
