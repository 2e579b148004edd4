#pragma once

#include "fuzz/draws.h"
#include "show/show.h"
#include "wire/codec.h"

namespace framelock {

/// Makes any struct that the codec can carry. Most of its names, ids, frames and times are those of a show,
/// which no fuzzer would guess, and the rest are at the ends of their ranges.
class Inventor {
 public:
  Inventor(Draws& draws, const Show& show, ShowTime now) : draws_(draws), now_(now), rate_(show.rate) {
    const auto learn = [&](const auto&... kinds) {
      const auto learn_all = [&](const auto& things) {
        for (const auto& [id, thing] : things) {
          ids_.push_back(id);
          words.push_back(show.name_of(id));
        }
      };
      (learn_all(kinds), ...);
    };
    learn(show.productions, show.outputs, show.output_flows, show.flows, show.nodes, show.sites);
  }

  template <class T>
  T make() {
    using codec::kIs;
    if constexpr (std::is_same_v<T, Id>) {
      return pick(ids_);
    } else if constexpr (std::is_same_v<T, std::string>) {
      return pick(words);
    } else if constexpr (std::is_same_v<T, bool>) {
      return draws_.byte() % 2 != 0;
    } else if constexpr (std::is_same_v<T, double>) {
      return draws_.one_of({25.0, 1.0, 0.0, -1.0, 1e-300, 1e300, std::numeric_limits<double>::quiet_NaN()});
    } else if constexpr (std::is_enum_v<T>) {
      return static_cast<T>(make<std::underlying_type_t<T>>());
    } else if constexpr (std::is_same_v<T, FrameNumber>) {
      return draws_.near(draws_.one_of<T>({rate_.frame_at(now_), 0}));
    } else if constexpr (std::is_integral_v<T>) {
      return draws_.near(T{0});
    } else if constexpr (kIs<T, std::chrono::duration>) {
      return T(draws_.near(draws_.byte() * typename T::rep{100'000'000}));
    } else if constexpr (kIs<T, std::chrono::time_point>) {
      return T(Duration(draws_.near((now_.time_since_epoch() - draws_.byte() * 500ms).count())));
    } else if constexpr (kIs<T, std::optional>) {
      return make<bool>() ? T(make<typename T::value_type>()) : T();
    } else if constexpr (kIs<T, std::variant>) {
      constexpr auto kChoices = std::variant_size_v<T>;
      return boost::mp11::mp_with_index<kChoices>(draws_.byte() % kChoices, [&](auto index) {
        return T(std::in_place_index<index>, make<std::variant_alternative_t<index, T>>());
      });
    } else if constexpr (kIs<T, std::pair>) {
      return T{make<std::remove_const_t<typename T::first_type>>(), make<typename T::second_type>()};
    } else if constexpr (codec::FixedArray<T>) {
      T items{};
      for (auto& item : items) item = make<typename T::value_type>();
      return items;
    } else if constexpr (std::ranges::range<T>) {
      T items;
      for (int left = draws_.byte() % 4; left > 0; --left)
        items.insert(items.end(), make<typename T::value_type>());
      return items;
    } else {
      T value{};
      codec::for_each_member(value,
                             [&]<class Field>(codec::Tag /*tag*/, Field& field) { field = make<Field>(); });
      return value;
    }
  }

  std::vector<std::string> words{"", "/", "{}", "\xff"};

 private:
  template <class T>
  T pick(const std::vector<T>& options) {
    return options[draws_.byte() % options.size()];
  }

  Draws& draws_;
  ShowTime now_;
  Rate rate_;
  std::vector<Id> ids_{Id{}};
};

}  // namespace framelock
