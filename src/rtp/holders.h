// Who held each of a gateway's inputs, kept on disk so that a stray encoder gains nothing by a restart.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <set>

#include "io/patient_saver.h"
#include "show/rtp.h"
#include "wire/address.h"
#include "wire/id.h"

namespace framelock::rtp {

/// Any thread may call it, and none waits for the disk. A file that is lost or damaged names nobody.
class Holders {
 public:
  /// A gateway that was off for longer may have been taken to another venue.
  static constexpr Duration kLongestRestart = 1h;

  /// With no `file`, it keeps nothing.
  explicit Holders(std::filesystem::path file);

  /// The addresses that the holder sent from. There are none if the input has been moved or connected since.
  std::set<Address> of(Id flow, const RtpInput& input) const;
  /// Whether the file is from within kLongestRestart.
  bool follows_restart() const { return follows_restart_; }
  /// Call it often, since the file's date says when the gateway last ran.
  void note(Id flow, const RtpInput& input, const std::set<Address>& holder);

 private:
  void save() const;

  const std::filesystem::path file_;
  bool follows_restart_ = false;
  mutable std::mutex mutex_;
  std::chrono::steady_clock::time_point next_save_;
  /// Each with a word for where its input was.
  std::map<Id, std::pair<std::string, std::set<Address>>> holders_;
  PatientSaver saver_;
};

}  // namespace framelock::rtp
