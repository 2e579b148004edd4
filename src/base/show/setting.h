// Strict reading of TOML. Every mistake throws an InputError that names the file, the line and the key.
#pragma once

#include <filesystem>
#include <initializer_list>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "show/input_error.h"
#include "time/rate.h"
#include "wire/address.h"

namespace framelock {

class Hosts;

/// A user's whole file, which must be a regular file of a sane size.
std::string read_text_file(const std::filesystem::path& file);

/// Each value as it would be written, under the tables that lead to it, as in {"venue wembley", "cameras"}.
using FlatSettings = std::map<std::vector<std::string>, std::string>;
/// A table in a list goes by its `id` or `name`, or else by its place. The text must be TOML.
FlatSettings flatten_settings(std::string_view text);
/// For each table in a list, the one before it, such as "venue wembley", or "" for the first.
FlatSettings flatten_order(std::string_view text);

/// Settings that a team gives as a JSON object. Throws an InputError, under that name, if they are not one.
nlohmann::json parse_settings(const std::string& name, std::string_view json);
/// The JSON object that has the keys of this TOML.
std::string toml_as_json(std::string_view text, const std::filesystem::path& origin);

/// A place in a TOML file: a table, a list, a value, or a key that the file leaves out.
///
///     const Setting file = Setting::parse(text, "a.toml");
///     const double mbps = file["video"]["mbps"].number(1, 5000, 300);  // Optional: it has a default.
///     for (const Setting& venue : file["venue"].list()) use(venue["name"].text());  // Required.
///     file.reject_unknown_keys();
class Setting {
 public:
  /// `origin` is the file's name. Relative paths in the text start from its folder.
  /// Without `hosts`, which must outlive it, an address cannot be a host name.
  static Setting parse(std::string_view text, const std::filesystem::path& origin, Hosts* hosts = nullptr);

  /// A key of this table, which becomes a known key. A table that is left out is an empty one.
  Setting operator[](std::string_view key) const;
  /// Fails on the first key in or below this table that nobody has asked for.
  void reject_unknown_keys() const;
  /// Lets this table have any keys.
  void pass_over() const;
  /// A table with the keys of that object, which go by `name` in mistakes. They are never TOML text, so no
  /// value can become a key. Its paths start from this file's folder, and it can have no host names.
  Setting beside(const nlohmann::json& object, const std::string& name) const;

  /// The same place, as if the file left it out.
  Setting left_out() const { return {file_, nullptr, parent_, key_}; }

  /// This table as it reads for one of several like things, the first of which has turn 0. In any text in or
  /// below it, "{7}" counts 7, 8, 9; "{07}" keeps its width; and "{5004+2}" goes up in twos.
  Setting counted(int turn) const;

  /// Whether the file gives it.
  explicit operator bool() const { return node_ != nullptr; }
  /// False for what `beside` has made.
  bool is_in_file() const;
  bool is_text() const;
  bool is_number() const;
  bool is_list() const;
  bool is_table() const;

  // Each of these fails if the setting is left out and has no `fallback`. Ranges include both ends, and any
  // number may be written as an integer or a float.

  std::string text(std::optional<std::string> fallback = {}) const;
  bool flag(std::optional<bool> fallback = {}) const;
  double number(double least, double most, std::optional<double> fallback = {}) const;
  std::int64_t integer(std::int64_t least, std::int64_t most,
                       std::optional<std::int64_t> fallback = {}) const;
  /// An integer that fits an int.
  int count(int least, int most, std::optional<int> fallback = {}) const;
  Duration milliseconds(Duration least, Duration most, std::optional<Duration> fallback = {}) const;
  Duration seconds(Duration least, Duration most, std::optional<Duration> fallback = {}) const;
  /// "192.0.2.1:7000", "[2001:db8::1]:7000" or "r1.example.net:7000".
  Address address(std::optional<Address> fallback = {}) const;
  /// 50, "50" or "60000/1001".
  Rate rate(std::optional<Rate> fallback = {}) const;
  /// An absolute path.
  std::filesystem::path path(std::optional<std::string> fallback = {}) const;
  /// One part of a name, such as "v1" or "cam1".
  std::string name(std::optional<std::string> fallback = {}) const;

  /// `setting.choice<Colour>({{"red", kRed}, {"green", kGreen}}, kRed)`
  template <class T>
  T choice(std::initializer_list<std::pair<std::string_view, T>> options,
           std::optional<T> fallback = {}) const {
    if (!*this && fallback) return *fallback;
    std::vector<std::string_view> words;
    for (const auto& option : options) words.push_back(option.first);
    return std::data(options)[index_among(words)].second;
  }

  /// The items. Anything but a list is a list of one, and a list that is left out is empty.
  std::vector<Setting> list() const;

  /// "show.toml:12: venue.cameras", with the line of the enclosing table if the setting is left out.
  std::string place() const;
  [[noreturn]] void fail(std::string_view cause) const;

 private:
  struct File;

  Setting(std::shared_ptr<File> file, const void* node, const void* parent, std::string key,
          std::optional<int> turn = {});
  std::size_t index_among(const std::vector<std::string_view>& words) const;
  [[noreturn]] void fail_as_not(std::string_view wanted) const;

  std::shared_ptr<File> file_;
  const void* node_;    ///< A toml::node, whose header is too slow to compile to be named here.
  const void* parent_;  ///< The nearest node above it that the file gives.
  std::string key_;
  std::optional<int> turn_;
};

}  // namespace framelock
