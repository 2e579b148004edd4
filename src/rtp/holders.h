// Who held each of a gateway's inputs, kept on disk so that a stray encoder gains nothing by a restart.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "io/patient_saver.h"
#include "rtp/sender_lock.h"
#include "show/show.h"
#include "wire/address.h"
#include "wire/id.h"

namespace framelock::rtp {

/// It differs for a camera or a sound that has been removed and added again, or is of another show.
std::uint64_t life_of(const Show& show, Id source);

/// Any thread may call it, and none waits for the disk. A file that is lost or damaged names nobody.
class Holders {
 public:
  /// With no `file`, it keeps nothing.
  explicit Holders(std::filesystem::path file);

  /// It is empty if the input has been moved or connected since, or was of an earlier source with that id.
  /// `life` tells those apart, as `life_of` gives it.
  HoldersPorts of(Id flow, const RtpInput& input, std::uint64_t life = 0) const;
  void note(Id flow, const RtpInput& input, const HoldersPorts& holder, std::uint64_t life = 0);
  /// Forgets the flows that have left the show.
  void follow(const Show& show);

 private:
  void save_soon();
  void save();

  const std::filesystem::path file_;
  mutable std::mutex mutex_;
  /// Each with a word for where its input was.
  std::map<Id, std::pair<std::string, HoldersPorts>> holders_;
  PatientSaver saver_;
};

}  // namespace framelock::rtp
