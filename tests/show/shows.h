// Show files for tests, as text that a test can add to or alter.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <string>

#include "show/show_file.h"

namespace framelock {

inline std::string venue_text(int number, int cameras) {
  return fmt::format("[[venue]]\nname = \"v{0}\"\ncameras = {1}\naddress = \"10.1.{0}.1:7000\"\n", number,
                     cameras);
}

inline std::string hub_text(std::string_view name, int number, int routers = 3) {
  std::string text = fmt::format(
      "[[hub]]\nname = \"{0}\"\nreceiver = {{ address = \"10.2.{1}.100:7000\" }}\n"
      "desk = {{ address = \"10.2.{1}.101:7000\" }}\n",
      name, number);
  for (int r = 1; r <= routers; ++r)
    text += fmt::format("[[hub.router]]\naddress = \"10.2.{}.{}:7000\"\n", number, r);
  return text;
}

/// Two venues, one hub and a production, whose table is still open at the end.
inline std::string small_show() {
  return "name = \"small\"\n" + venue_text(1, 4) + venue_text(2, 4) + hub_text("london", 1) +
         "[[production]]\nname = \"world\"\noutputs = 3\n";
}

inline std::string three_hub_show() { return small_show() + hub_text("madrid", 2) + hub_text("oslo", 3); }

inline std::string replaced(std::string text, std::string_view from, std::string_view to) {
  return text.replace(text.find(from), from.size(), to);
}

/// The text of the InputError that `action` throws.
template <class Action>
std::string refusal(Action&& action) {
  try {
    action();
  } catch (const InputError& error) {
    return error.what();
  }
  return "nothing was refused";
}

template <class Ids>
std::vector<std::string> names(const Show& show, const Ids& ids) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const Id id : ids) names.push_back(show.name_of(id));
  return names;
}

}  // namespace framelock
