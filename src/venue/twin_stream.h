// The rules by which twin gateways share one RTP stream (docs/twin-gateways.md).
#pragma once

#include <memory>
#include <mutex>

#include "show/show.h"
#include "venue/gateway_tables.h"
#include "venue/twin_tally.h"

namespace framelock {

/// One twin leads the stream, and decides its timing from the quicker of their arrivals. The other sends too
/// if it has the same packets, and stands by if not. It takes the lead when that would lose fewer frames.
class TwinStream final : public Pairing {
 public:
  /// A stream has ended when nothing has come of it for this long.
  static constexpr Duration kStreamLife = 400ms;
  /// Long enough for a word to reach the twin by way of a router.
  static constexpr Duration kTimeToHear = 300ms;
  /// A new stream is left to the first gateway for this long.
  static constexpr Duration kFirstsTurn = 1s;

  /// For a gateway with no twin, and no other stream.
  TwinStream(Rate rate, Essence essence)
      : TwinStream(rate, essence, Id{1}, std::make_shared<GatewayTables>(rate)) {}
  TwinStream(Rate rate, Essence essence, Id flow, std::shared_ptr<GatewayTables> tables);
  TwinStream(const TwinStream&) = delete;
  TwinStream& operator=(const TwinStream&) = delete;
  ~TwinStream() override;

  /// `twins` is null if the twin does not have the stream.
  void hear(const TwinStanding& standing, const TwinReport* twins);
  /// Empty if the stream has ended. It lacks the table.
  std::optional<TwinReport> report(ShowTime now) const;
  /// Unlike the rest, they are told even when the stream has ended.
  void add_senders_to(std::map<Id, TwinReport>& reports) const;
  /// Whether the twin cannot be counted on for its part of each frame.
  bool twin_falls_short() const;
  /// Whether frames have been left to the twin for longer than it takes to agree.
  bool stands_by(ShowTime now) const;

  Placement place(const Sighting& sighting) override;
  void goes_with(Id picture, std::uint32_t lead) override { tables_->pair(flow_, picture, lead); }
  void forget_time() override { tables_->forget(flow_); }
  Guidance guide(const Sighting& sighting) override;
  void steer_by(const Course* course) override;
  void tell_twin(SenderChoice choice) override;
  TwinsWord word_on(ShowTime now, const Address& sender) const override;
  bool has_twin() const override;
  bool admit(ShowTime now, std::uint32_t ssrc, FrameNumber frame, const Pieces& bytes) override;

 private:
  /// All that is forgotten when the stream ends.
  struct Run {
    ShowTime began;
    ShowTime sent_at;
    LeadTerm term;
    bool leads = false;
    FrameNumber led_until = 0;  ///< After it has lost the lead.
    bool is_in_step = true;     ///< The sound in hand is made under the lead's timing.
    bool is_by_arrival = false;
    std::optional<Sighting> latest;
    std::optional<ClockTie> tie;
    bool twin_is_late = false;
    bool is_late = false;
    Course course;
  };

  void see(ShowTime now, std::uint32_t ssrc, bool is_free);
  void settle_lead(ShowTime now, bool is_free);
  void claim(ShowTime now, Duration notice);
  TableRights rights() const;
  std::optional<ClockTie> quicker_tie(const Sighting& sighting);
  ShowTime captured_by(const ClockTie& tie, std::uint32_t timestamp) const;
  const TwinReport* leads_report(ShowTime now) const;
  bool has_same_packets() const;

  const Rate rate_;
  const Essence essence_;
  const Id flow_;
  const std::shared_ptr<GatewayTables> tables_;
  mutable std::mutex mutex_;

  TwinStanding standing_;
  std::optional<TwinReport> twins_;
  // These outlast the twin's report, since the stream may end here a little later.
  std::optional<std::uint32_t> twins_ssrc_;
  std::optional<ClockTie> twins_tie_;
  ShowTime twins_tie_said_;
  SenderChoice twins_senders_;
  /// The twin's SSRC, when that was last this gateway's too.
  std::optional<std::uint32_t> shared_ssrc_;
  /// When the first packet came that the twin has not reported on. Cues that are far apart are each a run.
  std::optional<ShowTime> unreported_since_;

  ShowTime seen_at_;
  std::uint32_t ssrc_ = 0;
  std::uint32_t revision_ = 0;
  SenderChoice senders_;
  std::uint32_t senders_revision_ = 0;
  TwinTally tally_{rate_};
  Run run_;
};

}  // namespace framelock
