#include "router/as_run_parking.h"

#include "wire/packed.h"

namespace framelock {
namespace {

/// Names and productions are numbered from 0, in the order in which the records bring them.
struct PackedRow {
  ShowTime time;
  std::uint32_t production = 0;
  std::vector<std::uint32_t> names;  ///< Of its output, operator and sender, and then of its sources.
  AsRun::Cause cause{};
  std::uint64_t sequence = 0;
  Level sound_levels = 0;
  bool is_rebuilt = false;
};
constexpr std::size_t kNamesBeforeSources = 3;

struct Record {
  std::uint8_t zero = 0;  ///< A plain list that began so would end here, so neither passes for the other.
  std::vector<NameOfTheDay> new_names;
  std::vector<ProductionOfTheDay> new_productions;
  std::vector<PackedRow> rows;
};

/// As store formats 2 and 3 had it.
struct PlainRow {
  ShowTime time;
  ProductionOfTheDay production;
  NameOfTheDay output;
  std::vector<NameOfTheDay> sources;
  AsRun::Cause cause{};
  std::string operator_name;
  CommandId id;
  Level sound_levels = 0;
};

class Unpacker {
 public:
  void read(Bytes bytes) {
    for (const PlainRow& row : unpack<std::vector<PlainRow>>(bytes).value_or(std::vector<PlainRow>())) {
      rows.push_back({row.time, row.production, row.output, row.sources, row.cause, row.operator_name, row.id,
                      row.sound_levels});
    }
    const Record record = unpack<Record>(bytes).value_or(Record{});
    std::ranges::copy(record.new_names, std::back_inserter(names_));
    std::ranges::copy(record.new_productions, std::back_inserter(productions_));
    for (const PackedRow& row : record.rows) add(row);
  }

  std::vector<AsRun> rows;

 private:
  void add(const PackedRow& packed) {
    if (packed.production >= productions_.size() || packed.names.size() < kNamesBeforeSources ||
        std::ranges::max(packed.names) >= names_.size())
      return;
    AsRun& row = rows.emplace_back(AsRun{packed.time,
                                         productions_[packed.production],
                                         names_[packed.names[0]],
                                         {},
                                         packed.cause,
                                         names_[packed.names[1]].name,
                                         {names_[packed.names[2]].name, packed.sequence},
                                         packed.sound_levels,
                                         packed.is_rebuilt});
    for (const std::uint32_t source : std::span(packed.names).subspan(kNamesBeforeSources))
      row.sources.push_back(names_[source]);
  }

  std::vector<NameOfTheDay> names_;
  std::vector<ProductionOfTheDay> productions_;
};

/// A value that has no number yet gets the next, and joins `fresh`.
template <class Key, class Value>
std::uint32_t number_for(std::map<Key, std::uint32_t>& numbers, Key key, const Value& value,
                         std::vector<Value>& fresh) {
  const auto [known, is_new] =
      numbers.try_emplace(std::move(key), static_cast<std::uint32_t>(numbers.size()));
  if (is_new) fresh.push_back(value);
  return known->second;
}

}  // namespace

Buffer RowPacker::pack(std::span<const AsRun* const> rows) {
  Record record;
  const auto number_of = [&](const NameOfTheDay& thing) {
    return number_for(names_, std::pair(thing.id, thing.name), thing, record.new_names);
  };
  for (const AsRun* row : rows) {
    const Buffer production = framelock::pack(row->production);
    PackedRow packed{
        row->time,
        number_for(productions_, std::string(production.begin(), production.end()), row->production,
                   record.new_productions),
        {number_of(row->output), number_of({Id{}, row->operator_name}), number_of({Id{}, row->id.sender})},
        row->cause,
        row->id.sequence,
        row->sound_levels,
        row->is_rebuilt};
    std::ranges::transform(row->sources, std::back_inserter(packed.names), number_of);
    record.rows.push_back(std::move(packed));
  }
  return framelock::pack(record);
}

std::vector<AsRun> unpack_rows(const schedule::Stored& parked) {
  Unpacker unpacker;
  unpacker.read(parked.snapshot);
  for (const Buffer& record : parked.ticks) unpacker.read(record);
  return std::move(unpacker.rows);
}

}  // namespace framelock
