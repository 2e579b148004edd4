// Answers the HTTP requests of IS-04's Node API and IS-05's Connection API. It has no socket or clock.
#pragma once

#include "io/http.h"
#include "nmos/resources.h"

namespace framelock::nmos {

/// Where a twin reads PatchBay::record.
inline constexpr const char* kRecordPath = "/connections";

http::Response answer(PatchBay& bay, const Resources& resources, const http::Request& request, ShowTime now);

}  // namespace framelock::nmos
