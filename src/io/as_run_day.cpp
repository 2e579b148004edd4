#include "io/as_run_day.h"

#include <fmt/format.h>

#include <charconv>

#include "wire/packed.h"

namespace framelock {
namespace {

// Each name is stored once a day, and cuts refer to it by its key. `at` is nanoseconds into the day, and
// `sources` is a key for each level, as in ",7,12,". `cuts` has no second index, which would double the file.
constexpr const char* kSchema = R"(
  CREATE TABLE names (key INTEGER PRIMARY KEY, text TEXT, id INTEGER, UNIQUE (text, id));
  CREATE TABLE productions (key INTEGER PRIMARY KEY, text TEXT, record BLOB, UNIQUE (text, record));
  CREATE TABLE cuts (at INTEGER, output_id INTEGER, weight INTEGER, production INTEGER, output INTEGER,
    sources TEXT, cause INTEGER, operator INTEGER, sender INTEGER, sequence INTEGER, checksum INTEGER,
    sound_levels INTEGER, PRIMARY KEY (at, output_id)) WITHOUT ROWID;
  CREATE TABLE hours (at INTEGER, production TEXT, weight INTEGER, digest INTEGER, routers BLOB,
    PRIMARY KEY (at, production)) WITHOUT ROWID)";

std::int64_t number_of(Id id) { return static_cast<std::uint32_t>(id); }

/// SQLite checks its own structure, but not what is in it. The last byte is `is_rebuilt`, which is stored as
/// the weight, and so is checked by the hour's sum.
std::int32_t checksum(const AsRun& entry) {
  const Buffer bytes = pack(entry);
  return static_cast<std::int32_t>(XXH3_64bits(bytes.data(), bytes.size() - 1));
}

template <class T>
T decoded(Bytes bytes) {
  auto value = unpack<T>(bytes);
  if (!value) throw CorruptStore("a record makes no sense");
  return *std::move(value);
}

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

std::vector<NameOfTheDay> read_sources(std::string_view keys, KeyReader<NameOfTheDay>& name_of) {
  std::vector<NameOfTheDay> sources;
  for (const char* comma = keys.begin(); keys.end() - comma > 1;) {
    std::int64_t key = 0;
    comma = std::from_chars(comma + 1, keys.end(), key).ptr;
    sources.push_back(name_of(key));
  }
  return sources;
}

}  // namespace

AsRunDay::AsRunDay(const std::filesystem::path& path, ShowTime start) : database_(path), start_(start) {
  if (database_.number("PRAGMA schema_version") != 0) return;
  database_.begin();
  database_.execute(fmt::format("{}; COMMIT", kSchema));
}

void AsRunDay::add(std::span<const AsRun> entries) {
  database_.begin();
  {
    KeyMaker<std::int64_t> name_key(database_, "names", "id");
    KeyMaker<Buffer> production_key(database_, "productions", "record");
    const auto key_of = [&](const NameOfTheDay& thing) { return name_key(thing.name, number_of(thing.id)); };
    Statement find = database_.prepare("SELECT weight FROM cuts WHERE at = ? AND output_id = ?");
    Statement put = database_.prepare("REPLACE INTO cuts VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)");
    HourSummaries gains;
    for (const AsRun& entry : entries) {
      const std::int64_t at = (entry.time - start_).count();
      if (find.with(at, number_of(entry.output.id)).step()) {
        // Only a restart can outrank an entry of its own weight.
        if (find.number(0) >= entry.weight() && entry.unsure_from() == 0) continue;
        AsRun held;
        for_each({{entry.time, entry.time + 1ns}},
                 fmt::format(" AND output_id = {}", number_of(entry.output.id)), [&](AsRun found) {
                   held = std::move(found);
                   return false;
                 });
        if (!entry.outranks(held)) continue;
        gains[hour_key(held)].count(held, -1);
      }
      std::string sources = ",";
      for (const NameOfTheDay& source : entry.sources) sources += std::to_string(key_of(source)) + ',';
      put.with(at, number_of(entry.output.id), entry.weight(),
               production_key(entry.production.name, pack(entry.production)), key_of(entry.output), sources,
               static_cast<int>(entry.cause), name_key(entry.operator_name, 0), name_key(entry.id.sender, 0),
               static_cast<std::int64_t>(entry.id.sequence), checksum(entry), int{entry.sound_levels})
          .step();
      gains[hour_key(entry)].count(entry);
    }
    Statement gain = database_.prepare(
        "INSERT INTO hours VALUES (?1, ?2, ?3, ?4, ?5) "
        "ON CONFLICT DO UPDATE SET weight = weight + ?3, digest = digest + ?4, routers = ?5");
    for (const auto& [hour, sum] : gains)
      gain.with((hour.first - start_).count(), hour.second, sum.weight, sum.digest, pack(sum.routers)).step();
  }
  database_.execute("COMMIT");
}

