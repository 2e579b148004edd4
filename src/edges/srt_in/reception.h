// The threads of a camera that comes as SRT: one makes calls and feeds the decoders, and one plays what they
// make.
#pragma once

#include <mutex>

#include "io/loop.h"
#include "io/udp.h"
#include "sidecar/confinement.h"
#include "sidecar/srt_call.h"
#include "srt_in/player.h"

namespace framelock::srt_in {

class Reception {
 public:
  /// A call that has brought no picture for this long is ended.
  static constexpr Duration kPatience = 15s;

  Reception(const Target& target, SrtUrl url, std::filesystem::path passphrase_file,
            const sidecar::Confinement& confinement);

  /// Each alarm's text is to follow the camera's name.
  Status status(MonoTime now);

 private:
  void make_calls(const std::stop_token& stop);
  /// Throws std::runtime_error if nothing comes of it.
  void decode(const sidecar::SrtCall& call, const std::stop_token& stop);
  void say(std::string why_no_call);

  const Target target_;
  const SrtUrl url_;
  const std::filesystem::path passphrase_file_;
  const sidecar::Confinement& confinement_;
  const UdpSocket socket_;
  std::mutex mutex_;
  Player player_;
  std::string why_no_call_;
  std::string why_undecoded_;
  std::string why_no_sound_;
  sidecar::SrtCall::Counts counts_;  ///< Of all its calls.
  MonoTime lost_at_ = MonoTime::min();
  Loop loop_;
  std::jthread caller_;
};

}  // namespace framelock::srt_in
