#pragma once

#include <cstdint>

namespace framelock {

/// Names one ShowFile with its approval, and so one try to apply it.
enum class FileKey : std::uint64_t {};

}  // namespace framelock
