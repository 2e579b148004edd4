#pragma once

#include "backup/contents.h"

namespace framelock::backup {

/// Empty if that router does not answer.
using Ask = std::function<std::optional<Answer>(Id router, const Question& question)>;

/// Reads a backup from the routers of that version, while they run. Unless it names a lack, it has all that
/// was acknowledged before the call.
Contents gather(ShowTime now, const Version& version, const Ask& ask, const TakeRows& take_rows);

}  // namespace framelock::backup
