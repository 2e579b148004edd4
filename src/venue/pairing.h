// What an RTP input must settle with the gateway's twin.
#pragma once

#include "media/twin_report.h"
#include "wire/bytes.h"

namespace framelock {

/// What one gateway makes by itself of one timestamp of a source.
struct Sighting {
  ShowTime arrival;
  std::uint32_t ssrc = 0;
  std::uint32_t timestamp = 0;
  FrameNumber frame = 0;
  std::optional<ShowTime> captured;  ///< Empty if this timestamp was not believed.
  bool has_stamps = true;            ///< False if none of the source's are.
  bool is_free = true;               ///< It is timed by its arrival, which differs from twin to twin.
  double drift = 0;                  ///< As in ClockTie.
};

/// How a sound is to be resampled.
struct Guidance {
  std::optional<ClockTie> tie;  ///< The better of the twins' measurements, at the sighting's timestamp.
  bool leads = true;
  Course course;  ///< The twin's, if that leads.
};

/// As it stands, it is that of a gateway with no twin. Any thread may call it.
class Pairing {
 public:
  virtual ~Pairing() = default;

  /// The number of a frame that has one timestamp. Empty if it must be left to the twin.
  virtual std::optional<FrameNumber> number(const Sighting& sighting) { return sighting.frame; }

  /// How the twin numbers the stream, if it has it.
  virtual std::optional<Cadence> twins_cadence() const { return std::nullopt; }

  virtual Guidance guide(const Sighting& sighting) {
    if (!sighting.captured) return {};
    return {ClockTie{sighting.timestamp, *sighting.captured, sighting.drift}};
  }
  /// The course that came of that guidance. Null unless it is the lead's.
  virtual void steer_by(const Course* /*course*/) {}

  /// Whether this gateway may send a frame that it has whole.
  virtual bool admit(ShowTime /*now*/, std::uint32_t /*ssrc*/, FrameNumber /*frame*/, Bytes /*bytes*/) {
    return true;
  }
};

}  // namespace framelock
