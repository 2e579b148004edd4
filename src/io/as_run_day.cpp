#include "io/as_run_day.h"

#include <fmt/format.h>

#include <boost/range/adaptor/reversed.hpp>

#include "io/as_run_keys.h"
#include "io/as_run_old_day.h"
#include "migration/as_run.h"
#include "wire/codec.h"

namespace framelock {
namespace {

/// Formats 2 to 4 gave a day's file no version.
constexpr int kDayVersion = 5;

// `at` is nanoseconds into the day. A volume is in `names`, with no text. `rows` has no second index, which
// would double the file, so `held` says which numbers each hour has.
constexpr const char* kSchema = R"(
  CREATE TABLE IF NOT EXISTS names (key INTEGER PRIMARY KEY, text TEXT, id INTEGER, UNIQUE (text, id));
  CREATE TABLE schedules (key INTEGER PRIMARY KEY, text TEXT, record BLOB, UNIQUE (text, record));
  CREATE TABLE rows (at INTEGER, output_id INTEGER, volume INTEGER, number INTEGER, production INTEGER,
    output INTEGER, sources TEXT, sound_levels INTEGER, kind INTEGER, operator INTEGER, sender INTEGER,
    sequence INTEGER, dated_ahead INTEGER, checksum INTEGER,
    PRIMARY KEY (at, output_id, volume)) WITHOUT ROWID;
  CREATE TABLE held (at INTEGER PRIMARY KEY, checksum INTEGER, holdings BLOB))";

// A row's `kind` is its cause and three marks.
constexpr int kCauseBits = 7;
constexpr int kGuessBit = 8;
constexpr int kOffAirBit = 16;
constexpr int kSupersededBit = 32;

int kind_of(const AsRun& row) {
  return static_cast<int>(row.cause) | (row.is_guess ? kGuessBit : 0) | (row.is_off_air ? kOffAirBit : 0) |
         (row.is_superseded ? kSupersededBit : 0);
}

std::int64_t number_of(Id id) { return static_cast<std::uint32_t>(id); }
std::int64_t number_of(VolumeId id) { return static_cast<std::int64_t>(id); }

/// SQLite checks its own structure, but not what is in it.
std::int32_t checksum(Bytes bytes) {
  return static_cast<std::int32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

template <class T>
T decoded(Bytes bytes) {
  auto value = decode<T>(bytes);
  if (!value) throw CorruptStore("a record makes no sense");
  return *std::move(value);
}

std::string is_in(VolumeId volume) {
  return fmt::format("volume = (SELECT key FROM names WHERE text = '' AND id = {})", number_of(volume));
}

}  // namespace

AsRunDay::AsRunDay(const std::filesystem::path& path, ShowTime start) : database_(path), start_(start) {
  const std::int64_t version = database_.number("PRAGMA user_version");
  if (version == 0) {
    migrate(path);
  } else if (version != kDayVersion) {
    // A later release's store is refused as a whole, by the format of its schedules.
    throw CorruptStore(fmt::format("its header gives the unknown format {}", version));
  }
  for (Statement hours = database_.prepare("SELECT at, checksum, holdings FROM held"); hours.step();) {
    if (hours.number(1) != checksum(hours.bytes(2))) throw CorruptStore("an hour fails its checksum");
    hours_[start_ + std::clamp<Duration>(Duration(hours.number(0)), 0h, 23h)] =
        decoded<Holdings>(hours.bytes(2));
  }
}

void AsRunDay::migrate(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  const bool is_old = database_.number("PRAGMA schema_version") != 0;
  // The schedules need what is left.
  if (is_old && fs::space(path).available / 4 < fs::file_size(path))
    throw std::runtime_error("there is too little room to bring it to the new format");
  database_.begin();
  database_.execute(fmt::format("{}; PRAGMA user_version = {}", kSchema, kDayVersion));
  if (is_old) {
    migration::OldRowNumbers numbers;
    read_old_day(database_, start_, [&](std::vector<AsRun>& rows) {
      for (const AsRun& row : rows) numbers.count(row);
    });
    read_old_day(database_, start_, [&](std::vector<AsRun>& rows) {
      for (AsRun& row : rows) numbers.number(row);
      put(rows);
    });
    drop_old_tables(database_);
  }
  database_.execute(is_old ? "COMMIT; VACUUM" : "COMMIT");
}

Holdings AsRunDay::holdings() const {
  Holdings day;
  for (const auto& [hour, held] : hours_) day.add(held);
  return day;
}

void AsRunDay::add(std::span<const AsRun> rows) {
  database_.begin();
  put(rows);
  database_.commit();
}

void AsRunDay::put(std::span<const AsRun> rows) {
  KeyMaker<std::int64_t> name_key(database_, "names", "id");
  KeyMaker<Buffer> production_key(database_, "schedules", "record");
  const auto key_of = [&](const NameOfTheDay& thing) { return name_key(thing.name, number_of(thing.id)); };
  Statement find = database_.prepare("SELECT kind FROM rows WHERE at = ? AND output_id = ? AND volume = ?");
  Statement put = database_.prepare("REPLACE INTO rows VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)");
  std::set<ShowTime> changed;
  for (const AsRun& row : rows) {
    const std::int64_t at = (row.time - start_).count();
    const std::int64_t volume = name_key("", number_of(row.volume));
    if (find.with(at, number_of(row.output.id), volume).step() &&
        ((find.number(0) & kGuessBit) == 0 || row.is_guess))
      continue;
    std::string sources = ",";
    for (const NameOfTheDay& source : row.sources) sources += std::to_string(key_of(source)) + ',';
    put.with(at, number_of(row.output.id), volume, static_cast<std::int64_t>(row.number),
             production_key(row.production.name, encode(row.production)), key_of(row.output), sources,
             int{row.sound_levels}, kind_of(row), name_key(row.operator_name, 0), name_key(row.id.sender, 0),
             static_cast<std::int64_t>(row.id.sequence), row.dated_ahead.count(), checksum(encode(row)))
        .step();
    hours_[hour_of(row.time)].add(row);
    changed.insert(hour_of(row.time));
  }
  for (const ShowTime hour : changed) save_holdings(hour);
}

void AsRunDay::save_holdings(ShowTime hour) {
  const Buffer record = encode(hours_[hour]);
  database_.prepare("REPLACE INTO held VALUES (?, ?, ?)")
      .with((hour - start_).count(), checksum(record), record)
      .step();
}

void AsRunDay::remove(VolumeId volume, AsRunPlace first, AsRunPlace last) {
  database_.begin();
  database_.execute(fmt::format("DELETE FROM rows WHERE (at, output_id) BETWEEN ({}, {}) AND ({}, {}) AND {}",
                                (first.first - start_).count(), number_of(first.second),
                                (last.first - start_).count(), number_of(last.second), is_in(volume)));
  for (auto hour = hours_.lower_bound(hour_of(first.first)); hour != hours_.upper_bound(last.first); ++hour) {
    hour->second = count(hour->first);
    save_holdings(hour->first);
  }
  database_.commit();
}

void AsRunDay::for_each(const AsRunQuery& query, const std::string& conditions,
                        const std::function<bool(AsRun)>& take) {
  KeyReader<NameOfTheDay> name_of = name_reader(database_);
  KeyReader<VolumeId> volume_of(database_.prepare("SELECT id FROM names WHERE key = ?"),
                                [](Statement& row) { return static_cast<VolumeId>(row.number(0)); });
  KeyReader<ProductionOfTheDay> production_of(
      database_.prepare("SELECT record FROM schedules WHERE key = ?"),
      [](Statement& row) { return decoded<ProductionOfTheDay>(row.bytes(0)); });
  Statement rows = database_.prepare(
      fmt::format("SELECT * FROM rows WHERE (at, output_id) > (?, ?) AND (at, output_id) < (?, ?) {0} "
                  "ORDER BY at {1}, output_id {1}",
                  conditions, query.newest_first ? "DESC" : "ASC"));
  const auto [low, high] = query.bounds();
  rows.with((low.first - start_).count(), number_of(low.second), (high.first - start_).count(),
            number_of(high.second));
  for (bool wants_more = true; wants_more && rows.step();) {
    AsRun row{.time = start_ + std::clamp<Duration>(Duration(rows.number(0)), 0ns, 24h),
              .production = production_of(rows.number(4)),
              .output = {static_cast<Id>(rows.number(1)), name_of(rows.number(5)).name},
              .sources = read_sources(rows.text(6), name_of),
              .cause = static_cast<RowCause>(rows.number(8) & kCauseBits),
              .operator_name = name_of(rows.number(9)).name,
              .id = {name_of(rows.number(10)).name, static_cast<std::uint64_t>(rows.number(11))},
              .sound_levels = static_cast<Level>(rows.number(7)),
              .is_guess = (rows.number(8) & kGuessBit) != 0,
              .volume = volume_of(rows.number(2)),
              .number = static_cast<RowNumber>(rows.number(3)),
              .is_off_air = (rows.number(8) & kOffAirBit) != 0,
              .dated_ahead = Duration(rows.number(12)),
              .is_superseded = (rows.number(8) & kSupersededBit) != 0};
    if (rows.number(13) != checksum(encode(row))) throw CorruptStore("a cut fails its checksum");
    wants_more = take(std::move(row));
  }
}

std::optional<std::string> AsRunDay::conditions_of(const AsRunSearch& search) {
  Statement by_text = database_.prepare("SELECT key FROM names WHERE text = ?");
  // Operators, senders and silence have no id, which is stored as 0.
  Statement by_text_or_id = database_.prepare(
      "SELECT key FROM names WHERE text = ?1 OR id = nullif(?2, 0) OR instr(text, ' [' || ?1 || ':') OR "
      "instr(text, '; ' || ?1 || ':')");
  Statement production = database_.prepare("SELECT key FROM schedules WHERE text = ?");
  const auto thing = [&](const NameOfTheDay& wanted) {
    return &by_text_or_id.with(wanted.name, number_of(wanted.id));
  };

  std::string conditions =
      fmt::format(" AND kind & {} != {}", kCauseBits, static_cast<int>(RowCause::kBlank));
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

std::uint64_t AsRunDay::read(AsRunQuery query, AsRunPage& page) {
  auto conditions = conditions_of(query.search);
  if (!conditions || !narrow_to_frames(query.search, *conditions)) return 0;
  for_each(query, *conditions, [&](AsRun row) { return add_to_page(page, query, std::move(row)); });
  std::uint64_t rows = 0;
  for (const auto& [volume, held] : holdings().volumes) {
    for (const RowRun& run : held.rows) rows += run.last - run.first + 1;
  }
  return rows;
}

void AsRunDay::read_range(const RowRange& range, std::vector<AsRun>& rows) {
  const std::string conditions =
      fmt::format("AND number BETWEEN {} AND {} AND {}", range.first, range.last, is_in(range.volume));
  for (const auto& [hour, held] : boost::adaptors::reverse(hours_)) {
    if (rows.size() == kMaxAsRunPage || !range.is_partly_in(held)) continue;
    for_each({{hour, hour + 1h}}, conditions, [&](AsRun row) {
      rows.push_back(std::move(row));
      return rows.size() < kMaxAsRunPage;
    });
  }
}

bool AsRunDay::narrow_to_frames(AsRunSearch& search, std::string& conditions) {
  ShowTime first = kEndOfTime;
  ShowTime end;
  std::string cases;
  const auto is_dated_in = [&](std::pair<ShowTime, ShowTime> times) {
    return fmt::format("at + dated_ahead BETWEEN {} AND {}", (times.first - start_).count(),
                       (times.second - start_).count() - 1);
  };
  for (Statement rows = database_.prepare("SELECT key, record FROM schedules"); rows.step();) {
    const Rate rate = decoded<ProductionOfTheDay>(rows.bytes(1)).rate;
    if (!Rate::parse(rate.to_string())) throw CorruptStore("a rate makes no sense");
    const auto [from, until] = search.times_at(rate);
    if (std::max(from, start_) >= std::min(until, start_ + 24h)) continue;
    first = std::min(first, from);
    end = std::max(end, until);
    cases += fmt::format(" WHEN {} THEN {}", rows.number(0), is_dated_in(search.frames_at(rate)));
  }
  if (search.filed_from < search.from) {
    conditions += fmt::format(" AND (at >= {} OR {})", (search.from - start_).count(),
                              is_dated_in({search.from, search.until}));
  }
  if (search.first_frame > 0 || search.last_frame < kForever)
    conditions += " AND CASE production" + cases + " END";
  search.from = first;
  search.until = end;
  return !cases.empty();
}

Holdings AsRunDay::count(ShowTime hour) {
  Holdings found;
  for_each({{hour, hour + 1h}}, "", [&](const AsRun& row) {
    found.add(row);
    return true;
  });
  return found;
}

void AsRunDay::verify(ShowTime hour) {
  const Holdings found = count(hour);
  const Holdings& added = hours_[hour];
  if (!found.has_the_rows_of(added) || !added.has_the_rows_of(found)) throw CorruptStore("cuts are missing");
}

void AsRunDay::verify_whole() {
  database_.check_integrity();
  for (ShowTime hour = start_; hour < start_ + 24h; hour += 1h) verify(hour);
}

}  // namespace framelock
