#include "show/setting.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstring>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>
#include <sstream>

#include "show/composed.h"
#include "show/hosts.h"
#include "show/read_failure.h"

namespace framelock {
namespace {

constexpr std::uintmax_t kMaxFileBytes = 16 << 20;
constexpr std::size_t kMaxNameBytes = 64;

const toml::node* as_node(const void* node) { return static_cast<const toml::node*>(node); }

std::string joined(const std::string& table, std::string_view key) {
  return table.empty() ? std::string(key) : fmt::format("{}.{}", table, key);
}

/// Whether one word could be a slip of the fingers for the other, by Levenshtein distance.
bool resembles(std::string_view a, std::string_view b) {
  if (a.size() > kMaxNameBytes || b.size() > kMaxNameBytes) return false;
  std::vector<std::size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    std::size_t diagonal = row[0]++;
    for (std::size_t j = 1; j < row.size(); ++j) {
      const std::size_t replaced = diagonal + (letter == b[j - 1] ? 0 : 1);
      diagonal = std::exchange(row[j], std::min({replaced, row[j] + 1, row[j - 1] + 1}));
    }
  }
  const bool lacks_unit = a.starts_with(std::string(b) + '_') || b.starts_with(std::string(a) + '_');
  return lacks_unit || row.back() <= (std::min(a.size(), b.size()) < 4 ? 1U : 2U);
}

using Keys = std::set<std::string, std::less<>>;

std::string hint(std::string_view unknown, const Keys& known) {
  Keys meant = known;
  std::erase_if(meant, [&](const std::string& key) { return !resembles(key, unknown); });
  return meant.empty() ? fmt::format("the keys here are {}", fmt::join(known, ", "))
                       : fmt::format("did you mean {}?", fmt::join(meant, " or "));
}

std::string describe(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (node.is_array()) return "a list";
  if (node.is_floating_point()) return fmt::format("{}", *node.value<double>());
  if (node.is_string()) return fmt::format("\"{}\"", *node.value<std::string>());
  std::ostringstream text;
  text << toml::node_view(node);
  return text.str();
}

/// Empty if a brace is not part of a counter.
std::optional<std::string> with_counters(std::string_view text, int turn) {
  std::string filled;
  for (std::size_t open = text.find_first_of("{}"); open != std::string_view::npos;
       open = text.find_first_of("{}")) {
    if (text[open] != '{') return std::nullopt;
    const char* const digits = text.data() + open + 1;
    const char* const end = text.data() + text.size();
    std::uint32_t first = 0;
    std::uint32_t step = 1;
    auto read = std::from_chars(digits, end, first);
    const auto width = read.ptr - digits;
    if (read.ec == std::errc{} && read.ptr != end && *read.ptr == '+')
      read = std::from_chars(read.ptr + 1, end, step);
    if (read.ec != std::errc{} || read.ptr == end || *read.ptr != '}') return std::nullopt;
    filled += fmt::format("{}{:0{}}", text.substr(0, open), first + std::int64_t{step} * turn, width);
    text = {read.ptr + 1, end};
  }
  return filled.append(text);
}

std::string as_written(const toml::node& node) {
  if (!node.is_array()) return describe(node);
  std::vector<std::string> items;
  for (const toml::node& item : *node.as_array()) items.push_back(as_written(item));
  return fmt::format("[{}]", fmt::join(items, ", "));
}

void flatten(const toml::node& node, std::vector<std::string> key, FlatSettings& flat, FlatSettings& order) {
  const auto is_table = [](const toml::node& item) { return item.is_table(); };
  if (const auto* table = node.as_table()) {
    for (key.emplace_back(); const auto& [word, value] : *table) {
      key.back() = word.str();
      flatten(value, key, flat, order);
    }
  } else if (const auto* items = node.as_array();
             items != nullptr && std::any_of(items->begin(), items->end(), is_table)) {
    const std::string kind = key.back();
    std::string before;
    for (int place = 1; const toml::node& item : *items) {
      const toml::node_view entry(item);
      key.back() = kind + " " + entry["id"].value_or(entry["name"].value_or(std::to_string(place++)));
      order[key] = std::exchange(before, key.back());
      flatten(item, key, flat, order);
    }
  } else {
    flat[key] = as_written(node);
  }
}

void add_json(toml::array& list, const nlohmann::json& value) {
  if (value.is_object()) {
    toml::table table;
    for (const auto& [key, inner] : value.items()) {
      toml::array one;
      add_json(one, inner);
      table.insert(key, std::move(one.front()));
    }
    list.push_back(std::move(table));
  } else if (value.is_array()) {
    toml::array items;
    for (const nlohmann::json& item : value) add_json(items, item);
    list.push_back(std::move(items));
  } else if (value.is_string()) {
    list.push_back(value.get<std::string>());
  } else if (value.is_boolean()) {
    list.push_back(value.get<bool>());
  } else if (value.is_number_integer() && value.get<double>() < 0x1p63) {
    list.push_back(value.get<std::int64_t>());
  } else {
    list.push_back(value.get<double>());
  }
}

}  // namespace

