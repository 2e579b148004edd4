// What the desk tells its clients, in the shapes of docs/openapi.json.
#pragma once

#include "desk/door/intercom.h"
#include "desk/door/requests.h"

namespace framelock {

std::vector<std::string> names_of(const Show& show, std::span<const Id> ids);

Json report_answer(const Show& show, bool is_take, const Answer& answer);
Json report_grant(const Grant& grant);
Json report_show(const Show& show, const NodeConfig& desk);
Json report_clock(const Snapshot& snapshot);
Json report_production(const Snapshot& snapshot, const Production& production);
Json report_output(const Snapshot& snapshot, const Output& output);
/// The clock, and these productions with their outputs.
Json report_outputs(const Snapshot& snapshot, const std::vector<Id>& productions);
/// Adds "nodes", "paths" and "alarms" to `report`.
void report_nodes(const Show& show, const Statuses& statuses, Json& report);

Json report_as_run(const Show& show, const std::vector<AsRun>& log);
std::string as_run_csv(const Show& show, const std::vector<AsRun>& log);

}  // namespace framelock
