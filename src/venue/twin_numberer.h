// Makes twin gateways give each picture of a real camera the same frame number (docs/twin-gateways.md).
#pragma once

#include "show/show.h"
#include "venue/pairing.h"
#include "venue/stamp_spread.h"

namespace framelock {

/// A camera that lies between two frames could go to either, and each twin's own guess may differ for
/// minutes. So the lead decides, and the other copies its cadence.
class TwinNumberer {
 public:
  /// A slip is announced this far ahead. By then the twin has heard of it, or has stopped sending.
  static constexpr Duration kSlipNotice = 3s;
  /// It can be called off until this long before. A twin that has no news stops sending in half that time.
  static constexpr Duration kCallOffNotice = 2s;

  struct Numbered {
    std::optional<FrameNumber> frame;
    bool has_decided = false;  ///< On a slip or a new cadence, of which the twin must hear at once.
  };

  explicit TwinNumberer(Rate rate, Essence essence = Essence::kPicture);

  /// Takes up an earlier cadence, unless it has one.
  void resume(const std::optional<Cadence>& cadence) { cadence_ = cadence_ ? cadence_ : cadence; }
  /// With no twin to tell, the gateway's own number stands.
  void lead_alone(const Sighting& picture);
  /// `captured` is by the quicker of the twins' arrivals.
  Numbered lead(const Sighting& picture, std::optional<ShowTime> captured);
  /// If `leads` is empty or of another stream, the number is this gateway's own, and it has no cadence.
  Numbered follow(const Sighting& picture, const std::optional<Cadence>& leads);

  const std::optional<Cadence>& cadence() const { return cadence_; }

 private:
  std::optional<Cadence> advance(const std::optional<Cadence>& cadence, const Sighting& picture,
                                 FrameNumber guess, Duration reach) const;
  void note_stamp(std::uint32_t timestamp);
  bool follow_stamps(Cadence& cadence) const;
  double periods_out(const Cadence& cadence, ShowTime captured) const;
  bool call_off_slip(Cadence& cadence, ShowTime captured, ShowTime now) const;
  bool announce_slip(Cadence& cadence, ShowTime captured);
  std::optional<FrameNumber> place_odd(const Sighting& picture, const std::optional<Cadence>& cadence) const;
  std::optional<FrameNumber> if_it_fits(const Sighting& picture, FrameNumber frame) const;
  std::optional<FrameNumber> settle(const Sighting& picture, FrameNumber frame);

  Rate rate_;
  Essence essence_;
  StampSpread stamps_;
  std::uint32_t last_timestamp_ = 0;
  std::optional<Cadence> cadence_;
  /// While it leads: an earlier picture since the last slip, and how many periods that was from its frame.
  std::optional<std::pair<FrameNumber, double>> drifted_from_;
  double last_periods_ = 0;  ///< The same of the last picture.
  FrameNumber shift_ = 0;    ///< The last picture's number by the cadence, less this gateway's own.
};

}  // namespace framelock
