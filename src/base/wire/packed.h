// A struct's members one after another, with no tags, so it can never gain one. That suits what is hashed or
// keyed, the framing of packets, and what releases up to 3.0.0 stored. All else uses wire/codec.h.
#pragma once

#include <array>
#include <bit>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <optional>
#include <ranges>
#include <utility>
#include <variant>

#include "wire/codec.h"

namespace framelock {
namespace packed {

using codec::ByteString;
using codec::FixedArray;
using codec::kIs;

/// A struct inside that must be able to gain members. It goes as a length and a Protobuf message.
template <class T>
concept Tagged = T::kIsTagged;

template <class T>
void write(Buffer& out, const T& value) {
  if constexpr (std::is_enum_v<T>) {
    write(out, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_same_v<T, double>) {
    write(out, std::bit_cast<std::uint64_t>(value));
  } else if constexpr (std::is_signed_v<T>) {  // Zigzag, so that small negative numbers are short.
    const auto bits = static_cast<std::uint64_t>(std::int64_t{value}) << 1;
    write(out, value < 0 ? ~bits : bits);
  } else if constexpr (std::is_unsigned_v<T>) {  // LEB128.
    std::uint64_t rest = value;
    for (; rest >= 0x80; rest >>= 7) out.push_back(static_cast<std::uint8_t>(rest | 0x80));
    out.push_back(static_cast<std::uint8_t>(rest));
  } else if constexpr (kIs<T, std::chrono::duration>) {
    write(out, value.count());
  } else if constexpr (kIs<T, std::chrono::time_point>) {
    write(out, value.time_since_epoch());
  } else if constexpr (kIs<T, std::optional>) {
    write(out, value.has_value());
    if (value) write(out, *value);
  } else if constexpr (kIs<T, std::variant>) {
    write(out, value.index());
    std::visit([&](const auto& held) { write(out, held); }, value);
  } else if constexpr (kIs<T, std::pair>) {
    write(out, value.first);
    write(out, value.second);
  } else if constexpr (FixedArray<T>) {
    for (const auto& item : value) write(out, item);
  } else if constexpr (ByteString<T>) {
    write(out, value.size());
    out.insert(out.end(), value.begin(), value.end());
  } else if constexpr (std::ranges::range<T>) {
    write(out, value.size());
    for (const auto& item : value) write(out, item);
  } else if constexpr (Tagged<T>) {
    const Bytes message = encode_briefly(value);
    write(out, message.size());
    out.insert(out.end(), message.begin(), message.end());
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { write(out, field); });
  }
}

/// Stays harmless after the first bad byte, so that callers check once, at the end.
class Reader {
 public:
  explicit Reader(Bytes bytes) : rest_(bytes) {}
  bool read_all() const { return good_ && rest_.empty(); }

  template <class T>
  T read() {
    if constexpr (std::is_enum_v<T>) {
      return static_cast<T>(read<std::underlying_type_t<T>>());
    } else if constexpr (std::is_same_v<T, double>) {
      return std::bit_cast<double>(read<std::uint64_t>());
    } else if constexpr (std::is_signed_v<T>) {
      const auto bits = read<std::make_unsigned_t<T>>();
      return static_cast<T>((bits & 1) != 0 ? ~(bits >> 1) : bits >> 1);
    } else if constexpr (std::is_unsigned_v<T>) {
      return static_cast<T>(number(std::numeric_limits<T>::max()));
    } else if constexpr (kIs<T, std::chrono::duration>) {
      return T(read<typename T::rep>());
    } else if constexpr (kIs<T, std::chrono::time_point>) {
      return T(read<typename T::duration>());
    } else if constexpr (kIs<T, std::optional>) {
      return read<bool>() ? T(read<typename T::value_type>()) : T();
    } else if constexpr (kIs<T, std::variant>) {
      constexpr auto kChoices = std::variant_size_v<T>;
      return boost::mp11::mp_with_index<kChoices>(number(kChoices - 1), [&](auto index) {
        return T(std::in_place_index<index>, read<std::variant_alternative_t<index, T>>());
      });
    } else if constexpr (kIs<T, std::pair>) {
      return T{read<std::remove_const_t<typename T::first_type>>(), read<typename T::second_type>()};
    } else if constexpr (FixedArray<T>) {
      T items{};
      for (auto& item : items) item = read<typename T::value_type>();
      return items;
    } else if constexpr (ByteString<T>) {
      const Bytes text = take(number(rest_.size()));
      return T(text.begin(), text.end());
    } else if constexpr (std::ranges::range<T>) {
      T items;
      for (auto left = number(rest_.size()); left > 0 && good_; --left) {
        items.insert(items.end(), read<typename T::value_type>());
      }
      return items;
    } else if constexpr (Tagged<T>) {
      std::optional<T> value = decode<T>(take(number(rest_.size())));
      good_ = good_ && value;
      return std::move(value).value_or(T{});
    } else {
      T value{};
      boost::pfr::for_each_field(value, [&]<class Field>(Field& field) { field = read<Field>(); });
      return value;
    }
  }

 private:
  Bytes take(std::size_t count) {
    good_ = good_ && count <= rest_.size();
    if (!good_) return {};
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }

  std::uint64_t number(std::uint64_t most) {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const Bytes next = take(1);
      if (next.empty() || (shift == 63 && next[0] > 1)) break;
      value |= std::uint64_t{next[0] & 0x7fU} << shift;
      if (value > most) break;
      if (next[0] < 0x80) return value;
    }
    good_ = false;
    return 0;
  }

  Bytes rest_;
  bool good_ = true;
};

}  // namespace packed

template <class T>
Buffer pack(const T& value) {
  Buffer out;
  packed::write(out, value);
  return out;
}

/// Empty unless `bytes` is exactly one well-formed T. Whether the values make sense is the caller's question.
template <class T>
std::optional<T> unpack(Bytes bytes) {
  packed::Reader reader(bytes);
  T value = reader.read<T>();
  if (!reader.read_all()) return std::nullopt;
  return value;
}

}  // namespace framelock
