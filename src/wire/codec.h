// Turns plain structs into Protobuf messages and back, with the struct itself as the schema.
//
// A struct's nth member is field n. As in proto3, a zero or empty member is left out, a field that is missing
// reads as zero whatever its initialiser says, and an unknown field is skipped. So a released struct may gain
// a member at its end, if zero means "as before". Its other members must keep their places and types.
//
//   unsigned, bool, enum        uint64            struct, pair, std::array    a message
//   signed, duration, time      sint64            std::variant                a message with one oneof
//   string, Buffer              bytes             vector, set, map            repeated, and packed if numbers
//   double                      double            std::optional               optional
//
// Protobuf cannot nest lists or optionals. There, and at the top, one is field 1 of a message of its own.
#pragma once

#include <array>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <utility>
#include <variant>

#include "wire/bytes.h"
#include "wire/type_kinds.h"

namespace framelock {
namespace codec {

using Tag = protozero::pbf_tag_type;
using WireType = protozero::pbf_wire_type;

template <class T>
concept Varint = std::is_integral_v<T> || std::is_enum_v<T> || kIs<T, std::chrono::duration> ||
    kIs<T, std::chrono::time_point>;
template <class T>
concept List = std::ranges::range<T> && !FixedArray<T> && !ByteString<T>;
/// All that is not a message in itself.
template <class T>
concept Field = Varint<T> || std::is_same_v<T, double> || ByteString<T> || List<T> || kIs<T, std::optional>;

/// What a list holds, less the `const` of a map's key.
template <class T>
struct ItemOf {
  using Type = T;
};
template <class Key, class Value>
struct ItemOf<std::pair<const Key, Value>> {
  using Type = std::pair<Key, Value>;
};

/// Bytes that are sound Protobuf, but not of the type that was asked for.
struct Mismatch : protozero::exception {};

inline void require(bool holds) {
  if (!holds) throw Mismatch();
}

template <Varint T>
std::uint64_t to_varint(T value) {
  if constexpr (kIs<T, std::chrono::time_point>) {
    return to_varint(value.time_since_epoch());
  } else if constexpr (kIs<T, std::chrono::duration>) {
    return to_varint(value.count());
  } else if constexpr (std::is_enum_v<T>) {
    return to_varint(static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_signed_v<T>) {
    return protozero::encode_zigzag64(value);
  } else {
    return value;
  }
}

template <Varint T>
T from_varint(std::uint64_t bits) {
  if constexpr (kIs<T, std::chrono::time_point>) {
    return T(from_varint<typename T::duration>(bits));
  } else if constexpr (kIs<T, std::chrono::duration>) {
    return T(from_varint<typename T::rep>(bits));
  } else if constexpr (std::is_enum_v<T>) {
    return static_cast<T>(from_varint<std::underlying_type_t<T>>(bits));
  } else {
    const auto value = static_cast<T>(std::is_signed_v<T> ? protozero::decode_zigzag64(bits) : bits);
    require(to_varint(value) == bits);
    return value;
  }
}

/// Calls `visit(tag, member)` for each field of the message that stands for `value`, unless it is a variant.
template <class T, class Visit>
void for_each_member(T& value, const Visit& visit) {
  using Plain = std::remove_const_t<T>;
  Tag tag = 0;
  if constexpr (Field<Plain>) {
    visit(++tag, value);
  } else if constexpr (kIs<Plain, std::pair>) {
    visit(++tag, value.first);
    visit(++tag, value.second);
  } else if constexpr (FixedArray<Plain>) {
    for (auto& item : value) visit(++tag, item);
  } else {
    boost::pfr::for_each_field(value, [&](auto& member) { visit(++tag, member); });
  }
}

/// What an empty message reads as.
template <class T>
T zero() {
  if constexpr (kIs<T, std::variant>) {
    return T(std::in_place_index<0>, zero<std::variant_alternative_t<0, T>>());
  } else if constexpr (kIs<T, std::pair>) {
    return {zero<typename T::first_type>(), zero<typename T::second_type>()};
  } else {
    T value{};
    if constexpr (!Field<T>)
      for_each_member(value, []<class Member>(Tag /*tag*/, Member& member) { member = zero<Member>(); });
    return value;
  }
}

class Writer {
 public:
  template <class T>
  Bytes write(const T& value) {
    out_.clear();
    if (out_.capacity() > kMostKeptBytes) out_.shrink_to_fit();
    protozero::pbf_writer message(out_);
    write_message(message, value);
    return {reinterpret_cast<const std::uint8_t*>(out_.data()), out_.size()};
  }

 private:
  template <class T>
  void write_message(protozero::pbf_writer& message, const T& value) {
    if constexpr (kIs<T, std::variant>) {
      std::visit([&](const auto& held) { write_item(message, static_cast<Tag>(value.index() + 1), held); },
                 value);
    } else {
      for_each_member(value, [&](Tag tag, const auto& member) { write_member(message, tag, member); });
    }
  }

  /// Writes nothing for zero.
  template <class T>
  void write_member(protozero::pbf_writer& message, Tag tag, const T& value) {
    if constexpr (kIs<T, std::optional>) {
      if (value) write_item(message, tag, *value);
    } else if constexpr (List<T>) {
      if constexpr (Varint<typename T::value_type>) {
        protozero::packed_field_uint64 numbers(message, tag);
        for (const typename T::value_type number : value) numbers.add_element(to_varint(number));
      } else {
        for (const auto& item : value) write_item(message, tag, item);
      }
    } else if constexpr (Field<T>) {
      if (value != T{}) write_item(message, tag, value);
    } else {
      write_nested(message, tag, value);
    }
  }

  /// Writes exactly one field, even for zero.
  template <class T>
  void write_item(protozero::pbf_writer& message, Tag tag, const T& value) {
    if constexpr (Varint<T>) {
      message.add_uint64(tag, to_varint(value));
    } else if constexpr (std::is_same_v<T, double>) {
      message.add_double(tag, value);
    } else if constexpr (ByteString<T>) {
      message.add_bytes(tag, reinterpret_cast<const char*>(value.data()), value.size());
    } else {
      const std::size_t before = out_.size();
      write_nested(message, tag, value);
      if (out_.size() == before) message.add_message(tag, std::string());
    }
  }

  /// The library leaves out a message that stays empty.
  template <class T>
  void write_nested(protozero::pbf_writer& message, Tag tag, const T& value) {
    protozero::pbf_writer nested(message, tag);
    write_message(nested, value);
  }

  static constexpr std::size_t kMostKeptBytes = 64 << 10;
  std::string out_;
};

inline Writer& writer_of_thread() {
  thread_local Writer writer;
  return writer;
}

/// How many bytes this thread has encoded or decoded. The simulator charges time for them.
inline std::uint64_t& bytes_coded_by_thread() {
  thread_local std::uint64_t bytes = 0;
  return bytes;
}

/// Throws a protozero::exception at the first bad byte.
class Reader {
 public:
  /// `value` must be zero.
  template <class T>
  void read_message(protozero::pbf_reader message, T& value) {
    [[maybe_unused]] bool has_known_field = false;
    while (message.next()) {
      const bool is_known = read_field(message, value);
      if (!is_known) message.skip();
      has_known_field = has_known_field || is_known;
    }
    // A choice that only a later release knows must not pass for the first.
    if constexpr (kIs<T, std::variant>) require(has_known_field);
  }

 private:
  template <class T>
  bool read_field(protozero::pbf_reader& message, T& value) {
    const Tag wanted = message.tag();
    bool is_known = false;
    if constexpr (kIs<T, std::variant>) {
      is_known = wanted <= std::variant_size_v<T>;
      if (!is_known) return false;
      boost::mp11::mp_with_index<std::variant_size_v<T>>(wanted - 1, [&](auto index) {
        read_item(message, value.template emplace<index>(zero<std::variant_alternative_t<index, T>>()));
      });
    } else {
      for_each_member(value, [&](Tag tag, auto& member) {
        if (tag != wanted) return;
        is_known = true;
        read_member(message, member);
      });
    }
    return is_known;
  }

  template <class T>
  void read_member(protozero::pbf_reader& message, T& value) {
    if constexpr (kIs<T, std::optional>) {
      read_item(message, value.emplace(zero<typename T::value_type>()));
    } else if constexpr (List<T>) {
      using Item = typename ItemOf<typename T::value_type>::Type;
      if constexpr (Varint<Item>) {
        require(message.wire_type() == WireType::length_delimited);
        for (const std::uint64_t bits : message.get_packed_uint64()) add(value, from_varint<Item>(bits));
      } else {
        Item item = zero<Item>();
        read_item(message, item);
        add(value, std::move(item));
      }
    } else {
      read_item(message, value);
    }
  }

  template <class T>
  void read_item(protozero::pbf_reader& message, T& value) {
    if constexpr (Varint<T>) {
      require(message.wire_type() == WireType::varint);
      value = from_varint<T>(message.get_uint64());
    } else if constexpr (std::is_same_v<T, double>) {
      require(message.wire_type() == WireType::fixed64);
      value = message.get_double();
    } else {
      require(message.wire_type() == WireType::length_delimited);
      const protozero::data_view bytes = message.get_view();
      if constexpr (!ByteString<T>) {
        read_message(protozero::pbf_reader(bytes), value);
      } else if constexpr (FixedArray<T>) {
        require(bytes.size() == value.size());
        std::copy_n(bytes.data(), bytes.size(), value.begin());
      } else {
        value.assign(bytes.data(), bytes.data() + bytes.size());
      }
    }
  }

  template <class T, class Item>
  void add(T& list, Item item) {
    item_bytes_ += sizeof item;
    require(item_bytes_ <= kMaxItemBytes);
    list.insert(list.end(), std::move(item));
  }

  /// An empty item takes two bytes to send, and may take hundreds to hold.
  static constexpr std::size_t kMaxItemBytes = 256 << 20;
  std::size_t item_bytes_ = 0;
};

}  // namespace codec

/// Allocates nothing. The bytes last until this thread next encodes.
template <class T>
Bytes encode_briefly(const T& value) {
  const Bytes bytes = codec::writer_of_thread().write(value);
  codec::bytes_coded_by_thread() += bytes.size();
  return bytes;
}

template <class T>
Buffer encode(const T& value) {
  const Bytes bytes = encode_briefly(value);
  return {bytes.begin(), bytes.end()};
}

/// Empty unless `bytes` is a well-formed T. Whether the values make sense is the caller's question. So is
/// whether it is whole, since a message that is cut short between two fields is still a message.
template <class T>
std::optional<T> decode(Bytes bytes) try {
  codec::bytes_coded_by_thread() += bytes.size();
  T value = codec::zero<T>();
  codec::Reader().read_message({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, value);
  return value;
} catch (const protozero::exception&) {
  return std::nullopt;
}

}  // namespace framelock
