// The show file's sound and ancillary data: where they come from, and the levels of an output that carry
// them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "show/content_watch.h"
#include "show/rtp.h"
#include "wire/id.h"

namespace framelock {

class Setting;
struct Camera;
struct Draft;
struct Output;
struct Site;

inline constexpr std::size_t kMaxSoundLevels = 16;
inline constexpr int kMaxVenueSounds = 64;
/// Captions, timecode and cues come to far less.
inline constexpr double kDataMbps = 0.2;

/// A camera's sound, or one that stands alone, such as a venue's mix or a commentator.
struct Sound {
  Id id{};           ///< Also that of its flow.
  std::string name;  ///< "v1/cam1/sound" or "v1/mix".
  Id venue{};
  Id camera{};  ///< None if it stands alone.
  SoundFormat format;
  std::optional<RtpInput> rtp;  ///< Without it, a gateway makes a test tone. A cascade has neither.
  ContentWatch watch;
};

/// A camera's ancillary data.
struct CameraData {
  Id flow{};
  RtpInput rtp;
};

/// What a sound level carries while no take has broken it away.
enum class Follow : std::uint8_t {
  kPicture,  ///< The sound of the camera that is on air.
  kVenue,    ///< The mix of that camera's venue.
  kNothing,  ///< It is only ever cut on its own.
};

struct SoundLevel {
  Id flow{};  ///< From the replicas to the receivers.
  SoundFormat format;
  Follow follow = Follow::kPicture;
  std::size_t layer = 0;  ///< Whose camera it follows.
  std::string mix;        ///< With Follow::kVenue: that sound's name at each venue.
  /// By venue: its mix, with Follow::kVenue, and the level of each cascade that this one follows.
  std::vector<std::pair<Id, Id>> mixes;
  Id initial{};              ///< With Follow::kNothing: the sound or shuffle until the first switch.
  std::vector<Id> fallback;  ///< The sounds that it goes to when its own is dead, the best first.
  Id shuffle{};              ///< Its `channels`, if they pick from whatever sound stands on it.
};

/// It carries the data of the camera on the first layer.
struct DataLevel {
  Id flow{};
};

/// Reads a camera's `sound` and `data`, and adds their flows. The camera's own flow must be in the show.
void read_camera_sound(Draft& draft, const Setting& table, const Setting& venue,
                       const std::string& first_name, Camera& camera);
/// Reads each [[venue.sound]].
void read_venue_sounds(Draft& draft, const Setting& venue, const std::string& first_name, Site& site);
/// Once every venue is read: fails if a forgotten `rtp` could put a test tone under a real picture.
void check_test_tones(const Draft& draft);
/// Reads the `sound` and `data` of an output that has its layers and deliveries, and adds its flows.
void read_output_sound(Draft& draft, const Setting& table, const Setting& production,
                       const std::vector<Id>& venues, Output& output);

}  // namespace framelock
