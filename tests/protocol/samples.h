// A struct's members are numbered by their places (wire/codec.h), so the compiler cannot see that one has
// moved. This writes a line for each: its name, and the bytes of a message that has only that member.
#pragma once

#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <set>

#include "wire/packed.h"

namespace framelock::samples {

using codec::kIs;

/// Only the addresses of its members are taken, for their names.
template <class T>
const T kAny{};
struct Pointer {
  const void* to;
};

/// The last word of the compiler's name for that enumerator, or for the member that it points to.
template <class T, auto kValue>
std::string last_word() {
  constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_";
  std::string_view text = __PRETTY_FUNCTION__;
  text = text.substr(text.find("kValue = "));
  text = text.substr(0, text.find(';'));
  text = text.substr(0, text.find_last_of(kLetters) + 1);
  return std::string(text.substr(text.find_last_not_of(kLetters) + 1));
}

template <class T>
std::string name_of() {
  const std::string name = boost::core::demangle(typeid(T).name());
  const std::string outer = name.substr(0, name.find('<'));
  return outer.starts_with("framelock::") ? outer.substr(outer.find(':') + 2) : outer;
}

/// It is not zero. A struct has only its first member, so that it stays the same as others are added.
template <class T>
T sample() {
  T value = codec::zero<T>();
  if constexpr (codec::Varint<T>) {
    value = codec::from_varint<T>(sizeof(T) == 1 ? 1 : 2 * sizeof(T));
  } else if constexpr (std::is_same_v<T, double>) {
    value = 0.5;
  } else if constexpr (codec::ByteString<T> && codec::FixedArray<T>) {
    value.back() = 1;
  } else if constexpr (codec::ByteString<T>) {
    value.push_back('a');
  } else if constexpr (kIs<T, std::optional>) {
    value = sample<typename T::value_type>();
  } else if constexpr (codec::List<T>) {
    value.insert(value.end(), sample<typename codec::ItemOf<typename T::value_type>::Type>());
  } else if constexpr (kIs<T, std::variant>) {
    value.template emplace<0>(sample<std::variant_alternative_t<0, T>>());
  } else {
    codec::for_each_member(value, [&]<class Member>(codec::Tag tag, Member& member) {
      if (tag == 1 || kIs<T, std::pair> || codec::FixedArray<T>) member = sample<Member>();
    });
  }
  return value;
}

class Lines {
 public:
  /// With all the types that these hold.
  template <class... Types>
  void add() {
    (add_type<Types>(name_of<Types>()), ...);
  }
  /// These have no tags, so they cannot even gain a member.
  template <class... Types>
  void add_packed() {
    add<Types...>();
    (add_line(name_of<Types>() + " packed", pack(sample<Types>())), ...);
  }
  void add_line(const std::string& name, Bytes bytes) {
    all_.insert(fmt::format("{} {:02x}", name, fmt::join(bytes, "")));
  }

  const std::set<std::string>& all() const { return all_; }

 private:
  /// `place` names a variant, which has no name of its own.
  template <class T>
  void add_type(const std::string& place) {
    using boost::mp11::mp_for_each;
    using boost::mp11::mp_iota_c;
    if constexpr (std::is_enum_v<T>) {
      mp_for_each<mp_iota_c<100>>([&](auto number) {
        const std::string word = last_word<T, static_cast<T>(number())>();
        if (word.starts_with('k')) add_line(name_of<T>() + "::" + word, pack(number()));
      });
    } else if constexpr (kIs<T, std::variant>) {
      mp_for_each<mp_iota_c<std::variant_size_v<T>>>([&](auto index) {
        using Choice = std::variant_alternative_t<index, T>;
        add_line(place + "/" + name_of<Choice>(), encode(T(std::in_place_index<index>, sample<Choice>())));
        add_type<Choice>(place);
      });
    } else if constexpr (kIs<T, std::pair>) {
      add_type<std::remove_const_t<typename T::first_type>>(place);
      add_type<typename T::second_type>(place);
    } else if constexpr (kIs<T, std::optional> || std::ranges::range<T>) {
      add_type<typename T::value_type>(place);
    } else if constexpr (!codec::Field<T> && !std::is_same_v<T, UnknownFields>) {
      if (!structs_.insert(name_of<T>()).second) return;
      mp_for_each<mp_iota_c<boost::pfr::tuple_size_v<T>>>([&](auto index) { this->add_member<T, index>(); });
    }
  }

  template <class T, std::size_t kIndex>
  void add_member() {
    using Member = boost::pfr::tuple_element_t<kIndex, T>;
    if constexpr (!std::is_same_v<Member, UnknownFields>) {
      const std::string name =
          name_of<T>() + "." + last_word<T, Pointer{&boost::pfr::get<kIndex>(kAny<T>)}>();
      T value = codec::zero<T>();
      boost::pfr::get<kIndex>(value) = sample<Member>();
      add_line(name, encode(value));
      add_type<Member>(name);
    }
  }

  std::set<std::string> all_;
  std::set<std::string> structs_;
};

}  // namespace framelock::samples