nlohmann::json parse_settings(const std::string& name, std::string_view json) {
  constexpr int kMaxDepth = 12;
  const auto check = [&](int depth, nlohmann::json::parse_event_t event, const nlohmann::json& value) {
    if (depth > kMaxDepth) throw InputError(name + ": its settings are nested too deep");
    if (event == nlohmann::json::parse_event_t::value && value.is_null())
      throw InputError(name + ": no setting may be null; leave it out");
    return true;
  };
  nlohmann::json settings = nlohmann::json::parse(json, check, false);
  if (!settings.is_object()) throw InputError(name + ": its settings must be a JSON object");
  return settings;
}

std::string toml_as_json(std::string_view text, const std::filesystem::path& origin) {
  Setting::parse(text, origin);  // For its wording of mistakes.
  std::ostringstream json;
  json << toml::json_formatter(toml::parse(text));
  return json.str();
}

FlatSettings flatten_settings(std::string_view text) {
  FlatSettings flat;
  FlatSettings order;
  flatten(toml::parse(text), {}, flat, order);
  return flat;
}

FlatSettings flatten_order(std::string_view text) {
  FlatSettings flat;
  FlatSettings order;
  flatten(toml::parse(text), {}, flat, order);
  return order;
}

std::string read_text_file(const std::filesystem::path& file) try {
  if (std::filesystem::file_size(file) > kMaxFileBytes) {
    throw InputError(
        fmt::format("{}: is larger than the limit of {} MiB", file.string(), kMaxFileBytes >> 20));
  }
  std::ifstream stream(file, std::ios::binary);
  if (!stream) throw std::system_error(errno, std::generic_category());
  return {std::istreambuf_iterator<char>(stream), {}};
} catch (const std::system_error& error) {
  constexpr std::array kOfThePath{ENOENT, ENOTDIR, EISDIR, ENOTSUP, EACCES, ELOOP, ENAMETOOLONG};
  const std::string text = fmt::format("{}: {}", file.string(), error.code().message());
  if (std::ranges::count(kOfThePath, error.code().value()) > 0) throw InputError(text);
  throw ReadFailure(text);
}

struct Setting::File {
  std::filesystem::path origin;
  Hosts* hosts = nullptr;
  toml::table root;
  std::map<const toml::node*, Keys> known_keys;
  std::set<const toml::node*> passed_over;
  std::string name;  ///< Of settings that are in no file.

  std::string place(const toml::node& node, const std::string& key) const {
    if (!name.empty()) return key.empty() ? name : fmt::format("{}: {}", name, key);
    const auto line = std::max<toml::source_index>(node.source().begin.line, 1);
    return fmt::format("{}:{}{}{}", origin.string(), line, key.empty() ? "" : ": ", key);
  }

  void reject_unknown_keys(const toml::node& node, const std::string& path) {
    if (const auto* items = node.as_array()) {
      for (const toml::node& item : *items) reject_unknown_keys(item, path);
    } else if (const auto* table = node.as_table(); table != nullptr && !passed_over.contains(table)) {
      const auto& known = known_keys[table];
      for (const auto& [key, value] : *table) {
        const std::string_view word = key.str();
        if (!known.contains(word)) {
          throw InputError(
              fmt::format("{}: unknown key; {}", place(value, joined(path, word)), hint(word, known)));
        }
        reject_unknown_keys(value, joined(path, word));
      }
    }
  }
};

