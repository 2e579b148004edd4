// The show file's settings for RTP in and out.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "show/sound_format.h"
#include "show/video_format.h"
#include "time/time.h"
#include "wire/address.h"
#include "wire/id.h"

namespace framelock {

class Setting;
struct Camera;
struct Draft;
struct NodeConfig;
struct Output;

/// Where a frame's instant of capture comes from.
enum class Timing : std::uint8_t {
  kSt2110,   ///< The RTP timestamp, which counts from the TAI epoch.
  kNtp64,    ///< RFC 6051's header extension, which is UTC.
  kArrival,  ///< The venue's own clock, for a source that runs free.
};

/// Where the same packets come a second time, on another network (ST 2022-7). Its keys are as in RtpInput.
struct SecondLeg {
  Address listen;
  std::string interface;
  std::optional<Address> sender;

  bool operator==(const SecondLeg&) const = default;
};

/// ST 2110-40.
struct AncillaryFormat {
  int fields = 1;  ///< Of the pictures that it goes with.

  static std::string to_string() { return "ancillary data"; }
  bool operator==(const AncillaryFormat&) const = default;
};

using RtpFormat = std::variant<VideoFormat, SoundFormat, AncillaryFormat>;

/// One RTP stream that a venue takes in.
struct RtpInput {
  Address listen;         ///< One of the venue's addresses, or a multicast group. Not set if switched off.
  std::string interface;  ///< On which a group is joined. Empty leaves it to the routing table.
  std::optional<Address> sender;  ///< The only sender that is listened to. A port of 0 stands for any.
  RtpFormat format;
  Timing timing = Timing::kSt2110;
  int ntp_extension = 1;  ///< The id that the sender gives to ntp-64.
  Duration offset{};      ///< How long after the capture the stamp, or the first packet, comes.
  std::optional<SecondLeg> second_leg;
  std::uint32_t media_clock_offset = 0;  ///< What a locked sound adds to its timestamps (RFC 7273).
  ShowTime connected_at;                 ///< When a control system last connected it, if one has.
  bool is_half_rate = false;             ///< Each of its pictures is two of the show's frames.

  std::size_t legs() const { return second_leg ? 2 : 1; }
  /// The stream as it would be if it came on that leg alone.
  RtpInput on_leg(std::size_t leg) const;
  bool operator==(const RtpInput&) const = default;
};

/// A camera that comes as SRT. A sidecar of its gateway decodes that, and sends the camera's RTP.
struct SrtInput {
  std::string url;
  std::filesystem::path passphrase_file;

  bool operator==(const SrtInput&) const = default;
};

/// A camera with a real encoder.
struct RtpSource {
  RtpInput picture;
  std::optional<RtpInput> proxy;  ///< The encoder's second, small stream.
  std::optional<SrtInput> srt;
  Duration late{};  ///< Its frames are numbered as if they had been captured this much later.

  bool operator==(const RtpSource&) const = default;
};

/// Which instant an output's timestamps give.
enum class Stamping : std::uint8_t {
  kCapture,
  kPlayout,  ///< For a device that drops any packet that is more than a few milliseconds old.
};

/// One destination to which a receiver sends an output's picture, or one of its levels.
struct RtpOutput {
  /// The `number` of a stream that feeds a hand-off. No control system sees it.
  static constexpr int kOfHandOff = 0;

  Id flow{};         ///< The output's own id, or the level's flow.
  std::string name;  ///< "world/out1" or "world/out1/sound1".
  RtpFormat format;
  std::vector<Address> layers;  ///< A unicast or multicast destination for each.
  std::string interface;        ///< Empty leaves it to the routing table.
  std::optional<Address> from;  ///< The source address. Without one, it is the interface's.
  int ttl = 16;                 ///< For multicast.
  std::filesystem::path sdp;    ///< The receiver writes this file, with all the streams that name it.
  bool mark_repeats = true;
  std::string ptp;  ///< The PTP clock that the receiver's host follows, as RFC 7273 names it. Empty for none.
  int packet_samples = 0;     ///< Of sound.
  std::string channel_order;  ///< Of sound, as ST 2110-30 has it: "51,ST".
  std::string first_name;     ///< `name` as it was before any rename. It gives the SSRC.
  int dscp = 34;              ///< AF41, which AES67 gives to media.
  Stamping stamp = Stamping::kCapture;
  std::vector<Address> switched_off;  ///< Those of `layers` that a control system has stopped.
  int number = 1;                     ///< Among the receiver's destinations for the level. Pins keep it.
  bool names_sdp = false;             ///< Otherwise `sdp` is named for `number`.

  void set_number(int given);
  /// Whether the two differ in nothing but their names and what is switched off, which are not in packets.
  bool sends_the_same_as(RtpOutput other) const;
  bool operator==(const RtpOutput&) const = default;
};

/// For a [[venue.camera]] that has `rtp`.
RtpSource read_rtp_source(Draft& draft, const Setting& camera, const Setting& venue);
/// Reads `rtp` and the keys that go with it. Those that are left out stay as `input` has them.
RtpInput read_rtp_input(Draft& draft, const Setting& table, const Setting& venue, RtpInput input);
/// Adds each entry of a level's `rtp` to the output's deliveries. `level` has its flow, name and format.
void read_rtp_destinations(Draft& draft, const Setting& entries, const RtpOutput& level, Output& output);
/// Fills in a sound's `packet_samples` and `channel_order`.
void read_sound_packing(const Setting& packet_us, const Setting& channel_order, RtpOutput& rtp);
/// Fills in the format of an output that has its layers and deliveries, and each delivery's RTP.
void read_rtp_outputs(Draft& draft, const Setting& table, const Setting& production, Output& output);

/// ST 2110-30, table 1: the channels in a group of a `channel_order`, or 0 if there is no such group.
int channels_in(const std::string& group);
/// A wildcard becomes the gateway's `rtp_bind`, if it has one.
RtpInput as_taken_by(const NodeConfig& gateway, RtpInput input);
/// Empty for a synthetic camera, and for a cascade whose output states none.
std::optional<VideoFormat> format_of(const Camera& camera);
/// The least latency that the camera's `offset_ms` implies.
Duration stated_latency(const Camera& camera);
Duration stated_latency(const RtpInput& input);
/// An output that has no format can show any camera.
bool can_show(const Output& output, const Camera& camera);
/// Why the output cannot show the camera.
std::optional<std::string> format_conflict(const Output& output, const Camera& camera);

}  // namespace framelock
