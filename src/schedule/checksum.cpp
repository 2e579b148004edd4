#include "schedule/checksum.h"

#include <boost/pfr/core.hpp>

#include <bit>
#include "wire/codec.h"

namespace framelock {
namespace {

/// A change to either word alone always changes the result. This is SplitMix64's finaliser.
std::uint64_t mix(std::uint64_t hash, std::uint64_t word) {
  hash = std::rotl(hash, 29) * 0x9e3779b97f4a7c15 + word;
  hash = (hash ^ hash >> 30) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ hash >> 27) * 0x94d049bb133111eb;
  return hash ^ hash >> 31;
}

/// Of all that `encode` would write. So a member that is zero counts for nothing, and a release may add one.
template <class T>
std::uint64_t hash_of(const T& value) {
  std::uint64_t hash = 0;
  if constexpr (codec::Varint<T>) {
    hash = codec::to_varint(value);
  } else if constexpr (std::is_same_v<T, double>) {
    hash = value != 0 ? std::bit_cast<std::uint64_t>(value) : 0;
  } else if constexpr (codec::ByteString<T>) {
    hash = value != T{} ? XXH3_64bits(value.data(), value.size()) : 0;
  } else if constexpr (codec::List<T>) {
    for (const auto& item : value) hash = mix(~hash, hash_of(item));
  } else if constexpr (codec::kIs<T, std::optional>) {
    hash = value ? mix(1, hash_of(*value)) : 0;
  } else if constexpr (codec::kIs<T, std::variant>) {
    hash = mix(value.index() + 1, std::visit([](const auto& held) { return hash_of(held); }, value));
  } else {
    codec::for_each_member(value, [&](codec::Tag tag, const auto& member) {
      if (const std::uint64_t part = hash_of(member); part != 0) hash += mix(tag, part);
    });
  }
  return hash;
}

template <class T>
void fold(std::uint64_t& hash, const T& value) {
  hash = mix(~hash, hash_of(value));
}

template <class Iterator>
std::size_t fold_range(std::uint64_t& hash, Iterator first, Iterator end) {
  std::size_t count = 0;
  for (; first != end; ++first, ++count) fold(hash, *first);
  return count;
}

/// Reads on from `next`, and leaves there the key with which the next tick goes on. `read` gives the work
/// that an entry took.
template <class Map, class Read>
void sweep(const Map& map, typename Map::key_type& next, const Read& read) {
  auto at = map.lower_bound(next);
  for (std::size_t left = map.size(), work = 0; left > 0 && work < kSweptInATick; --left) {
    if (at == map.end()) at = map.begin();
    work += read(*at++);
  }
  next = at != map.end() ? at->first : typename Map::key_type{};
}

std::size_t size_of(const auto& container) { return container.size(); }
std::size_t size_of(const LogNumbers& log) { return log.recent.size(); }

/// Folds every member of `whole`, but only the sizes of those that are `read_apart`.
template <class Whole, class... Members>
void fold_members(std::uint64_t& hash, const Whole& whole, const Members&... read_apart) {
  fold(hash, std::array{size_of(read_apart)...});
  boost::pfr::for_each_field(whole, [&](const auto& member) {
    if (((static_cast<const void*>(&member) != &read_apart) && ...)) fold(hash, member);
  });
}

}  // namespace

std::uint32_t checksum_of(const ScheduleState& state) {
  std::uint64_t hash = 0;
  fold_members(hash, state, state.outputs, state.answers, state.turns, state.log, state.last_commands);
  fold_members(hash, state.log, state.log.recent);
  for (const auto& [id, output] : state.outputs) {
    fold(hash, id);
    fold_members(hash, output, output.cuts);
    fold_range(hash, cut_in_force(output.cuts, state.changed), output.cuts.end());
  }
  return static_cast<std::uint32_t>(hash);
}

void sweep_past(ScheduleState& state, FrameNumber tick) {
  PastHash& past = state.past;
  for (const auto& [id, output] : state.outputs) {
    if (state.changed >= tick) break;
    // The last of these may be ended by a take of this very tick.
    fold_range(past.hash, cut_in_force(output.cuts, state.changed),
               std::next(cut_in_force(output.cuts, tick)));
  }
  const auto read_entry = [&](const auto& entry) {
    fold(past.hash, entry);
    return 1;
  };
  sweep(state.answers, past.next_answer, read_entry);
  sweep(state.turns, past.next_turn, read_entry);
  sweep(state.outputs, past.next_output, [&](const auto& entry) {
    const OutputState& output = entry.second;
    return fold_range(past.hash, output.cuts.begin(), cut_in_force(output.cuts, tick));
  });
  sweep(state.last_commands.by_origin, past.next_origin, [&](const auto& entry) {
    fold(past.hash, entry);
    return entry.second.size();
  });
  const std::vector<NumberedRow>& rows = state.log.recent;
  for (std::size_t left = std::min(rows.size(), kSweptInATick); left > 0; --left)
    fold(past.hash, rows[past.next_row++ % rows.size()]);
}

void fold_answer(ScheduleState& state, const CommandKey& key, const Remembered& answer) {
  fold(state.past.hash, std::pair(key, answer));
}

void seal(Remembered& answer) {
  answer.seal = 0;
  answer.seal = static_cast<std::uint32_t>(hash_of(answer));
}

bool is_intact(const Remembered& answer) {
  Remembered fresh = answer;
  seal(fresh);
  return fresh.seal == answer.seal;
}

}  // namespace framelock
