#pragma once

#include <filesystem>
#include <optional>

#include "drill/faults/fault_layer.h"
#include "io/process_host.h"

namespace framelock::drill {

/// What a drill fits to a real node. On air both are empty.
struct Instruments {
  std::optional<FaultLayer> faults;
  ProcessHost::MakeObserver make_observer;
};

/// Either path may be empty.
Instruments instruments_for(const std::filesystem::path& record_file,
                            const std::filesystem::path& faults_file);

}  // namespace framelock::drill
