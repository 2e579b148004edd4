// From older store formats. Release 1.0.0 wrote format 1, whose as-run log was a table beside the schedules,
// of ids alone.
#include <spdlog/spdlog.h>

#include "as_run/waiting_rows.h"
#include "io/store_file.h"
#include "io/store_keys.h"
#include "migration/as_run.h"
#include "migration/format1.h"
#include "migration/format3/convert.h"
#include "migration/format4/rules.h"
#include "migration/format5/leavers.h"
#include "migration/format5/rules.h"
#include "migration/replay.h"
#include "migration/to_present.h"
#include "node/seatings.h"
#include "schedule/retime.h"
#include "show/private_file.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using OldRecords = std::map<Id, format4::Stored>;

/// A key's records are its roster, its snapshot and then its ticks. In format 4 the first has the custody
/// too.
OldRecords read_old(std::int64_t format, const std::map<Id, std::vector<Buffer>>& keys) {
  OldRecords old;
  for (const auto& [key, records] : keys) {
    Buffer bytes = records.front();
    if (format < 4) packed::write(bytes, format4::Custody::kKept);
    const auto head = unpack<std::pair<format4::Roster, format4::Custody>>(bytes);
    if (!head) throw CorruptStore("a roster makes no sense");
    format4::Stored& stored = old[key] = {.roster = head->first, .custody = head->second};
    if (records.size() < 2) continue;
    stored.snapshot = records[1];
    stored.ticks.assign(records.begin() + 2, records.end());
  }
  return old;
}

AsRun row_of(const Show& show, const ProductionOfTheDay& production, Id output, FrameNumber frame,
             const Switch& cut) {
  const auto named = [&](Id id) {
    return NameOfTheDay{id, show.cameras.contains(id) || show.outputs.contains(id) ? show.name_of(id) : ""};
  };
  AsRun row{.time = production.rate.capture(frame),
            .production = production,
            .output = named(output),
            .cause = cut.exact ? AsRun::Cause::kExactTake : AsRun::Cause::kTake,
            .operator_name = cut.operator_name,
            .id = cut.id};
  std::ranges::transform(cut.cameras, std::back_inserter(row.sources), named);
  return row;
}

std::vector<AsRun> read_log(Database& database, const Show& show, Id key,
                            const ProductionOfTheDay& production) {
  std::vector<AsRun> entries;
  Statement rows = database.prepare("SELECT frame, output, checksum, cut FROM as_run WHERE production = ?");
  for (rows.with(static_cast<std::uint32_t>(key)); rows.step();) {
    const FrameNumber frame = rows.number(0);
    const auto cut = format1::read_cut(rows.bytes(3));
    if (!cut || rows.number(2) != (record_checksum(key, frame, rows.bytes(3)) ^ rows.number(1)) ||
        frame >= production.rate.frame_at(kEndOfTime)) {
      spdlog::error("the cut at frame {} of {} is damaged, and is left to the other routers", frame,
                    production.name);
      continue;
    }
    entries.push_back(
        row_of(show, production, static_cast<Id>(rows.number(1)), frame, migration::to_present(*cut)));
  }
  return entries;
}

/// A record of an older format. Its ledger is today's, and has no ticks left to replay.
struct Converted {
  schedule::Stored stored;
  std::optional<schedule::Ledger> ledger;  ///< If there is one, it replaces the snapshot and the ticks.

  ShowTime last_ran() const { return ledger ? ledger->state.rate.capture(ledger->next) : ShowTime{}; }
};

Converted convert(const format4::Stored& old, const std::optional<format4::Ledger>& replayed) {
  return {migration::to_present(old),
          replayed ? std::optional(migration::to_present(*replayed)) : std::nullopt};
}

/// Its peers have the schedule.
void count_as_lost(Converted& run) {
  run.stored.snapshot.clear();
  run.stored.ticks.clear();
}

/// By their old keys.
using Conversions = std::map<Id, Converted>;

