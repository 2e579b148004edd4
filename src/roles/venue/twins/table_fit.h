// How well a table's segment suits one stream, and what would suit it better.
#pragma once

#include "show/show.h"
#include "venue/twins/frame_table.h"
#include "venue/twins/pairing.h"
#include "venue/twins/stamp_spread.h"

namespace framelock {

/// A **tie** here is a timestamp less its instant of capture, in ticks. Nothing that this decides can give a
/// packet two frames: it only says which segments to ask for.
class TableFit {
 public:
  /// A source may drift this many periods from its frames. The part above one half keeps it from flapping.
  static constexpr double kSlipPeriods = 0.7;
  /// Further out than this, it has not drifted but stepped, and is not sent under that segment.
  static constexpr double kStepPeriods = 1.25;

  TableFit(TickScale scale, Essence essence) : scale_(scale), essence_(essence), stamps_(scale.period()) {}

  static std::uint32_t tie_of(std::uint32_t timestamp, ShowTime captured);
  /// The periods by which a source with that tie is captured after the frames that `lead` gives it.
  double periods_late(std::uint32_t lead, std::uint32_t tie) const;
  bool suits(const TableSegment& segment, std::uint32_t tie, double periods = kStepPeriods) const;

  void note(const Sighting& sighting);
  /// The ticks between two pictures that are as close as any, but for one wrong timestamp.
  std::int32_t short_step() const;
  /// The lead for a source that starts, or has stepped.
  std::uint32_t fresh_lead(const Sighting& sighting, std::uint32_t tie);
  /// The lead to have in `notice`, if drift or scatter call for another.
  std::optional<std::uint32_t> better_lead(std::uint32_t lead, const Sighting& sighting, std::uint32_t tie,
                                           Duration notice);

 private:
  std::uint32_t slipped(std::uint32_t lead, std::uint32_t tie) const;
  double periods_to_come(double periods, ShowTime now, Duration notice);

  TickScale scale_;
  Essence essence_;
  StampSpread stamps_;
  std::uint32_t last_timestamp_ = 0;
  boost::circular_buffer<std::int32_t> steps_{64};  ///< Between pictures with no loss between them.
  /// An earlier time since the last step or slip, and how many periods late the source was then.
  std::optional<std::pair<ShowTime, double>> drifted_from_;
  double last_periods_ = 0;
};

}  // namespace framelock
