#include "media/picture.h"

#include <emmintrin.h>
#include <xxhash.h>

#include <array>
#include <cstring>

#include "show/show.h"

namespace framelock {
namespace {

struct LayerEntry {
  std::uint32_t bytes;  ///< 0 past the last layer.
  std::uint32_t version;
};
using LayerList = std::array<LayerEntry, kMaxLayers>;

/// Most cameras' frames are never read, and would only push other work out of the cache. It copies whole
/// lines.
void copy_past_cache(std::uint8_t* to, const std::uint8_t* from, std::size_t bytes) {
  for (std::size_t at = 0; at < whole_lines(bytes); at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + at)));
  }
}

}  // namespace

void Picture::copy_to(Buffer& out) const {
  out.clear();
  out.reserve(bytes);
  for_each_piece([&](Bytes piece) { out.insert(out.end(), piece.begin(), piece.end()); });
}

PicturePtr make_picture(const std::shared_ptr<SymbolPool>& pool, std::uint32_t version,
                        std::span<const Bytes> pieces) {
  auto store = std::make_shared<Symbols>(pool);
  Picture picture{.symbol_bytes = pool->symbol_bytes(), .version = version, .owners = {store}};
  Buffer staged(picture.symbol_bytes + kCacheLine);
  std::size_t staged_bytes = 0;
  bool refused = false;
  const auto put_away = [&](const std::uint8_t* from) {
    std::uint8_t* symbol = refused ? nullptr : store->add();
    refused = symbol == nullptr;
    if (!refused) copy_past_cache(symbol, from, picture.symbol_bytes);
    picture.symbols.push_back(symbol);
  };
  for (Bytes piece : pieces) {
    picture.bytes += piece.size();
    for (std::size_t count = 0; !piece.empty(); piece = piece.subspan(count)) {
      count = std::min(picture.symbol_bytes - staged_bytes, piece.size());
      if (staged_bytes == 0 && piece.size() >= staged.size()) {
        put_away(piece.data());
        continue;
      }
      std::memcpy(&staged[staged_bytes], piece.data(), count);
      staged_bytes = (staged_bytes + count) % picture.symbol_bytes;
      if (staged_bytes == 0) put_away(staged.data());
    }
  }
  std::fill(staged.begin() + static_cast<std::ptrdiff_t>(staged_bytes), staged.end(), 0);
  if (staged_bytes > 0) put_away(staged.data());
  _mm_sfence();
  return refused || picture.bytes == 0 ? nullptr : std::make_shared<const Picture>(std::move(picture));
}

PicturePtr join_layers(const std::vector<PicturePtr>& layers, std::uint32_t salt) {
  LayerList list{};
  for (std::size_t i = 0; i < layers.size(); ++i)
    list.at(i) = {static_cast<std::uint32_t>(layers[i]->bytes), layers[i]->version};
  Picture joined{.symbol_bytes = layers.front()->symbol_bytes,
                 .version = XXH32(list.data(), sizeof list, salt)};
  auto first = std::make_shared<Buffer>(joined.symbol_bytes);
  std::memcpy(first->data(), list.data(), sizeof list);
  joined.symbols = {first->data()};
  joined.owners = {first};
  std::size_t used = sizeof list;
  for (const PicturePtr& layer : layers) {
    if (layer->bytes <= joined.symbol_bytes - used) {
      std::memcpy(first->data() + used, layer->symbols.front(), layer->bytes);
      used += layer->bytes;
    } else {
      joined.symbols.insert(joined.symbols.end(), layer->symbols.begin(), layer->symbols.end());
      joined.owners.push_back(layer);
    }
  }
  joined.bytes = joined.symbols.size() == 1 ? used : joined.symbols.size() * joined.symbol_bytes;
  return std::make_shared<const Picture>(std::move(joined));
}

std::vector<PicturePtr> split_layers(const PicturePtr& joined) {
  LayerList list;
  std::memcpy(list.data(), joined->symbols.front(), sizeof list);
  Bytes beside_list = Bytes(joined->symbols.front(), joined->symbol_bytes).subspan(sizeof list);
  auto rest = std::span(joined->symbols).subspan(1);
  std::vector<PicturePtr> layers;
  for (const auto [bytes, version] : list) {
    if (bytes == 0) break;
    Picture layer{
        .bytes = bytes, .symbol_bytes = joined->symbol_bytes, .version = version, .owners = {joined}};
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
    layers.push_back(std::make_shared<const Picture>(std::move(layer)));
  }
  return layers;
}

}  // namespace framelock
