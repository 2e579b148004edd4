// What the checks share. Only they include this.
#pragma once

#include "drill/judge/as_acked.h"
#include "drill/judge/terms.h"
#include "drill/judge/verdict.h"

namespace framelock::drill {

struct Hearing {
  const Show& show;
  const Terms& terms;
  const Record& record;
  const AsAcked acked;
  Verdict verdict;

  const Production& production_of(Id output) const {
    return show.productions.at(show.outputs.at(output).production);
  }
  ShowTime due(Id output, FrameNumber frame) const { return production_of(output).due(show.rate, frame); }
  /// The rows of a stream, which may never have had any.
  const Stream& stream(const StreamKey& key) const;

  /// Whether an incident's excuses cover these cameras on this output. They cover a cascade if they cover
  /// what it shows at that frame, or all the receivers that send it on.
  bool names(const Incident& incident, Id output, std::span<const Id> cameras, FrameNumber frame) const;
  /// The same for what the schedule has there. An unanswered switch that may be in force counts as well.
  bool names_schedule(const Incident& incident, Id output, FrameNumber frame) const;

  /// Such as "world/out1 frame 89955000123 (12.46 s) at london/receiver from paris/r1".
  std::string place(const StreamKey& key, FrameNumber frame) const;
  std::string name_list(std::span<const Id> ids) const;
  double seconds_in(ShowTime time) const { return to_seconds(time - terms.judged.begin); }
};

/// The frames of an output that are judged, where they are handed on `window` after they are due.
Range<FrameNumber> judged_frames(const Show& show, const Terms& terms, const Output& output, Duration window);

/// What the machine's stalls, and a pause of the stream's own node, may excuse on one stream.
class Allowance {
 public:
  Allowance(const Hearing& hearing, Id node);

  /// Uses up one frame's worth of a stall that fell while the frame was on its way, if any is left.
  bool stalled(Span on_its_way);
  /// The same for a frame that went out late, which a pause too may have caught.
  bool caught(Span on_its_way);

 private:
  struct Credit {
    Span span;
    std::int64_t frames = 0;
  };
  static bool spend(std::vector<Credit>& credits, Span on_its_way);

  std::vector<Credit> stalls_;
  std::vector<Credit> pauses_;
};

/// Gives each copy the time at which it left its router. A copy with no such time fails.
void join_departures(const Show& show, const Terms& terms, Record& record, Verdict& verdict);

void check_playout(Hearing& hearing);
void check_instants(Hearing& hearing);
void mark_withdrawals(const AsAcked& acked, Record& record);
void check_cameras(Hearing& hearing);
/// `sound` has the streams of the sound levels.
void check_fallbacks(Hearing& hearing, const Record& sound);
void check_missing_fallbacks(Hearing& hearing);
void check_shares(Hearing& hearing, const Output& output, const Delivery& delivery);
void check_departures(Hearing& hearing);
void check_answers(Hearing& hearing);
void check_expectations(Hearing& hearing);
void check_carried(Hearing& hearing);

}  // namespace framelock::drill
