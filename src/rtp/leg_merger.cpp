#include "rtp/leg_merger.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace framelock::rtp {
namespace {

std::uint64_t hash_of(Bytes bytes, std::uint16_t number, const Packet& packet) {
  const std::array<std::uint32_t, 4> header{packet.ssrc, packet.timestamp, packet.payload_type, number};
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), XXH3_64bits(header.data(), sizeof header));
}

std::uint32_t header_hash(const Address& name, const Packet& packet) {
  return static_cast<std::uint32_t>(hash_of(name.ip, name.port, packet)) | 1U;
}

}  // namespace

bool is_telling(Bytes payload, bool is_picture) {
  // A shorter payload may be little more than the end that all pictures have.
  constexpr std::size_t kLeastPictureBytes = 256;
  // Sound and data have no such end, but silence and empty data are much the same from any sender.
  constexpr int kLeastNonZeroBytes = 8;
  if (is_picture) return payload.size() >= kLeastPictureBytes;
  return std::ssize(payload) - std::ranges::count(payload, 0) >= kLeastNonZeroBytes;
}

LegMerger::LegMerger(const std::optional<Address>& first, const std::optional<Address>& second,
                     bool is_picture)
    : named_{first, second}, is_picture_(is_picture), samples_(kSamples), seen_(1 << 16) {
  if (first && second) match_ = {{*first, *second}, *first};
}

std::optional<Address> LegMerger::match(std::size_t leg, const Address& from, const Packet& packet,
                                        const std::optional<Address>& holder) {
  if (!packet.marker && packet.sequence % kSampleStep != 0) return std::nullopt;
  // Any packet shows which ports go together, if the show file names the machines.
  const bool is_proof = (named_[0] && named_[1]) || is_telling(packet.payload, is_picture_);
  if (!is_proof && is_picture_) return std::nullopt;
  const std::uint64_t hash = hash_of(packet.payload, packet.sequence, packet);
  Sample* const copy = &samples_[hash % kSamples];
  if (copy->leg == leg || copy->hash != hash) {
    *copy = {leg, from, hash};
    return std::nullopt;
  }

  Address kept = name_of(copy->leg, copy->from);
  Address dropped = name_of(leg, from);
  if (dropped == holder) std::swap(kept, dropped);
  // A rival's legs must not undo the camera's match.
  if (holder && kept != holder) return std::nullopt;
  const std::array pair = leg == 0 ? std::array{from, copy->from} : std::array{copy->from, from};
  run_ = std::exchange(run_from_, pair) == pair ? std::min(run_ + 1, kRunToMatch) : 1;
  if (!is_proof && run_ < kRunToMatch) return std::nullopt;
  match_ = {pair, kept};
  return kept == dropped ? std::nullopt : std::optional(dropped);
}

bool LegMerger::may_be_unnamed(const Address& name) const {
  for (std::size_t leg = 0; leg < named_.size(); ++leg) {
    if (const auto& named = named_.at(leg); named && named->is_set()) return name != name_of(leg, *named);
  }
  return false;
}

Address LegMerger::name_of(std::size_t leg, const Address& from) const {
  if (!match_ || from.ip != match_->from.at(leg).ip) return from;
  // Another port there may be the encoder, restarted, and is on the holder's machine whichever leg is up.
  Address name = match_->name;
  if (from != match_->from.at(leg) || !name.is_set()) name.port = from.port;
  return name;
}

Likeness LegMerger::compare(MonoTime now, std::size_t leg, const Address& name, const Packet& packet) {
  constexpr unsigned kTicks = 1U << 13;
  // A network makes its own copies within this long.
  constexpr Duration kLongestEcho = 250ms;
  // The very same bytes on the other leg are a copy for longer.
  constexpr Duration kLongestQueue = 10s;
  const Seen fresh{header_hash(name, packet),
                   static_cast<std::uint16_t>(XXH3_64bits(packet.payload.data(), packet.payload.size())),
                   static_cast<std::uint16_t>(static_cast<unsigned>(now.time_since_epoch() / kTick) % kTicks),
                   static_cast<std::uint16_t>(1U << leg)};
  Seen& seen = seen_[packet.sequence];
  const bool is_echo = (seen.legs & fresh.legs) != 0;
  // One leg's socket may be read well after the other's.
  const unsigned ticks = (kTicks + fresh.tick - seen.tick) % kTicks;
  const Duration apart = std::min(ticks, kTicks - ticks) * kTick;
  const Duration longest = is_echo                         ? kLongestEcho
                           : seen.payload == fresh.payload ? kLongestQueue
                                                           : kLongestSkew;
  if (seen.header != fresh.header || apart > longest) {
    seen = fresh;
    return Likeness::kNone;
  }
  seen.legs |= fresh.legs;
  return is_echo ? Likeness::kNone : seen.payload == fresh.payload ? Likeness::kSame : Likeness::kDifferent;
}

bool LegMerger::is_first_copy(const Address& name, const Packet& packet) {
  Seen& seen = seen_[packet.sequence];
  if (seen.header != header_hash(name, packet)) return true;
  const bool is_first = seen.is_used == 0;
  seen.is_used = 1;
  return is_first;
}

}  // namespace framelock::rtp
