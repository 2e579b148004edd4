#pragma once

#include <stdexcept>
#include <string>

namespace framelock::nmos {

/// Why a control system cannot have what it asked for. Nothing has changed.
struct Refusal : std::runtime_error {
  explicit Refusal(const std::string& cause, unsigned http_status = 400)
      : std::runtime_error(cause), status(http_status) {}

  unsigned status;
};

}  // namespace framelock::nmos
