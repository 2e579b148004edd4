// The ffmpeg command that sends an output on, worked out from the SDP file that its receiver wrote.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "show/sound_format.h"
#include "wire/address.h"

namespace framelock::rtp {

/// What one receiver sends, less all that a hand-off leaves out.
struct HandOffLeg {
  struct Track {
    SoundFormat format;
    bool is_5_1 = false;
  };

  std::string sdp;
  std::optional<Address> first_stream;
  std::set<std::string> layers;  ///< The titles of its pictures.
  std::vector<Track> tracks;
  bool is_interlaced = false;
  bool is_narrow_rgb = false;
  std::string colorimetry;  ///< As ST 2110-20 names it. Empty if it is not stated.
  std::string transfer;
};

struct HandOffCommand {
  std::vector<std::string> words;
  /// What `preset_file` must hold. A passphrase goes there, since any user can read a command's words.
  std::string preset;
};

/// One leg, or for twin receivers each that comes to `listen` or to a group. Throws InputError if there is
/// none, or ffmpeg could not decode it.
std::vector<HandOffLeg> read_hand_off(const std::string& sdp, const Address& listen);

/// Whether an ffmpeg that was given one can go on with the streams of the other.
bool reads_alike(const HandOffLeg& one, const HandOffLeg& other);

HandOffCommand hand_off_command(const HandOffLeg& leg, const Address& listen, const std::string& video_rate,
                                const std::string& url, const std::string& preset_file);

}  // namespace framelock::rtp
