// A batch may lie in three routers' memories before it is applied. Its owner ends it with a checksum, so that
// a router can tell by itself that a copy has changed. To the codec that is one more field, which it skips.
#pragma once

#include "wire/bytes.h"

namespace framelock::schedule {

/// `batch` is an encoded CommandBatch.
Buffer sealed(Buffer batch);
bool has_whole_seal(Bytes batch);

}  // namespace framelock::schedule
