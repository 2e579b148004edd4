// What an RTP input must settle with the gateway's other inputs, and with its twin.
#pragma once

#include "media/pieces.h"
#include "media/twin_report.h"
#include "wire/address.h"

namespace framelock {

/// What one gateway makes by itself of one timestamp of a source.
struct Sighting {
  ShowTime arrival;
  std::uint32_t ssrc = 0;
  std::uint32_t timestamp = 0;
  FrameNumber frame = 0;             ///< The nearest to its capture.
  std::optional<ShowTime> captured;  ///< Empty if this timestamp was not believed.
  bool has_stamps = true;            ///< False if none of the source's are.
  bool is_free = true;               ///< It is timed by its arrival, which differs from twin to twin.
  double drift = 0;                  ///< As in ClockTie.
  ShowTime came;                     ///< When it was captured, if nothing has held it up.
  Address sender;
  std::uint16_t sequence = 0;    ///< Of its first packet.
  Duration offset{};             ///< As in RtpInput.
  bool reorders = false;         ///< The source sends frames before their turn, and each is needed.
  bool is_out_of_order = false;  ///< A later one may have come before it.
  bool may_follow_loss = false;  ///< The one before it may not have been seen here.
  Duration room{};               ///< How long after its capture a frame may leave, and still air.
  /// When it first came, if it has been offered before.
  std::optional<ShowTime> waits_since;
};

/// What is to become of one timestamp's picture or data.
struct Placement {
  enum class Fate : std::uint8_t {
    kPlaced,
    kSpare,    ///< Its frame has another picture.
    kUntimed,  ///< It has no frame.
    kWaits,    ///< It has no frame yet.
    kTwins,    ///< Likewise, and only the twin can change that.
  };

  Fate fate = Fate::kUntimed;
  FrameNumber frame = 0;
  FrameNumber periods_early = 0;  ///< As in FrameTable::Entry.
  bool slipped = false;           ///< A number has been skipped or used twice since the last.
  bool is_by_arrival = false;     ///< So only one twin may send it.

  std::optional<FrameNumber> placed() const {
    return fate == Fate::kPlaced ? std::optional(frame) : std::nullopt;
  }
};

/// How a sound is to be resampled.
struct Guidance {
  std::optional<ClockTie> tie;  ///< The better of the twins' measurements, at the sighting's timestamp.
  bool leads = true;
  Course course;  ///< The twin's, if that leads.

  /// For a gateway with no twin.
  static Guidance alone(const Sighting& sighting) {
    if (!sighting.captured) return {};
    return {ClockTie{sighting.timestamp, *sighting.captured, sighting.drift}};
  }
};

/// Twins may each have an encoder of their own, so a twin can only speak against a sender that it hears too.
enum class TwinsWord : std::uint8_t {
  kUnheard,  ///< Nothing is known of the twin yet, so nothing could be sent anyway.
  kNoObjection,
  kMayObject,  ///< It has another holder, and may not have had time to tell of this sender.
  kIgnoresIt,
};

/// Any thread may call it.
class Pairing {
 public:
  virtual ~Pairing() = default;

  /// For pictures and data. What waits may be offered again.
  virtual Placement place(const Sighting& sighting) = 0;
  /// This is data that stays with that flow's pictures, if it is on their clock. Their timestamps are `lead`
  /// ticks after its own for the same instant.
  virtual void goes_with(Id picture, std::uint32_t lead) = 0;
  /// Show time has stepped.
  virtual void forget_time() = 0;

  /// For sound.
  virtual Guidance guide(const Sighting& sighting) = 0;
  /// The course that came of that guidance. Null unless it is the lead's.
  virtual void steer_by(const Course* course) = 0;

  virtual void tell_twin(SenderChoice choice) = 0;
  virtual TwinsWord word_on(ShowTime now, const Address& sender) const = 0;

  virtual bool has_twin() const = 0;
  /// Whether this gateway may send a frame that it has whole.
  virtual bool admit(ShowTime now, std::uint32_t ssrc, FrameNumber frame, const Pieces& bytes) = 0;
};

}  // namespace framelock
