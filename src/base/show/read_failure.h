#pragma once

#include <chrono>
#include <thread>

#include "show/input_error.h"

namespace framelock {

/// The system did not give a file's bytes. That says nothing of what is in it, so the file must not be taken
/// for damaged or empty.
class ReadFailure : public InputError {
 public:
  using InputError::InputError;
};

/// For what a node reads only once, as it starts. It tries again for a second, since the failure may pass.
template <class Read>
auto read_patiently(const Read& read) {
  constexpr int kTries = 10;
  for (int tries = 1;; ++tries) {
    try {
      return read();
    } catch (const ReadFailure&) {
      if (tries == kTries) throw;
      std::this_thread::sleep_for(std::chrono::milliseconds(1000 / kTries));
    }
  }
}

}  // namespace framelock
