#pragma once

#include "wire/bytes.h"

namespace framelock {

/// As a struct's member `unknown`, this keeps the fields that a later release has added, and has them written
/// again after the others. So the struct encodes to the bytes that it came as, and their hash and signature
/// hold. It may stand anywhere in the struct, and takes no field number.
struct UnknownFields {
  Buffer bytes;

  bool operator==(const UnknownFields&) const = default;
};

}  // namespace framelock
