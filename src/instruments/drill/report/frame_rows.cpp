#include "drill/report/frame_rows.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>

#include "drill/report/text_file.h"

namespace framelock::drill {
namespace {

/// RFC 4180. Names hold no commas or line ends, but may hold quotes.
std::string csv_field(std::string text) {
  if (text.find('"') == std::string::npos) return text;
  for (auto at = text.find('"'); at != std::string::npos; at = text.find('"', at + 2))
    text.insert(at, 1, '"');
  return '"' + text + '"';
}

void write_stream(std::ostream& out, const Show& show, const StreamKey& key, const Stream& stream) {
  const std::string place = fmt::format("{},{},{}", csv_field(show.name_of(key.receiver)),
                                        key.handed_on() ? "" : csv_field(show.name_of(key.from)),
                                        csv_field(show.name_of(key.output)));
  const auto kinds =
      show.outputs.contains(key.output) ? std::array{"repeat", "picture"} : std::array{"silence", "sound"};
  fmt::memory_buffer text;
  for (const Row& row : stream.rows) {
    std::string cameras;
    fmt::memory_buffer numbers;
    fmt::memory_buffer captures;
    for (const Layer& layer : stream.layers_of(row)) {
      const std::string_view plus = cameras.empty() ? "" : "+";
      cameras.append(plus).append(show.name_of(layer.camera));
      fmt::format_to(fmt::appender(numbers), FMT_COMPILE("{}{}"), plus, layer.number);
      fmt::format_to(fmt::appender(captures), FMT_COMPILE("{}{}"), plus,
                     layer.captured.time_since_epoch().count());
    }
    fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{},{},{},{},{},{},{}\n"), place, row.frame,
                   row.withdrawn ? "withdrawn" : kinds[row.picture ? 1 : 0], csv_field(cameras),
                   std::string_view(numbers.data(), numbers.size()),
                   std::string_view(captures.data(), captures.size()), row.intact ? 1 : 0,
                   row.at.time_since_epoch().count());
  }
  out.write(text.data(), static_cast<std::streamsize>(text.size()));
}

}  // namespace

std::string file_stem(const NodeConfig& node) {
  std::string stem = node.name;
  std::ranges::replace(stem, '/', '-');
  return stem;
}

std::filesystem::path node_file(const std::filesystem::path& folder, const NodeConfig& node,
                                std::string_view extension) {
  return folder / fmt::format("{}.{}", node.name, extension);
}

void RecordReader::read_into(Record& record) {
  std::ifstream in(file_, std::ios::binary);
  in.seekg(offset_);
  for (std::string line; std::getline(in, line) && !in.eof();) {
    offset_ += std::ssize(line) + 1;
    if (!record.add_line(node_, line, ahead_)) ++torn_lines_;
  }
}

void write_frames(const std::filesystem::path& file, const Show& show, const Record& record,
                  Essence essence) {
  write_file(file, [&](std::ostream& out) {
    out << (essence == Essence::kSound
                ? "receiver,from,level,frame,kind,sound,number,captured_ns,intact,at_ns\n"
                : "receiver,from,output,frame,kind,cameras,numbers,captured_ns,intact,at_ns\n");
    for (const auto& [key, stream] : record.streams) {
      if (!key.sent() && show.output_flows.at(key.output).essence == essence)
        write_stream(out, show, key, stream);
    }
  });
}

}  // namespace framelock::drill