void AsRunDay::for_each(const AsRunQuery& query, const std::string& conditions,
                        const std::function<bool(AsRun)>& take) {
  KeyReader<NameOfTheDay> name_of(
      database_.prepare("SELECT id, text FROM names WHERE key = ?"), [](Statement& row) {
        return NameOfTheDay{static_cast<Id>(row.number(0)), std::string(row.text(1))};
      });
  KeyReader<ProductionOfTheDay> production_of(
      database_.prepare("SELECT record FROM productions WHERE key = ?"),
      [](Statement& row) { return decoded<ProductionOfTheDay>(row.bytes(0)); });
  Statement rows = database_.prepare(fmt::format(
      "SELECT at, production, output, sources, cause, operator, sender, sequence, checksum, output_id, "
      "sound_levels, weight FROM cuts "
      "WHERE (at, output_id) > (?, ?) AND (at, output_id) < (?, ?) {0} ORDER BY at {1}, output_id {1}",
      conditions, query.newest_first ? "DESC" : "ASC"));
  const auto [low, high] = query.bounds();
  rows.with((low.first - start_).count(), number_of(low.second), (high.first - start_).count(),
            number_of(high.second));
  for (bool wants_more = true; wants_more && rows.step();) {
    AsRun entry{start_ + std::clamp<Duration>(Duration(rows.number(0)), 0ns, 24h),
                production_of(rows.number(1)),
                {static_cast<Id>(rows.number(9)), name_of(rows.number(2)).name},
                read_sources(rows.text(3), name_of),
                static_cast<AsRun::Cause>(rows.number(4)),
                name_of(rows.number(5)).name,
                {name_of(rows.number(6)).name, static_cast<std::uint64_t>(rows.number(7))},
                static_cast<Level>(rows.number(10))};
    entry.is_rebuilt = rows.number(11) < entry.weight();
    if (rows.number(8) != checksum(entry)) throw CorruptStore("a cut fails its checksum");
    wants_more = take(std::move(entry));
  }
}

std::optional<std::string> AsRunDay::conditions_of(const AsRunSearch& search) {
  Statement by_text = database_.prepare("SELECT key FROM names WHERE text = ?");
  // Operators, senders and silence have no id, which is stored as 0.
  Statement by_text_or_id = database_.prepare("SELECT key FROM names WHERE text = ? OR id = nullif(?, 0)");
  Statement production = database_.prepare("SELECT key FROM productions WHERE text = ?");
  const auto thing = [&](const NameOfTheDay& wanted) {
    return &by_text_or_id.with(wanted.name, number_of(wanted.id));
  };

  std::string conditions;
  const auto narrow = [&](const auto& names, const auto& find, std::string_view form,
                          std::string_view joint) {
    std::vector<std::int64_t> keys;
    for (const auto& name : names) {
      for (Statement* rows = find(name); rows->step();) keys.push_back(rows->number(0));
    }
    if (!keys.empty()) conditions += fmt::format(fmt::runtime(form), fmt::join(keys, joint));
    return names.empty() || !keys.empty();
  };
  // Every list is flat, since SQLite limits how deep an expression may be.
  const bool has_all = narrow(
                           search.productions, [&](const auto& name) { return &production.with(name); },
                           " AND production IN ({})", ",") &&
                       narrow(
                           search.operators, [&](const auto& name) { return &by_text.with(name); },
                           " AND operator IN ({})", ",") &&
                       narrow(search.outputs, thing, " AND output IN ({})", ",") &&
                       narrow(search.sources, thing, " AND CASE WHEN instr(sources, ',{},') THEN 1 END",
                              ",') THEN 1 WHEN instr(sources, ',");
  return has_all ? std::optional(conditions) : std::nullopt;
}

std::int64_t AsRunDay::read(AsRunQuery query, std::vector<AsRun>& entries) {
  auto conditions = conditions_of(query.search);
  if (!conditions || !narrow_to_frames(query.search, *conditions)) return 0;
  for_each(query, *conditions, [&](AsRun entry) {
    entries.push_back(std::move(entry));
    return entries.size() < query.most;
  });
  return database_.number("SELECT total(weight) / 2 FROM hours");
}

bool AsRunDay::narrow_to_frames(AsRunSearch& search, std::string& conditions) {
  ShowTime first = kEndOfTime;
  ShowTime end;
  std::string cases;
  for (Statement rows = database_.prepare("SELECT key, record FROM productions"); rows.step();) {
    const Rate rate = decoded<ProductionOfTheDay>(rows.bytes(1)).rate;
    if (!Rate::parse(rate.to_string())) throw CorruptStore("a rate makes no sense");
    const auto [from, until] = search.times_at(rate);
    if (std::max(from, start_) >= std::min(until, start_ + 24h)) continue;
    first = std::min(first, from);
    end = std::max(end, until);
    cases += fmt::format(" WHEN {} THEN at >= {} AND at < {}", rows.number(0), (from - start_).count(),
                         (until - start_).count());
  }
  if (search.first_frame > 0 || search.last_frame < kForever)
    conditions += " AND CASE production" + cases + " END";
  search.from = first;
  search.until = end;
  return !cases.empty();
}

HourSummaries AsRunDay::summarize(ShowTime until) {
  HourSummaries hours;
  Statement rows =
      database_.prepare("SELECT at, production, weight, digest, routers FROM hours WHERE at < ?");
  for (rows.with((until - start_).count()); rows.step();) {
    hours[{start_ + std::clamp<Duration>(Duration(rows.number(0)), 0h, 23h), std::string(rows.text(1))}] = {
        rows.number(2), rows.number(3), decoded<std::array<Id, 3>>(rows.bytes(4))};
  }
  for_each({{until, hour_of(until - 1ns) + 1h}}, "", [&](const AsRun& later) {
    hours[hour_key(later)].count(later, -1);
    return true;
  });
  std::erase_if(hours, [](const auto& hour) { return hour.second.weight == 0; });
  return hours;
}

void AsRunDay::verify(ShowTime hour) {
  HourSummaries found;
  for_each({{hour, hour + 1h}}, "", [&](const AsRun& entry) {
    found[{hour, entry.production.name}].count(entry);
    return true;
  });
  HourSummaries added = summarize(hour + 1h);
  added.erase(added.begin(), added.lower_bound({hour, ""}));
  if (found != added) throw CorruptStore("cuts are missing");
}

void AsRunDay::verify_whole() {
  database_.check_integrity();
  for (ShowTime hour = start_; hour < start_ + 24h; hour += 1h) verify(hour);
}

}  // namespace framelock
