#include "drill/judge/record.h"

#include <algorithm>
#include <charconv>
#include <functional>
#include <utility>

namespace framelock::drill {
namespace {

/// Larger numbers would overflow the judge's arithmetic.
constexpr std::int64_t kLastNanosecond = Duration::max().count() / 2;
/// More than the largest frame has.
constexpr std::int64_t kMaxBlocks = 1 << 16;

/// Cuts a line into fields. A field that is missing or is not a number spoils the whole line.
class Fields {
 public:
  Fields(std::string_view text, char separator) : rest_(text), separator_(separator) {}

  std::string_view text() {
    sound_ &= !done_;
    const auto end = rest_.find(separator_);
    const auto field = rest_.substr(0, end);
    done_ = end == std::string_view::npos;
    rest_.remove_prefix(done_ ? rest_.size() : end + 1);
    return field;
  }

  std::uint64_t bits() {
    const auto field = text();
    std::uint64_t value = 0;
    const auto [end, error] = std::from_chars(field.begin(), field.end(), value);
    sound_ &= error == std::errc{} && end == field.end();
    return value;
  }

  std::int64_t number(std::int64_t most = kForever) {
    const std::uint64_t value = bits();
    sound_ &= std::cmp_less_equal(value, most);
    return sound_ ? static_cast<std::int64_t>(value) : 0;
  }

  std::uint32_t word() { return static_cast<std::uint32_t>(number(UINT32_MAX)); }

  ShowTime time(Duration ahead) { return ShowTime(Duration(number(kLastNanosecond))) - ahead; }

  /// A frame's number and kind.
  Row row() {
    const FrameNumber frame = number();
    const auto kind = text();
    sound_ &= kind == "picture" || kind == "leased" || kind == "repeat";
    return {.frame = frame, .picture = kind != "repeat", .leased = kind == "leased"};
  }

  bool done() const { return done_; }
  bool all_read() const { return sound_ && done_; }

 private:
  std::string_view rest_;
  char separator_;
  bool done_ = false;
  bool sound_ = true;
};

bool add_frame(Record& record, Id receiver, Fields& fields, Duration ahead) {
  const auto from = fields.text();
  const StreamKey key{id_of(fields.text()), receiver, from.empty() ? Id{} : id_of(from)};
  Row row = fields.row();
  Fields cameras(fields.text(), '+');
  Fields numbers(fields.text(), '+');
  Fields captures(fields.text(), '+');
  row.intact = fields.number() == 1;
  row.at = fields.time(ahead);
  row.print = {fields.word(), fields.word(), fields.word()};
  if (!fields.all_read()) return false;

  std::array<Layer, kMaxLayers> layers;
  while (row.picture && !cameras.done() && row.layer_count < kMaxLayers) {
    layers[row.layer_count++] = {id_of(cameras.text()), numbers.number(), captures.time({})};
  }
  // A picture too damaged to say what it is still belongs in the record.
  if (row.picture && !(cameras.all_read() && numbers.all_read() && captures.all_read())) {
    row.layer_count = 0;
    row.intact = false;
  }
  Stream& stream = record.streams[key];
  row.first_layer = static_cast<std::uint32_t>(stream.layers.size());
  stream.layers.insert(stream.layers.end(), layers.begin(), layers.begin() + row.layer_count);
  stream.rows.push_back(row);
  return true;
}

bool add_sent(Record& record, Id router, Fields& fields, Duration ahead) {
  const StreamKey key{.output = id_of(fields.text()), .from = router};
  Row row = fields.row();
  row.at = fields.time(ahead);
  if (fields.all_read()) record.streams[key].rows.push_back(row);
  return fields.all_read();
}

bool add_withheld(Record& record, Id receiver, Fields& fields) {
  const StreamKey key{id_of(fields.text()), receiver};
  const FrameNumber frame = fields.number();
  if (fields.all_read()) record.streams[key].withheld.insert(frame);
  return fields.all_read();
}

bool add_merged(Record& record, Id hub, Fields& fields) {
  const Id camera = id_of(fields.text());
  const FrameNumber frame = fields.number();
  if (fields.all_read()) record.held[{camera, hub}][frame] = {.whole = true, .has_enough = true};
  return fields.all_read();
}

bool add_held(Record& record, Id hub, Fields& fields) {
  const Id camera = id_of(fields.text());
  const FrameNumber frame = fields.number();
  const std::uint32_t version = fields.word();
  const std::int64_t data_rows = fields.number(kMaxRows);
  std::vector<Rows> blocks;
  for (Fields runs(fields.text(), '+'); !runs.done();) {
    Fields run(runs.text(), '*');
    const Rows rows = run.bits();
    blocks.insert(blocks.end(), static_cast<std::size_t>(run.number(kMaxBlocks - std::ssize(blocks))), rows);
    if (!run.all_read()) return false;
  }
  if (!fields.all_read() || blocks.empty()) return false;

  Held& held = record.held[{camera, hub}][frame];
  if (held.has_enough) return true;
  std::vector<Rows>& united = held.rows[version];
  united.resize(std::max(united.size(), blocks.size()));
  std::ranges::transform(blocks, united, united.begin(), std::bit_or{});
  if (std::ranges::all_of(united, [&](Rows rows) { return count_rows(rows) >= data_rows; }))
    held = {.has_enough = true};
  return true;
}

}  // namespace

bool Record::add_line(const NodeConfig& node, std::string_view line, Duration ahead) {
  if (line.ends_with('\n')) line.remove_suffix(1);
  Fields fields(line, ',');
  const auto kind = fields.text();
  if (kind == "frame") return add_frame(*this, node.id, fields, ahead);
  if (kind == "sent") return add_sent(*this, node.id, fields, ahead);
  if (kind == "withheld") return add_withheld(*this, node.id, fields);
  if (kind == "merged") return add_merged(*this, node.site, fields);
  return kind == "held" && add_held(*this, node.site, fields);
}

std::vector<Span> merged(std::vector<Span> spans) {
  std::ranges::sort(spans, {}, &Span::begin);
  std::vector<Span> apart;
  for (const Span& span : spans) {
    if (apart.empty() || !apart.back().overlaps(span)) apart.push_back(span);
    apart.back().end = std::max(apart.back().end, span.end);
  }
  return apart;
}

Duration time_covered(Span window, std::span<const Span> spans) {
  Duration covered{};
  for (const Span& span : spans)
    covered += std::max<Duration>(0s, std::min(span.end, window.end) - std::max(span.begin, window.begin));
  return covered;
}

}  // namespace framelock::drill
