// Answers the HTTP requests of IS-04's Node API and IS-05's Connection API. It has no socket or clock.
#pragma once

#include "io/http.h"
#include "nmos/refusal.h"
#include "nmos/resources.h"

namespace framelock::nmos {

/// Where a twin reads PatchBay::record.
inline constexpr const char* kRecordPath = "/connections";

/// Where another receiver reads PatchBay::sent.
inline constexpr const char* kSentPath = "/sent";

/// Whether it asks for a change, and may.
bool is_accepted_change(const NodeConfig& node, const http::Request& request);
/// `elsewhere` is as for PatchBay::patch.
http::Response answer(PatchBay& bay, const Resources& resources, const http::Request& request, ShowTime now,
                      const Elsewhere& elsewhere = {});
/// The answer at kSentPath.
http::Response sent_response(std::span<const SentStream> streams);
/// Reads that receiver's answer at kSentPath. Throws if it is no such answer.
std::vector<SentStream> read_sent(std::string_view text, Id receiver);

http::Response refusal_response(const Refusal& refusal);

}  // namespace framelock::nmos
