#include "io/as_run_old_day.h"

#include "io/as_run_keys.h"
#include "migration/as_run.h"

namespace framelock {

void read_old_day(Database& database, ShowTime start, const std::function<void(std::vector<AsRun>&)>& take) {
  KeyReader<NameOfTheDay> name_of = name_reader(database);
  KeyReader<ProductionOfTheDay> production_of(
      database.prepare("SELECT record FROM productions WHERE key = ?"), [](Statement& row) {
        const auto production = migration::read_old_production(row.bytes(0));
        if (!production) throw CorruptStore("a record makes no sense");
        return *production;
      });
  Statement cuts = database.prepare(
      "SELECT at, production, output_id, output, sources, cause, operator, sender, sequence, sound_levels, "
      "weight, checksum FROM cuts ORDER BY at, output_id");
  std::vector<AsRun> rows;
  while (cuts.step()) {
    AsRun& row = rows.emplace_back(
        AsRun{.time = start + std::clamp<Duration>(Duration(cuts.number(0)), 0ns, 24h),
              .production = production_of(cuts.number(1)),
              .output = {static_cast<Id>(cuts.number(2)), name_of(cuts.number(3)).name},
              .sources = read_sources(cuts.text(4), name_of),
              .cause = static_cast<RowCause>(cuts.number(5)),
              .operator_name = name_of(cuts.number(6)).name,
              .id = {name_of(cuts.number(7)).name, static_cast<std::uint64_t>(cuts.number(8))},
              .sound_levels = static_cast<Level>(cuts.number(9))});
    // A row weighed 2 if it had all its names and was made in time.
    row.is_guess = cuts.number(10) < 2 && row.has_names();
    if (cuts.number(11) != migration::old_checksum(row)) throw CorruptStore("a cut fails its checksum");
    if (rows.size() < kMaxAsRunPage) continue;
    take(rows);
    rows.clear();
  }
  take(rows);
}

void drop_old_tables(Database& database) {
  database.execute("DROP TABLE cuts; DROP TABLE hours; DROP TABLE productions");
}

}  // namespace framelock
