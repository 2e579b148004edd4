// A node's show time, noted for its next run on the same boot (Clock::recall).
#pragma once

#include <filesystem>

#include "io/patient_saver.h"
#include "show/show.h"
#include "time/timebase.h"

namespace framelock {

class TimeNote {
 public:
  TimeNote(const std::filesystem::path& notes, const Show& show, Id self);

  /// It is not proven if the file is missing, damaged, or from another boot.
  Timebase read() const;
  /// Call it often, from one thread. Now and then it has the time saved.
  void follow(const Timebase& timebase);

 private:
  std::filesystem::path file_;
  Timebase noted_;
  PatientSaver saver_;
};

}  // namespace framelock
