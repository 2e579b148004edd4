#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "media/pool.h"
#include "wire/bytes.h"
#include "wire/id.h"

namespace framelock {

/// The bytes of one whole frame, in symbols that need not lie together. It never changes, and any thread may
/// hold it. Holding it keeps pool memory, so let go within a few frames.
struct Grain {
  using Owners = boost::container::small_vector<std::shared_ptr<const void>, 3>;

  std::size_t bytes = 0;
  std::size_t symbol_bytes = 0;
  /// Tells apart two makings of one frame number, as from twin gateways that hold different pictures.
  std::uint32_t version = 0;
  std::vector<const std::uint8_t*> symbols;  ///< The last is padded with zeros.
  Owners owners;

  template <class Visit>
  void for_each_piece(Visit&& visit) const {
    for (std::size_t i = 0; i < symbols.size(); ++i) {
      visit(Bytes(symbols[i], std::min(symbol_bytes, bytes - i * symbol_bytes)));
    }
  }
  /// Replaces the contents of `out`.
  void copy_to(Buffer& out) const;
};

using GrainPtr = std::shared_ptr<const Grain>;

/// Copies `pieces`, one after another, into the pool. Null if they are empty or the pool is at its limit.
GrainPtr make_grain(const std::shared_ptr<SymbolPool>& pool, std::uint32_t version,
                    std::span<const Bytes> pieces);

/// An output frame: a symbol that lists the layers' sizes and holds those that fit beside the list, then the
/// others' own symbols, uncopied. Every replica makes the same bytes and the same version from the same
/// layers. `settings` are those by which it is to be sent on (show/packet_settings.h). `sources` is a hash of
/// the flows that the schedule has it made from.
GrainPtr join_layers(const std::vector<GrainPtr>& layers, std::uint32_t salt, bool leased = false,
                     bool varies = false, std::uint32_t settings = 0, std::uint32_t sources = 0);
std::uint32_t settings_named_by(const Grain& joined);
std::uint32_t salt_named_by(const Grain& joined);
std::uint32_t sources_named_by(const Grain& joined);
/// Names the sources of an output's frame, and those of the frame before, from which its sound may fade.
std::uint32_t salt_of(std::span<const Id> sources, std::span<const Id> before);
/// Whether a joined frame was sent ahead of its tick, so that only a lease can say if it may be played.
constexpr bool is_leased(std::uint32_t version) { return version % 2 == 1; }
/// The version that a joined frame would have had, if it had been sent ahead.
constexpr std::uint32_t as_leased(std::uint32_t version) { return version | 1U; }
/// Whether it was, and was joined with this salt.
bool is_leased_with(const Grain& joined, std::uint32_t salt);
/// Whether the other replica may have made it from other layers, as from its own file of a still.
constexpr bool may_vary(std::uint32_t version) { return (version & 2U) != 0; }
/// Whether a frame of data with that many bytes may lack a packet that its gateway's twin has. Payloads are
/// whole words, so one more byte says so.
constexpr bool is_partial_data(std::size_t bytes) { return bytes % 2 == 1; }
/// Names its layers, however they were sent. Never 0, and greater for more layers: a sound with the one that
/// it fades from beats one without. Whole data likewise beats partial data.
std::uint32_t content_of(const Grain& joined);
/// Of two copies of a frame, the one that every receiver plays. Either may be null.
GrainPtr preferred(GrainPtr one, GrainPtr other);
/// Empty if `joined` is not what `join_layers` makes.
std::vector<GrainPtr> split_layers(const GrainPtr& joined);

}  // namespace framelock
