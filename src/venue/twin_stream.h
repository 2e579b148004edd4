// The rules by which twin gateways share one RTP stream (docs/twin-gateways.md).
#pragma once

#include <mutex>

#include "media/subscription.h"
#include "show/show.h"
#include "venue/twin_numberer.h"
#include "venue/twin_tally.h"

namespace framelock {

/// What the routers have said of a gateway's twin, apart from its streams.
struct TwinStanding {
  bool is_alone = true;  ///< It has no twin, or the routers do not yet know of one.
  bool is_first = true;
  ShowTime routers_said;
  ShowTime twin_said;
  bool is_gone = false;    ///< No router hears it tell the time.
  bool is_ailing = false;  ///< Most routers hear it far worse than they do this gateway.
};

/// One twin leads the stream, and decides its timing from the quicker of their arrivals. The other sends too
/// if it has the same packets, and stands by if not. It takes the lead when that would lose fewer frames.
class TwinStream final : public Pairing {
 public:
  /// A gateway sends nothing once it has had no news for this long, since the lead may have passed. By then
  /// it has no subscriptions either.
  static constexpr Duration kNewsLife = kSubscriptionLapse;
  static_assert(2 * kNewsLife <= TwinNumberer::kCallOffNotice);
  /// A stream has ended when nothing has come of it for this long.
  static constexpr Duration kStreamLife = 400ms;
  /// Long enough for a word to reach the twin by way of a router.
  static constexpr Duration kTimeToHear = 300ms;
  /// A new stream is left to the first gateway for this long.
  static constexpr Duration kFirstsTurn = 1s;
  /// The lead's timing holds for this long after it spoke, since it gives notice of any change.
  static constexpr Duration kTimingLife = TwinNumberer::kSlipNotice - 500ms;
  /// Cues may be far apart, so a cadence for data outlasts its stream by this much. A clock that is 100 ppm
  /// out drifts 6 ms in that time.
  static constexpr Duration kCueCadenceLife = 60s;

  TwinStream(Rate rate, Essence essence) : rate_(rate), essence_(essence) {}

  /// `twins` is null if the twin does not have the stream.
  void hear(const TwinStanding& standing, const TwinReport* twins);
  /// Empty if the stream has ended. Between cues it has only their cadence, and whether it will lead the
  /// next.
  std::optional<TwinReport> report(ShowTime now) const;
  /// Whether the twin cannot be counted on for its part of each frame.
  bool twin_falls_short() const;
  /// Whether frames have been left to the twin for longer than it takes to agree.
  bool stands_by(ShowTime now) const;

  std::optional<FrameNumber> number(const Sighting& sighting) override;
  std::optional<Cadence> twins_cadence() const override;
  Guidance guide(const Sighting& sighting) override;
  void steer_by(const Course* course) override;
  bool admit(ShowTime now, std::uint32_t ssrc, FrameNumber frame, Bytes bytes) override;

 private:
  /// All that is forgotten when the stream ends.
  struct Run {
    ShowTime began;
    ShowTime sent_at;
    TwinNumberer numberer;
    LeadTerm term;
    bool leads = false;
    FrameNumber led_until = 0;  ///< After it has lost the lead.
    bool is_in_step = true;     ///< The frame in hand is made under the lead's timing.
    std::optional<ClockTie> tie;
    bool twin_is_late = false;
    Course course;
  };

  void see(ShowTime now, std::uint32_t ssrc, bool is_free);
  void settle_lead(ShowTime now, bool is_free);
  void claim(ShowTime now, Duration notice);
  void hear_cue_cadence(const Cadence& twins);
  std::optional<Cadence> cue_cadence_for(const Sighting& sighting) const;
  bool has_cue_cadence(ShowTime now) const;
  bool leads_next_cue(ShowTime now) const;
  std::optional<ClockTie> quicker_tie(const Sighting& sighting);
  ShowTime captured_by(const ClockTie& tie, std::uint32_t timestamp) const;
  const TwinReport* leads_report(ShowTime now) const;
  bool has_news(ShowTime now) const;
  bool has_same_packets() const;

  const Rate rate_;
  const Essence essence_;
  mutable std::mutex mutex_;

  TwinStanding standing_;
  std::optional<TwinReport> twins_;
  // These outlast the twin's report, since the stream may end here a little later.
  std::optional<std::uint32_t> twins_ssrc_;
  std::optional<ClockTie> twins_tie_;
  ShowTime twins_tie_said_;
  /// The twin's SSRC, when that was last this gateway's too.
  std::optional<std::uint32_t> shared_ssrc_;
  /// When the first packet came that the twin has not reported on. Cues that are far apart are each a run.
  std::optional<ShowTime> unreported_since_;
  /// Of data: the latest that either twin has decided on.
  std::optional<Cadence> cue_cadence_;
  bool twin_leads_next_cue_ = false;

  ShowTime seen_at_;
  std::uint32_t ssrc_ = 0;
  std::uint32_t revision_ = 0;
  TwinTally tally_{rate_};
  Run run_{.numberer = TwinNumberer(rate_, essence_)};
};

}  // namespace framelock
