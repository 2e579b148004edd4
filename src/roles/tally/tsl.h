// TSL UMD v5, the protocol of tally lamps and under-monitor displays.
#pragma once

#include <functional>

#include "tally/lamps.h"
#include "wire/bytes.h"

namespace framelock {

/// One datagram, for one display of screen 0.
Buffer tsl_display(std::size_t index, Lamp lamp, const std::string& text);

/// As a display's index or a screen's.
inline constexpr std::size_t kEveryTslDisplay = 0xffff;

/// The displays of `screen` that a datagram sets, by index, in order. A display is red if any of its three
/// lamps is red or amber. Nothing if the datagram is malformed.
std::optional<std::vector<std::pair<std::size_t, Lamp>>> read_tsl(Bytes datagram, std::size_t screen);

/// What one listener has been told. Each call returns the datagrams to send it.
class Displays {
 public:
  /// Whether the sender vouches for that lamp of that source.
  using IsSure = std::function<bool(Id, Lamp)>;

  /// `sources` are in the order of their displays. Someone who knows better may work the same lamps. So a
  /// change that it is not sure of is said only once, and only of a lamp that it has lit or that turns red.
  std::vector<Buffer> set(const Show& show, const std::vector<Id>& sources, const Lamps& lamps,
                          const IsSure& is_sure);
  /// Puts out the lamps that it has lit.
  std::vector<Buffer> darken(const Show& show, const std::vector<Id>& sources) {
    return set(show, sources, {}, [](Id, Lamp) { return false; });
  }
  /// Says every display that it is sure of again once in each `period`, evenly spread.
  std::vector<Buffer> refresh(MonoTime now, Duration period, const Show& show,
                              const std::vector<Id>& sources);

 private:
  struct Told {
    Lamp lamp = Lamp::kOff;
    bool is_sure = false;
  };

  Buffer datagram(const Show& show, const std::vector<Id>& sources, std::size_t index) const;

  std::vector<Told> told_;
  std::size_t refreshed_ = 0;
  MonoTime next_refresh_;
};

}  // namespace framelock
