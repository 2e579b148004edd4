#pragma once

#include "schedule/store.h"
#include "show/show.h"

namespace framelock {

/// A show file can give a router another store in many ways: `stores`, `store`, or a new name for it or its
/// hub. An empty one then looks like a first start, and one that it had before looks current. So each machine
/// keeps a note of every store that the show has used there, by its file and by its name. If another that the
/// file no longer names has a schedule, and this router's is new, had been left or is an older copy, the
/// productions in this one are marked as being elsewhere.
void note_store_moves(const std::filesystem::path& show_file, const Show& show, const NodeConfig& router,
                      schedule::Store& store);

}  // namespace framelock
