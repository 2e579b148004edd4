// A node never goes back to a key that has been replaced, whatever bundle it is given, since that key may
// have been stolen.
#pragma once

#include "node/records.h"
#include "show/show_key.h"

namespace framelock {

/// `offered`, which is then noted in `records`, unless they have another key of that show which is as new.
ShowIdentity keep_newest_key(Records& records, const ShowIdentity& offered);

}  // namespace framelock
