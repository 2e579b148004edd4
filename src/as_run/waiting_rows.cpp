#include "as_run/waiting_rows.h"

#include <fmt/core.h>

#include "as_run/message.h"
#include "schedule/machine.h"

namespace framelock {
namespace {

constexpr Duration kMoveEvery = 2s;
/// A full disk must not fill the memory too. What is dropped comes back from the other routers.
constexpr std::size_t kMaxRows = 50'000;
/// One step of the schedules' file, which is half the room that the log leaves to it.
constexpr std::size_t kMaxBytes = 8 << 20;
/// One part in so many is kept for the rows of commands that have been acknowledged, and have yet to air.
constexpr std::size_t kReserveShare = 5;
/// The newest record is written again for each turn's rows, so this bounds that work.
constexpr std::size_t kRowsOfASheet = 16;
/// Rows that are piling up share their names more widely, so that more fit.
constexpr std::size_t kRowsOfAPiledSheet = 100;
constexpr std::string_view kPrefix = "as-run/waiting/";
/// It stands for as long as a command whose row was dropped may be retried.
constexpr std::string_view kDroppedRecord = "as-run/dropped";

std::string name_of(std::uint64_t sheet) { return fmt::format("{}{:020}", kPrefix, sheet); }

/// A record spells each name out once, so a row with many sound levels takes little more room than one with
/// none.
struct Packed {
  struct Row {
    AsRun nameless;
    std::size_t production = 0;
    std::vector<std::uint32_t> names;      ///< Of its output, operator and sender, and then of its sources.
    std::optional<std::size_t> sounds_of;  ///< An earlier row with the same sounds, which `names` then lacks.
  };
  /// The long numbers of the first row.
  struct Base {
    ShowTime time;
    std::uint64_t sequence = 0;
    VolumeId volume{};
    RowNumber number = 0;
  };
  static constexpr std::size_t kNamesBeforeSources = 3;

