#include "drill/record/instruments.h"

#include <fcntl.h>

#include "drill/record/recorder.h"

namespace framelock::drill {

Instruments instruments_for(const std::filesystem::path& record_file,
                            const std::filesystem::path& faults_file) {
  if (record_file.empty() && faults_file.empty()) return {};
  FaultLayer faults = faults_file.empty() ? FaultLayer() : FaultLayer(faults_file);
  faults.join_links();
  Probes probes{.true_time = true_time,
                .now = [faults] { return faults.now(); },
                .is_camera_off = [faults](Id camera) { return faults.camera_off(camera); }};
  if (!record_file.empty()) {
    const auto file = std::make_shared<Descriptor>(
        checked(open(record_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), record_file));
    // A record with lines missing fails its drill. The show itself carries on.
    probes.write = [file](std::string_view lines) {
      std::ignore = write(file->get(), lines.data(), lines.size());
    };
  }
  return {faults, [probes](WorkerKit& kit) { return std::make_unique<Recorder>(kit, probes); }};
}

}  // namespace framelock::drill