Setting::Setting(std::shared_ptr<File> file, const void* node, const void* parent, std::string key,
                 std::optional<int> turn)
    : file_(std::move(file)), node_(node), parent_(parent), key_(std::move(key)), turn_(turn) {}

Setting Setting::counted(int turn) const { return {file_, node_, parent_, key_, turn}; }

Setting Setting::parse(std::string_view text, const std::filesystem::path& origin, Hosts* hosts) {
  if (text.find('\0') != std::string_view::npos) {
    throw InputError(fmt::format("{}: is UTF-16, or not text; save it as UTF-8", origin.string()));
  }
  auto file = std::make_shared<File>();
  file->origin = origin;
  file->hosts = hosts;
  try {
    file->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    const bool encoding = error.description().find("utf-8") != std::string_view::npos;
    throw InputError(fmt::format(
        "{}:{}: {}", origin.string(), error.source().begin.line,
        encoding ? "is not UTF-8 (perhaps Latin-1 or Windows-1252); save it as UTF-8" : error.description()));
  }
  const toml::node* root = &file->root;
  return {std::move(file), root, root, ""};
}

Setting Setting::operator[](std::string_view key) const {
  if (!*this) return {file_, nullptr, parent_, joined(key_, key)};
  if (!is_table()) fail_as_not("a table");
  file_->known_keys[as_node(node_)].emplace(key);
  return {file_, as_node(node_)->as_table()->get(key), node_, joined(key_, key), turn_};
}

void Setting::reject_unknown_keys() const { file_->reject_unknown_keys(*as_node(node_), key_); }

void Setting::pass_over() const { file_->passed_over.insert(as_node(node_)); }

Setting Setting::beside(const nlohmann::json& object, const std::string& name) const {
  auto file = std::make_shared<File>();
  file->origin = file_->origin;
  file->name = name;
  toml::array one;
  add_json(one, object);
  file->root = std::move(*one.front().as_table());
  const toml::node* root = &file->root;
  return {std::move(file), root, root, ""};
}

bool Setting::is_in_file() const { return file_->name.empty(); }
bool Setting::is_text() const { return *this && as_node(node_)->is_string(); }
bool Setting::is_number() const { return *this && as_node(node_)->is_number(); }
bool Setting::is_list() const { return *this && as_node(node_)->is_array(); }
bool Setting::is_table() const { return *this && as_node(node_)->is_table(); }

std::string Setting::text(std::optional<std::string> fallback) const {
  if (!*this && fallback) return *fallback;
  if (!is_text()) fail_as_not("text in quotes");
  const std::string& given = as_node(node_)->as_string()->get();
  if (!turn_) return given;
  const auto text = with_counters(given, *turn_);
  if (!text)
    fail(fmt::format(R"("{}" has a brace that is not a counter such as {{1}} or {{5004+2}})", given));
  return *text;
}

bool Setting::flag(std::optional<bool> fallback) const {
  if (!*this && fallback) return *fallback;
  if (!*this || !as_node(node_)->is_boolean()) fail_as_not("true or false");
  return as_node(node_)->as_boolean()->get();
}

double Setting::number(double least, double most, std::optional<double> fallback) const {
  if (!*this && fallback) return *fallback;
  const double value = is_number() ? as_node(node_)->value_or<double>(NAN) : NAN;
  if (!(value >= least && value <= most)) fail_as_not(fmt::format("a number from {} to {}", least, most));
  return value;
}

std::int64_t Setting::integer(std::int64_t least, std::int64_t most,
                              std::optional<std::int64_t> fallback) const {
  if (!*this && fallback) return *fallback;
  std::optional<std::int64_t> value;
  if (is_number()) {
    value = as_node(node_)->value_exact<std::int64_t>();
    const double real = as_node(node_)->value_exact<double>().value_or(NAN);
    if (std::abs(real) < 0x1p63 && real == std::trunc(real)) value = static_cast<std::int64_t>(real);
  }
  if (!value || *value < least || *value > most) {
    fail_as_not(fmt::format("a whole number from {} to {}", least, most));
  }
  return *value;
}

