// What the desk tells its clients, in the shapes of docs/openapi.json.
#pragma once

#include "desk/api/desk_handle.h"
#include "desk/api/requests.h"

namespace framelock {

std::vector<std::string> names_of(const Show& show, std::span<const Id> ids);

Json report_answer(const Show& show, bool is_take, const Answer& answer);
/// A camera that has left the show, or the token's sight, is null.
Json report_pages(const Show& show, const TokenScope& scope, const PageBook& book, bool may_be_old);
/// As RFC 3339 has it.
std::string utc_text(ShowTime time);
Json report_grant(const Grant& grant);
Json report_show(const Show& show, const NodeConfig& desk, const TokenScope& scope);

// These give JSON text. Fields are the inside of an object, to which the caller adds.
std::string clock_fields(const Snapshot& snapshot);
std::string report_production(const Snapshot& snapshot, const Production& production);
/// An output in JSON, in parts, since its bookings can be long and seldom change.
struct OutputReport {
  std::string fields;  ///< All but the lists below.
  std::string cuts;
  std::string unbooked_cuts;
  std::string bookings;

  std::string whole() const;
  /// No cut is in it twice, and it has null for bookings that the reader knows.
  std::string brief(bool knows_bookings) const;
};
OutputReport report_output(const Snapshot& snapshot, const Output& output);
/// The clock, and these productions with their outputs.
std::string outputs_fields(const Snapshot& snapshot, const std::vector<Id>& ids);
/// The same, from the insides of the two lists.
std::string outputs_fields(const Snapshot& snapshot, std::string_view productions, std::string_view outputs);
}  // namespace framelock
