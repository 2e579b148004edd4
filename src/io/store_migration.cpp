// From older store formats. Release 1.0.0 wrote format 1, whose as-run log was a table beside the schedules,
// of ids alone.
#include <spdlog/spdlog.h>

#include "io/store_file.h"
#include "io/store_keys.h"
#include "schedule/format1.h"
#include "schedule/format3/convert.h"
#include "schedule/retime.h"
#include "show/private_file.h"
#include "wire/codec.h"

namespace framelock {
namespace {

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
    const auto cut = schedule::format1::read_cut(rows.bytes(3));
    if (!cut || rows.number(2) != (record_checksum(key, frame, rows.bytes(3)) ^ rows.number(1)) ||
        frame >= production.rate.frame_at(kEndOfTime)) {
      spdlog::error("the cut at frame {} of {} is damaged, and is left to the other routers", frame,
                    production.name);
      continue;
    }
    entries.push_back(row_of(show, production, static_cast<Id>(rows.number(1)), frame, *cut));
  }
  return entries;
}

/// A record of an older format. Its ledger is today's, and has no ticks left to replay.
struct Converted {
  schedule::Stored stored;
  std::optional<schedule::Ledger> ledger;  ///< If there is one, it replaces the snapshot and the ticks.
  bool is_claimed = false;                 ///< It is known to be of one of the show's productions.

  ShowTime last_ran() const { return ledger ? ledger->state.rate.capture(ledger->next) : ShowTime{}; }
};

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
  folder.add(std::move(log));
}

Conversions from_format1(Database& database, const std::map<Id, schedule::Stored>& schedules,
                         const Show& show, const std::filesystem::path& folder) {
  std::set<Id> keys;
  for (const auto& [key, old] : schedules) keys.insert(key);
  for (Statement logged = database.prepare("SELECT DISTINCT production FROM as_run"); logged.step();)
    keys.insert(static_cast<Id>(logged.number(0)));

  Conversions converted;
  for (AsRunFolder days(folder); const auto& [key, production] : recognise_store_keys(show, keys)) {
    std::vector<AsRun> log = read_log(database, show, key, production);
    if (const schedule::Stored* old = lookup(schedules, key)) {
      Converted run{{old->roster}, schedule::format1::convert(*old, production.rate)};
      Id new_key = key;
      if (run.ledger) {
        make_rate_exact(show, production, *run.ledger, log);
        if (run.ledger->state.rate != production.rate)
          new_key = old_store_key(production.name, run.ledger->state.rate);
      } else if (!old->snapshot.empty()) {
        run.stored.custody = schedule::Custody::kLost;
      }
      // If a production has run at two rates that are now one, the later run stands.
      if (Converted& held = converted[new_key]; run.last_ran() >= held.last_ran()) held = std::move(run);
    }
    inherit(days, std::move(log));
  }
  sync_folder(folder.parent_path());
  return converted;
}

Conversions from_format3(const std::map<Id, schedule::Stored>& records) {
  Conversions converted;
  for (const auto& [key, old] : records) {
    Converted& run = converted[key] = {old};
    // Rows that wait for the as-run log have no roster, and stay as they are.
    if (old.roster == schedule::Roster{} || old.snapshot.empty()) continue;
    run.ledger = schedule::format3::convert(old);
    if (!run.ledger) throw CorruptStore("a schedule makes no sense");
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
    run->second.is_claimed = true;
    if (chosen == converted.end() || run->second.last_ran() > chosen->second.last_ran()) chosen = run;
  }
  if (chosen == converted.end()) return;
  chosen->second.is_claimed = true;
  converted[id] = std::move(converted.extract(chosen).mapped());
}

/// An older store does not say which productions its last show file had. So any that it has a schedule for
/// may have been there, and the router then judges the file as it would any other change.
void list_productions(Conversions& converted, const Show& show) {
  std::set<Id> last;
  std::vector<Id> unclaimed;
  for (const auto& [key, run] : converted) {
    const bool is_unclaimed = run.ledger && !run.is_claimed;
    if (is_unclaimed) unclaimed.push_back(key);
    if (is_unclaimed || show.productions.contains(key)) last.insert(key);
  }
  std::ranges::sort(unclaimed, std::greater(), [&](Id key) { return converted.at(key).last_ran(); });
  converted[last_productions_key()].stored.snapshot = encode(last);
  converted[unclaimed_schedules_key()].stored.snapshot = encode(unclaimed);
}

}  // namespace

/// The log is copied first, which may be done twice without harm. Then one transaction changes the format. So
/// a power cut leaves a whole store of one format or the other.
void StoreFile::migrate(const Show& show, const std::filesystem::path& folder) {
  const std::int64_t was = version_;
  if (is_new() || was == kStoreVersion) return;
  Conversions converted = was == 1 ? from_format1(database_, read(), show, folder) : from_format3(read());
  for (const auto& [id, production] : show.productions) adopt(converted, id, production.name, show.rate);
  list_productions(converted, show);

  begin();
  database_.execute(fmt::format("DROP TABLE IF EXISTS as_run; DELETE FROM records; PRAGMA user_version = {}",
                                kStoreVersion));
  for (auto& [key, run] : converted) {
    if (run.ledger) run.stored = {run.stored.roster, encode(*run.ledger)};
    add(key, run.stored.whole());
  }
  commit();
  spdlog::info("the store has been brought from format {} to {}", was, kStoreVersion);
}

}  // namespace framelock