  std::vector<ProductionOfTheDay> productions;
  std::vector<NameOfTheDay> names;
  std::vector<Row> rows;
  Base base;
};

/// Leaves only the bits in which a row differs from the base, which are few. A second call undoes it.
void toggle(AsRun& row, const Packed::Base& base) {
  row.time = ShowTime(Duration(row.time.time_since_epoch().count() ^ base.time.time_since_epoch().count()));
  row.id.sequence ^= base.sequence;
  row.volume = VolumeId{static_cast<std::uint64_t>(row.volume) ^ static_cast<std::uint64_t>(base.volume)};
  row.number ^= base.number;
}

/// A value that the list lacks is added to it.
template <class T>
std::uint32_t place_in(std::vector<T>& list, T value) {
  const auto place = static_cast<std::uint32_t>(std::ranges::find(list, value) - list.begin());
  if (place == list.size()) list.push_back(std::move(value));
  return place;
}

std::optional<std::size_t> find_sounds(std::span<const AsRun> rows, const AsRun& like) {
  for (std::size_t place = 0; like.sound_levels > 0 && place < rows.size(); ++place) {
    if (std::ranges::equal(rows[place].sounds(), like.sounds())) return place;
  }
  return std::nullopt;
}

Buffer pack_rows(std::span<const AsRun> rows) {
  Packed packed;
  if (!rows.empty()) packed.base = {rows[0].time, rows[0].id.sequence, rows[0].volume, rows[0].number};
  for (AsRun row : rows) {
    const std::optional<std::size_t> sounds_of = find_sounds(rows.first(packed.rows.size()), row);
    if (sounds_of) row.sources.resize(row.cameras().size());
    toggle(row, packed.base);
    std::vector<std::uint32_t> names{place_in(packed.names, std::exchange(row.output, {})),
                                     place_in(packed.names, {Id{}, std::exchange(row.operator_name, {})}),
                                     place_in(packed.names, {Id{}, std::exchange(row.id.sender, {})})};
    for (NameOfTheDay& source : std::exchange(row.sources, {}))
      names.push_back(place_in(packed.names, std::move(source)));
    const std::size_t production = place_in(packed.productions, std::exchange(row.production, {}));
    packed.rows.push_back({std::move(row), production, std::move(names), sounds_of});
  }
  return encode(packed);
}

/// A row that makes no sense is left out, and its number shows that.
std::vector<AsRun> unpack_rows(Bytes bytes) {
  Packed packed = decode<Packed>(bytes).value_or(Packed());
  std::vector<AsRun> rows;
  for (auto& [row, production, names, sounds_of] : packed.rows) {
    if (production >= packed.productions.size() || names.size() < Packed::kNamesBeforeSources ||
        std::ranges::max(names) >= packed.names.size())
      continue;
    row.production = packed.productions[production];
    row.output = packed.names[names[0]];
    row.operator_name = packed.names[names[1]].name;
    row.id.sender = packed.names[names[2]].name;
    for (const std::uint32_t source : std::span(names).subspan(Packed::kNamesBeforeSources))
      row.sources.push_back(packed.names[source]);
    if (sounds_of) {
      if (*sounds_of >= packed.rows.size()) continue;
      const AsRun& earlier = packed.rows[*sounds_of].nameless;
      if (&earlier == &row || earlier.sound_levels > earlier.sources.size()) continue;
      std::ranges::copy(earlier.sounds(), std::back_inserter(row.sources));
    }
    toggle(row, packed.base);
    if (is_well_formed(row)) rows.push_back(row);
  }
  return rows;
}

}  // namespace

std::map<std::string, Buffer> waiting_records(std::span<const AsRun> rows) {
  std::map<std::string, Buffer> records;
  for (std::size_t first = 0; first < rows.size(); first += kRowsOfAPiledSheet)
    records[name_of(first)] =
        pack_rows(rows.subspan(first, std::min(kRowsOfAPiledSheet, rows.size() - first)));
  return records;
}

std::vector<AsRun> waiting_rows(const Records& records) {
  std::vector<AsRun> rows;
  for (const std::string& name : records.names(kPrefix))
    std::ranges::move(unpack_rows(*records.get(name)), std::back_inserter(rows));
  return rows;
}

WaitingRows::WaitingRows(Node& node, Records& records, AsRunDisk& disk)
    : node_(node), records_(records), disk_(disk) {
  has_dropped_ = is_drop_saved_ = records_.get(kDroppedRecord).has_value();
  for (const std::string& name : records_.names(kPrefix)) {
    const Buffer record = *records_.get(name);
    const std::uint64_t number = std::strtoull(name.c_str() + kPrefix.size(), nullptr, 10);
    sheets_.push_back(
        {.number = number, .rows = unpack_rows(record), .bytes = record.size(), .is_closed = true});
    for (const AsRun& row : sheets_.back().rows) rows_.add(row);
    bytes_ += record.size();
    next_sheet_ = number + 1;
  }
}

void WaitingRows::add(AsRun row, bool is_owed) {
  // A record that did not fit would fail the schedules' saves with it.
  if (!is_owed && (rows_.rows().size() >= kMaxRows || bytes_ >= kMaxBytes)) {
    has_dropped_ = true;
    if (!std::exchange(is_drop_saved_, true)) records_.put(std::string(kDroppedRecord), Buffer{1}, {});
    return;
  }
  if (sheets_.empty() || sheets_.back().is_closed) sheets_.push_back({.number = next_sheet_++});
  Sheet& sheet = sheets_.back();
  sheet.rows.push_back(row);
  sheet.has_changed = true;
  sheet.is_closed =
      sheet.rows.size() >= (rows_.rows().size() < kMaxAsRunPage ? kRowsOfASheet : kRowsOfAPiledSheet);
  rows_.add(std::move(row));
}

void WaitingRows::park() {
  auto sheet = sheets_.end();
  while (sheet != sheets_.begin() && std::prev(sheet)->has_changed) --sheet;
  for (; sheet != sheets_.end(); ++sheet) {
    Buffer record = pack_rows(sheet->rows);
    bytes_ += record.size() - std::exchange(sheet->bytes, record.size());
    sheet->has_changed = false;
    records_.put(name_of(sheet->number), std::move(record), {});
  }
}

bool WaitingRows::has_room(MonoTime now) const {
  return rows_.rows().size() < kMaxRows - kMaxRows / kReserveShare &&
         bytes_ < kMaxBytes - kMaxBytes / kReserveShare && !has_dropped_ && dropped_at_ < now - kRecordLife;
}

void WaitingRows::poll(MonoTime now) {
  if (std::exchange(has_dropped_, false)) dropped_at_ = now;
  if (dropped_at_ < now - kRecordLife && std::exchange(is_drop_saved_, false))
    records_.put(std::string(kDroppedRecord), std::nullopt, {});
  park();
  if (!is_moving_ && !sheets_.empty() && (now >= next_move_ || rows_.rows().size() >= kMaxAsRunPage))
    move_to_log(now);
}

/// In batches that the control thread can copy in a millisecond or two.
void WaitingRows::move_to_log(MonoTime now) {
  std::vector<AsRun> rows;
  std::size_t sheets = 0;
  for (; sheets < sheets_.size() && rows.size() < kMaxAsRunPage; ++sheets) {
    sheets_[sheets].is_closed = true;
    std::ranges::copy(sheets_[sheets].rows, std::back_inserter(rows));
  }
  if (sheets == sheets_.size()) next_move_ = now + kMoveEvery;
  is_moving_ = true;
  disk_.add(std::move(rows),
            [this, sheets] { node_.post([this, sheets](MonoTime /*now*/) { release(sheets); }); });
}

void WaitingRows::release(std::size_t sheets) {
  for (; sheets > 0; --sheets, sheets_.pop_front()) {
    for (const AsRun& row : sheets_.front().rows) rows_.erase(row);
    bytes_ -= sheets_.front().bytes;
    records_.put(name_of(sheets_.front().number), std::nullopt, {});
  }
  is_moving_ = false;
}

}  // namespace framelock
