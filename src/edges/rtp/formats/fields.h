// An interlaced frame is carried and cut as one picture: its first field, its second, and then the length of
// the first. The length comes last so that the fields can leave in slices.
#pragma once

#include <boost/container/static_vector.hpp>

#include "media/grain.h"
#include "media/pieces.h"
#include "show/video_format.h"
#include "wire/bytes.h"

namespace framelock::rtp {

inline constexpr std::size_t kFieldLengthBytes = 4;

/// Each is a picture of `format.field()`. A progressive picture is its own one field.
using Fields = boost::container::static_vector<Bytes, 2>;

/// Empty if the picture does not have the format's fields, or they are of another format.
Fields fields_of(const VideoFormat& format, Bytes picture);
/// The same fields' lengths, without reading them. Both are 0 if the picture has none.
std::array<std::size_t, 2> field_lengths(const VideoFormat& format, const Grain& picture);
/// Makes a picture of a first field.
void add_second_field(Pieces& first, const Pieces& second);
void add_second_field(Buffer& first, Bytes second);
/// The picture that has `field` for each of the format's fields.
Buffer still_picture(const VideoFormat& format, Buffer field);

}  // namespace framelock::rtp