int Setting::count(int least, int most, std::optional<int> fallback) const {
  return static_cast<int>(integer(least, most, fallback));
}

Duration Setting::milliseconds(Duration least, Duration most, std::optional<Duration> fallback) const {
  return !*this && fallback ? *fallback : from_ms(number(to_ms(least), to_ms(most)));
}

Duration Setting::seconds(Duration least, Duration most, std::optional<Duration> fallback) const {
  return !*this && fallback ? *fallback : from_seconds(number(to_seconds(least), to_seconds(most)));
}

Address Setting::address(std::optional<Address> fallback) const {
  if (!*this && fallback) return *fallback;
  std::optional<Address> address;
  try {
    address = parse_address(is_text() ? text() : "", file_->hosts);
  } catch (const std::invalid_argument& error) {
    fail(error.what());
  }
  if (!address)
    fail_as_not(R"(an IP address or host name and a port, such as "192.0.2.1:7000" or "[2001:db8::1]:7000")");
  return *address;
}

Rate Setting::rate(std::optional<Rate> fallback) const {
  if (!*this && fallback) return *fallback;
  const auto rate = is_text()     ? Rate::parse(text())
                    : is_number() ? Rate::parse(describe(*as_node(node_)))
                                  : std::nullopt;
  if (!rate) fail_as_not(R"(a rate from 1 to 240, whole or as a fraction, such as "50" or "60000/1001")");
  return *rate;
}

std::filesystem::path Setting::path(std::optional<std::string> fallback) const {
  const std::string given = text(std::move(fallback));
  if (given.empty()) fail_as_not("a path");
  return std::filesystem::absolute(file_->origin.parent_path() / given).lexically_normal();
}

std::string Setting::name(std::optional<std::string> fallback) const {
  std::string name = composed(text(std::move(fallback)));
  // Names become file names, and these marks separate names in records and patterns.
  const auto forbidden = [](unsigned char c) {
    return c < ' ' || c == 0x7f || std::strchr("/,+*", c) != nullptr;
  };
  if (name.empty() || name.size() > kMaxNameBytes || std::ranges::any_of(name, forbidden) ||
      name.starts_with('.') || name.starts_with('-') || name.starts_with(' ') || name.ends_with(' ')) {
    fail_as_not(
        fmt::format("a name of 1 to {} bytes, without / , + * or control characters, "
                    "a space at either end, or a leading . or -",
                    kMaxNameBytes));
  }
  return name;
}

std::size_t Setting::index_among(const std::vector<std::string_view>& words) const {
  const auto found = is_text() ? std::ranges::find(words, text()) : words.end();
  if (found == words.end()) fail_as_not(fmt::format("\"{}\"", fmt::join(words, "\" or \"")));
  return static_cast<std::size_t>(found - words.begin());
}

std::vector<Setting> Setting::list() const {
  if (!*this) return {};
  if (!is_list()) return {*this};
  std::vector<Setting> items;
  for (const toml::node& item : *as_node(node_)->as_array())
    items.push_back({file_, &item, node_, key_, turn_});
  return items;
}

std::string Setting::place() const { return file_->place(*as_node(*this ? node_ : parent_), key_); }

void Setting::fail(std::string_view cause) const { throw InputError(fmt::format("{}: {}", place(), cause)); }

void Setting::fail_as_not(std::string_view wanted) const {
  if (turn_ && is_text()) fail(fmt::format(R"(must be {}, not "{}")", wanted, text()));
  if (*this) fail(fmt::format("must be {}, not {}", wanted, describe(*as_node(node_))));
  // Unknown keys are found last, so a required key that is misspelt would otherwise only be called missing.
  if (const auto* table = as_node(parent_)->as_table()) {
    for (const auto& [key, value] : *table) {
      if (!file_->known_keys[table].contains(key.str()) &&
          resembles(key.str(), key_.substr(key_.rfind('.') + 1))) {
        fail(fmt::format("is missing; is {} on line {} meant for it?", key.str(), value.source().begin.line));
      }
    }
  }
  fail(fmt::format("is missing; it must be {}", wanted));
}

}  // namespace framelock
