#include "node/founding.h"

#include "wire/codec.h"

namespace framelock {

void found_store(Records& records, const Version& first) {
  records.put(std::string(kVersionRecord), encode(first), {});
}

}  // namespace framelock
