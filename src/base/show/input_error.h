#pragma once

#include <stdexcept>

namespace framelock {

/// A mistake in what a user gave us. Its text names the place and the cause, and is shown as it is.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace framelock
