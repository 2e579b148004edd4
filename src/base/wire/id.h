#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace framelock {

/// Stands for a node, site, camera, output or production on the wire and on disk. It is a hash of the name,
/// not a place in a list, so nodes whose show files differ still cannot take one camera for another.
enum class Id : std::uint32_t {};

/// A show file may not give it to anything.
inline constexpr Id kReservedId{0xffff'ffff};

inline Id id_of(std::string_view name) { return Id{XXH32(name.data(), name.size(), 0)}; }

}  // namespace framelock
