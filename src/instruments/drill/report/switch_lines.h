// switches.jsonl, and previews.jsonl, which has the same form.
#pragma once

#include <filesystem>

#include "drill/judge/record.h"

namespace framelock::drill {

std::map<std::string, std::vector<std::string>> changes_by_name(const Show& show, const Changes& changes);

void write_switches(const std::filesystem::path& file, const Show& show, const std::vector<Switch>& switches);
/// Throws an InputError that names the line, if it is malformed or names what the show lacks.
std::vector<Switch> read_switches(const std::filesystem::path& file, const Show& show);

}  // namespace framelock::drill