/// 1.0.0 ran at a rounded NTSC rate just as it was typed, and today such a rate stands for the exact one.
/// Adds to `log` any cut that can no longer reach it from the schedule.
void make_rate_exact(const Show& show, const ProductionOfTheDay& production, schedule::Ledger& ledger,
                     std::vector<AsRun>& log) {
  const Rate rate = Rate::parse(production.rate.to_string()).value_or(production.rate);
  if (rate == production.rate) return;
  FrameNumber aired = ledger.next - 1;
  for (const AsRun& row : log) aired = std::max(aired, row.frame());
  for (const auto& [output, cuts] : schedule::retime(ledger, rate, aired)) {
    for (const auto& [frame, cut] : cuts) log.push_back(row_of(show, production, output, frame, cut));
  }
}

void inherit(AsRunFolder& folder, std::vector<AsRun> log) {
  std::set<ShowTime> days;
  for (const AsRun& row : log) days.insert(day_of(row.time));
  for (const ShowTime day : days) folder.mark_inherited(day);
  folder.add(migration::number_old_rows(std::move(log)));
}

Conversions from_format1(Database& database, const OldRecords& schedules, const Show& show,
                         const std::filesystem::path& folder) {
  std::set<Id> keys;
  for (const auto& [key, old] : schedules) keys.insert(key);
  for (Statement logged = database.prepare("SELECT DISTINCT production FROM as_run"); logged.step();)
    keys.insert(static_cast<Id>(logged.number(0)));

  Conversions converted;
  for (AsRunFolder days(folder); const auto& [key, production] : recognise_store_keys(show, keys)) {
    std::vector<AsRun> log = read_log(database, show, key, production);
    if (const format4::Stored* old = lookup(schedules, key)) {
      Converted run = convert(*old, format1::convert(*old, production.rate));
      Id new_key = key;
      if (run.ledger) {
        make_rate_exact(show, production, *run.ledger, log);
        if (run.ledger->state.rate != production.rate)
          new_key = old_store_key(production.name, run.ledger->state.rate);
      } else if (!old->snapshot.empty()) {
        count_as_lost(run);
      }
      // If a production has run at two rates that are now one, the later run stands.
      if (Converted& held = converted[new_key]; run.last_ran() >= held.last_ran()) held = std::move(run);
    }
    inherit(days, std::move(log));
  }
  sync_folder(folder.parent_path());
  return converted;
}

/// The release had found this log to be another show's, and gave it to nobody. It stays out of this show's,
/// whose rows the router copies from its peers, but none of it is deleted.
void set_log_aside(const std::filesystem::path& folder, std::vector<RecordSave>& waiting) {
  for (RecordSave& record : waiting) record.name = "other-show/" + record.name;
  if (!std::filesystem::exists(folder)) return;
  const std::filesystem::path aside = folder.string() + ".other-show";
  std::filesystem::rename(folder, aside);
  sync_folder(folder.parent_path());
  spdlog::warn("this store's as-run log was another show's, and is now {}", aside.string());
}

/// Takes out what the as-run log kept among the schedules. Rows that waited go on waiting, since the disk may
/// still have no room for them.
std::vector<RecordSave> take_log_records(OldRecords& old, const std::filesystem::path& folder) {
  const format4::Stored& parked = old[migration::parked_rows_key()];
  std::vector<Buffer> packed{parked.snapshot};
  std::ranges::copy(parked.ticks, std::back_inserter(packed));
  std::vector<RecordSave> records;
  for (auto& [name, record] :
       waiting_records(migration::number_old_rows(migration::read_parked_rows(packed))))
    records.push_back({name, std::move(record)});
  if (const Buffer& held_back = old[migration::held_back_key()].snapshot;
      !held_back.empty() && held_back[0] != 0)
    set_log_aside(folder, records);
  for (const Id key : migration::old_log_keys()) old.erase(key);
  return records;
}

Conversions from_format3(const OldRecords& records) {
  Conversions converted;
  for (const auto& [key, old] : records) {
    const bool is_schedule = old.roster != format4::Roster{} && !old.snapshot.empty();
    converted[key] = convert(old, is_schedule ? format3::convert(old) : std::nullopt);
    if (is_schedule && !converted[key].ledger) throw CorruptStore("a schedule makes no sense");
  }
  return converted;
}

Conversions from_format4(const OldRecords& records) {
  Conversions converted;
  for (const auto& [key, old] : records) {
    // What is not a schedule has no roster, and stays as it is.
    Converted& run = converted[key] =
        convert(old, migration::replay<format4::Ledger, format4::CommandBatch>(old));
    if (run.ledger || old.roster == format4::Roster{} || old.snapshot.empty()) continue;
    spdlog::error("a stored schedule makes no sense, and is left to the other routers");
    count_as_lost(run);
  }
  return converted;
}

