// A day's file of the as-run log in store formats 2 to 4.
#pragma once

#include <functional>

#include "as_run/row.h"
#include "io/sqlite.h"

namespace framelock {

/// Gives all its rows in order, some at a time. Throws CorruptStore if one is damaged.
void read_old_day(Database& database, ShowTime start, const std::function<void(std::vector<AsRun>&)>& take);
/// The table of names is as it was, and stays.
void drop_old_tables(Database& database);

}  // namespace framelock
