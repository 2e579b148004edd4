// Reads what clients send. Every mistake throws an ApiError, and nothing reaches a router.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "access/token_file.h"
#include "desk/api/token_scope.h"
#include "desk/desk.h"

namespace framelock {

using Json = nlohmann::json;

class ApiError : public std::runtime_error {
 public:
  /// `cause` is a fixed word, under which the refusal is counted.
  ApiError(unsigned http_status, const char* cause_word, const std::string& text)
      : std::runtime_error(text), status(http_status), cause(cause_word) {}

  unsigned status;
  const char* cause;
};

[[noreturn]] void reject(std::string_view place, std::string_view cause);
[[noreturn]] void refuse_sight(const Grant& grant, std::string_view kind, std::string_view name);

/// A plus stands for a space.
std::string percent_decoded(std::string_view text, std::string_view place);
Json parse_object(std::string_view text);
/// The `id` of a message that is refused unread, or null. It costs far less than parsing.
Json id_in(std::string_view text);

/// `type` is "take", "preview", "cancel" or "lock". `now` gives a timecode its day, if the body does not.
Press read_press(const Show& show, const Grant& grant, std::string_view type, const Json& body,
                 std::optional<FrameNumber> now = {});
/// Only whose command it is, its number and its date. It is of no production.
Press read_name_and_date(const Show& show, const Grant& grant, const Json& body);
/// For a command from another machine. Nothing else shows how long the network has held it up.
void require_date(const Grant& grant, const Press& press);
std::vector<Id> read_watch(const Show& show, const Grant& grant, const Json& body);
/// The outputs whose meters a socket wants.
std::vector<Id> read_meters(const Show& show, const Grant& grant, const Json& body);
/// Nothing, for an end to listening.
std::optional<Tap> read_listen(const Show& show, const Grant& grant, const Json& body);
/// Pages to save. One with no cameras is to be deleted.
PageEdits read_pages(const Show& show, const Grant& grant, const Json& body);
/// The production that a supervisor orders to start, and StartOrder::survivor.
std::pair<Id, Id> read_start(const Show& show, const Grant& grant, const Json& body);

/// The part of a request's target after the '?'.
class Query {
 public:
  Query(std::string_view target, std::initializer_list<std::string_view> known_keys);

  bool has(const std::string& key) const { return values_.contains(key); }
  std::set<std::string> all(const std::string& key) const;
  /// Those that it names, or else all that the token sees. Naming another is refused.
  std::vector<Id> productions(const Show& show, const Grant& grant) const;
  /// As RFC 3339 writes it.
  std::optional<ShowTime> time(const std::string& key) const;
  std::int64_t integer(const std::string& key, std::int64_t most, std::int64_t fallback) const;

 private:
  std::multimap<std::string, std::string> values_;
};

/// The thing with that very name. A name that only shares its hash is not it.
template <class Thing>
const Thing& find_named(const std::map<Id, Thing>& things, std::string_view kind, const std::string& name,
                        std::string_view place) {
  const Thing* thing = lookup_named(things, name);
  if (thing == nullptr) {
    reject(place, "the show has no " + std::string(kind) + " \"" + name.substr(0, 200) + "\"");
  }
  return *thing;
}

}  // namespace framelock
