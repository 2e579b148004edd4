// A day's file stores each name once, and its rows refer to it by its key.
#pragma once

#include <fmt/core.h>

#include <charconv>

#include "as_run/row.h"
#include "io/sqlite.h"

namespace framelock {

/// Finds the keys of a table's rows, and adds the rows that it lacks.
template <class Second>
class KeyMaker {
 public:
  KeyMaker(Database& database, std::string_view table, std::string_view second)
      : find_(database.prepare(fmt::format("SELECT key FROM {} WHERE text = ? AND {} = ?", table, second))),
        insert_(database.prepare(fmt::format("INSERT INTO {} VALUES (NULL, ?, ?)", table))) {}

  std::int64_t operator()(const std::string& text, const Second& second) {
    const auto [known, fresh] = keys_.try_emplace({text, second});
    if (!fresh) return known->second;
    if (!find_.with(text, second).step()) {
      insert_.with(text, second).step();
      find_.with(text, second).step();
    }
    return known->second = find_.number(0);
  }

 private:
  Statement find_;
  Statement insert_;
  std::map<std::pair<std::string, Second>, std::int64_t> keys_;
};

/// Finds a table's rows by their keys.
template <class Row>
class KeyReader {
 public:
  KeyReader(Statement find, Row (*read)(Statement&)) : find_(std::move(find)), read_(read) {}

  const Row& operator()(std::int64_t key) {
    if (const auto known = rows_.find(key); known != rows_.end()) return known->second;
    if (!find_.with(key).step()) throw CorruptStore("a name is missing");
    return rows_[key] = read_(find_);
  }

 private:
  Statement find_;
  Row (*read_)(Statement&);
  std::map<std::int64_t, Row> rows_;
};

inline KeyReader<NameOfTheDay> name_reader(Database& database) {
  return {database.prepare("SELECT id, text FROM names WHERE key = ?"), [](Statement& row) {
            return NameOfTheDay{static_cast<Id>(row.number(0)), std::string(row.text(1))};
          }};
}

/// There is a key for each level, as in ",7,12,".
inline std::vector<NameOfTheDay> read_sources(std::string_view keys, KeyReader<NameOfTheDay>& name_of) {
  std::vector<NameOfTheDay> sources;
  for (const char* comma = keys.begin(); keys.end() - comma > 1;) {
    std::int64_t key = 0;
    comma = std::from_chars(comma + 1, keys.end(), key).ptr;
    sources.push_back(name_of(key));
  }
  return sources;
}

}  // namespace framelock
