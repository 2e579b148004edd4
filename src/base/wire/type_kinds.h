// The kinds of type that the codecs tell apart.
#pragma once

#include <ranges>
#include <tuple>

namespace framelock::codec {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIs<Template<Arguments...>, Template> = true;

template <class T>
concept FixedArray = std::ranges::range<T> && requires {
  std::tuple_size<T>::value;
};
template <class T>
concept ByteString = std::ranges::contiguous_range<T> && std::is_integral_v<typename T::value_type> &&
                     sizeof(typename T::value_type) == 1;

}  // namespace framelock::codec
