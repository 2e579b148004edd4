// How many rows of a frame to send, and which go down each lane.
#pragma once

#include "media/route.h"
#include "media/shape.h"

namespace framelock {

struct RowShare {
  Lane lane;
  Rows rows = 0;
};

/// What a copy can count on, besides its own rows.
enum class Backing : std::uint8_t {
  kNone,
  kTwinCovers,  ///< If either twin stops, the other sends the rows of both (venue/twins/twin_cover.h).
  kSecondCopy,  ///< A full copy follows, unless this one is known to have come whole.
};

/// `turn` rotates the lanes, so that those which carry an odd row take it in turns.
std::vector<RowShare> allot_rows(const Route& route, const Shape& shape, std::uint64_t turn,
                                 Backing backing = Backing::kNone);

/// A smaller frame has so little parity that one run of loss could take all of a router's, and it could then
/// not tell which frame its slices belong to. Such a frame can leave whole in the time of a large one's
/// parity.
inline bool is_worth_slicing(const Shape& shape) { return shape.blocks >= 12; }
/// A slice leaves before the frame's shape is known, and so cannot be coded. It takes lanes of which any one
/// failure leaves one, those of a twin that keeps apart included.
std::vector<Lane> lanes_for_slice(const Route& route, std::uint64_t turn, std::size_t slice);
/// What protects a frame whose data has all gone that way.
std::vector<RowShare> parity_after_slices(const Route& route, const Shape& shape, std::uint64_t turn);

/// A few of the rows that the twin should have sent, for a frame that left before its loss was known.
std::vector<RowShare> top_up(const Route& route, Part sent, const Shape& shape, std::uint64_t turn);

/// Whether such frames would still come through if a path failed, and then another path or a peer, and the
/// sender never learnt of it.
bool outlasts_two_failures(const Route& route, const Shape& shape);

}  // namespace framelock
