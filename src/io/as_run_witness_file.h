#pragma once

#include <filesystem>

#include "as_run/witness.h"
#include "io/patient_saver.h"

namespace framelock {

/// Keeps what a desk has seen of the as-run log in a file of its store. It must outlive the desk's threads.
class WitnessFile {
 public:
  WitnessFile(const std::filesystem::path& store, LogWitness& witness);

 private:
  PatientSaver saver_;
};

}  // namespace framelock