/// Gives a production's key to the schedule that it ran last, at whatever rate. Any other has ended, and
/// keeps its old key, under which no router looks.
void adopt(Conversions& converted, Id id, const std::string& name, Rate rate) {
  auto chosen = converted.find(old_store_key(name, rate));
  if (chosen != converted.end() && chosen->second.ledger)
    chosen->second.ledger->state.rate = rate;  // A state knew its rate only once it had outputs.
  for (auto run = converted.begin(); run != converted.end(); ++run) {
    if (!run->second.ledger || run->first != old_store_key(name, run->second.ledger->state.rate)) continue;
    if (chosen == converted.end() || run->second.last_ran() > chosen->second.last_ran()) chosen = run;
  }
  if (chosen == converted.end()) return;
  converted[id] = std::move(converted.extract(chosen).mapped());
}

}  // namespace

std::map<Id, schedule::Ledger> StoreFile::first_releases_ledgers(const Show& show) {
  if (version_ != 1) return {};
  const OldRecords old = read_old(version_, read_records());
  Conversions converted;
  for (const auto& [key, production] : recognise_store_keys(show, old_keys()))
    converted[key] = convert(old.at(key), format1::convert(old.at(key), production.rate));
  std::map<Id, schedule::Ledger> ledgers;
  for (const auto& [id, production] : show.productions) {
    adopt(converted, id, production.name, show.rate);
    if (const auto& ledger = converted[id].ledger) ledgers[id] = *ledger;
  }
  return ledgers;
}

/// The rules differ, so each schedule's ticks go into its snapshot.
void StoreFile::migrate_from_format5() {
  std::map<Id, schedule::Stored> schedules = read();
  SeatingTable heard =
      decode<SeatingTable>(read_named().get(kSeatsRecord).value_or(Buffer())).value_or(SeatingTable{});
  std::set<Id> left;
  begin();
  make_tables();
  for (auto& [key, stored] : schedules) {
    // One that makes no sense makes none to its member either, which counts it as damaged.
    const auto ledger = format5::replay(stored);
    if (!ledger) continue;
    if (format5::has_left(stored.papers, *ledger, heard.schedules[key])) left.insert(key);
    if (!stored.ticks.empty())
      add(key, {.papers = stored.papers, .snapshot = encode(*ledger), .is_copy = stored.is_copy});
  }
  if (!left.empty()) add({kSeatsLeftRecord, encode(left)});
  commit();
  spdlog::info("the store has been brought from format 5 to {}", kStoreVersion);
}

/// Their ticks ask for none of the rules that have come since, so they stay as they are.
void StoreFile::migrate_from_format6_or_7() {
  const std::int64_t was = version_;
  begin();
  make_tables();
  commit();
  spdlog::info("the store has been brought from format {} to {}", was, kStoreVersion);
}

/// The log is copied first, which may be done twice without harm. Then one transaction changes the format. So
/// a power cut leaves a whole store of one format or the other.
void StoreFile::migrate(const Show& show, const std::filesystem::path& folder) {
  const std::int64_t was = version_;
  if (is_new() || was == kStoreVersion) return;
  if (was >= 6) return migrate_from_format6_or_7();
  if (was == 5) return migrate_from_format5();
  OldRecords old = read_old(was, read_records());
  const std::vector<RecordSave> log_records = take_log_records(old, folder);
  Conversions converted = was == 1  ? from_format1(database_, old, show, folder)
                          : was < 4 ? from_format3(old)
                                    : from_format4(old);
  if (was < 4) {
    for (const auto& [id, production] : show.productions) adopt(converted, id, production.name, show.rate);
  }

  begin();
  database_.execute("DROP TABLE IF EXISTS as_run; DELETE FROM records");
  make_tables();
  for (const RecordSave& record : log_records) add(record);
  for (auto& [key, run] : converted) {
    if (run.ledger) run.stored = {run.stored.papers, encode(*run.ledger)};
    add(key, run.stored.whole());
  }
  commit();
  spdlog::info("the store has been brought from format {} to {}", was, kStoreVersion);
}

}  // namespace framelock
