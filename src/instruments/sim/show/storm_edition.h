// The show files of a storm of changes.
#pragma once

#include "show/placing/seats.h"
#include "sim/show/storm_stage.h"

namespace framelock::sim {

/// All in which they differ.
struct Edition {
  /// Outputs start on the first three cameras, which stay.
  static constexpr std::array kComeAndGo{"v1/cam4", "v1/cam5", "still/bars", "home/out2", "extra/out1"};

  std::set<std::string> lacks;  ///< Of those.
  /// The camera whose sound home/out1 carries, in a show that has sound. With 0 it follows the picture.
  int sound = 0;
  /// What a picture file is filled with, which only has to travel. With 0 there is none.
  std::uint8_t slate = 0;
  /// By the name of a production, or of the catalogue. Empty until a file has named any.
  std::map<std::string, Routers, std::less<>> routers;

  static Edition of(const Version& version, const Show& show);
  void toggle(const std::string& name);
  std::string text(const StormStage& stage) const;
  std::map<std::string, Buffer> stills() const;
};

}  // namespace framelock::sim
