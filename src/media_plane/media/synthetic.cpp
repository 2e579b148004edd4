#include "media/synthetic.h"

#include <cmath>
#include <cstring>
#include <utility>

namespace framelock {
namespace {

struct Head {
  std::uint64_t checksum;  ///< Of the label, from which all the other bytes follow.
  SyntheticLabel label;
};

std::uint64_t draw(Id camera, FrameNumber frame, std::uint64_t seed) {
  const std::array<std::uint64_t, 2> key{static_cast<std::uint64_t>(camera),
                                         static_cast<std::uint64_t>(frame)};
  return XXH64(key.data(), sizeof key, seed);
}

std::uint64_t checksum_of(const SyntheticLabel& label) { return XXH64(&label, sizeof label, 0); }

/// The bytes of one frame. All frames are cut from one loop of noise, which stays in cache, each from a place
/// of its own.
class Noise {
 public:
  /// A piece of any length up to this lies together in memory.
  static constexpr std::size_t kLongestPiece = 64 << 10;

  explicit Noise(const SyntheticLabel& label) : start_(checksum_of(label) % kStarts * kStep) {}

  Bytes piece(std::size_t offset, std::size_t bytes) const {
    return loop_.subspan((start_ + offset) % kLoopBytes, bytes);
  }

  bool has(std::size_t offset, Bytes bytes) const {
    for (std::size_t at = 0; at < bytes.size(); at += kLongestPiece) {
      const Bytes own = piece(offset + at, std::min(bytes.size() - at, kLongestPiece));
      if (std::memcmp(own.data(), &bytes[at], own.size()) != 0) return false;
    }
    return true;
  }

 private:
  /// A prime, so that no two symbols of a frame are alike.
  static constexpr std::size_t kStarts = 65'521;
  static constexpr std::size_t kStep = sizeof(std::uint32_t);
  static constexpr std::size_t kLoopBytes = kStarts * kStep;

  static Bytes loop() {
    static const auto words = [] {
      std::vector<std::uint32_t> made(kStarts + kLongestPiece / kStep);
      for (std::size_t at = 0; at < made.size(); ++at) {
        const std::size_t place = at % kStarts;
        made[at] = XXH32(&place, sizeof place, 0);
      }
      return made;
    }();
    return {reinterpret_cast<const std::uint8_t*>(words.data()), kLoopBytes + kLongestPiece};
  }

  Bytes loop_ = loop();
  std::size_t start_;
};

}  // namespace

std::size_t synthetic_bytes(const Camera& camera, const SyntheticSource& source, Rate rate,
                            FrameNumber frame) {
  const double unit = std::ldexp(static_cast<double>(draw(camera.id, frame, source.seed)), -63) - 1;
  const double bytes = camera.mbps * 1e6 / 8 / rate.per_second() * (1 + unit * source.size_spread);
  return std::clamp<std::size_t>(std::llround(bytes), sizeof(Head), kMaxFrameBytes);
}

/// Only the first symbol, which has the label, and the last, which is padded, are copied.
GrainPtr make_synthetic(const std::shared_ptr<SymbolPool>& pool, std::uint32_t version,
                        const SyntheticLabel& label) {
  const Head head{checksum_of(label), label};
  const Noise noise(label);
  const std::size_t symbol = pool->symbol_bytes();
  const std::size_t first_ends = std::min<std::size_t>(symbol, label.bytes);
  const std::size_t last_begins = std::max(first_ends, label.bytes - label.bytes % symbol);
  const GrainPtr ends = make_grain(pool, version,
                                   {{{reinterpret_cast<const std::uint8_t*>(&head), sizeof head},
                                     noise.piece(sizeof head, first_ends - sizeof head),
                                     noise.piece(last_begins, label.bytes - last_begins)}});
  if (!ends) return nullptr;
  Grain grain{label.bytes, symbol, version, {ends->symbols.front()}, ends->owners};
  grain.symbols.reserve(label.bytes / symbol + 1);
  for (std::size_t at = first_ends; at < last_begins; at += symbol)
    grain.symbols.push_back(noise.piece(at, symbol).data());
  if (last_begins < label.bytes) grain.symbols.push_back(ends->symbols.back());
  return std::make_shared<const Grain>(std::move(grain));
}

SyntheticLabel read_label(const Grain& grain) {
  Head head{};
  if (grain.bytes >= sizeof head) std::memcpy(&head, grain.symbols.front(), sizeof head);
  return head.label;
}

SyntheticReading read_synthetic(const Grain& grain) {
  if (grain.bytes < sizeof(Head)) return {};
  Head head{};
  std::memcpy(&head, grain.symbols.front(), sizeof head);
  const Noise noise(head.label);
  bool intact = head.checksum == checksum_of(head.label) && grain.bytes == head.label.bytes;
  std::size_t at = sizeof head;
  std::size_t skip = sizeof head;
  std::size_t ahead = 2;
  grain.for_each_piece([&](Bytes piece) {
    if (ahead < grain.symbols.size()) prefetch({grain.symbols[ahead++], grain.symbol_bytes});
    piece = piece.subspan(std::exchange(skip, 0));
    intact = intact && noise.has(at, piece);
    at += piece.size();
  });
  return {head.label, intact};
}

}  // namespace framelock
