// Ancillary data's payloads (RFC 8331, ST 2110-40). What is in an ANC packet is never looked at.
#pragma once

#include "rtp/formats/payload.h"

namespace framelock::rtp::ancillary {

/// The most that one payload holds, and the most payloads in a frame once they have been joined.
inline constexpr std::size_t kMaxPayloadBytes = 1440;
inline constexpr std::size_t kMaxPayloads = 4;

/// Why it is not a payload of data.
Mismatch check(Bytes payload);
/// 0 or 1, if a payload that passes `check` names its field.
std::optional<int> field_of(Bytes payload);
void mark_field(MutableBytes payload, int field);
/// Joins payloads that pass `check` into as few as will hold them, one after another, as a grain has them.
Buffer join(Payloads payloads);
/// A grain's payloads, as far as they pass `check`.
std::vector<Bytes> split(Bytes grain);

}  // namespace framelock::rtp::ancillary
