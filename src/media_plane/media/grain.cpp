#include "media/grain.h"

#include <emmintrin.h>
#include <xxhash.h>

#include <array>
#include <bit>
#include <cstddef>
#include <cstring>

#include "show/show.h"

namespace framelock {
namespace {

struct LayerEntry {
  std::uint32_t bytes;  ///< 0 past the last layer.
  std::uint32_t version;
};
struct LayerList {
  std::array<LayerEntry, kMaxLayers> layers{};
  std::uint32_t settings = 0;
  // These are no part of the content.
  std::uint32_t salt = 0;
  std::uint32_t sources = 0;
};

LayerList list_of(const Grain& joined) {
  LayerList list;
  std::memcpy(&list, joined.symbols.front(), sizeof list);
  return list;
}

/// Most cameras' frames are never read, and would only push other work out of the cache. It copies whole
/// lines.
void copy_past_cache(std::uint8_t* to, const std::uint8_t* from, std::size_t bytes) {
  for (std::size_t at = 0; at < whole_lines(bytes); at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + at)));
  }
}

}  // namespace

void Grain::copy_to(Buffer& out) const {
  out.clear();
  out.reserve(bytes);
  for_each_piece([&](Bytes piece) { out.insert(out.end(), piece.begin(), piece.end()); });
}

GrainPtr make_grain(const std::shared_ptr<SymbolPool>& pool, std::uint32_t version,
                    std::span<const Bytes> pieces) {
  auto store = std::make_shared<Symbols>(pool);
  Grain grain{.symbol_bytes = pool->symbol_bytes(), .version = version, .owners = {store}};
  std::uint8_t* symbol = nullptr;
  std::size_t room = 0;
  for (Bytes piece : pieces) {
    grain.bytes += piece.size();
    for (std::size_t count = 0; !piece.empty(); piece = piece.subspan(count), room -= count) {
      if (room == 0) {
        symbol = store->add();
        if (symbol == nullptr) return nullptr;
        grain.symbols.push_back(symbol);
        room = grain.symbol_bytes;
      }
      count = std::min(room, piece.size());
      if (room == grain.symbol_bytes && piece.size() >= whole_lines(room)) {
        copy_past_cache(symbol, piece.data(), room);
      } else {
        std::memcpy(symbol + grain.symbol_bytes - room, piece.data(), count);
      }
    }
  }
  if (grain.bytes == 0) return nullptr;
  std::fill_n(symbol + grain.symbol_bytes - room, room, 0);
  _mm_sfence();
  return std::make_shared<const Grain>(std::move(grain));
}

std::uint32_t salt_of(std::span<const Id> sources, std::span<const Id> before) {
  std::uint32_t salt = 0;
  for (std::span<const Id> levels : {before, sources}) {
    // Levels that are added on air hold this, and must not disown the frames that are on their way.
    while (!levels.empty() && levels.back() == kReservedId) levels = levels.first(levels.size() - 1);
    salt = XXH32(levels.data(), levels.size_bytes(), salt);
  }
  return salt;
}

bool is_leased_with(const Grain& joined, std::uint32_t salt) {
  return (joined.version | 2U) == (XXH32(joined.symbols.front(), sizeof(LayerList), salt) | 3U);
}

std::uint32_t content_of(const Grain& joined) {
  constexpr int kRankBits = std::bit_width(kMaxLayers) + 1;
  const LayerList list = list_of(joined);
  const auto layers =
      std::ranges::count_if(list.layers, [](const LayerEntry& layer) { return layer.bytes > 0; });
  const auto rank = static_cast<std::uint32_t>(2 * layers + (is_partial_data(list.layers[0].bytes) ? 0 : 1));
  return rank << (32 - kRankBits) | XXH32(&list, offsetof(LayerList, salt), 0) >> kRankBits | 1U;
}

std::uint32_t settings_named_by(const Grain& joined) { return list_of(joined).settings; }
std::uint32_t salt_named_by(const Grain& joined) { return list_of(joined).salt; }
std::uint32_t sources_named_by(const Grain& joined) { return list_of(joined).sources; }

GrainPtr preferred(GrainPtr one, GrainPtr other) {
  return !one || (other && content_of(*other) > content_of(*one)) ? std::move(other) : std::move(one);
}

GrainPtr join_layers(const std::vector<GrainPtr>& layers, std::uint32_t salt, bool leased, bool varies,
                     std::uint32_t settings, std::uint32_t sources) {
  LayerList list{.settings = settings, .salt = salt, .sources = sources};
  for (std::size_t i = 0; i < layers.size(); ++i)
    list.layers.at(i) = {static_cast<std::uint32_t>(layers[i]->bytes), layers[i]->version};
  Grain joined{.symbol_bytes = layers.front()->symbol_bytes,
               .version = (XXH32(&list, sizeof list, salt) & ~3U) | (leased ? 1U : 0U) | (varies ? 2U : 0U)};
  auto first = std::make_shared<Buffer>(joined.symbol_bytes);
  std::memcpy(first->data(), &list, sizeof list);
  joined.symbols = {first->data()};
  joined.owners = {first};
  std::size_t used = sizeof list;
  for (const GrainPtr& layer : layers) {
    if (layer->bytes <= joined.symbol_bytes - used) {
      std::memcpy(first->data() + used, layer->symbols.front(), layer->bytes);
      used += layer->bytes;
    } else {
      joined.symbols.insert(joined.symbols.end(), layer->symbols.begin(), layer->symbols.end());
      joined.owners.push_back(layer);
    }
  }
  joined.bytes = joined.symbols.size() == 1 ? used : joined.symbols.size() * joined.symbol_bytes;
  return std::make_shared<const Grain>(std::move(joined));
}

std::vector<GrainPtr> split_layers(const GrainPtr& joined) {
  const LayerList list = list_of(*joined);
  Bytes beside_list = Bytes(joined->symbols.front(), joined->symbol_bytes).subspan(sizeof list);
  auto rest = std::span(joined->symbols).subspan(1);
  std::vector<GrainPtr> layers;
  for (const auto [bytes, version] : list.layers) {
    if (bytes == 0) break;
    Grain layer{.bytes = bytes, .symbol_bytes = joined->symbol_bytes, .version = version, .owners = {joined}};
    if (bytes <= beside_list.size()) {
      auto padded = std::make_shared<Buffer>(layer.symbol_bytes);
      std::memcpy(padded->data(), beside_list.data(), bytes);
      layer.symbols = {padded->data()};
      layer.owners = {padded};
      beside_list = beside_list.subspan(bytes);
    } else {
      const std::size_t count = (bytes + joined->symbol_bytes - 1) / joined->symbol_bytes;
      if (count > rest.size()) return {};
      layer.symbols.assign(rest.begin(), rest.begin() + static_cast<std::ptrdiff_t>(count));
      rest = rest.subspan(count);
    }
    layers.push_back(std::make_shared<const Grain>(std::move(layer)));
  }
  return layers;
}

}  // namespace framelock
