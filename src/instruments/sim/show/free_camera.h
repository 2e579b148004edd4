#pragma once

#include "drill/judge/terms.h"
#include "media/synthetic.h"
#include "media/test_tone.h"
#include "rtp/in/input.h"
#include "rtp/out/output.h"
#include "sim/world.h"

namespace framelock::sim {

/// A camera on a clock of its own, which sends RTP to each of its venue's gateways. They number it as they
/// would a real one. Its pictures are tiny, and say only when they were captured: a gateway delivers a test
/// frame of the drill's size in place of each. Its sound is the usual test tone, locked, as RTP too.
class FreeCamera {
 public:
  /// Network events at a gateway also hit the camera's packets, though they hold none up unless `is_delayed`.
  FreeCamera(World& world, const Show& show, Id camera, std::uint64_t seed, bool is_delayed);
  FreeCamera(const FreeCamera&) = delete;
  FreeCamera& operator=(const FreeCamera&) = delete;

  /// Each excuses the one frame that a slip left without a picture.
  std::vector<drill::Incident> slips;

 private:
  /// What one run of a gateway has made for it.
  struct Inputs {
    std::optional<rtp::Input> picture;
    std::optional<rtp::Input> sound;
    SyntheticLabel last;
  };
  struct Datagram {
    MonoTime arrived;
    bool is_sound = false;
    Buffer bytes;
  };
  struct Gateway {
    Machine& machine;
    Duration delay{};
    std::uint64_t run = 0;
    std::unique_ptr<Inputs> inputs;
    std::vector<Datagram> unread;
  };

  void shoot(FrameNumber count);
  void speak(FrameNumber frame);
  void send(bool is_sound, Bytes datagram);
  void read(Gateway& gateway);
  void open(Gateway& gateway);
  void deliver(Gateway& gateway, const rtp::Picture& picture);

  World& world_;
  const Rate rate_;
  const Camera camera_;
  const bool is_delayed_;
  Chance chance_;
  const ShowTime first_captured_;
  const double period_s_;
  const FrameNumber first_count_;  ///< It gives the timestamps, which say nothing of the time of day.
  rtp::Output encoder_;
  std::optional<Sound> sound_;
  std::optional<TestTone> tone_;
  std::deque<Gateway> gateways_;
  std::shared_ptr<SymbolPool> pool_;
};

}  // namespace framelock::sim
